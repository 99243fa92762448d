package peersample

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/host/unseen"
)

func TestResultsAreIndependentThoughSomeComeTooLate(t *testing.T) {
	const peers, window, rounds = 1000, 20, 500
	for name, remote := range map[string]bool{"the reader stalls at a vote": false, "a remote reader gives results back": true} {
		t.Run(name, func(t *testing.T) {
			amongPuppets(t, peers, func(t *testing.T, p *puppets) {
				ctx, dropped := unseen.With(t.Context())
				met, made, lastMet, stalledAt := 0, 0, map[netip.AddrPort]int{}, 0
				for event, err := range p.Polls(ctx, PollSchedule{PollRequest: askTwenty, EachVote: !remote}) {
					switch {
					case err != nil:
						t.Fatal(err)
					case event.Arrived != nil && made%2 == 0 && made != stalledAt:
						stalledAt = made
						time.Sleep(2 * time.Second)
					case event.Votes == nil:
					case remote && event.Number%3 == 0:
						dropped.Add(unseen.Name(event.Votes[0].Peer.ID, event.Votes[19].Peer.ID))
					default:
						made++
						for _, vote := range event.Votes {
							lastMet[vote.Peer.Addr] = made
						}
						for _, last := range lastMet {
							if made >= window && made-last < window {
								met++
							}
						}
					}
					if made == rounds {
						break
					}
				}
				share := float64(met) / (rounds - window + 1) / (peers * (1 - math.Pow(1-20.0/peers, window)))
				if t.Logf("%d results meet %.3f", window, share); math.Abs(share-1) > 0.02 {
					t.Error("that is over 2% from independent ones")
				}
			})
		})
	}
}
