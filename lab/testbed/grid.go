package testbed

import "math"

// grid lays the hosts out in rows, for Config.Relay. A letter goes along its
// sender's row and then along its receiver's column, so each of 1,000 hosts
// writes to about 62 others, and many letters share each datagram.
// A host that fails must not cut the paths between others, so letters avoid it.
type grid struct {
	hosts, width int
	// silent counts the ticks since each host was last heard.
	silent []int
}

// lostTicks is the silence after which a host relays nothing: three greetings missed.
const lostTicks = 3*relayGreetTicks + int(maxGather/uplinkTick)

// newGrid returns a square grid if letters are relayed, and else a single row.
func newGrid(hosts int, relay bool) grid {
	g := grid{hosts, hosts, make([]int, hosts)}
	if relay {
		g.width = int(math.Ceil(math.Sqrt(float64(hosts))))
	}
	return g
}

func (g grid) at(rowOf, columnOf int) int { return rowOf - rowOf%g.width + columnOf%g.width }

// next returns the host that takes a letter next. That is its receiver by the second hop.
func (g grid) next(from, to int) int {
	if g.inLine(from, to) {
		return to
	}
	for _, corner := range [...]int{g.at(from, to), g.at(to, from)} {
		if corner < g.hosts && g.silent[corner] < lostTicks { // the last row may be short
			return corner
		}
	}
	return to
}

func (g grid) inRow(a, b int) bool { return a/g.width == b/g.width }

func (g grid) inLine(a, b int) bool { return g.at(a, b) == a || g.at(a, b) == b }

// neighbours returns the hosts that one host writes to while all are well.
func (g grid) neighbours(of int) (list []int) {
	for host := range g.hosts {
		if host != of && g.inLine(of, host) {
			list = append(list, host)
		}
	}
	return list
}
