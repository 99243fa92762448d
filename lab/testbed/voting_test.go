package testbed

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/protocol/wire"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/snowball"
)

func TestAPromptLetterComesWhenDueAndOthersWaitForAStep(t *testing.T) {
	r := newRig(t, network.Open)
	q := must(r.b.Prompt(byte(wire.Query), byte(wire.Retry))).(*promptQueue)
	defer q.Close()
	query := []byte{wire.Version, byte(wire.Query)}
	r.a.write(r.b.station.Addr, []byte("hello"))
	r.a.write(r.b.station.Addr, query)

	var batch [4]peersample.Packet
	count, wait, err := q.read(batch[:])
	for ; count == 0 && err == nil && r.now < time.Second; count, wait, err = q.read(batch[:]) {
		r.now += wait
	}
	if due := r.a.station.Link.Delay() + r.b.station.Link.Delay(); r.now != due || count != 1 || !slices.Equal(batch[0].Data, query) {
		t.Errorf("got %v and %v at %v, want the query at %v", batch[:count], err, r.now, due)
	}
	if got := r.b.readAll(); len(got) != 1 || string(got[0].Data) != "hello" {
		t.Errorf("the step got %v", got)
	}
}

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
