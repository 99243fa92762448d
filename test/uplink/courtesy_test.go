package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// unproven is a flood of requests without cookies: so many in each period, from one address or from ever new ones.
type unproven struct {
	kind   wire.Kind
	size   int
	period time.Duration
	forged bool
}

func (f unproven) start(p *harness.Puppets) {
	from := prefix.V4(99<<24|1, 1)
	var pulse func()
	pulse = func() {
		for range f.size {
			if f.forged {
				from = prefix.V4(64<<24|p.Random.Uint32()>>3, 1)
			}
			if f.kind == wire.TicketQuery {
				p.AskUnproven(from)
			} else {
				p.Forge(from, f.kind)
			}
		}
		p.After(f.period, pulse)
	}
	p.Locked(pulse)
}

func TestALinkIsNotForRequestsWithoutCookiesToTake(t *testing.T) {
	const often = 10 * time.Millisecond
	for _, queue := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, flood := range []unproven{
			{wire.Ping, 13, often, false}, {wire.Ping, 13, often, true}, {wire.Ping, 50, often, true}, {wire.TicketQuery, 20, often, true},
			{wire.Challenge, 9, often, false}, {wire.Challenge, 20, often, true}, {wire.Pull, 20, often, true},
			{wire.TicketQuery, 3000, 4 * time.Second, false}, {wire.Ping, 500, time.Second / 2, false},
		} {
			t.Run(fmt.Sprint(flood, ", queue ", queue), func(t *testing.T) {
				harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
					voteBesideAFlooder(p, &modem{bitsPerSecond: 1e6, queue: queue})
					time.Sleep(5 * time.Second)
					flood.start(p)
					time.Sleep(15 * time.Second)
					refusals := countRefusals(p, 70*time.Second)
					share := p.ShareIn(70 * time.Second)
					if t.Logf("it gives %.1f%% of its votes, and refuses %d rounds", 100*share, refusals.Load()); share < 0.95 || refusals.Load() > 0 {
						t.Error("want 95%, and none")
					}
				})
			})
		}
	}
}

func TestALinkWithAShortQueueKeepsItsVotesUnderTwoFloods(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		link := &modem{bitsPerSecond: 1e6, queue: 100 * time.Millisecond}
		p.Locked(func() { p.Uplink, p.Flooders = link.carry, p.Hosts[270:] })
		harness.SetReply(t, p.Node, replyOf(32), time.Hour)
		p.Ask(270, 80)
		p.AskFrom(p.Flooders, 1500)
		askUnprovenInPulses(p, p.Hosts[299], 500, time.Second/2)
		time.Sleep(15 * time.Second)
		if share := p.ShareIn(30 * time.Second); share < 0.93 {
			t.Errorf("honest callers get %.1f%% of its votes", 100*share)
		}
	})
}

func TestAVoterThatNobodyAsksKeepsItsSamplesInAFloodOfPings(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { p.Uplink = (&modem{bitsPerSecond: 1e6, queue: time.Second}).carry })
		harness.SetReply(t, p.Node, replyOf(0), time.Hour)
		unproven{wire.Ping, 50, 10 * time.Millisecond, true}.start(p)
		time.Sleep(30 * time.Second)
		refusals := countRefusals(p, 30*time.Second)
		if time.Sleep(30 * time.Second); refusals.Load() > 0 {
			t.Errorf("%d rounds are refused", refusals.Load())
		}
	})
}

// challengeAFullLink has real peers challenge the node at a rate. Votes alone would fill its 0.65 Mbit/s, and one address floods it too.
func challengeAFullLink(p *harness.Puppets, rate int) (answers, challenges int) {
	behind(p, &modem{bitsPerSecond: 0.65e6, queue: time.Second})
	unproven{wire.Challenge, 9, 10 * time.Millisecond, false}.start(p)
	time.Sleep(20 * time.Second)
	challenges = 30 * rate
	p.Locked(func() {
		for i := range challenges {
			p.After(time.Duration(i)*time.Second/time.Duration(rate), func() { p.ChallengeOnce(p.Hosts[i%300], func() { answers++ }) })
		}
	})
	time.Sleep(32 * time.Second)
	p.Locked(func() {})
	return answers, challenges
}

func TestOnAFullLinkEveryRealChallengerIsAnswered(t *testing.T) {
	for _, rate := range []int{20, 100, 130, 200} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				answers, challenges := challengeAFullLink(p, rate)
				if short := answers < challenges*99/100; rate == 200 && answers >= challenges*3/4 {
					knownbug.Shows(t, "full-link-sheds-answers", short, "%d of %d are answered", answers, challenges)
				} else if short {
					t.Errorf("%d of %d are answered", answers, challenges)
				}
			})
		})
	}
}

// wantSamplesAmongChallengers has so many peers challenge the node, and come back with their cookies. The Answers alone would take more than its 0.4 Mbit/s.
func wantSamplesAmongChallengers(p *harness.Puppets, callers int) {
	voteThrough(p, (&modem{bitsPerSecond: 0.4e6, queue: time.Second}).carry)
	var challenge func()
	challenge = func() {
		p.ChallengeOnce(p.Hosts[p.Random.IntN(callers)], func() {})
		p.After(time.Second/400, challenge)
	}
	p.Locked(challenge)
	time.Sleep(40 * time.Second)
	if refused := refusedIn(p, 30*time.Second); refused > 0 {
		p.T.Errorf("samples are refused for %v", refused)
	}
	p.T.Logf("it gives %.0f%% of its votes", 100*p.ShareIn(10*time.Second))
}

func TestRealChallengersLeaveAThinLinkItsSamples(t *testing.T) {
	for _, callers := range []int{1, 40} {
		t.Run(fmt.Sprint(callers), func(t *testing.T) {
			harness.AmongPuppets(t, 40, func(t *testing.T, p *harness.Puppets) {
				wantSamplesAmongChallengers(p, callers)
			})
		})
	}
}

func TestAFewPrefixesCannotTakeAllAnswersOfAFullLink(t *testing.T) {
	for _, prefixes := range []int{6, 30} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				behind(p, &modem{bitsPerSecond: 1e6, queue: time.Second})
				const challenges, gap = 600, 50 * time.Millisecond
				answers := 0
				var flood func()
				flood = func() {
					p.ChallengeOnce(p.Hosts[p.Random.IntN(prefixes)], func() {})
					p.After(time.Second/600, flood)
				}
				p.Locked(flood)
				time.Sleep(20 * time.Second)
				p.Locked(func() {
					for i := range challenges {
						p.After(time.Duration(i)*gap, func() { p.ChallengeOnce(p.Hosts[30+i%270], func() { answers++ }) })
					}
				})
				time.Sleep(challenges*gap + 2*time.Second)
				if p.Locked(func() {}); answers < challenges*95/100 {
					t.Errorf("%d of %d are answered", answers, challenges)
				}
			})
		})
	}
}

// A flood has shown that the link is fast. Then it shrinks, and each pulse is less than the node had come to trust it with.
func TestALinkThatWasFastIsNotForPulsesToTake(t *testing.T) {
	for _, c := range []struct {
		flood unproven
		queue time.Duration
	}{
		{unproven{wire.Challenge, 1200, 2 * time.Second, false}, time.Second},
		{unproven{wire.Challenge, 3000, 5 * time.Second, false}, time.Second},
		{unproven{wire.Challenge, 1200, 2 * time.Second, false}, 2 * time.Second},
		{unproven{wire.Ping, 1300, 1700 * time.Millisecond, true}, 650 * time.Millisecond},
		{unproven{wire.TicketQuery, 1400, 4 * time.Second, false}, time.Second},
	} {
		t.Run(fmt.Sprint(c.flood, ", queue ", c.queue), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				link := &modem{bitsPerSecond: 1e6, queue: c.queue}
				p.Locked(func() { p.Uplink = link.carry })
				harness.SetReply(t, p.Node, replyOf(0), time.Hour) // too little for a trial to time
				p.Ask(len(p.Hosts), 20)
				const gap, steady = 10 * time.Millisecond, 25 * time.Second
				p.Locked(func() {
					for at := gap; at < steady; at += gap {
						p.After(at, func() {
							for range 30 {
								p.Forge(prefix.V4(99<<24|1, 1), wire.Ping)
							}
						})
					}
					p.After(steady/3, func() { link.bitsPerSecond = 50e6 })
					p.After(steady+20*time.Second, func() { link.bitsPerSecond = 1e6 })
				})
				time.Sleep(steady)
				c.flood.start(p)
				time.Sleep(40 * time.Second)
				wantVotes(p, 80*time.Second) // longer than a limit lasts without a timing
			})
		})
	}
}
