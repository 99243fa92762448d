package reach

import "time"

// The usual draws can take 40 s to tell a cut of 30% from bad luck. So a node that falls behind makes
// more tries, called soundings, which are only counted. To seat their winners would hand the view to attackers sooner.
const (
	soundingsPerSecond = 80
	// They fall due once in soundingBeat, since a flood makes steps too short for even one.
	soundingBeat = 50 * time.Millisecond
	// Among the dead it makes up to fastestPace times as many, and may be that much further ahead.
	fastestPace = 4
	// A node may be mostSoundings ahead of the few that it earns each second. So one that stays
	// near its floor, or whose own load loses its answers, soon works little harder than usual.
	mostSoundings   = 1600
	soundingsEarned = 2
	// The shortfall that sets them off rises from the first number to the second as they are spent.
	// So chance, among many dead or near the floor, never uses up those that a cut would need.
	leastSuspicion, mostSuspicion = 1.0, 16
	// Beyond urgentLack they come urgency times as fast, since to tell a cut from a loss that can be borne takes many more.
	urgency, urgentLack = 3, 8
	// Tries that are still open count toward that from earlyAge ticks on, but for lateAnswers that may yet come.
	earlyAge, lateAnswers = 6, 2
	// A shortfall that ends within suspicionLasts was only a few late answers.
	suspicionLasts = time.Second
	// Soundings that may have filled the link are not tried again for soundingBreak.
	soundingBreak = 30 * time.Second
	// soundedTicks outlast every try that is open.
	soundedTicks = 32
)

func (g *Gate) planSoundings(elapsed time.Duration) {
	pace := g.soundingPace()
	g.soundings, g.spent = 0, max(0, g.spent-soundingsEarned/pace*elapsed.Seconds())
	lack := g.likelyLack()
	suspects := g.Open() && !g.Choked() && lack > leastSuspicion+(mostSuspicion-leastSuspicion)*g.spent/mostSoundings
	if !suspects && !g.Close() {
		g.calm = max(g.calm, g.advanced)
	}
	if g.advanced-g.calm < suspicionLasts {
		return
	}
	seconds := min(g.advanced.Truncate(soundingBeat)-(g.advanced-elapsed).Truncate(soundingBeat), time.Second).Seconds()
	if !g.Open() {
		g.soundings = int(hastySoundings * seconds)
		return
	}
	if lack > urgentLack {
		seconds *= urgency
	}
	g.soundings = int(pace * min(soundingsPerSecond*seconds, mostSoundings-g.spent))
	g.spent += float64(g.soundings) / pace
}

// likelyLack is the shortfall that the open tries foretell. It only sets soundings off, so it need not wait until it is sure.
// A pressed node has so many open that their late answers would always seem one.
func (g *Gate) likelyLack() float64 {
	m := &g.Meter
	var open tally
	for t := max(m.newest-patience+1, m.first()); t <= m.newest-earlyAge; t++ {
		// Utter silence is a link's hiccup, which soundings would magnify, or a cut that shows without them.
		if m.at(t).answered > 0 {
			open = open.plus(*m.at(t), 1)
		}
	}
	if open.tries == 0 || m.patience != patience || g.Pressed() {
		return m.shortfall
	}
	return m.shortfall + max(open.lacks(g.Needed())-lateAnswers, 0)
}

// soundingPace is how many tries say as much as one does in a memory without the dead. The variance of a
// count goes by the odds against an answer, which are then a quarter for a network at its floor.
func (g *Gate) soundingPace() float64 {
	return min(max(4*(g.Meter.population/g.Needed()-1), 1), fastestPace)
}

// Soundings returns how many are to be made at this step.
func (g *Gate) Soundings() int { return g.soundings }

// CallOffSoundings is for a link that may be full. It makes none at this step, and takes back those that
// are open, answered or not: their silence may be their own doing. The draws for seats count as ever.
func (g *Gate) CallOffSoundings() (wereOpen bool) {
	m := &g.Meter
	if g.Open() {
		g.spent -= float64(g.soundings) / g.soundingPace()
	}
	g.soundings, g.calm = 0, max(g.calm, g.advanced)
	for t := max(m.settled+1, m.first()); t <= m.newest; t++ {
		if sounded := m.soundedAt(t); sounded.tries > 0 {
			*m.at(t), *sounded = m.at(t).plus(*sounded, -1), tally{}
			g.calm, m.withdrawn, wereOpen = g.advanced+soundingBreak, m.newest, true
		}
	}
	return wereOpen
}

func (m *Meter) soundedAt(tick int64) *tally { return &m.sounded[tick&(soundedTicks-1)] }
