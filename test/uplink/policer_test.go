package uplink

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/test/harness"
)

// police drops what an address sends beyond a mean rate and a burst.
func police(m *harness.Network, addr netip.AddrPort, perSecond, burst float64) {
	tokens, filled := burst, time.Now()
	m.SetMeddler(func(from, _ *netip.AddrPort, _ []byte) bool {
		if *from != addr {
			return true
		}
		tokens, filled = min(burst, tokens+perSecond*time.Since(filled).Seconds()), time.Now()
		if tokens < 1 {
			return false
		}
		tokens--
		return true
	})
}

// The policer allows over ten times the node's mean rate, but under half of what it sends in a step.
func TestPolicerThatAllowsTheMeanRateHaltsNoNode(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		const nodes = 24
		config := harness.Member()
		config.MinPrefixes = nodes * 4 / 5
		var n *harness.Node
		for i := range nodes {
			n = m.Start(harness.Address(i), config)
		}
		harness.WaitReady(t, n.Node, time.Minute)
		time.Sleep(10 * time.Second)
		police(m, n.Addr, 1000, 20)
		refused := 0
		harness.During(time.Minute, func() {
			if _, err := n.Sample(20); err != nil {
				refused++
			}
		})
		if refused > 0 {
			t.Errorf("it refused %d rounds: %+v", refused, n.Status().Refusal)
		}
	})
}

// policer is an uplink that drops what goes beyond 1,000 packets a second, in bursts of 20.
func policer() func(size int) (wait time.Duration, lost bool) {
	bucket, epoch := limit.NewBucket(0, 1000, 20), time.Now()
	return func(int) (time.Duration, bool) { return 0, !bucket.Take(time.Since(epoch)) }
}

// So many answers leave in the midst of a step, and empty the policer before the node's own challenges.
func TestPolicerHaltsNoNodeThatIsOftenChallenged(t *testing.T) {
	for _, rate := range []int{50, 60, 70, 75, 100} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			harness.AmongPuppets(t, 23, func(t *testing.T, p *harness.Puppets) {
				p.Locked(func() { p.Uplink = policer() })
				p.Background(func(ctx context.Context) { p.Challenge(ctx, rate) })
				refusals := countRefusals(p, 3*time.Minute)
				time.Sleep(3 * time.Minute)
				if refused := refusals.Load(); refused > 0 {
					t.Errorf("it refused %d rounds", refused)
				}
			})
		})
	}
}

// The bucket allows ten times a voter's mean rate, and under half of a round of long queries at once.
func TestATokenBucketCostsARoundOfLongQueriesNoVote(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		const bytesPerSecond, burst = 10e6 / 8, 9600
		tokens, filled := float64(burst), time.Now()
		p.Locked(func() {
			p.Uplink = func(size int) (time.Duration, bool) {
				tokens, filled = min(burst, tokens+bytesPerSecond*time.Since(filled).Seconds()), time.Now()
				if tokens < float64(size) {
					return 0, true
				}
				tokens -= float64(size)
				return 0, false
			}
		})
		harness.During(10*time.Second, func() {
			result, err := p.Poll(t.Context(), peersample.PollRequest{Request: peersample.Request{Count: 20}, Query: make([]byte, peersample.MaxPollBytes)})
			if votes := harness.CountVotes(result); err != nil || votes < 20 {
				t.Fatalf("%d votes, error %v", votes, err)
			}
		})
	})
}

// A poll that is asked for as the last one ends leaves right behind that step's replies, which have emptied the policer.
func TestAPolicerCostsAVoterFewOfItsOwnVotes(t *testing.T) {
	for _, rate := range []float64{200, 270, 333, 400, 500} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
				p.Locked(func() { p.Uplink = policer() })
				harness.SetReply(t, p.Node, replyOf(200), time.Hour)
				p.Ask(len(p.Hosts), rate)
				const polls = 240
				votes, slow := 0, 0
				for i := range polls {
					if i%2 == 0 {
						time.Sleep(350 * time.Millisecond)
					}
					p.BetweenSteps()
					began := time.Now()
					result, _ := p.Poll(t.Context(), harness.AskTwenty) // a refused poll has no votes
					votes += harness.CountVotes(result)
					if time.Since(began) > 300*time.Millisecond {
						slow++
					}
				}
				got := float64(votes) / (20 * polls)
				if t.Logf("it gets %.1f%%, and %d polls wait for a repeat", 100*got, slow); got < 0.995 || slow > polls/10 {
					t.Errorf("that is under 99.5%%, or over a tenth of the polls, on seed %d", *harness.PuppetSeed)
				}
			})
		})
	}
}
