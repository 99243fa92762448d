package main

import (
	"math"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
)

// seatingsPerWindow is one node's draws in the 2 minutes in which everybody must be seen.
const seatingsPerWindow = 20 * 120

// A census counts the hosts in each subnet of each prefix. Under rules with a map, an AS counts for at most limit prefixes.
type census struct {
	rules prefix.Rules
	limit float64
	tally plan.Tally
	hosts map[prefix.Key]map[uint64]int
	// subnets has the weight of each subnet of a prefix, the heaviest first, and size the sum of those heaviest.
	subnets map[prefix.Key][]float64
	size    float64
}

func count(rules prefix.Rules, limit float64, lists ...[]prefix.Host) census {
	c := census{rules: rules, limit: limit, tally: plan.NewTally(rules), hosts: map[prefix.Key]map[uint64]int{}, subnets: map[prefix.Key][]float64{}}
	all := slices.Concat(lists...)
	for _, h := range all {
		c.tally.Add(h)
	}
	for _, h := range all {
		key := rules.Of(h)
		if c.hosts[key] == nil {
			c.hosts[key] = map[uint64]int{}
		}
		if c.hosts[key][h.Subnet()]++; c.hosts[key][h.Subnet()] == 1 {
			c.subnets[key] = append(c.subnets[key], c.weight(h))
		}
	}
	for _, weights := range c.subnets {
		slices.Sort(weights)
		slices.Reverse(weights)
		c.size += weights[0]
	}
	return c
}

func (c census) weight(h prefix.Host) float64 { return c.tally.Weight(c.rules.ASOf(h), c.limit) }

// chance is how likely one draw is to seat h. The subnets that weigh more than the draw's lot share it evenly.
func (c census) chance(h prefix.Host) (sum float64) {
	key, own := c.rules.Of(h), c.weight(h)
	weights := append(slices.Clone(c.subnets[key]), 0)
	for i := 1; i < len(weights); i++ {
		sum += (min(own, weights[i-1]) - min(own, weights[i])) / float64(i)
	}
	return sum / c.size / float64(c.hosts[key][h.Subnet()])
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
