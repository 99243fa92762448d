package main

import (
	"errors"
	"log/slog"
	"net/netip"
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
	_, err := v.ledger.record(votes, &facts{required: len(votes)})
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

func TestAValidatorIsNewUntilItHasJoinedHoweverManyBlocksItHolds(t *testing.T) {
	dir := t.TempDir()
	v := openValidator(t, dir)
	first := extend(t, v)
	must(t, v.ledger.settle(snowman.Branch{IDs: []block.ID{block.Genesis, first.ID}}))
	must(t, v.store.Close())

	if v = openValidator(t, dir); !v.ledger.joiner.New {
		t.Fatal("a restart with part of the chain has ended a validator's being new")
	}
	v.ledger.joiner.Launch = true
	for range 2 * snowman.Streak {
		quorumFor(t, v, first)
	}
	must(t, v.store.Close())
	if openValidator(t, dir).ledger.joiner.New {
		t.Error("a restart has made it new again")
	}
}

func TestASeedIsOneNameAndTheNodeItselfHasNoAddress(t *testing.T) {
	one, two := netip.MustParseAddrPort("10.1.0.1:1"), netip.MustParseAddrPort("[fd00::1]:1")
	got := seedAddresses([]peersample.SeedStatus{
		{Seed: "both", Addr: one}, {Seed: "own", Addr: one, State: peersample.SeedSelf}, {Seed: "own", Addr: two}, {Seed: "both", Addr: two},
	})
	slices.SortFunc(got, func(a, b []netip.Addr) int { return len(a) - len(b) })
	if len(got) != 2 || got[0] != nil || !slices.Equal(got[1], []netip.Addr{one.Addr(), two.Addr()}) {
		t.Errorf("got %v", got)
	}
}
