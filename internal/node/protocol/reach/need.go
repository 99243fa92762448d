package reach

import "time"

// A node's count of its reach sets how much it draws, and which paces it serves. It has no say in whether the node serves.
// So whoever moves the count can make a node work, but can't make it unfair.

const (
	// The count rests on aimTries, which give it to within a point.
	aimTries = 2500
	// A node over its floor draws for slackUnder less than that, which leaves slack for callers that are dealt its seats unevenly.
	// If its router or link has lately had no room, it draws for only aimUnder less.
	aimUnder, slackUnder = 0.01, 0.025
	// A node stays pressed until it counts easedOver more than its floor. The tries of a proof were picked
	// for their luck, so they must be sureTries, or lie sureDoubt over the floor, which is 2.5 standard errors.
	easedOver            = 0.01
	sureTries, sureDoubt = 1500, 2.5 * 2.5 / 2
	// Paces go by the mean count of paceTime, less one to two times paceUnder. To follow
	// the count more closely would serve a caller at the edge in short spells, which are less fair.
	paceTime, paceUnder = Window / 10, 0.0075
)

// need is what a node knows of its own draws.
type need struct {
	// drawn is as in SetDrawn.
	drawn float64
	// reach is the latest count, mean its average, and paced the reach that paces go by.
	reach, mean, paced float64
}

// SetDrawn gives the part of the wanted draws that the node has lately made. If it is not pressed, it is the part that it could make.
func (g *Gate) SetDrawn(part float64) { g.need.drawn = part }

// Pressed reports whether the node serves under its floor.
func (g *Gate) Pressed() bool { return g.Meter.verdict == pressed }

// Wanted returns the seats a second that the node's reach calls for, or zero if it refuses. Over its floor it
// may seat no peer of a share of its reach, which raises the attackers' share as a loss does.
func (g *Gate) Wanted(spared float64) float64 {
	switch {
	case g.Pressed():
		return PressedDraws
	case g.Open() && (g.Choked() || g.advanced < g.full):
		return samplesFor(max(g.need.reach*(1-spared), FloorShare) - aimUnder)
	case g.Open():
		return samplesFor(max(g.need.reach*(1-spared), FloorShare) - slackUnder)
	}
	return 0
}

// Pace returns the independent samples a second that a caller must take. It is zero while the usual draws have their margin.
func (g *Gate) Pace() float64 {
	// A floor may have been set higher than it need be, so over it only a size that somebody has seen shows a loss.
	reach := g.need.paced
	switch seen := g.Size.counted(); {
	case g.Pressed():
		reach = min(reach, FloorShare)
	case !g.Open() || samplesFor(reach*g.Size.known()/max(seen, 1)) <= usualDraws || seen == 0:
		return 0
	}
	return min(samplesFor(reach), UsualPace)
}

// lineWith is Needed for a node that makes a part of a pressed one's draws.
func (g *Gate) lineWith(part float64) float64 {
	if part == 0 || g.Choked() {
		return g.Needed()
	}
	return min(threshold(max(g.Size.known()*lineFor(part), g.Size.insisted())), g.Needed())
}

// neededToStart is the least that a node that refuses may prove.
func (g *Gate) neededToStart() float64 {
	if g.advanced < g.learning {
		return g.Needed()
	}
	return g.lineWith(g.need.drawn)
}

// aim counts the reach of a node that serves, and ends its being pressed once that is clearly over the floor.
func (g *Gate) aim(elapsed time.Duration) {
	m, n := &g.Meter, &g.need
	if !g.Open() {
		n.mean = LeastShare // a proof is picked for its luck
		return
	}
	live, since, run := m.population, m.first(), tally{}
	for since, run = range m.runs(m.patience) {
		if live = run.live(); run.tries >= aimTries {
			break
		}
	}
	// The answers that it has lacked are to be made up within as many tries.
	live = min(live, m.population) - m.behindFloor.answers*m.population/aimTries
	n.reach = min(live/g.Size.known(), 1)
	eased := live >= g.Size.Required()*(1+easedOver/FloorShare)
	if g.Pressed() && eased && (run.tries >= sureTries || run.surprise(g.Needed()) >= sureDoubt) {
		m.verdict, m.oldest = enough, since
	}
	// So that the mean follows a sudden loss soon, it stays near where paces begin to matter.
	switch {
	case g.Pressed():
		n.mean = min(n.mean, FloorShare)
	case n.mean <= LeastShare:
		n.mean = min(max(n.reach, FloorShare), unpressedShare)
	default:
		n.mean = min(n.mean, unpressedShare)
	}
	n.mean += (n.reach - n.mean) * min(float64(elapsed)/float64(paceTime), 1)
	n.paced = min(max(n.paced, n.mean-2*paceUnder), n.mean-paceUnder)
}
