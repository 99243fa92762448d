package snowman

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/internal/knownbug"
)

// forksAmong returns how many joiners that hold a finalise it, while polls call b final.
func forksAmong(joiners, polls int, newPolls func() func(number int) []Vote) (forks int) {
	for range joiners {
		s, j, poll := New(branch(a)), new(Joiner), newPolls()
		for number := range polls {
			j.Record(s, poll(number), required, time.Unix(0, 0))
		}
		if s.Final() > 0 {
			forks++
		}
	}
	return forks
}

// A seat gives about four samples, some 20 polls apart, so 80 polls are far from 1,600 draws.
func TestNoJoinerTakesARestOfOverFifteenPercentForLiars(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const rest, deals = 0.155, 4
	random := rand.New(rand.NewPCG(1, 0))
	forks := forksAmong(110, 2*longPolls, func() func(int) []Vote {
		var ofRest [heardPolls][PollSize]bool
		return func(number int) []Vote {
			poll, seats := votes(PollSize, a), &ofRest[number%heardPolls]
			for i := range poll {
				if turn := number / heardPolls; turn == 0 || turn%deals == i%deals {
					seats[i] = random.Float64() < rest
				}
				if seats[i] {
					poll[i].Branch, poll[i].Final = branch(b), 1
				}
			}
			return poll
		}
	})
	if forks > 0 {
		t.Errorf("%d of 110 joiners have finalised a rival of a final block", forks)
	}
}

func TestFewerLiarsThanTheRestEndNoDispute(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const rest, liars = 0.17, 0.1
	random := rand.New(rand.NewPCG(1, 0))
	forks := forksAmong(97, 2*longPolls, func() func(int) []Vote {
		return func(int) []Vote {
			poll := votes(PollSize, a)
			for i := range poll {
				switch lot := random.Float64(); {
				case lot < rest:
					poll[i].Branch, poll[i].Final = branch(b), 1
				case lot < rest+liars:
					poll[i].Final = 1
				}
			}
			return poll
		}
	})
	if forks > 0 {
		t.Errorf("%d of 97 joiners have finalised a rival of a final block", forks)
	}
}

func TestOneValidatorsBlockLaunchesNoCrowdWithoutTheWord(t *testing.T) {
	s := New(branch())
	j := &Joiner{New: true}
	for number := range 2 * longPolls {
		poll := votes(1, a)
		if tip, _ := s.Tip(); tip > 0 { // the others have done as this one
			poll = votes(PollSize, a)
		} else {
			poll = append(poll, votes(PollSize)[1:]...)
		}
		for i := range poll {
			poll[i].Peer = peerOf((number*PollSize + i) % 100)
		}
		if wantsOnly(j.Record(s, poll, smallFloor, time.Unix(0, 0)), a) {
			s.Offer(a)
		}
	}
	if s.Final() > 0 {
		t.Errorf("a joiner without the word has finalised a first block that nobody called final")
	}
}

// group is so many prefixes that hold a block, and may call it final. Those with an AS all have that.
type group struct {
	prefixes int
	holds    *block.Block
	final    uint64
	as       uint32
}

// pollAmong has the joiner poll a network for two minutes, and fetch what it wants.
// Each draw is dealt four times, 20 polls apart.
func (j *Joiner) pollAmong(seed uint64, s *State, required int, groups ...group) {
	var all []Vote
	for _, g := range groups {
		for range g.prefixes {
			vote := Vote{Branch: branch(), Final: g.final, Peer: peerOf(len(all))}
			if vote.Peer.Prefix.AS = g.as; g.holds != nil {
				vote.Branch = branch(g.holds)
			}
			all = append(all, vote)
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	var seats [heardPolls][PollSize]Vote
	for number := range 6 * longPolls {
		poll := &seats[number%heardPolls]
		for i := range poll {
			if turn := number / heardPolls; turn == 0 || turn%4 == i%4 {
				poll[i] = all[random.IntN(len(all))]
			}
		}
		wants := j.Record(s, slices.Clone(poll[:]), required, time.Unix(0, 0))
		for _, offered := range []*block.Block{a, b} {
			if wantsOnly(wants, offered) && s.Offer(offered) {
				j.Took(offered, time.Unix(0, 0))
			}
		}
	}
}

func TestAJoinerTakesARivalOnlyFromMorePrefixesThanLiarsHold(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		required int
		groups   []group
		tip      *block.Block
		final    uint64
	}{
		"a rest of 15%":          {106, []group{{112, a, 0, 0}, {20, b, 1, 0}}, b, 0},
		"a rest and fewer liars": {106, []group{{101, a, 0, 0}, {13, a, 1, 0}, {18, b, 1, 0}}, b, 0},
		"a large network's rest": {1600, []group{{1500, a, 0, 0}, {500, b, 1, 0}}, b, 0},
		"liars":                  {106, []group{{119, a, 0, 0}, {13, b, 1, 0}}, a, 1},
		"liars and a low floor":  {18, []group{{119, a, 0, 0}, {13, b, 1, 0}}, a, 1},
		"one AS of many ranges":  {106, []group{{119, a, 0, 0}, {30, b, 1, 7}}, a, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				s := New(branch(a))
				(&Joiner{Launch: true}).pollAmong(seed, s, c.required, c.groups...)
				if _, tip := s.Tip(); tip != c.tip.ID || s.Final() != c.final {
					t.Errorf("seed %d: the tip is %s, and height %d is final", seed, tip, s.Final())
				}
			}
		})
	}
}

func TestAJoinerKeepsOutOfALaunchThatLeavesRoomForAChain(t *testing.T) {
	for name, c := range map[string]struct {
		required int
		groups   []group
		waits    bool
		cure     string
	}{
		"daemons hold up the floor":  {56, []group{{46, nil, 0, 0}, {1, a, 0, 0}}, true, "-launch"},
		"liars call a block final":   {98, []group{{88, nil, 0, 0}, {12, a, 1, 0}}, true, "-trust"},
		"others have no word either": {98, []group{{99, a, 0, 0}}, true, "-launch"},
		"all are there":              {79, []group{{108, nil, 0, 0}, {1, a, 0, 0}}, false, ""},
		"the founders are there":     {98, []group{{99, nil, 0, 0}, {18, a, 1, 0}}, false, ""},
	} {
		s, j := New(branch()), &Joiner{New: true}
		j.pollAmong(1, s, c.required, c.groups...)
		if tip, _ := s.Tip(); (tip == 0) != c.waits || (j.Doubt() != "") != c.waits || !strings.Contains(string(j.Doubt()), c.cure) {
			t.Errorf("%s: the tip is at %d, and the doubt is %q", name, tip, j.Doubt())
		}
	}
}

// The same votes come from a rest of which some are down, and from liars while others are down.
func TestWhereVotesCannotTellAJoinerWaitsUntilItsOperatorNamesAValidator(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		required, live int
		groups         []group
	}{
		"13 and a fifth out":         {106, 0, []group{{93, a, 0, 0}, {13, b, 1, 0}}},
		"13 of a rest of 22":         {106, 0, []group{{109, a, 0, 0}, {13, b, 1, 0}}},
		"one of a rest of 22":        {106, 0, []group{{109, a, 0, 0}, {1, b, 1, 0}}},
		"a low floor, and daemons":   {18, 131, []group{{109, a, 0, 0}, {5, b, 1, 0}}},
		"a tenth of a large network": {1600, 0, []group{{1800, a, 0, 0}, {200, b, 1, 0}}},
		"a sixth of a large network": {1600, 0, []group{{1660, a, 0, 0}, {340, b, 1, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := Network{Live: c.live}
			s, j := New(branch(a)), &Joiner{Network: network}
			if j.pollAmong(1, s, c.required, c.groups...); s.Final() > 0 || j.Joined() || j.Doubt() != RivalFinal {
				t.Fatalf("height %d is final, and the doubt is %q", s.Final(), j.Doubt())
			}
			s, j = New(branch(a)), &Joiner{Network: network, Trust: Trust{Key: peerOf(0).ServiceKey, Self: true}}
			if j.pollAmong(1, s, c.required, c.groups...); s.Final() != 1 {
				t.Error("one of the crowd that trusts itself has not gone on")
			}
			s, j = New(branch(a)), &Joiner{Network: network, Trust: Trust{Key: peerOf(c.groups[0].prefixes + c.groups[1].prefixes - 1).ServiceKey}}
			for seed := range uint64(4) { // it takes minutes to hear a given one of 2,000
				if _, tip := s.Tip(); tip != b.ID {
					j.pollAmong(seed, s, c.required, c.groups...)
				}
			}
			if _, tip := s.Tip(); tip != b.ID {
				t.Errorf("it has not taken the block of the validator that it trusts, and height %d is final", s.Final())
			}
		})
	}
}

// Its votes are those of a restart of all, at which 22 validators stay down.
func TestACrowdThatComesBackGoesOnWhileAllOfTheRestAreAway(t *testing.T) {
	s := New(branch(a))
	new(Joiner).pollAmong(1, s, 106, group{109, a, 0, 0})
	knownbug.Shows(t, "joiners-few-founders", s.Final() > 0, "a joiner has finalised a block, though 22 who are away may have finalised another")
	s, j := New(branch(a)), &Joiner{Trust: Trust{Key: peerOf(120).ServiceKey}}
	if j.pollAmong(1, s, 106, group{109, a, 0, 0}); s.Final() > 0 || j.Doubt() != TrustedAway {
		t.Errorf("while the validator that it trusts is away, height %d is final, and the doubt is %q", s.Final(), j.Doubt())
	}
}

func TestJoinersWaitForHoldersWhoAreTooFewToProveTheirBlock(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	first, rival := &Joiner{New: true}, new(Joiner)
	first.pollAmong(1, New(branch()), 106, group{110, nil, 0, 0}, group{12, a, 1, 0})
	rival.pollAmong(1, New(branch(a)), 1600, group{1660, a, 0, 0}, group{340, b, 1, 0})
	knownbug.Shows(t, "joiners-wait", first.Doubt() == Unproven && rival.Doubt() == RivalFinal, "after two minutes joiners still wait, though nobody lies")
}
