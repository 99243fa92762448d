package baseline

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The naive twin ranks each host under every slot's seed, and stops no walk early.
func TestOfferReachesEverySlotThatItShould(t *testing.T) {
	const size = blockSize + 40
	for _, ranking := range []Ranking{ByAddress, ByPrefix, ByHierarchy} {
		fast := newSlots(size, ranking, rand.New(rand.NewPCG(1, 1)))
		naive := newSlots(size, ranking, rand.New(rand.NewPCG(1, 1)))
		random := rand.New(rand.NewPCG(2, 2))
		for i := range 3000 {
			if random.IntN(5) == 0 {
				fast.draw(nil, 1+i%3)
				naive.draw(nil, 1+i%3)
			}
			host := prefix.V4(random.Uint32()&0x07070301, 1+uint16(random.IntN(2)))
			tag := ranking.tags(host)[0]
			fast.offer(host)
			for seed := naive.oldest; seed < naive.oldest+size; seed++ {
				rank, _ := rankOf(naive.blockOf(seed).key, seed%blockSize, tag, math.MaxUint64)
				if rank <= naive.seat(seed).rank {
					naive.offerTo(seed, host, tag, rank)
				}
			}
			if !slices.Equal(fast.holders, naive.holders) || !slices.Equal(fast.hits, naive.hits) {
				t.Fatalf("ranking %d: the views differ after %d offers", ranking, i+1)
			}
		}
	}
}

// Slots that share a key must draw as independent ones would: a tenth of the
// prefixes then holds a binomial number of each block's slots.
func TestSlotsOfABlockAreIndependent(t *testing.T) {
	const blocks, prefixes = 1000, 2000
	v := newSlots(blocks*blockSize, ByPrefix, rand.New(rand.NewPCG(1, 1)))
	for i := range uint32(prefixes) {
		v.offer(prefix.V4(i<<16, 1))
	}
	const mean, binomial = blockSize * 0.1, blockSize * 0.1 * 0.9
	variance := 0.0
	for holders := range slices.Chunk(v.hosts(), blockSize) {
		excess := -mean
		for _, h := range holders {
			if uint32(h.Lo)>>16 < prefixes/10 {
				excess++
			}
		}
		variance += excess * excess / blocks
	}
	if math.Abs(variance/binomial-1) > 0.15 {
		t.Errorf("the variance is %.1f, want %.1f", variance, binomial)
	}
}

// The attacker has 1 of 2 /8s, 1 of 10 /16s, and 91 of 100 addresses.
func TestEachRankingIsFairAtItsFirstLevel(t *testing.T) {
	for ranking, want := range map[Ranking]int{ByAddress: 91, ByPrefix: 10, ByHierarchy: 50} {
		v := newSlots(10000, ranking, rand.New(rand.NewPCG(1, 1)))
		for i := range uint32(91) {
			v.offer(prefix.V4(5<<24|i<<8, 1))
			v.offer(prefix.V4(6<<24|i%9<<16, 1))
		}
		hostile := 0
		for _, h := range v.hosts() {
			if byte(h.Lo>>24) == 5 {
				hostile++
			}
		}
		if got := hostile / 100; got < want-2 || got > want+2 {
			t.Errorf("ranking %d gives the attacker %d%% of the slots, want %d%%", ranking, got, want)
		}
	}
}
