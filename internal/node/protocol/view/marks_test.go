package view

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestRememberedSubnetsOfAGreatCrowdTakeFairTurns(t *testing.T) {
	const draws = 6000
	random := rand.New(rand.NewPCG(1, 2))
	for subnets := 2; subnets <= 4; subnets++ {
		v, winner, wins := filled(8), *peer(1, 0), map[prefix.Host]float64{}
		hosts := make([]prefix.Host, subnets)
		for n := range hosts {
			hosts[n] = winner.Host
			hosts[n].Lo += uint64(1+n) << 8
		}
		v.marks.keep(winner.Prefix, winner.Host)
		for range draws {
			random.Shuffle(subnets, func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
			a := new(attempt)
			if v.plan(a, winner.Prefix, hosts); a.hosts[0] == winner.Host {
				t.Fatalf("one of %d subnets wins twice in a row", subnets)
			}
			winner.Host = a.hosts[0]
			wins[winner.Host]++
			v.slots[0].search = &search{successor: &exchange.Reply{Peer: winner}, won: a}
			v.seat(0)
		}
		for _, host := range hosts {
			if math.Abs(wins[host]*float64(subnets)/draws-1) > 0.05 {
				t.Errorf("one of %d subnets wins %v of %d draws", subnets, wins[host], draws)
			}
		}
	}
}

func TestMarksAreBoundedAndUsedOnce(t *testing.T) {
	m, a, b := marks{}, peer(1, 1).Host, peer(1, 2).Host
	for key := range prefix.Key(3 * MostCrowds) {
		for _, host := range []prefix.Host{a, b, b} {
			m.keep(key, host)
		}
		if m.take(key) != b || m.take(key) != a || !m.take(key).IsZero() || len(m) > MostCrowds {
			t.Fatalf("after %d crowds it holds %d, and of the last %v", key, len(m), m[key])
		}
	}
}
