package peersample

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// tooSoonFor has a client take rounds for a minute. It returns the share of its peers that came too soon, once the draws had time to follow.
func tooSoonFor(t *testing.T, c *Client, gap time.Duration) float64 {
	t.Helper()
	peers, tooSoon := 0, 0
	for began := time.Now(); time.Since(began) < 80*time.Second; time.Sleep(gap) {
		round, err := c.SampleRound(Request{Count: 20})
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
	for name, trouble := range map[string]func(*puppets){
		"a flood of polls": func(p *puppets) {
			p.askFrom([]prefix.Host{p.voteBesideAFlooder(&modem{bitsPerSecond: 1e6, queue: 650 * time.Millisecond})}, 900)
		},
		"a delay that varies": func(p *puppets) {
			p.voteFrom(0)
			p.locked(func() {
				p.uplink = func(int) (time.Duration, bool) { return time.Duration(p.random.IntN(600)) * time.Millisecond, false }
			})
		},
		"a long way": func(p *puppets) { p.voteFrom(320 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			amongPuppets(t, 300, func(t *testing.T, p *puppets) {
				trouble(p)
				time.Sleep(20 * time.Second)
				if share := tooSoonFor(t, p.NewClient(), DefaultInterval/5); share > 0.005 {
					t.Errorf("%.1f%% of a fast user's peers come too soon", 100*share)
				}
				// A link that is full has no room for the draws of callers without a name.
				if share := tooSoonFor(t, p.NewAnonymousClient(), DefaultInterval); share > 0.005 && p.flooder.IsZero() {
					t.Errorf("%.1f%% of an anonymous caller's peers come too soon", 100*share)
				}
			})
		})
	}
}

// Few callers ask much, as in a small network, so most of their queries are beyond their quotas.
func TestExtraDrawsDoNotMakeAThinLinksVotesLate(t *testing.T) {
	amongPuppets(t, 24, func(t *testing.T, p *puppets) {
		client, link := p.NewAnonymousClient(), &modem{bitsPerSecond: 0.6e6, queue: time.Second}
		p.background(func(context.Context) {
			during(time.Minute, func() { _, _ = client.Sample(20) }) // only the demand matters
		})
		p.locked(func() { p.uplink = link.carry })
		setReply(t, p.Node, string(make([]byte, 200)), time.Hour)
		p.ask(1, 333)
		time.Sleep(25 * time.Second)
		share := p.shareIn(25 * time.Second)
		if t.Logf("%.0f%% of the replies come in time", 100*share); share < 0.3 {
			t.Error("that is under 30%, and without any extra draw it is 37%")
		}
	})
}
