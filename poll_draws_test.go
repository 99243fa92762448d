package peersample

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// tooSoonFor has a client take rounds for a minute. It returns the share of its peers that came too soon, once the draws had time to follow.
func tooSoonFor(t *testing.T, c *Client) float64 {
	t.Helper()
	peers, tooSoon := 0, 0
	for began := time.Now(); time.Since(began) < 80*time.Second; time.Sleep(DefaultInterval) {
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
				share := tooSoonFor(t, p.NewAnonymousClient())
				if t.Logf("%.1f%% of the peers come too soon", 100*share); share > 0.01 {
					t.Error("that is over 1%")
				}
			})
		})
	}
}
