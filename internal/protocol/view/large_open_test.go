package view

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// metOverChance returns the prefixes in 20 rounds of a client that takes 80 samples a second, as a share of those in independent rounds.
func metOverChance(size int) float64 {
	const prefixes, spans, rounds, samplesPerDraw = 10_000, 50, 20, 4
	random, met, draws := rand.New(rand.NewPCG(1, 2)), 0, 0
	v, client := New(exchange.New(exchange.Config{}, random, 0), newPool(random), reach.NewGate(0, reach.Size{}), 20, Hooks{}), new(Client)
	draw := func(n int) {
		for range n {
			i := draws % len(v.slots)
			v.hold(i, peer(1+random.IntN(prefixes), 0))
			v.seatings[i]++
			draws++
		}
	}
	draw(len(v.slots))
	for range spans {
		seen := map[prefix.Key]bool{}
		for range rounds {
			peers, _ := v.Deal(0, client, size, size, nil)
			for _, p := range peers {
				seen[p.Prefix] = true
			}
			draw(size / samplesPerDraw)
		}
		met += len(seen)
	}
	return float64(met) / (spans * prefixes * (1 - math.Pow(1-float64(size)/prefixes, rounds)))
}

func TestLargeRoundsMeetTheirPeersAgainSooner(t *testing.T) {
	if usual := metOverChance(20); usual < 0.98 {
		t.Errorf("20 rounds of 20 have %.3f of the prefixes of independent ones", usual)
	}
	large := metOverChance(40)
	knownbug.Shows(t, "large-rounds-repeat", large < 0.98, "20 rounds of 40 have %.3f of the prefixes of independent ones", large)
}
