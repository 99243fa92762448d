package reach

import "time"

// Void is for a node that has stood still, and so has repeated nothing. It takes back the open tries of each tick that has had under half
// of the answers that are needed. A cut that leaves more still shows, and a deeper one leaves the node no seats. With last it also takes back
// the last step's, whose tick must have ended. It returns a test of whether a draw was among them: those must give no seat.
func (g *Gate) Void(last bool) (voided func(drawn time.Duration) bool) {
	m, ticks := &g.Meter, map[int64]bool{}
	for t := max(m.newest-m.patience, m.settled+1, m.first()); t <= m.newest; t++ {
		if ticks[t] = m.at(t).live() < g.Needed()/2 || last && t == m.newest; ticks[t] {
			m.clear(t)
		}
	}
	return func(drawn time.Duration) bool { return ticks[int64(drawn/tick)] }
}

// Since returns how long ago the last step was.
func (g *Gate) Since(now time.Duration) time.Duration { return now - g.advanced }
