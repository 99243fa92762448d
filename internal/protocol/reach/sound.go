package reach

import "time"

// The usual draws can take 40 s to tell a cut of 30% from bad luck. So a node that falls behind makes
// more tries, called soundings, which are only counted. To seat their winners would hand the view to attackers sooner.
const (
	soundingsPerSecond = 80
	// A node may be mostSoundings ahead of the few that it earns each second. So one that stays
	// near its floor, or whose own load loses its answers, soon works little harder than usual.
	mostSoundings   = 1600
	soundingsEarned = 2
	// The shortfall that sets them off rises from the first number to the second as they are spent.
	// So chance, among many dead or near the floor, never uses up those that a cut would need.
	leastSuspicion, mostSuspicion = 1.0, 16
	// A shortfall that ends within suspicionLasts was only a few late answers.
	suspicionLasts = time.Second
)

func (g *Gate) planSoundings(elapsed time.Duration, slow bool) {
	g.soundings, g.spent = 0, max(0, g.spent-soundingsEarned*elapsed.Seconds())
	// Late replies may be the sign of a full link, which more tries would only fill further.
	if !g.Open() || slow || g.Meter.shortfall <= leastSuspicion+(mostSuspicion-leastSuspicion)*g.spent/mostSoundings {
		g.calm = g.advanced
	}
	if g.advanced-g.calm >= suspicionLasts {
		g.soundings = int(min(soundingsPerSecond*min(elapsed, time.Second).Seconds(), mostSoundings-g.spent))
		g.spent += float64(g.soundings)
	}
}

// Soundings returns how many are to be made at this step.
func (g *Gate) Soundings() int { return g.soundings }
