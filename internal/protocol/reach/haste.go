package reach

import "time"

// A proof under the floor takes thousands of tries, so a node that has hope of one hastens. Hope rests
// only on the latest tries, so it plays no part how long a fault has lasted, or how often it has come.
const (
	// Haste begins once some run of nearTries or more has met the need throughout nearTime, which is enough for an ordinary proof.
	nearTries, nearTime = 128, 6 * time.Second
	// It ends once its own tries lie vainDoubt under the need, which is 2.5 standard errors.
	vainDoubt = 2.5 * 2.5 / 2
	// The slots keep only about 100 tries a second open, so it adds hastySoundings.
	hastySoundings = 160
)

// Close reports whether a start under the floor may lack only tries.
func (g *Gate) Close() bool {
	return g.advanced-g.far >= nearTime && g.Meter.Live() < g.Needed()
}

// ClearlyLacks reports whether the settled tries since a time leave no hope of a start.
func (g *Gate) ClearlyLacks(since time.Duration) bool {
	return g.Meter.since(int64(since/tick), g.Meter.patience).isVain(g.neededToStart())
}

func (t tally) isVain(needed float64) bool {
	return t.live() < needed && t.surprise(needed) >= vainDoubt
}

// isNear reports whether a node that refuses has hope of a start under its floor.
func (g *Gate) isNear() bool {
	m, least := &g.Meter, g.least()
	if g.Open() || least >= g.Needed() || least > m.population {
		return false
	}
	// On a slow link only settled tries have their answers.
	for _, age := range []int64{hopeAge, m.patience} {
		if hasty := m.since(int64((g.far+nearTime)/tick), age); hasty.tries >= nearTries {
			if !hasty.isVain(least) {
				return true
			}
			continue
		}
		for _, run := range m.runs(age) {
			if run.tries >= nearTries && run.live() >= least {
				return true
			}
		}
	}
	return false
}
