package view

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

var rules prefix.Rules

func peer(group, address int) *Peer {
	h := prefix.V4(uint32(group)<<16|uint32(address), 1)
	return &Peer{Host: h, Prefix: rules.Of(h), Key: sign.Key{byte(group), byte(address), byte(group >> 8)}}
}

func newPool(random *rand.Rand) *memory.Memory {
	return memory.New(memory.Capacity, random)
}

func TestRankingIsUniformByPrefixThenSubnet(t *testing.T) {
	const groups, draws = 50, 200_000
	random := rand.New(rand.NewPCG(1, 2))
	p := newPool(random)
	lone := peer(0, 0x200)
	for _, q := range []*Peer{peer(0, 0x101), peer(0, 0x102), peer(0, 0x103), lone} {
		p.Hear(q.Prefix, q.Host)
	}
	for group := 1; group < groups; group++ {
		p.Hear(peer(group, 0).Prefix, peer(group, 0).Host)
	}
	wins, loneWins := map[prefix.Key]float64{}, 0.0
	for range draws {
		r := NewRanking(keyed.New(random))
		key, hosts := r.Next(p, nil)
		if wins[key]++; hosts[0] == lone.Host {
			loneWins++
		}
	}
	chi := 0.0
	for _, n := range wins {
		chi += (n - draws/groups) * (n - draws/groups) / (draws / groups)
	}
	// 85.4 is the 99.9th percentile at 49 degrees of freedom.
	if len(wins) != groups || chi > 85.4 {
		t.Errorf("%d prefixes won, chi-square %.1f", len(wins), chi)
	}
	if share := loneWins / wins[lone.Prefix]; math.Abs(share-0.5) > 0.03 {
		t.Errorf("a host alone in one of two subnets won %.2f of its prefix", share)
	}
}
