package reach

import (
	"math"
	"time"
)

// A shortfall takes tries, and a node that is paused, starved or behind a full link may make too few. So no node serves for lack
// of one. It serves only while recent tries rule out a deep cut, whatever has kept it from making more.

const (
	// A cut that leaves deepShare of a network ends its rounds within 20 s, and a round may be dealt 3 s before its use.
	deepShare, recentTime = 0.6, 17 * time.Second
	// Such a cut passes for none once in deepOdds runs. In a whole network about 30 tries do.
	deepOdds = 1e4
	// A node whose latest such run is agingTime old makes soundings, as among many dead or after a stall.
	agingTime = 7 * time.Second
)

// SetReused says how old an answer the latest tries may have taken for their own.
func (g *Gate) SetReused(age time.Duration) { g.reused = age }

// deep returns the live prefixes that a deep cut leaves at most.
func (g *Gate) deep() float64 { return g.Needed() * deepShare / FloorShare }

// renew notes the first tick of the latest run that rules out a deep cut. Open tries can only gain answers, so they count as they are.
func (g *Gate) renew() {
	m, deep := &g.Meter, g.deep()
	g.shown = max(g.shown, g.advanced-recentTime-tick)
	for _, age := range []int64{1, usualAnswer, 2 * usualAnswer, 4 * usualAnswer, m.patience} {
		for first, run := range m.runs(age) {
			began := time.Duration(first)*tick - g.reused
			if began <= g.shown {
				break
			}
			if run.live() > deep && run.surprise(deep) >= math.Log(deepOdds) {
				g.shown = began
			}
		}
	}
}
