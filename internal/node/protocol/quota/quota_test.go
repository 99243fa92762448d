package quota

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// In these tests an address is its own AS.
func ownAS(a netip.Addr) uint32 {
	b := a.As4()
	return uint32(b[0])<<24 | uint32(b[1])<<16 | uint32(b[2])<<8 | uint32(b[3])
}

// anew returns the weight of each cell, from nothing but the hosts that it has now.
func anew(hosts [][]prefix.Host, proven []bool, limit float64) (cells []float64, capped []bool) {
	ases := make([][]uint32, len(hosts))
	all, first := map[uint32]float64{}, map[uint32]float64{}
	for cell := range hosts {
		for i, h := range hosts[cell] {
			if as := ownAS(h.Addr()); !slices.Contains(ases[cell], as) {
				ases[cell] = append(ases[cell], as)
				if all[as]++; i == 0 && proven[cell] {
					first[as]++
				}
			}
		}
	}
	cells, capped = make([]float64, len(hosts)), make([]bool, len(hosts))
	for cell := range hosts {
		for i, as := range ases[cell] {
			weight := 1.0
			if as != 0 && all[as] > limit {
				capped[cell], weight = true, min(1, max(limit/all[as], provenShare*limit/first[as]))
				if i > 0 || !proven[cell] {
					weight = (limit - first[as]*weight) / (all[as] - first[as])
				}
			}
			cells[cell] = max(cells[cell], weight)
		}
	}
	return cells, capped
}

func TestWhatIsKeptIsWhatACountAnewGives(t *testing.T) {
	const size = 60
	ases := []uint32{0, 1, 2, 3, 4, 1<<30 - 1, 1 << 30, 1<<31 + 1, math.MaxUint32}
	for seed := range uint64(5) {
		random, q := rand.New(rand.NewPCG(seed, 1)), New(ownAS)
		hosts, proven := make([][]prefix.Host, size), make([]bool, size)
		q.Set(size-1, nil, false)
		for step := range 2000 {
			if step%200 == 0 {
				q.SetCap(Effective(20 * random.Float64()))
			}
			cell := random.IntN(size)
			hosts[cell], proven[cell] = nil, random.IntN(2) == 0
			for range random.IntN(1 + random.IntN(5)) {
				hosts[cell] = append(hosts[cell], prefix.V4(ases[random.IntN(len(ases))], 1))
			}
			if q.Set(cell, hosts[cell], proven[cell]); random.IntN(3) == 0 {
				continue
			}
			var excess float64
			weights, capped := anew(hosts, proven, q.Cap())
			for cell, weight := range weights {
				if math.Abs(q.Weight(cell)-weight) > 1e-9 || q.HasCapped(cell) != capped[cell] {
					t.Fatalf("seed %d, step %d: cell %d weighs %v, not %v, or capped is not %v", seed, step, cell, q.Weight(cell), weight, capped[cell])
				}
				if len(hosts[cell]) > 0 {
					excess += 1 - weight
				}
			}
			if math.Abs(q.Excess()-excess) > 1e-9 {
				t.Fatalf("seed %d, step %d: the excess is %v, not %v", seed, step, q.Excess(), excess)
			}
		}
	}
}

func TestAPrefixOfOneASTakesAFewBytes(t *testing.T) {
	const prefixes = 50_000
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, q := live(), New(ownAS)
	for cell := range prefixes {
		q.Set(cell, []prefix.Host{prefix.V4(uint32(cell%100), 1)}, cell%2 == 0)
	}
	if each := (live() - before) / prefixes; each > 6 {
		t.Errorf("each takes %d bytes", each)
	}
	runtime.KeepAlive(q)
}
