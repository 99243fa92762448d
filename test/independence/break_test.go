package independence

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// loopsOverVotes leaves each schedule at its nth result, until it has so many. It also returns the first 15 voters of each poll.
// If cancels is set it ends the context and reads on, as the daemon does for a reader that has hung up.
func loopsOverVotes(p *harness.Puppets, nth, results int, cancels bool) (rounds, quorums [][]netip.AddrPort) {
	for len(rounds) < results {
		ctx, cancel := context.WithCancel(p.T.Context())
		arrived := map[uint64][]netip.AddrPort{}
		for event, err := range p.Polls(ctx, eachOfTwenty) {
			if ctx.Err() != nil {
				break
			}
			if err != nil || event.Refusal != nil {
				p.T.Fatal(err, event.Refusal)
			}
			if event.Arrived != nil {
				if arrived[event.Number] = append(arrived[event.Number], event.Arrived.Peer.Addr); len(arrived[event.Number]) == 15 {
					quorums = append(quorums, arrived[event.Number])
				}
				continue
			}
			var round []netip.AddrPort
			for _, vote := range event.Votes {
				round = append(round, vote.Peer.Addr)
			}
			if rounds = append(rounds, round); len(rounds)%nth != 0 {
				continue
			}
			if !cancels {
				break
			}
			cancel()
		}
		cancel()
	}
	return rounds, quorums
}

// oneInTwentyIsSilent makes most polls last until their timeout, when the next has nearly all its votes.
func oneInTwentyIsSilent(p *harness.Puppets) {
	p.VoteLag = func(at prefix.Host, _ wire.Nonce) time.Duration {
		if slices.Index(p.Hosts, at)%20 == 0 {
			return time.Second
		}
		return 0
	}
}

func TestALoopOverSingleVotesThatEndsAtAResultHasIndependentResults(t *testing.T) {
	const peers = 1000
	// Each poll is still open when the next starts.
	far := func(p *harness.Puppets) {
		p.Uplink = func(int) (time.Duration, bool) { return 150 * time.Millisecond, false }
	}
	for i, c := range []struct {
		network func(*harness.Puppets)
		nth     int
		cancels bool
	}{{far, 2, false}, {far, 4, true}, {oneInTwentyIsSilent, 2, false}} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			harness.AmongPuppets(t, peers, func(t *testing.T, p *harness.Puppets) {
				p.Locked(func() { c.network(p) })
				rounds, _ := loopsOverVotes(p, c.nth, 1000, c.cancels)
				share := shareMet(rounds, peers)
				if t.Logf("its results meet %.3f of the peers of independent ones", share); share < 0.98 {
					t.Error("that is over 2% fewer")
				}
			})
		})
	}
}

// The first votes come from the nearest peers, so even a loop that never ends meets only 0.97.
func TestVotersBehindTheResultThatEndsALoopDoNotComeAgainAtOnce(t *testing.T) {
	const peers = 1000
	harness.AmongPuppets(t, peers, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { oneInTwentyIsSilent(p) })
		_, quorums := loopsOverVotes(p, 2, 400, false)
		share := shareMet(quorums, peers)
		if t.Logf("its early quorums meet %.3f of the peers of independent ones", share); share < 0.95 {
			t.Fail()
		}
	})
}
