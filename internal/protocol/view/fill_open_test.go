package view

import (
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// sharedOverChance returns how many more hosts the pairs among 20 rounds share than independent ones would.
func sharedOverChance(prefixes, hostsEach int) float64 {
	const views, rounds, size = 300, 20, 20
	random, shared := rand.New(rand.NewPCG(1, 2)), 0
	small := reach.NewGate(0, reach.Size{})
	for range views {
		v, client := New(exchange.New(exchange.Config{}, random, 0), newPool(random), small, 20, Hooks{}), new(Client)
		for i := range v.slots {
			v.hold(i, peer(1+random.IntN(prefixes), random.IntN(hostsEach)))
		}
		met := map[prefix.Host]int{}
		for range rounds {
			peers, _ := v.Deal(0, client, size, size, nil)
			for _, p := range peers {
				shared += met[p.Host]
				met[p.Host]++
			}
		}
	}
	const pairs = views * rounds * (rounds - 1) / 2
	return float64(shared*prefixes*hostsEach)/(pairs*size*size) - 1
}

func TestFillingUpRepeatsTheNodesOfSharedPrefixes(t *testing.T) {
	if alone := sharedOverChance(60, 1); alone > 0.02 {
		t.Errorf("with one node in a prefix, rounds share %.1f%% more than chance", 100*alone)
	}
	excess := sharedOverChance(60, 4)
	knownbug.Shows(t, "fill-repeats-nodes", excess > 0.02, "with four nodes in a prefix, rounds share %.1f%% more than chance", 100*excess)
}
