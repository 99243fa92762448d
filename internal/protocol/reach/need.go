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
// standard errors away. A sliding window passes 15% about z·φ(z) times in 5 minutes, where φ is the normal density, and
// the skew of the draws makes that up to 3.4 times more. So with z = 6.7, one of 50,000 nodes does with a chance of under one
// in 10,000. That takes n = 20 at 82%, 26 at the floor, 42 at 77%, 62 at 75% and 80 at 74%. A client of four rounds
// a second takes no more, and n has no bound at two thirds, so there it ends.
// The reach is that of the prefixes which answer this node. Those that it has yet to hear of count as lost, here and in its count alike.
//
// A node wants the samples that its measured reach calls for. Once it has fallen short of its
// requirement it is pressed, and then also needs the reach that its actual draws call for.
// Only the second is a verdict, and Page's sum holds the node to it over any span. So whoever moves the
// measure, or slows the draws, can make a node work or refuse, but can't make it unfair.

const (
	attackerShare, promisedShare = 0.1, 0.15
	// margin is z.
	margin = 6.7
	// window is that of the promise.
	window = 5 * time.Minute
	// The usual draws give usualSamples independent ones a second, and a node counts on at most mostSamples.
	usualSamples, mostSamples = 20, 80

	// A pressed node measures its reach by aimTries, to within a point, and provides for aimUnder less.
	aimTries = 2500
	aimUnder = 0.01
	// A window that ends in laps has less margin than either of its parts, so a node over its floor provides for nearUnder less.
	nearUnder = 0.025
	// The tries of a proof were picked for their luck, so it takes sureTries or a clear surplus to end that state.
	sureTries = 1500
	// Tries that show under hopeless of the requirement stop a node at once. In a split, more draws would only add to the load.
	hopeless = 0.75
	// So do tries that its least need would give less often than once in pressedOdds. It is a rare stop near that, and no halt.
	// Short runs are so many that some would by chance, so they must be pressedTries, which it makes in a second.
	pressedOdds, pressedTries = 1e4, 130
	// But for fallTime after it has fallen under its floor, it has yet to show anything. Those odds are then of a network with borneShare.
	fallTime, borneShare = 10 * time.Second, LeastShare + 0.018
	// A small network is counted so exactly that a brief dip would fail that test, so it begins at fallAllowance answers behind.
	fallAllowance = 40
	// A start under the floor must rule out pressedMiss of what is needed, as there is less room beneath it.
	// And however many its tries, they must lie pressedDoubt over that need, which is 2.5 standard errors.
	pressedMiss, pressedDoubt = 31.0 / 32, 2.5 * 2.5 / 2
)

// luck is the variance of a draw at a reach, over the square of what is left under the promise. So z² = 300n/luck.
func luck(reach float64) float64 {
	p := attackerShare / reach
	return p * (1 - p) / ((promisedShare - p) * (promisedShare - p))
}

// samplesFor returns the independent samples a second that give a reach its margin.
func samplesFor(reach float64) float64 { return margin * margin * luck(reach) / window.Seconds() }

// need is what a node knows of its own draws.
type need struct {
	// drawn is as in SetDrawn, and wanted as in Wanted.
	drawn, wanted float64
	pace          requiredPace
	// reach is what it provides for.
	reach float64
	// A node makes no start under its floor until learning, since it may not yet know the whole network, or its router.
	learning time.Duration
	// lots is as in SetLots.
	lots float64
	// falling is when the latest fallTime ends.
	falling time.Duration
}

// SetDrawn gives the part of the wanted draws that the node has lately made. If none are wanted, it is the part that it could make.
func (g *Gate) SetDrawn(part float64) { g.need.drawn = part }

// Wanted returns the independent samples a second that the node's reach calls for, or zero if it refuses.
func (g *Gate) Wanted() float64 { return g.need.wanted }

// WantedSparing is Wanted for a node over its floor that seats no peer of a share of its reach. Those raise the attackers' share as a loss does.
func (g *Gate) WantedSparing(share float64) float64 {
	return samplesFor(max(g.need.reach*(1-share), FloorShare) - nearUnder)
}

// Pressed reports whether the node serves although it has found too few prefixes for the usual draws.
func (g *Gate) Pressed() bool { return g.Meter.verdict == pressed }

// neededWith is Needed for a node with so many independent samples a second.
func (g *Gate) neededWith(samples float64) float64 {
	if samples <= usualSamples/4 {
		return g.Needed()
	}
	return min(threshold(max(g.Size.known()*g.line(samples), g.Size.insisted())), g.Needed())
}

// least is what the node needs with all the draws that it may make.
func (g *Gate) least() float64 {
	if g.Choked() {
		return g.Needed()
	}
	return g.neededWith(g.lapDraws())
}

// neededToStart is the least that a node that refuses may prove.
func (g *Gate) neededToStart() float64 {
	if g.advanced < g.need.learning || g.need.drawn == 0 {
		return g.Needed()
	}
	return g.least()
}

// judge looks for a shortfall, and stops the node unless more draws can make up for it.
func (g *Gate) judge() {
	m, mayLack := &g.Meter, float64(allowance)
	if g.Pressed() {
		m.settle(max(g.neededWith(g.need.wanted*g.need.drawn), g.least()))
	} else {
		m.settle(g.Needed())
		if g.wary {
			mayLack = waryAllowance
		}
		found, short := m.findShortfall(bar{g.Needed(), bearable, disproofOdds, mayLack, 0})
		if !short {
			return
		}
		if !g.Open() || g.least() >= g.Needed() || g.isHopeless(found) || !found.ofMemory && g.startedInVain() {
			m.stop(found)
			return
		}
		g.press(found)
	}
	// The answers that a node may lack cost the same part of its margin if they grow as the root of its samples.
	// Draws that are held back cut that in proportion, or a few good seconds would pay for a minute of reused seats.
	if mayLack = allowance; !g.wary {
		mayLack *= math.Sqrt(max(g.lapDraws()*g.need.drawn/usualSamples, 1))
	}
	b := bar{g.least(), 1, pressedOdds, mayLack, pressedTries}
	if g.advanced < g.need.falling && m.shortfall > fallAllowance {
		b.bearable = borneShare / LeastShare
	}
	if found, short := m.findShortfall(b); short {
		m.stop(found)
	}
}

// isHopeless also asks the open tries, since those that first show a shortfall were picked for their bad luck.
func (g *Gate) isHopeless(found finding) bool {
	open := g.Meter.latest(hopeAge, g.Meter.patience-hopeAge)
	return found.live < hopeless*g.Needed() && (open.tries == 0 || open.live() < hopeless*g.Needed())
}

// startedInVain reports whether the tries of the whole spell give no good hope of bearing the loss. The node has then been cut as it
// started, so its callers have no earlier samples to make up for those that it would deal while it finds out. It stops, and proves its reach first.
// Those tries are few, and many are open. So they only add to a shortfall that tries have shown, and not to a small memory's loss of one prefix.
func (g *Gate) startedInVain() bool {
	m, hoped := &g.Meter, g.least()+(g.Needed()-g.least())/4
	return m.since(g.began, hopeAge).live() < hoped && !(m.since(g.began, m.patience).live() >= hoped && m.patience == slowPatience)
}

// seekStart looks for a proof. It takes one under the floor only if the latest tries give no hope of better, as they do at a heal.
func (g *Gate) seekStart(stock Stock) (found bool) {
	m, needed, least := &g.Meter, g.Needed(), g.neededToStart()
	return m.seekProof(claim{needed, nearMiss * needed, 0, enough}, stock) ||
		least < needed && !m.seemsEnough(needed) && m.seekProof(claim{least, pressedMiss * least, pressedDoubt, pressed}, stock)
}

func (g *Gate) press(found finding) {
	m := &g.Meter
	m.verdict, m.oldest, g.need.falling = pressed, max(m.oldest, found.first), g.advanced+fallTime
	// The answers that it has lacked were short of its floor. Were they all held against its line too, it would stop at the next silence.
	m.shortfall = max(m.shortfall-allowance/2, 0)
}

// aim works out the samples that a node wants, and ends its being pressed once its requirement is met.
func (g *Gate) aim() {
	m, n := &g.Meter, &g.need
	if n.wanted = 0; !g.Open() {
		n.pace = requiredPace{}
		return
	}
	live, since, run := m.population, m.first(), tally{}
	for since, run = range m.runs(m.patience) {
		if live = run.live(); run.tries >= aimTries {
			break
		}
	}
	// The answers that it has lacked are to be made up within as many tries.
	live = min(live, m.population) - m.shortfall*m.population/aimTries
	n.reach = min(live/g.Size.known(), 1)
	short := live < g.Size.Required()*(1+aimUnder/FloorShare)
	if g.Pressed() && !short && (run.tries >= sureTries || run.surprise(g.Needed()) >= pressedDoubt) {
		m.verdict, m.oldest = enough, since
	}
	if n.wanted = samplesFor(max(n.reach, FloorShare) - nearUnder); g.Pressed() {
		n.wanted = g.lapDraws()
	}
	// A caller that takes fewer samples than there are draws gets a random part of each lap, so its samples vary as independent ones do.
	paceFor := func(reach float64) float64 { return min(samplesFor(max(reach, LeastShare)), mostSamples) }
	n.pace.follow(g.advanced, paceFor(n.reach), paceFor(n.reach-aimUnder), g.Pressed())
}
