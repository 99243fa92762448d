package tradeoffs

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/view"
)

// A ranker names the best of the remembered prefixes under a new seed.
type ranker func() prefix.Key

func eachRanker(prefixes int, visit func(name string, best ranker)) {
	random := rand.New(rand.NewChaCha8([32]byte{1}))
	known, secret := memory.New(memory.Capacity, random), keyed.New(random)
	keys, tags := make([]prefix.Key, prefixes), make([]uint64, prefixes)
	for i := range keys {
		host := prefix.V4(uint32(i+256)<<16|1, 1)
		keys[i] = new(prefix.Rules).Of(host)
		tags[i] = secret.Sum(uint64(keys[i]), 0, 0)
		known.Prove(keys[i], host)
	}

	visit("siphash", func() (best prefix.Key) {
		seed, least := keyed.New(random), uint64(math.MaxUint64)
		for _, key := range keys {
			if rank := seed.Sum(uint64(key), 0, 0); rank < least {
				best, least = key, rank
			}
		}
		return best
	})
	// The tags are secret and random already, so one multiplication a slot is enough to reorder them.
	visit("tag-and-mix", func() prefix.Key {
		factor, offset, least, best := random.Uint64()|1, random.Uint64(), uint64(math.MaxUint64), 0
		for i, tag := range tags {
			if rank := (tag ^ offset) * factor; rank < least {
				best, least = i, rank
			}
		}
		return keys[best]
	})
	hosts := make([]prefix.Host, 0, memory.Places)
	visit("walk", func() prefix.Key {
		ranking := view.NewRanking(keyed.New(random))
		best, _ := ranking.Next(known, hosts)
		return best
	})
}

func BenchmarkReseed(b *testing.B) {
	for _, prefixes := range []int{1200, 12000, 35000} {
		eachRanker(prefixes, func(name string, best ranker) {
			b.Run(fmt.Sprintf("prefixes=%d/%s", prefixes, name), func(b *testing.B) {
				for b.Loop() {
					best()
				}
			})
		})
	}
}

// A cheap ranking is worth timing only if it is even.
func TestEveryRankerDrawsPrefixesEvenly(t *testing.T) {
	const prefixes, each = 200, 500
	eachRanker(prefixes, func(name string, best ranker) {
		wins := map[prefix.Key]float64{}
		for range prefixes * each {
			wins[best()]++
		}
		chiSquare := 0.0
		for _, n := range wins {
			chiSquare += (n - each) * (n - each) / each
		}
		t.Logf("%s: chi-square %.0f on %d degrees of freedom", name, chiSquare, prefixes-1)
		if limit := prefixes + 5*math.Sqrt(2*prefixes); len(wins) != prefixes || chiSquare > limit {
			t.Errorf("%s drew %d prefixes with chi-square %.0f (limit %.0f)", name, len(wins), chiSquare, limit)
		}
	})
}
