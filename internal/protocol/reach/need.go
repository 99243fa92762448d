package reach

import (
	"math"
	"time"
)

// The floor is not where attackers reach 15%, but where luck could take them there. With more independent
// samples there is less luck, so a node that has those may serve under its floor.
//
// At a reach r, attackers in a tenth of the network get each draw with the chance p = 0.1/r. Their share
// of the samples of 5 minutes, at n independent ones a second, has the standard error √(p(1−p)/300n). So 15% is
//
//	z = (0.15 − p) / √(p(1−p)/300n)
//
// standard errors away. At the floor, r = 0.8 and n = 20 give z = 5.86. Keeping that z gives
// n = 32 at 77%, 48 at 75% and 80 at 73%. A client of four rounds a second takes no more,
// and n has no bound at two thirds, so there it ends.
//
// A sliding window passes 15% about z·φ(z) times in 5 minutes, where φ is the normal density, and the skew of
// the draws makes that up to 2.6 times more. So if 50,000 nodes all have just what they need, one of them does with a chance of up to 1%.
// The reach is that of the prefixes which answer this node. Those that it has yet to hear of count as lost, here and in its count alike.
//
// Nothing of this applies until a node would have to stop, so it costs nothing where the floor is met. The node is then
// pressed: it wants the samples that its measured reach calls for, and needs the reach that its actual samples call for.
// Only the second is a verdict, and Page's sum holds the node to it over any span. So whoever moves the
// measure, or slows the draws, can make a node work or refuse, but can't make it unfair.

// LeastShare is the part of a network with which mostSamples are as safe as the floor.
const LeastShare = 0.73

const (
	attackerShare, promisedShare = 0.1, 0.15
	// window is that of the promise.
	window = 5 * time.Minute
	// The floor allows for usualSamples independent ones a second, and a node counts on at most mostSamples.
	// Under fewestSamples it would gain less than the noise of its count.
	usualSamples, fewestSamples, mostSamples = 20, 25, 80

	// A pressed node measures its reach by aimTries, to within a point, and provides for aimUnder less.
	aimTries = 2500
	aimUnder = 0.01
	// Tries that show under hopeless of the requirement stop a node at once. In a split, more draws would only add to the load.
	hopeless = 0.75
	// So do tries that its least need would give less often than once in pressedOdds. It is a rare stop near that, and no halt.
	pressedOdds = 1e4
	// A start under the floor must rule out pressedMiss of what is needed, as there is less room beneath it.
	// And however many its tries, they must lie pressedDoubt over that need, which is 2.5 standard errors.
	pressedMiss, pressedDoubt = 31.0 / 32, 2.5 * 2.5 / 2
	// Among the dead that takes thousands of tries, so a node hastens for closeTime.
	closeTime = 45 * time.Second
)

// luck is the variance of a draw at a reach, over the square of what is left under the promise. So z² = 300n/luck.
func luck(reach float64) float64 {
	p := attackerShare / reach
	return p * (1 - p) / ((promisedShare - p) * (promisedShare - p))
}

// samplesFor returns the independent samples a second that make a reach as safe as the floor.
func samplesFor(reach float64) float64 { return usualSamples * luck(reach) / luck(FloorShare) }

// reachFor is the inverse of samplesFor, by the smaller root of (0.15 − p)² = k·p(1−p).
func reachFor(samples float64) float64 {
	k := usualSamples / (samples * luck(FloorShare))
	p := (2*promisedShare + k - math.Sqrt(k*k+4*k*promisedShare*(1-promisedShare))) / (2 + 2*k)
	return attackerShare / p
}

// need is what a node knows of its own samples.
type need struct {
	// asked and drawn are as in SetPace, and wanted is as in Wanted.
	asked, drawn, wanted float64
	pressed              bool
	// startsFrom is the soonest that the node may start under its floor. A node that joins first has time to learn the
	// network. And short spells have few samples whatever it draws, so a window gets only one such start.
	startsFrom time.Duration
}

// SetPace gives the samples a second that the node is asked for, and how many independent ones its draws give.
func (g *Gate) SetPace(asked, drawn float64) {
	if g.need.asked, g.need.drawn = asked, drawn; asked < fewestSamples || g.Choked() {
		g.need.asked = 0
	}
}

// Wanted returns the independent samples a second that the node's reach calls for, or zero if the usual ones do.
func (g *Gate) Wanted() float64 { return g.need.wanted }

// Pressed reports whether the node serves although it has found too few prefixes for the usual draws.
func (g *Gate) Pressed() bool { return g.need.pressed }

// Close reports whether a start under the floor may lack only tries.
func (g *Gate) Close() bool {
	m, least := &g.Meter, g.neededToStart()
	live := m.Share() * m.population
	return g.advanced < g.need.startsFrom+closeTime && least <= m.population && pressedMiss*least < live && max(live, least) < g.Needed()
}

// neededWith is Needed for a node with so many independent samples a second.
func (g *Gate) neededWith(samples float64) float64 {
	if samples <= usualSamples {
		return g.Needed()
	}
	return min(threshold(max(g.Size.known()*reachFor(min(samples, mostSamples)), g.Size.insisted())), g.Needed())
}

// neededNow is what a node that serves is held to.
func (g *Gate) neededNow() float64 {
	if !g.need.pressed {
		return g.Needed()
	}
	return g.neededWith(min(g.need.asked, g.need.drawn))
}

// neededToStart is the least that a node that refuses may prove.
func (g *Gate) neededToStart() float64 {
	if g.advanced < g.need.startsFrom {
		return g.Needed()
	}
	return g.neededWith(g.need.asked)
}

// judge looks for a shortfall, and stops the node unless more draws can make up for it.
func (g *Gate) judge(mayLack float64) {
	m, least := &g.Meter, g.neededWith(g.need.asked)
	m.settle(g.neededNow())
	if !g.need.pressed {
		found, short := m.findShortfall(bar{g.Needed(), bearable, disproofOdds, mayLack})
		if !short {
			return
		}
		if !g.Open() || least >= g.Needed() || g.isHopeless(found) {
			m.stop(found)
			return
		}
		g.need.pressed, m.oldest = true, max(m.oldest, found.first)
	}
	// The answers that a node may lack cost the same part of its margin if they grow as the root of its samples.
	// Draws that are held back cut that in proportion, or a few good seconds would pay for a minute of reused seats.
	samples := min(g.need.asked, mostSamples)
	if g.need.wanted > 0 {
		samples *= g.need.drawn / g.need.wanted
	}
	mayLack *= math.Sqrt(max(samples/usualSamples, 1))
	if found, short := m.findShortfall(bar{least, 1, pressedOdds, mayLack}); short {
		m.stop(found)
		g.need.startsFrom = max(g.need.startsFrom, g.advanced)
	}
}

// isHopeless also asks the open tries, since those that first show a shortfall were picked for their bad luck.
func (g *Gate) isHopeless(found finding) bool {
	open := g.Meter.latest(hopeAge, g.Meter.patience-hopeAge)
	return found.live < hopeless*g.Needed() && (open.tries == 0 || open.live() < hopeless*g.Needed())
}

// seekStart looks for a proof. It takes one under the floor only if the latest tries give no hope of better, as they do at a heal.
func (g *Gate) seekStart(stock Stock) (found bool) {
	m, needed, least := &g.Meter, g.Needed(), g.neededToStart()
	if m.seekProof(claim{needed, nearMiss * needed, 0}, stock) {
		return true
	}
	if least >= needed || m.seemsEnough(needed) || !m.seekProof(claim{least, pressedMiss * least, pressedDoubt}, stock) {
		return false
	}
	g.need.pressed, g.wary = true, false
	g.need.startsFrom = g.advanced + window
	return true
}

// aim works out the samples that a pressed node wants, and ends that state once the usual ones will do.
func (g *Gate) aim() {
	m, n := &g.Meter, &g.need
	if n.wanted, n.pressed = 0, n.pressed && g.Open(); !n.pressed {
		return
	}
	live, since := m.population, m.first()
	for first, run := range m.runs(m.patience) {
		if live, since = run.live(), first; run.tries >= aimTries {
			break
		}
	}
	// The answers that it has lacked are to be made up within as many tries.
	live = min(live, m.population) - m.shortfall*m.population/aimTries
	if live >= g.Size.Required()*(1+aimUnder/FloorShare) {
		n.pressed, m.oldest = false, since
		return
	}
	n.wanted = min(samplesFor(max(live/g.Size.known()-aimUnder, LeastShare)), max(n.asked, usualSamples))
}
