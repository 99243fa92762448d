package reach

import (
	"math"
	"time"
)

const (
	// A host may stay starved, and a node that takes back one step's tries after another would notice no cut. So once it has
	// taken any back, its proof lasts for longestBlind from the latest shownTries that met its mark, unless those came later.
	// That outlasts a theft of 10 s if its peers answer promptly, and leaves 5 of the 20 s that a deep cut may take for rounds on their way.
	longestBlind, shownTries = 15 * time.Second, 60
	forGood                  = time.Duration(math.MaxInt64)
)

// Void is for a node that has stood still, and so has repeated nothing. It takes back the open tries of each tick that has had under half
// of the answers that are needed. A cut that leaves more still shows, and a deeper one leaves the node no seats. With last it also takes back
// the last step's, whose tick must have ended. It returns a test of whether a draw was among them: those must give no seat.
func (g *Gate) Void(last bool) (voided func(drawn time.Duration) bool) {
	m, ticks := &g.Meter, map[int64]bool{}
	for t := max(m.newest-m.patience, m.settled+1, m.first()); t <= m.newest; t++ {
		if ticks[t] = m.at(t).live() < g.Needed()/2 || last && t == m.newest; ticks[t] {
			if m.at(t).tries > 0 {
				g.voided = max(g.voided, t)
			}
			m.clear(t)
		}
	}
	g.lasts = g.proofLasts()
	return func(drawn time.Duration) bool { return ticks[int64(drawn/tick)] }
}

// proofLasts returns until when the node may serve on the answers so far.
func (g *Gate) proofLasts() time.Duration {
	if !g.Open() || g.voided < g.Meter.first() {
		return forGood
	}
	mark := g.floor()
	if g.Pressed() {
		mark = g.line()
	}
	shown := g.Meter.lastShown(mark.count)
	if shown > g.voided {
		return forGood
	}
	return time.Duration(shown)*tick + longestBlind
}

// lastShown returns the first tick of the latest shownTries that meet a count, or else the first of all. Open tries can only gain answers, so they count too.
func (m *Meter) lastShown(count float64) int64 {
	for age := range m.newest - m.first() + 1 {
		for first, run := range m.runs(age) {
			if run.tries >= shownTries {
				if run.live() >= count {
					return first
				}
				break
			}
		}
	}
	return m.first()
}

// Since returns how long ago the last step was.
func (g *Gate) Since(now time.Duration) time.Duration { return now - g.advanced }
