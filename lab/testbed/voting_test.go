package testbed

import (
	"slices"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/snowball"
)

func TestALedgerDecidesOnlyWhatItsPeersHaveVotedOn(t *testing.T) {
	var own, peers ledger
	peers.open(openQuestions+1, hostileStart)
	own.open(1, honestStart)
	own.open(openQuestions+2, honestStart)
	votes := slices.Repeat([]peersample.Vote{{Reply: peers.reply()}}, snowball.Quorum)
	votes = append(votes, peersample.Vote{Err: peersample.ErrNoReply})
	var decided []int
	for range 2 * snowball.Streak {
		own.record(votes, func(question int, colour snowball.Colour) {
			decided = append(decided, question)
			if colour == majority(question) {
				t.Errorf("question %d went against every vote", question)
			}
		})
	}
	if len(decided) != openQuestions-1 || decided[0] != 3 || slices.Max(decided) != openQuestions+1 {
		t.Errorf("decided %v", decided)
	}
}
