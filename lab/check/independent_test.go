package check

import (
	"slices"
	"testing"
)

// repeating takes so many peers of the round that came lag before.
func repeating(peers, lag int) func([][]uint64) []uint64 {
	return func(dealt [][]uint64) []uint64 {
		if len(dealt) < lag {
			return nil
		}
		return dealt[len(dealt)-lag][RoundSize-peers:]
	}
}

func judgeRounds(nodes, prefixes int, seed uint64, repeat func([][]uint64) []uint64) *Summary {
	s := new(Summary)
	s.addIndependence(&run{world: &World{RightFloor: rightFloor(prefixes)}, totals: Totals{Independence: dealRounds(nodes, prefixes, seed, repeat)}})
	return s
}

func TestIndependentDrawsAreJudgedIndependent(t *testing.T) {
	for seed := range uint64(30) {
		prefixes := []int{100, 400, 12000}[seed%3]
		if s := judgeRounds(20, prefixes, seed, repeating(0, 1)); s.Verdicts[0].Outcome != Held {
			t.Errorf("seed %d, %d prefixes: %v", seed, prefixes, s.Verdicts[0].Lines())
		}
	}
}

func TestRoundsThatRepeatBreakIndependence(t *testing.T) {
	for _, c := range []struct {
		peers, lag int
		want       []string
	}{
		{1, 8, []string{"independence/narrow"}},
		{3, 4, []string{"independence/narrow", "independence/streaks"}},
		{11, 30, []string{"independence/echoes"}},
	} {
		if s := judgeRounds(400, 3000, 1, repeating(c.peers, c.lag)); !slices.Equal(failureKinds(s), c.want) || s.ExitStatus() != 1 {
			t.Errorf("%d peers return after %d rounds: %v, want %v", c.peers, c.lag, s.Verdicts, c.want)
		}
	}
}

func TestTooFewRoundsGetNoVerdictOnIndependence(t *testing.T) {
	if s := judgeRounds(4, 3000, 1, repeating(0, 1)); len(s.Verdicts) > 0 {
		t.Errorf("got %v", s.Verdicts)
	}
}

func TestOnlyThePrefixesThatAttackersStillHideAreExcused(t *testing.T) {
	for _, c := range []struct {
		shunned     bool
		shown, want int
	}{{true, 0, 900}, {true, 40, 940}, {true, 100, 1000}, {true, 300, 1000}, {false, 0, 1000}} {
		node := Node{Shunned: c.shunned, Truth: []Truth{{Prefixes: 1000}}}
		r, got := &Recorder{judge: &Judge{world: &World{Awake: 100, Nodes: []Node{node}}}}, 0
		for range 100 {
			got = r.drawable(0, float64(c.shown)/float64(900+c.shown))
		}
		if got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
