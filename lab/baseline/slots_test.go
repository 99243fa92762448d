package baseline

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/prefix"
)

func TestMemoChangesNothing(t *testing.T) {
	for _, ranking := range []Ranking{ByAddress, ByPrefix, ByHierarchy} {
		fast := newSlots(40, ranking, rand.New(rand.NewPCG(1, 1)))
		naive := newSlots(40, ranking, rand.New(rand.NewPCG(1, 1)))
		random := rand.New(rand.NewPCG(2, 2))
		for i := range 20000 {
			if random.IntN(5) == 0 {
				fast.draw(nil, 1+i%3)
				naive.draw(nil, 1+i%3)
			}
			host := prefix.V4(random.Uint32()&0x07030101, 1+uint16(random.IntN(2)))
			tag := ranking.tags(host)[0]
			fast.offerByMemo(host, tag)
			naive.offerToAll(host, tag)
			if !slices.Equal(fast.holders, naive.holders) || !slices.Equal(fast.hits, naive.hits) {
				t.Fatalf("ranking %d: the views differ after %d offers", ranking, i+1)
			}
		}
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
