package main

import (
	"math"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// seatingsPerWindow is one node's draws in the 2 minutes in which everybody must be seen.
const seatingsPerWindow = 20 * 120

// A census counts the hosts in each subnet of each group.
type census struct {
	rules prefix.Rules
	hosts map[prefix.Key]map[uint64]int
}

func count(rules prefix.Rules, lists ...[]prefix.Host) census {
	c := census{rules, map[prefix.Key]map[uint64]int{}}
	for _, h := range slices.Concat(lists...) {
		group := rules.Of(h)
		if c.hosts[group] == nil {
			c.hosts[group] = map[uint64]int{}
		}
		c.hosts[group][h.Subnet()]++
	}
	return c
}

func (c census) groups() int { return len(c.hosts) }

// chance is how likely one draw is to seat h.
func (c census) chance(h prefix.Host) float64 {
	subnets := c.hosts[c.rules.Of(h)]
	return 1 / float64(len(c.hosts)*len(subnets)*subnets[h.Subnet()])
}

func (c census) share(hosts []prefix.Host) (sum float64) {
	for _, h := range hosts {
		sum += c.chance(h)
	}
	return sum
}

func (c census) median(hosts []prefix.Host) float64 {
	if len(hosts) == 0 {
		return math.NaN()
	}
	chances := make([]float64, len(hosts))
	for i, h := range hosts {
		chances[i] = c.chance(h)
	}
	slices.Sort(chances)
	return chances[len(chances)/2]
}

// missed is how many of hosts are expected to get none of so many seatings.
func (c census) missed(hosts []prefix.Host, seatings float64) (sum float64) {
	for _, h := range hosts {
		sum += math.Exp(-seatings * c.chance(h))
	}
	return sum
}
