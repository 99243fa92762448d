package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// This file compares a caller's rounds with independent draws.

// streakRounds in a row are what consensus takes to be independent.
const streakRounds = 20

// spells are runs of a caller's rounds, each without a break.
type spells []history

// independent returns spells of the same shape, drawn among so many prefixes.
func (all spells) independent(prefixes int, random *rand.Rand) (drawn spells) {
	for _, h := range all {
		twin := make(history, len(h))
		for i := range h {
			for len(twin[i]) < len(h[i]) {
				if p := random.IntN(prefixes); !slices.Contains(twin[i], p) {
					twin[i] = append(twin[i], p)
				}
			}
		}
		drawn = append(drawn, twin)
	}
	return drawn
}

// windows returns every run of so many rounds.
func (all spells) windows(length int) (runs []history) {
	for _, h := range all {
		for i := length; i <= len(h); i++ {
			runs = append(runs, h[i-length:i])
		}
	}
	return runs
}

// breadth returns the mean number of prefixes in streakRounds.
func (all spells) breadth() float64 {
	runs, lastIn, sum := all.windows(streakRounds), make([]int, lastPrefix), 0
	for n, run := range runs {
		for _, round := range run {
			for _, p := range round {
				if lastIn[p] != n+1 {
					lastIn[p], sum = n+1, sum+1
				}
			}
		}
	}
	return float64(sum) / float64(len(runs))
}

// echoes returns the numbers of the rounds that have over half of their prefixes in common with any earlier one.
// Small rounds do by chance.
func (h history) echoes() (numbers []int) {
	cameIn, shared := map[int][]int{}, make([]uint8, len(h))
	for n, round := range h {
		most := uint8(0)
		clear(shared)
		for _, p := range round {
			for _, earlier := range cameIn[p] {
				shared[earlier]++
				most = max(most, shared[earlier])
			}
			cameIn[p] = append(cameIn[p], n)
		}
		if len(round) >= 20 && 2*int(most) > len(round) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// echoes returns the share of such rounds.
func (all spells) echoes() float64 {
	echoes, rounds := 0, 0
	for _, h := range all {
		echoes, rounds = echoes+len(h.echoes()), rounds+len(h)
	}
	return float64(echoes) / float64(rounds)
}

// streakChance returns the chance that so many rounds in a row each have at most a quarter of noes, if each prefix
// votes no with a chance. Such streaks are too rare to wait for. So the votes of a round's new prefixes are drawn
// among those that make it lucky, and the trial is weighed by how likely that was.
func (all spells) streakChance(length int, no float64, trials int, random *rand.Rand) float64 {
	runs, atMost, sum := all.windows(length), binomialSums(no), 0.0
	votedIn, votesNo := make([]int, lastPrefix), make([]bool, lastPrefix)
	var fresh []int
	for trial := 1; trial <= trials; trial++ {
		weight := 1.0
		for _, round := range runs[random.IntN(len(runs))] {
			room := len(round) / 4
			fresh = fresh[:0]
			for _, p := range round {
				if votedIn[p] != trial {
					votedIn[p], fresh = trial, append(fresh, p)
				} else if votesNo[p] {
					room--
				}
			}
			if room < 0 {
				weight = 0
				break
			}
			sums := atMost[len(fresh)]
			weight *= sums[room]
			noes, _ := slices.BinarySearch(sums, random.Float64()*sums[room])
			for i, p := range fresh {
				if votesNo[p] = random.IntN(len(fresh)-i) < noes; votesNo[p] {
					noes--
				}
			}
		}
		sum += weight
	}
	return sum / float64(trials)
}

// binomialSums returns, by n and k, the chance of at most k noes among n.
func binomialSums(no float64) (atMost [64][]float64) {
	atMost[0] = slices.Repeat([]float64{1}, len(atMost))
	for n := 1; n < len(atMost); n++ {
		fewer := 0.0
		for _, sum := range atMost[n-1] {
			atMost[n], fewer = append(atMost[n], (1-no)*sum+no*fewer), sum
		}
	}
	return atMost
}

// wantIndependent fails the test unless the rounds are as good as independent draws among so many prefixes.
func (all spells) wantIndependent(t *testing.T, prefixes int) (figures string) {
	t.Helper()
	const trials = 40_000
	random := rand.New(rand.NewPCG(1, 3))
	ideal := all.independent(prefixes, random)
	breadth, echoes := all.breadth()/ideal.breadth(), 0.0
	streaks := all.streakChance(streakRounds, 0.25, trials, random) / ideal.streakChance(streakRounds, 0.25, trials, random)
	// In a small network independent rounds echo too.
	if prefixes >= 2000 {
		echoes = all.echoes()
	}
	figures = fmt.Sprintf("%.3f of the prefixes, %.2f of the streaks, %.2f%% echoes", breadth, streaks, 100*echoes)
	if breadth < 0.98 || streaks > 1.15 || echoes > 1.0/200 {
		t.Errorf("against independent draws: %s", figures)
	}
	return figures
}
