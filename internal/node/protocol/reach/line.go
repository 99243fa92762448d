package reach

import (
	"math"
	"time"
)

// The floor and the line are not where attackers are due 15%, but where luck could take them there.
//
// At a reach r, attackers in a tenth of the network are due the share p = 0.1/r. Their share of a window
// of n independent samples has the variance p(1−p)/n. So 15% is
//
//	z = (0.15 − p) / √(p(1−p)/n)
//
// standard errors away. A sliding window passes 15% about z·φ(z) times in 5 minutes, where φ is the normal density, and
// the skew of the draws makes that up to 3.4 times more. So with z = 6.7, one of 50,000 nodes does with a chance of under
// one in 10,000. That takes 20 independent samples a second at 82%, 26 at the floor, and all of a usual caller's 80 at 74%.
//
// That is the line, in a network of any size. Draws without replacement would bear more, but only for a caller that is dealt every
// seat equally often, and only against attackers who keep their prefixes: see journal/independent-draws.md.

// LeastShare is the line, as a share of the network. It leaves 0.3 points for the answers that a node may lack.
const LeastShare = 0.7426

const (
	attackerShare, promisedShare = 0.1, 0.15
	// margin is z.
	margin = 6.7
	// Window is that of the promise.
	Window = 5 * time.Minute
	// The usual draws give usualDraws seats a second, and the usual caller takes UsualPace samples.
	usualDraws, UsualPace = 20, 80
	// A pressed node draws PressedDraws seats a second. At worst they are worth evenWorth as many independent samples to an even
	// caller, which is if it is dealt every third one twice. That leaves a sixteenth for the draws that come late.
	PressedDraws, evenWorth = 96, 8.0 / 9
)

// samplesFor returns the independent samples a second that give a reach its margin.
func samplesFor(reach float64) float64 {
	p := attackerShare / reach
	left := max(promisedShare-p, 0) / margin
	return p * (1 - p) / (left * left) / Window.Seconds()
}

// reachFor is its inverse, by the smaller root of (0.15 − p)² = k·p(1−p).
func reachFor(samples float64) float64 {
	k := margin * margin / (samples * Window.Seconds())
	return attackerShare * (2 + 2*k) / (2*promisedShare + k - math.Sqrt(k*k+4*k*promisedShare*(1-promisedShare)))
}

// lineFor returns the line of a node that makes a part of a pressed one's draws.
func lineFor(part float64) float64 {
	return LeastShare + reachFor(min(part*PressedDraws*evenWorth, UsualPace)) - reachFor(UsualPace)
}
