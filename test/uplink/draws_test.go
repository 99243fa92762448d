package uplink

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// tooSoonFor has a client take rounds for a minute. It returns the share of its peers that came too soon, once the draws had time to follow.
func tooSoonFor(t *testing.T, c *peersample.Client, gap time.Duration) float64 {
	t.Helper()
	peers, tooSoon := 0, 0
	for began := time.Now(); time.Since(began) < 80*time.Second; time.Sleep(gap) {
		round, err := c.SampleRound(peersample.Request{Count: 20})
		if err != nil {
			t.Fatal(err)
		}
		if time.Since(began) > 20*time.Second {
			peers, tooSoon = peers+len(round.Peers), tooSoon+round.TooSoon
		}
	}
	return float64(tooSoon) / float64(peers)
}

func TestAVotersDrawsFollowDemandWhileItsVotesHaveRoom(t *testing.T) {
	for name, trouble := range map[string]func(*harness.Puppets){
		"a flood of polls": func(p *harness.Puppets) {
			p.AskFrom([]prefix.Host{voteBesideAFlooder(p, &modem{bitsPerSecond: 1e6, queue: 650 * time.Millisecond})}, 900)
		},
		"a delay that varies": func(p *harness.Puppets) {
			voteFrom(p, 0)
			p.Locked(func() {
				p.Uplink = func(int) (time.Duration, bool) { return time.Duration(p.Random.IntN(600)) * time.Millisecond, false }
			})
		},
		"a long way": func(p *harness.Puppets) { voteFrom(p, 320*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				trouble(p)
				time.Sleep(20 * time.Second)
				if share := tooSoonFor(t, p.NewClient(), peersample.DefaultInterval/5); share > 0.005 {
					t.Errorf("%.1f%% of a fast user's peers come too soon", 100*share)
				}
				// A link that is full has no room for the draws of callers without a name.
				if share := tooSoonFor(t, p.NewAnonymousClient(), peersample.DefaultInterval); share > 0.005 && p.Flooder.IsZero() {
					t.Errorf("%.1f%% of an anonymous caller's peers come too soon", 100*share)
				}
			})
		})
	}
}

// Few callers ask much, as in a small network, so most of their queries are beyond their quotas.
func TestExtraDrawsDoNotMakeAThinLinksVotesLate(t *testing.T) {
	harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
		client, link := p.NewAnonymousClient(), &modem{bitsPerSecond: 0.6e6, queue: time.Second}
		p.Background(func(context.Context) {
			harness.During(time.Minute, func() { _, _ = client.Sample(20) }) // only the demand matters
		})
		p.Locked(func() { p.Uplink = link.carry })
		harness.SetReply(t, p.Node, replyOf(200), time.Hour)
		p.Ask(1, 333)
		time.Sleep(25 * time.Second)
		share := p.ShareIn(25 * time.Second)
		if t.Logf("%.0f%% of the replies come in time", 100*share); share < 0.3 {
			t.Error("that is under 30%, and without any extra draw it is 37%")
		}
	})
}
