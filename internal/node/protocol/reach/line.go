package reach

import (
	"math"
	"time"
)

// The floor and the line are not where attackers are due 15%, but where luck could take them there.
//
// At a reach r, attackers in a tenth of the network are due the share p = 0.1/r. Their share of a window
// of n samples has the variance p(1−p)·v/n, where v is 1 for independent draws. So 15% is
//
//	z = (0.15 − p) / √(p(1−p)·v/n)
//
// standard errors away. A sliding window passes 15% about z·φ(z) times in 5 minutes, where φ is the normal density, and
// the skew of the draws makes that up to 3.4 times more. So with z = 6.7, one of 50,000 nodes does with a chance of under
// one in 10,000. That takes 20 independent samples a second at 82%, 26 at the floor, and all of a usual caller's 80 at 74%.
//
// A pressed node draws in laps, in which each prefix has one turn: see view/lap.go. Whole laps leave nothing to luck, so v is
// far under 1. It comes from the parts of laps at a window's two ends, from seats that a caller is dealt once more than others,
// and from the lots of capped ASes. The line is the least reach that then has the margin.

// LeastShare is the highest that the line lies, unless the network has over 12,000 prefixes or many in capped ASes.
const LeastShare = 0.705

const (
	attackerShare, promisedShare = 0.1, 0.15
	// margin is z.
	margin = 6.7
	// window is that of the promise.
	window = 5 * time.Minute
	// The usual draws give usualDraws seats a second, and the usual caller takes usualSamples.
	usualDraws, usualSamples = 20, 80
	// A caller is never held to over mostPace, which leaves the usual one room for an uneven clock.
	mostPace = 0.95 * usualSamples
	// Attackers gain a turn by each prefix that they swap for another once it has had its own. They may trade tradedShare of theirs a minute.
	tradedShare = 0.1
	// Among up to smallSize prefixes, laps are so short that traders gain little even at the lower rate of draws.
	smallSize = 750
	// A node that uses up its allowance serves a window at lineUnder beneath its line.
	lineUnder = 0.003
)

// bearableNoise returns the largest v/n with which a reach has its margin.
func bearableNoise(reach float64) float64 {
	p := attackerShare / reach
	left := max(promisedShare-p, 0) / margin
	return left * left / (p * (1 - p))
}

// reachFor is the inverse of bearableNoise, by the smaller root of (0.15 − p)² = k·p(1−p).
func reachFor(noise float64) float64 {
	k := margin * margin * noise
	return attackerShare * (2 + 2*k) / (2*promisedShare + k - math.Sqrt(k*k+4*k*promisedShare*(1-promisedShare)))
}

// samplesFor returns the independent samples a second that give a reach its margin.
func samplesFor(reach float64) float64 { return 1 / bearableNoise(reach) / window.Seconds() }

// laps describes the network in which a pressed node draws.
type laps struct {
	// size counts its prefixes, and lots is as in [Gate.SetLots].
	size, lots float64
}

// spread returns v for a caller that is dealt each of so many seats a second equally often. The worst window has two equal parts of laps.
func (l laps) spread(draws float64) float64 {
	n, live := draws*window.Seconds(), LeastShare*l.size
	part := min(n, live) / 2
	// Attackers add most to the noise of a capped AS's lots if they have half of its prefixes.
	const p = attackerShare / LeastShare
	return 2*part*(1-part/live)/n + min(l.lots/live/4, p/2)/(p*(1-p))
}

// uneven returns the most that it adds to v if a caller is dealt each seat so many times, or once more.
func uneven(times float64) float64 { return 1 / (4 * times * (times + 1)) }

// leastReach returns that which has the margin with so many draws a second, for every caller as fast as the usual one. Callers may ask for the higher rate.
func (l laps) leastReach(draws float64) float64 {
	noise := func(draws float64) float64 {
		return (l.spread(draws) + uneven(math.Floor(usualSamples/draws))) / (draws * window.Seconds())
	}
	return reachFor(max(noise(draws), noise(usualSamples)))
}

// traded returns the factor by which traders raise their turns. A lap counts those too, as if they were more prefixes.
func (l laps) traded(draws float64) float64 {
	return 1 + tradedShare*LeastShare*l.size/draws/time.Minute.Seconds()
}

// line is leastReach, or what the usual caller needs against traders if that is more, with room for the allowance. But it
// takes only the room that a loss of 28% leaves. From 2,300 prefixes on that is too little for traders: see journal/laps.md.
func (l laps) line(draws float64) float64 {
	least, traded := l.leastReach(draws), reachFor(l.spread(draws)/(draws*window.Seconds()))*l.traded(draws)
	return max(min(max(least, traded)+lineUnder, LeastShare), least)
}

// draws returns the fewest that a pressed node makes in a second. Either rate gives the usual caller each seat equally often.
func (l laps) draws() float64 {
	if l.size <= smallSize && l.leastReach(usualSamples/2) <= LeastShare {
		return usualSamples / 2
	}
	return usualSamples
}

// pace returns the fewest samples a second that have the margin at a reach, against traders too. A caller
// that takes fewer than are drawn gets a random part of each lap, and so some of the luck back.
func (l laps) pace(reach float64) float64 {
	pace := samplesFor(FloorShare)
	// The reach that it is given is a point or two too low already.
	reach = min(reach, reach/l.traded(l.draws())+paceUnder)
	for _, draws := range []float64{l.draws(), usualSamples} {
		spare := bearableNoise(reach)*draws*window.Seconds() - l.spread(draws)
		if spare < uneven(1) {
			return mostPace
		}
		pace = max(pace, draws/(1+spare))
	}
	return pace
}
