package snowman

import (
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/backing"
)

// Its side has every prefix, and holds a block that those who miss the other side will not finalise.
func TestAValidatorThatStartsInASplitIsNotTheFirstToFinalise(t *testing.T) {
	for name, liars := range map[string]int{"no liars": 0, "liars call it final": 2} {
		s, j := New(Branch{1, branch(a).IDs[1:]}), &Joiner{New: true}
		still := group{23, a, 1, 0}
		j.pollAmong(1, s, 20, still)
		j.Compare(s, votes(PollSize, a))
		if j.pollAmong(2, s, 20, still); !j.Joined() || !s.Offer(a2) {
			t.Fatalf("%s: it has not joined", name)
		}
		poll := func(polls, final int) {
			for range polls {
				side := votes(PollSize, a, a2)
				for i := range side[:final] {
					side[i].Final = 2
				}
				j.Record(s, side, 20, time.Unix(0, 0))
			}
		}
		if poll(4*holdPolls, liars); s.Final() != 1 || j.Doubt() != OnlyStrangers {
			t.Errorf("%s: height %d is final, and the doubt is %q", name, s.Final(), j.Doubt())
		}
		if poll(1, 4); s.Final() != 2 || j.Stranger || j.Doubt() != "" {
			t.Errorf("%s: after the heal height %d is final, and the doubt is %q", name, s.Final(), j.Doubt())
		}
	}
}

func TestABlockFromBeforeItsJoiningLeavesAValidatorAStranger(t *testing.T) {
	s, j := New(branch(a)), &Joiner{Stranger: true}
	if j.pollAmong(1, s, 20, group{23, a, 1, 0}); s.Final() != 1 || !j.Joined() || !j.Stranger {
		t.Errorf("height %d is final, joined is %t, and stranger is %t", s.Final(), j.Joined(), j.Stranger)
	}
}

func TestStrangersAloneFinaliseOnlyOnTheirOperatorsWord(t *testing.T) {
	for launch, final := range map[bool]uint64{false: 0, true: 1} {
		s := New(branch(a))
		if (&Joiner{Stranger: true, Launch: launch}).pollAmong(1, s, 20, group{23, a, 0, 0}); s.Final() != final {
			t.Errorf("with the word (%t), height %d is final", launch, s.Final())
		}
	}
}

func TestNewValidatorsTakeOverFromAllTheFounders(t *testing.T) {
	n := newNetwork(t, 1)
	founders, heirs := n.newNodes(22), n.newNodes(22)
	n.run(founders, nil, near, time.Minute, n.hasNewBlock())
	n.run(append(founders, heirs...), nil, near, time.Minute, func(v *node) bool { return v.joiner.Joined() && !v.joiner.Stranger })
	n.run(heirs, nil, near, time.Minute, n.hasNewBlock())
}

// The crowd that has come back makes blocks. The node has also heard those who replaced it, and they are away.
func TestFreshBlocksLetNoValidatorThatAwaitsOthersFinaliseFirst(t *testing.T) {
	for awaited, final := range map[int]uint64{0: 1, 24: 0} {
		var rest backing.Roll
		for number := range awaited {
			rest.Add([]peersample.Peer{*peerOf(100 + number)}, 20)
		}
		s, j := New(branch(a)), new(Joiner)
		j.Await(rest.Hosts())
		j.Record(s, votes(PollSize, a), 20, time.Unix(0, 0))
		for range youngBlocks {
			j.Took(a, a.Made)
		}
		if j.pollAmong(1, s, 20, group{23, a, 0, 0}); !j.Joined() || s.Final() != final {
			t.Errorf("with %d awaited, joined is %t, and height %d is final", awaited, j.Joined(), s.Final())
		}
	}
}
