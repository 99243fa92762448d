package snowman

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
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

// required is a floor that one poll's Quorum meets.
const required = Quorum

func votes(count int, blocks ...*block.Block) (all []Vote) {
	for i := range count {
		all = append(all, Vote{Branch: branch(blocks...), Peer: peerOf(i)})
	}
	return all
}

func wantsOnly(wants []Want, b *block.Block) bool {
	return len(wants) == 1 && wants[0].From == b.Height && slices.Equal(wants[0].IDs, []block.ID{b.ID})
}

func TestOnlyAWholeStreakOfQuorumsFinalises(t *testing.T) {
	for name, interruption := range map[string][]Vote{"a refusal": nil, "a missing vote": votes(Quorum-1, a)} {
		s := New(branch(a, a2))
		for range Streak - 1 {
			s.Record(votes(Quorum, a), required)
		}
		s.Record(interruption, required)
		for range Streak - 1 {
			s.Record(votes(Quorum, a), required)
		}
		if s.Final() != 0 {
			t.Errorf("the streak outlasted %s", name)
		}
		if s.Record(votes(Quorum, a, a2), required); s.Final() != 1 {
			t.Errorf("height %d is final after a whole streak for height 1", s.Final())
		}
	}
}

func TestOnlyAMajorityChangesAPreference(t *testing.T) {
	s := New(branch(a, a2))
	if wants := s.Record(votes(Majority-1, b), required); wants != nil || s.Offer(b) {
		t.Fatal("a minority changed the preference")
	}
	s.Record(votes(Majority, b), required)
	if s.Record(votes(Majority, a), required); s.Offer(b) {
		t.Fatal("a rival was taken after it had lost again")
	}
	if wants := s.Record(votes(Majority, b), required); !wantsOnly(wants, b) || s.Offer(c) || !s.Offer(b) {
		t.Fatalf("a majority for b led to %v", wants)
	}
	if height, id := s.Tip(); height != 1 || id != b.ID || s.Offer(a2) {
		t.Error("the loser's child stayed")
	}
}

func TestRivalsOnOneSideOfABitCountTogether(t *testing.T) {
	even := slices.Concat(votes(7, a), votes(6, b), votes(7, c))
	if wants := New(branch(c)).Record(even, required); !wantsOnly(wants, a) {
		t.Errorf("a voter for c wants %v", wants)
	}
	if wants := New(branch(a)).Record(even, required); wants != nil {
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

func TestSettleFinalisesOnlyWhatIsHeldAndShowsAFork(t *testing.T) {
	s := New(branch(a, a2))
	if err := s.Settle(branch(b)); err != nil || s.Final() != 0 {
		t.Fatalf("after witnesses for a rival: final %d, %v", s.Final(), err)
	}
	s.Record(votes(Quorum, b), required)
	s.Offer(b)
	if err := s.Settle(branch(b, c)); err != nil {
		t.Fatal(err)
	}
	if height, id := s.Tip(); s.Final() != 1 || height != 1 || id != b.ID {
		t.Errorf("final %d, tip %d", s.Final(), height)
	}
	if s.Settle(branch(a, a2)) == nil || s.Final() != 1 {
		t.Error("the child of a loser became final")
	}
}

func TestAStreakFromOneSideOfANetworkIsNotFinal(t *testing.T) {
	s := New(branch(a))
	side := votes(PollSize, a)
	for range 100 * Streak {
		s.Record(side, 32)
		for i := range side {
			side[i].Peer.Age += peersample.DefaultInterval
		}
	}
	if s.Final() != 0 {
		t.Error("20 prefixes of 40 have finalised a block")
	}
}

// others are the votes of a second validator in each prefix.
func others(blocks ...*block.Block) []Vote {
	all := votes(PollSize, blocks...)
	for _, vote := range all {
		vote.Peer.Addr = netip.AddrPortFrom(vote.Peer.Addr.Addr().Next(), 1)
	}
	return all
}

func TestValidatorsThatSayTheyLeaveSpeakForNobodyElse(t *testing.T) {
	leavers := others(a)
	for i := range leavers {
		leavers[i].Leaving = true
	}
	s := New(branch(a))
	s.Record(slices.Concat(votes(PollSize), others()), required)
	for range 2 * Streak {
		s.Record(leavers, required)
	}
	if s.Final() != 0 {
		t.Error("those who leave have finalised a block alone")
	}
}

func TestValidatorsThatSayTheyLeaveAreMissedForSomeMinutes(t *testing.T) {
	const minute = holdPolls
	leavers := others(a)
	for i := range leavers {
		leavers[i].Leaving = true
	}
	for polls, final := range map[int]uint64{0: 0, 5 * minute: 0, 8 * minute: 1} {
		s := New(branch(a))
		s.Record(slices.Concat(votes(PollSize), others()), required)
		s.Record(leavers, required)
		s.Record(nil, required)
		for range polls {
			s.Record(votes(PollSize), 1) // a floor under which calls end
		}
		for range Streak {
			s.Record(votes(PollSize, a), required)
		}
		if s.Final() != final {
			t.Errorf("%d polls after the farewells, height %d is final", polls, s.Final())
		}
	}
}

func TestOneOfTwoValidatorsInEachPrefixFinalisesNothingAndSaysWhy(t *testing.T) {
	s, j := New(branch(a)), &Joiner{joined: true, last: time.Unix(0, 0)}
	j.Record(s, others(), required, j.last)
	for range 4 * holdPolls {
		j.Record(s, votes(PollSize, a), required, j.last)
	}
	if s.Final() != 0 || j.Doubt() != HostsAway {
		t.Errorf("height %d is final, and the doubt is %q", s.Final(), j.Doubt())
	}
	if j.Record(s, others(a), required, j.last); s.Final() != 1 {
		t.Error("the block is not final once the others back it")
	}
}

func TestABlockThatMayBeFinalElsewhereYieldsOnlyToAQuorumOrWithTime(t *testing.T) {
	held := func() *State {
		s := New(branch(a))
		s.Record(votes(Quorum, a), required)
		for range 2 * holdPolls {
			s.Record(nil, required)
		}
		return s
	}
	if wants := held().Record(votes(Quorum, b), required); !wantsOnly(wants, b) {
		t.Errorf("a Quorum has led to %v", wants)
	}
	s := held()
	for poll := range holdPolls/2 + 1 {
		wants := s.Record(slices.Concat(votes(Quorum-1, b), votes(6, a)), required)
		if wantsOnly(wants, b) != (poll == holdPolls/2) {
			t.Fatalf("after %d polls the node wants %v", 2*poll, wants)
		}
		s.Record(slices.Concat(votes(6, b), votes(Quorum-1, a)), required)
	}
}

func TestAWantHasTheBlocksThatMostHoldersNameNext(t *testing.T) {
	wants := New(branch()).Record(slices.Concat(votes(1, a, c), votes(Majority, a, a2), votes(1, b)), required)
	if len(wants) != 2 || !slices.Equal(wants[0].IDs, []block.ID{a.ID, a2.ID}) || !wants[0].Patient || wants[1].Patient {
		t.Errorf("got %+v", wants)
	}
}

func TestWitnessNeedsAQuorumInEveryPoll(t *testing.T) {
	honest := slices.Concat(votes(1, b), votes(Quorum-1, a, a2), votes(1, a))
	if got := Witness(1, [...][]Vote{honest, honest, honest}); !slices.Equal(got.IDs, []block.ID{a.ID}) {
		t.Errorf("beside a liar: %v", got)
	}
	lucky := votes(PollSize, b)
	if got := Witness(1, [...][]Vote{lucky, lucky, honest}); got.IDs != nil {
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
				poll = append(poll, Vote{Branch: branch(preferred(voters[i])), Peer: peerOf(i)})
			}
			for _, want := range s.Record(poll, required) {
				s.Offer(rivals[want.IDs[0]])
			}
		}
		for i, s := range voters {
			if s.Final() != 1 || preferred(s) != preferred(voters[0]) {
				t.Fatalf("seed %d: voter %d has finalised %d blocks, or another", seed, i, s.Final())
			}
		}
	}
}
