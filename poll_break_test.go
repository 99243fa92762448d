package peersample

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestALoopOverSingleVotesThatBreaksAtAResultMeetsTooFewPeers(t *testing.T) {
	const peers, each = 1000, 2
	amongPuppets(t, peers, func(t *testing.T, p *puppets) {
		// Each poll is still open when the next starts.
		p.locked(func() { p.uplink = func(int) (time.Duration, bool) { return 150 * time.Millisecond, false } })
		var rounds [][]netip.AddrPort
		for len(rounds) < 300 {
			for event, err := range p.Polls(t.Context(), PollSchedule{PollRequest: askTwenty, EachVote: true}) {
				if err != nil || event.Refusal != nil {
					t.Fatal(err, event.Refusal)
				}
				if event.Arrived != nil {
					continue
				}
				var round []netip.AddrPort
				for _, vote := range event.Votes {
					round = append(round, vote.Peer.Addr)
				}
				if rounds = append(rounds, round); len(rounds)%each == 0 {
					break
				}
			}
		}
		share := shareMet(rounds, peers)
		knownbug.Shows(t, "given-up-polls-count", share < 0.98, "its results meet %.3f of the peers of independent ones", share)
	})
}
