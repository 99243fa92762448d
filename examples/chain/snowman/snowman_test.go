package snowman

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/examples/chain/block"
)

// a and b share their first bit, and c has the other.
var (
	a  = &block.Block{ID: block.ID{0x01}, Parent: block.Genesis, Height: 1}
	b  = &block.Block{ID: block.ID{0x41}, Parent: block.Genesis, Height: 1}
	c  = &block.Block{ID: block.ID{0x81}, Parent: block.Genesis, Height: 1}
	a2 = &block.Block{ID: block.ID{0x02}, Parent: a.ID, Height: 2}
)

func branch(blocks ...*block.Block) Branch {
	ids := []block.ID{block.Genesis}
	for _, b := range blocks {
		ids = append(ids, b.ID)
	}
	return Branch{IDs: ids}
}

func votes(count int, blocks ...*block.Block) []Branch {
	return slices.Repeat([]Branch{branch(blocks...)}, count)
}

func TestOnlyAWholeStreakOfQuorumsFinalises(t *testing.T) {
	for name, interruption := range map[string][]Branch{"a refusal": nil, "a missing vote": votes(Quorum-1, a)} {
		s := New(branch(a, a2))
		for range Streak - 1 {
			s.Record(votes(Quorum, a))
		}
		s.Record(interruption)
		for range Streak - 1 {
			s.Record(votes(Quorum, a))
		}
		if s.Final() != 0 {
			t.Errorf("the streak outlasted %s", name)
		}
		if s.Record(votes(Quorum, a, a2)); s.Final() != 1 {
			t.Errorf("height %d is final after a whole streak for height 1", s.Final())
		}
	}
}

func TestOnlyAMajorityChangesAPreference(t *testing.T) {
	s := New(branch(a, a2))
	if wants := s.Record(votes(Majority-1, b)); wants != nil || s.Offer(b) {
		t.Fatal("a minority changed the preference")
	}
	s.Record(votes(Majority, b))
	if s.Record(votes(Majority, a)); s.Offer(b) {
		t.Fatal("a rival was taken after it had lost again")
	}
	if wants := s.Record(votes(Majority, b)); !slices.Equal(wants, []Want{{1, b.ID}}) || s.Offer(c) || !s.Offer(b) {
		t.Fatalf("a majority for b led to %v", wants)
	}
	if height, id := s.Tip(); height != 1 || id != b.ID || s.Offer(a2) {
		t.Error("the loser's child stayed")
	}
}

func TestRivalsOnOneSideOfABitCountTogether(t *testing.T) {
	even := slices.Concat(votes(7, a), votes(6, b), votes(7, c))
	if wants := New(branch(c)).Record(even); !slices.Equal(wants, []Want{{1, a.ID}}) {
		t.Errorf("a voter for c wants %v", wants)
	}
	if wants := New(branch(a)).Record(even); wants != nil {
		t.Errorf("a voter for a wants %v", wants)
	}
}

func TestPendingBlocksAreBounded(t *testing.T) {
	s := New(branch())
	for i := range MaxPending + 1 {
		height, parent := s.Tip()
		if taken := s.Offer(&block.Block{ID: block.ID{byte(i + 1)}, Parent: parent, Height: height + 1}); taken != (i < MaxPending) {
			t.Fatalf("block %d taken: %v", height+1, taken)
		}
	}
}

func TestSettleOverridesAPreferenceButNothingFinal(t *testing.T) {
	s := New(branch(a, a2))
	if err := s.Settle(b); err != nil {
		t.Fatal(err)
	}
	if height, id := s.Tip(); s.Final() != 1 || height != 1 || id != b.ID {
		t.Errorf("final %d, tip %d", s.Final(), height)
	}
	if s.Settle(a2) == nil {
		t.Error("the child of a loser became final")
	}
}

func TestWitnessNeedsAQuorumInEveryPoll(t *testing.T) {
	honest := slices.Concat(votes(1, b), votes(Quorum-1, a, a2), votes(1, a))
	if got := Witness(1, [...][]Branch{honest, honest, honest}); !slices.Equal(got.IDs, []block.ID{a.ID}) {
		t.Errorf("beside a liar: %v", got)
	}
	lucky := votes(PollSize, b)
	if got := Witness(1, [...][]Branch{lucky, lucky, honest}); got.IDs != nil {
		t.Errorf("after two polls full of liars: %v", got)
	}
}

// Voters start evenly divided among up to eight rivals. A tenth of the votes come from liars,
// who agree with whoever asks, and so keep each side where it is.
func TestVotersAgreeFromAnEvenSplit(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		rivals := map[block.ID]*block.Block{}
		var ids []block.ID
		for i := range 2 + seed%7 {
			id := block.ID{byte(random.Uint32()), byte(i + 1)}
			ids, rivals[id] = append(ids, id), &block.Block{ID: id, Parent: block.Genesis, Height: 1}
		}
		voters := make([]*State, 48)
		for i := range voters {
			voters[i] = New(branch(rivals[ids[i%len(ids)]]))
		}
		preferred := func(s *State) *block.Block { _, id := s.Tip(); return rivals[id] }
		for range 100 * len(voters) {
			s := voters[random.IntN(len(voters))]
			poll := votes(2, preferred(s))
			for _, i := range random.Perm(len(voters))[:PollSize-2] {
				poll = append(poll, branch(preferred(voters[i])))
			}
			for _, want := range s.Record(poll) {
				s.Offer(rivals[want.ID])
			}
		}
		for i, s := range voters {
			if s.Final() != 1 || preferred(s) != preferred(voters[0]) {
				t.Fatalf("seed %d: voter %d has finalised %d blocks, or another", seed, i, s.Final())
			}
		}
	}
}
