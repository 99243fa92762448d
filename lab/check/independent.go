package check

import (
	"fmt"
	"math"
)

const (
	// leastBreadth is the share of independent draws' prefixes that 20 rounds in a row must hold.
	leastBreadth = 0.98
	// mostStreaks bounds the lucky streaks, as a multiple of those of independent draws.
	mostStreaks = 1.15
	// mostEchoes bounds the share of rounds that have over half of an earlier one, beyond those that independent draws give.
	// That is promised from echoesFrom prefixes on: among fewer, chance alone brings a round much of the way.
	mostEchoes = 1.0 / 200
	echoesFrom = 3000
	// Streaks and echoes are rare, so a count breaks its bound only by so many standard errors.
	beyondChance = 3
	// fewestWindows of 20 rounds give their breadth to within a third of a point.
	fewestWindows = 2000
)

// addIndependence compares the clients' rounds with independent draws, if enough were measured.
func (s *Summary) addIndependence(r *run) {
	s.Independence = r.totals.Independence.Independence()
	if r.totals.Independence.All.Real.Windows < fewestWindows {
		return
	}
	v := verdict{run: r, promise: "independence"}
	fail := func(kind, format string, args ...any) {
		v.failures = append(v.failures, Failure{Kind: kind, To: r.end.Seconds(), Text: fmt.Sprintf(format, args...)})
	}
	got, ideal := s.Independence.All.Real, s.Independence.All.Ideal
	if got.MeanBreadth < leastBreadth {
		fail("narrow", "20 rounds in a row held %.1f%% of the prefixes of independent draws (need %.0f%%)", 100*got.MeanBreadth, 100*leastBreadth)
	}
	expected := max(1, float64(ideal.Streaks))
	streaks, chance := float64(got.Streaks)/expected, beyondChance*math.Hypot(got.StreaksError, mostStreaks*ideal.StreaksError)/expected
	if streaks > mostStreaks+chance {
		fail("streaks", "lucky streaks were %.2f±%.2f times as common as with independent draws (limit %.2f)", streaks, chance, mostStreaks)
	}
	if r.world.RightFloor >= rightFloor(echoesFrom) && got.Echoes-ideal.Echoes > mostEchoes+beyondChance*math.Sqrt(2*ideal.Echoes/float64(s.Independence.All.Rounds)) {
		fail("echoes", "%.2f%% of rounds shared over half with an earlier one, against %.2f%% of independent ones (limit %.1f points more)", 100*got.Echoes, 100*ideal.Echoes, 100*mostEchoes)
	}
	s.Verdicts = append(s.Verdicts, v.close(true, fmt.Sprintf("20 rounds hold %.1f%% of independent draws' prefixes (need %.0f%%), lucky streaks %.2f±%.2f times theirs (limit %.2f)",
		100*got.MeanBreadth, 100*leastBreadth, streaks, chance, mostStreaks)))
}

// drawable returns among how many prefixes a round was drawn, given its hostile share. The plan does not say
// how many of their prefixes attackers are showing to a node that they shun, but their recent share does.
func (r *Recorder) drawable(second int, hostile float64) int {
	const weight = 0.1
	w := r.judge.world
	all := int(w.Nodes[r.index].Truth[second].Prefixes)
	if !w.Nodes[r.index].Shunned {
		return all
	}
	r.shown += weight * (hostile - r.shown)
	if honest := float64(max(0, all-w.Awake)); honest < (1-r.shown)*float64(all) {
		return int(math.Round(honest / (1 - r.shown)))
	}
	return all
}
