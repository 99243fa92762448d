package peersample

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// shareMet returns how many peers each 20 rounds in a row hold, as a share of what independent rounds of that size would.
func shareMet(rounds [][]netip.AddrPort, peers int) float64 {
	const window = 20
	met := 0
	for end := window; end <= len(rounds); end++ {
		seen := map[netip.AddrPort]bool{}
		for _, round := range rounds[end-window : end] {
			for _, peer := range round {
				seen[peer] = true
			}
		}
		met += len(seen)
	}
	ideal := float64(peers) * (1 - math.Pow(1-float64(len(rounds[0]))/float64(peers), window))
	return float64(met) / float64(len(rounds)-window+1) / ideal
}

// stallingReader is busy for 2 s in every other poll, once it has read so many single votes. It returns
// those votes' peers, and the peers of the results that it got.
func stallingReader(t *testing.T, p *puppets, votes int) (singles, results [][]netip.AddrPort) {
	arrived := map[uint64][]netip.AddrPort{}
	for event, err := range p.Polls(t.Context(), PollSchedule{PollRequest: askTwenty, EachVote: true}) {
		switch {
		case err != nil:
			t.Fatal(err)
		case event.Arrived != nil:
			read := append(arrived[event.Number], event.Arrived.Peer.Addr)
			if arrived[event.Number] = read; len(read) != votes {
				continue
			}
			if singles = append(singles, read); len(singles)%2 == 0 {
				time.Sleep(2 * time.Second)
			}
		case event.Votes != nil:
			var round []netip.AddrPort
			for _, vote := range event.Votes {
				round = append(round, vote.Peer.Addr)
			}
			results = append(results, round)
		}
		if len(singles) == 600 {
			break
		}
	}
	return singles, results
}

func TestAReaderThatActsOnAnEarlyQuorumAndThenStallsHasIndependentVoters(t *testing.T) {
	const peers = 1000
	amongPuppets(t, peers, func(t *testing.T, p *puppets) {
		singles, _ := stallingReader(t, p, 15)
		if share := shareMet(singles, peers); share < 0.98 {
			t.Errorf("its quorums meet %.3f of the peers of independent ones", share)
		}
	})
}

func TestAReaderThatStallsAtASingleVoteHasResultsThatRepeat(t *testing.T) {
	const peers = 1000
	amongPuppets(t, peers, func(t *testing.T, p *puppets) {
		_, results := stallingReader(t, p, 1)
		share := shareMet(results, peers)
		knownbug.Shows(t, "each-vote-stalls-repeat", share < 0.98, "its results meet %.3f of the peers of independent ones", share)
	})
}
