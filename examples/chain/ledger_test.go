package main

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/examples/chain/store"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openValidator returns a validator that has a disk and no network.
func openValidator(t testing.TB, dir string) *validator {
	s, err := store.Open(dir)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	l, err := newLedger(s, slog.New(slog.DiscardHandler))
	must(t, err)
	return &validator{store: s, ledger: l}
}

// extend has a validator make a block on its tip.
func extend(t testing.TB, v *validator) *block.Block {
	height, parent := v.ledger.tip()
	b, err := block.Make(v.store.Key, parent, height+1, time.Now(), nil)
	must(t, err)
	_, err = v.ledger.offer(b)
	must(t, err)
	return b
}

// quorumFor records a poll whose Quorum, which is the whole floor, names a first block.
func quorumFor(t *testing.T, v *validator, b *block.Block) {
	votes := make([]snowman.Vote, snowman.Quorum)
	for i := range votes {
		votes[i].IDs, votes[i].Peer = []block.ID{block.Genesis, b.ID}, &peersample.Peer{Prefix: peersample.Prefix{AS: uint32(1 + i)}}
	}
	_, err := v.ledger.record(votes, len(votes))
	must(t, err)
}

func expectReply(t *testing.T, v *validator, q query, final uint64, ids ...block.ID) {
	t.Helper()
	r, err := v.replyTo(q)
	if err != nil || r.final != final || !slices.Equal(r.branch.IDs, ids) {
		t.Errorf("%+v: got %v and %v, want final %d and %v", q, r, err, final, ids)
	}
}

func TestARestartKeepsTheKeyWhatIsFinalAndThePreference(t *testing.T) {
	dir := t.TempDir()
	before := openValidator(t, dir)
	first, second := extend(t, before), extend(t, before)
	for range snowman.Streak {
		quorumFor(t, before, first)
	}
	must(t, before.store.Close())

	after := openValidator(t, dir)
	if _, tip := after.ledger.tip(); tip != second.ID || after.ledger.final() != 1 || !after.store.Key.Equal(before.store.Key) {
		t.Error("the restart changed the tip, the final height or the key")
	}
	expectReply(t, after, query{askPreferred, 1}, 1, first.ID, second.ID)
	expectReply(t, after, query{askFinal, 1}, 1, first.ID)
	expectReply(t, after, query{askFinal, 2}, 1)
	expectReply(t, after, query{askPreferred, 1<<64 - 1}, 1)
}

func TestASettledRivalReplacesABranchForGood(t *testing.T) {
	v := openValidator(t, t.TempDir())
	loser, child := extend(t, v), extend(t, v)
	winner := extend(t, openValidator(t, t.TempDir()))
	final := func(b *block.Block) snowman.Branch { return snowman.Branch{IDs: []block.ID{block.Genesis, b.ID}} }
	quorumFor(t, v, winner)
	_, err := v.ledger.offer(winner)
	must(t, err)
	must(t, v.ledger.settle(final(winner)))
	must(t, v.ledger.settle(final(winner)))
	if _, err := v.store.Block(child.Height, child.ID); !errors.Is(err, store.ErrNoBlock) {
		t.Errorf("the loser's child: %v", err)
	}
	if v.ledger.settle(final(loser)) == nil {
		t.Error("a second block at a final height is no error")
	}
	expectReply(t, v, query{askPreferred, 1}, 1, winner.ID)
}
