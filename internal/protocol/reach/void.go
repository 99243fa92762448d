package reach

import "time"

// Void takes back the open soundings and all tries of the last step's tick, which must have ended. It
// returns when that began. The caller must report no answer to the draws that it has made since then.
func (g *Gate) Void() (since time.Duration) {
	g.CallOffSoundings()
	m := &g.Meter
	*m.at(m.newest) = tally{}
	return time.Duration(m.newest) * tick
}
