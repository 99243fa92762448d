package main

import (
	"math/rand/v2"
	"slices"

	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The attackers take one address in:
//
//	cloud16    each /16 of the cloud
//	cloud24    each /24 of the cloud
//	small      each of 300 ASes that have a single /24
//	brokered   each AS of the 10 /16s that are shared by the most ASes
//	scattered  so many unused /16s, outside capped ASes, that they have a tenth of all
var attackNames = []string{"cloud16", "cloud24", "small", "brokered", "scattered"}

// world is an honest network on the real map, and the attacks on it.
type world struct {
	net *internet
	// tenants are the honest nodes in the cloud, and loners those with a /24 to themselves.
	honest, tenants, loners []prefix.Host
	attacks                 map[string][]prefix.Host
	// capped are the product's rules with the map, under the floor that the honest network would publish.
	capped prefix.Rules
	floor  int
}

func newWorld(m *asmap.Map, net *internet, honest []prefix.Host, rng *rand.Rand) *world {
	w := &world{net: net, honest: honest, tenants: net.tenants(honest)}
	inSubnet := map[uint64]int{}
	for _, h := range honest {
		inSubnet[h.Subnet()]++
	}
	w.loners = slices.DeleteFunc(slices.Clone(w.tenants), func(h prefix.Host) bool { return inSubnet[h.Subnet()] > 1 })
	// The cap follows the floor, and the floor the capped count. Two rounds settle both.
	w.floor = floorOf(prefix.Rules{}, honest)
	for range 2 {
		w.capped = m.Cap(prefix.Rules{Secret: keyed.New(rng)}, w.floor)
		w.floor = floorOf(w.capped, honest)
	}
	w.attacks = map[string][]prefix.Host{
		"cloud16": net.everyCloudPrefix(rng), "cloud24": net.everyCloudSubnet(),
		"small": net.smallASes(300, rng), "brokered": net.brokered(10), "scattered": net.scattered(honest, w.capped, rng),
	}
	return w
}

func floorOf(rules prefix.Rules, honest []prefix.Host) int {
	return core.RightFloor(count(rules, honest).groups())
}
