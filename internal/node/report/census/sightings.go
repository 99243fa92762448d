package census

import (
	"math"
	"net/netip"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Sighting is an address that was drawn recently. Sums of sightings describe any holder.
type Sighting struct {
	// Addr is an IPv4 address, or the start of an IPv6 /64.
	Addr netip.Addr
	// Draws is how many it won, and Hosts how many hosts answered there.
	Draws, Hosts int
	// Prefixes is how many live prefixes it stands for. Of those, Appeared were unknown 10 minutes ago, and New an hour ago.
	Prefixes, Appeared, New float64
	// OfPrefix is its share of the draws that its own prefix won.
	OfPrefix float64
}

// sightings spreads the live prefixes evenly over the winners, or if they were counted, each over its
// own draws. Only the latest so many winners say what has appeared.
func (p *present) sightings(latest int) []Sighting {
	draws, live := p.winners, float64(p.live)
	times := map[prefixID]int{}
	for _, d := range draws {
		times[d.prefix]++
	}
	var list []Sighting
	index, hosts := map[netip.Addr]int{}, map[prefix.Host]bool{}
	for n, d := range draws {
		i, known := index[d.address()]
		if !known {
			i, index[d.address()] = len(list), len(list)
			list = append(list, Sighting{Addr: d.address()})
		}
		s, ofPrefix := &list[i], 1/float64(times[d.prefix])
		standsFor := live / float64(len(draws))
		if p.counted {
			standsFor = ofPrefix
		}
		if !hosts[d.host] {
			hosts[d.host] = true
			s.Hosts++
		}
		s.Draws++
		s.OfPrefix += ofPrefix
		s.Prefixes += standsFor
		s.New += standsFor * d.inHour.weight()
		if n >= len(draws)-latest {
			s.Appeared += live * d.lately.weight() / float64(latest)
		}
	}
	return list
}

// appeared estimates the new prefixes from their share of the draws. The error
// has two parts: which prefixes were drawn, and which arrivals were kept.
func appeared(draws []draw, live float64) (prefixes, margin int) {
	if len(draws) == 0 {
		return 0, 0
	}
	n := float64(len(draws))
	var mean, square, thinned float64
	for _, d := range draws {
		w := d.lately.weight()
		mean, square, thinned = mean+w/n, square+w*w/n, thinned+w*max(w-1, 0)/n
	}
	variance := live*live*max(square-mean*mean, 0)/n + live*thinned
	return round(live * min(mean, 1)), round(z95 * math.Sqrt(variance))
}
