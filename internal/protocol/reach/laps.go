package reach

import "math"

// A pressed node draws in laps, in which each prefix has one turn: see view/lap.go. Whole laps leave nothing to luck.
// What is left comes from the parts of laps at a window's two ends, from seats that a caller
// is dealt once more than others, and from the lots of capped ASes.

const (
	// LeastShare is the part of a network with which a node is to serve, at the least rate that allows it. Attackers in a tenth then have 14.2%.
	LeastShare = 0.705
	// A node that is lucky with its answers serves a window at lineUnder beneath its line.
	lineUnder = 0.003
)

// LapRate returns the least of a pressed node's rates of draws that is at least so high, or else the highest.
// They divide a usual caller's 80 samples a second, so that each seat gives it as many as the next.
func LapRate(draws float64) float64 {
	rate := float64(usualSamples)
	for rate < min(draws, mostSamples) {
		rate *= 2
	}
	return rate
}

// SetLots gives the variance that the lots of capped ASes add to a lap.
func (g *Gate) SetLots(variance float64) { g.need.lots = variance }

// lapDraws returns the least rate that has the margin at LeastShare, or the highest. It grows as the root of the network's size.
func (g *Gate) lapDraws() float64 {
	rate := LapRate(0)
	for rate < mostSamples && g.reachFor(rate) > LeastShare {
		rate = LapRate(rate + 1)
	}
	return rate
}

// line returns the least reach with which a node serves on so many draws a second. Its callers may raise
// those to any higher rate. In a small network laps are short, so the line is lower.
func (g *Gate) line(draws float64) float64 {
	reach := g.reachFor(draws)
	for rate := LapRate(draws); rate <= mostSamples; rate *= 2 {
		reach = max(reach, g.reachFor(rate))
	}
	return max(min(reach+lineUnder, LeastShare), reach)
}

// reachFor returns the reach that so many draws a second give its margin. The worst window has
// two equal parts of laps. It is the smaller root of (0.15 − p)² = k·p(1−p).
func (g *Gate) reachFor(draws float64) float64 {
	n, live := draws*window.Seconds(), LeastShare*g.Size.known()
	part := min(n, live) / 2
	// A caller that takes w samples for each seat, or more, has some seats once more than others.
	w := math.Floor(max(mostSamples/draws, 1))
	uneven := 1 / (4 * w * (w + 1))
	// Attackers add most to the noise of a capped AS's lots if they have half of its prefixes.
	const p = attackerShare / LeastShare
	lots := min(g.need.lots/live/4, p/2) / (p * (1 - p))
	k := margin * margin * (2*part*(1-part/live)/n + uneven + lots) / n
	return attackerShare * (2 + 2*k) / (2*promisedShare + k - math.Sqrt(k*k+4*k*promisedShare*(1-promisedShare)))
}
