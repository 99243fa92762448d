package main

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// The attackers take one address in:
//
//	cloud16    each /16 of the cloud
//	cloud24    each /24 of the cloud
//	small      each of 300 ASes that have a single /24
//	brokered   each AS of the 10 /16s that are shared by the most ASes
//	scattered  so many unused /16s, each in an unused AS, that they have a tenth of all
var attackNames = []string{"cloud16", "cloud24", "small", "brokered", "scattered"}

// world is an honest network on the real map, and the attacks on it.
type world struct {
	net *internet
	// tenants are the honest nodes in the cloud, and loners those with a /24 to themselves.
	honest, tenants, loners []prefix.Host
	attacks                 map[string][]prefix.Host
	// capped are the rules with the map, and floor is the one that the honest network would publish under them.
	capped prefix.Rules
	floor  int
}

func newWorld(net *internet, honest []prefix.Host, rng *rand.Rand) *world {
	w := &world{net: net, honest: honest, tenants: net.tenants(honest)}
	inSubnet := map[uint64]int{}
	for _, h := range honest {
		inSubnet[h.Subnet()]++
	}
	w.loners = slices.DeleteFunc(slices.Clone(w.tenants), func(h prefix.Host) bool { return inSubnet[h.Subnet()] > 1 })
	w.capped, w.floor = prefix.Rules{AS: net.lookup}, math.MaxInt
	// The cap follows the floor, which follows the capped count. That only falls, so this ends.
	for before := 0; before != w.floor; {
		before, w.floor = w.floor, core.RightFloor(int(math.Round(w.count(honest).size)))
	}
	w.attacks = map[string][]prefix.Host{
		"cloud16": net.everyCloudPrefix(rng), "cloud24": net.everyCloudSubnet(),
		"small": net.smallASes(300, rng), "brokered": net.brokered(10), "scattered": net.scattered(honest, rng),
	}
	return w
}

// count returns the census that a node with the map would take.
func (w *world) count(lists ...[]prefix.Host) census {
	return count(w.capped, quota.Cap(float64(w.floor)), lists...)
}
