package testbed

import "math"

// grid lays the hosts out in rows, for Config.Relay. A letter goes along its
// sender's row and then along its receiver's column, so each of 1,000 hosts
// writes to about 62 others, and many letters share each datagram.
type grid struct{ hosts, width int }

// newGrid returns a square grid if letters are relayed, and else a single row.
func newGrid(hosts int, relay bool) grid {
	if !relay {
		return grid{hosts, hosts}
	}
	return grid{hosts, int(math.Ceil(math.Sqrt(float64(hosts))))}
}

func (g grid) at(rowOf, columnOf int) int { return rowOf - rowOf%g.width + columnOf%g.width }

// next returns the host that takes a letter next. That is its receiver by the second hop.
func (g grid) next(from, to int) int {
	switch corner := g.at(from, to); {
	case corner == from:
		return to
	case corner >= g.hosts: // the last row may be short
		return g.at(to, from)
	default:
		return corner
	}
}

// neighbours returns the hosts that one host writes to.
func (g grid) neighbours(of int) (list []int) {
	for host := range g.hosts {
		if host != of && g.next(of, host) == host {
			list = append(list, host)
		}
	}
	return list
}

// share returns the part of a letter's whole wait, in ticks, that one hop may take.
func (g grid) share(ticks, from, to int) int {
	switch {
	case g.width == g.hosts:
		return ticks
	case from/g.width == to/g.width:
		return ticks - ticks/2
	default:
		return ticks / 2
	}
}
