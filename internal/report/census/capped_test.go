package census

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/quota"
)

// rented is a network of some providers with so many prefixes each, and of lone prefixes.
// It loses a share of all at random, and then the whole of its first providers.
type rented struct {
	providers, each, lone int
	lost                  float64
	gone                  int
	// forgets says that the node drops the prefixes that miss a draw.
	forgets bool
	// So many of the lone prefixes have an AS that the node also knows in a thousand prefixes of others.
	shared int
	// Each provider has spare prefixes more, over its cap.
	spare float64
}

// advised returns the first firm advice after the loss, as a share of the count under its own cap.
func (c rented) advised(seed uint64) float64 {
	all, owners := scattered(0, c.providers*c.each+c.lone), map[netip.Addr]uint32{}
	for i, host := range all[:c.providers*c.each] {
		owners[host.Addr()] = uint32(1 + i/c.each)
	}
	for i, host := range all[len(all)-c.shared:] {
		owners[host.Addr()] = uint32(1 + c.providers + i)
	}
	w := newIdeal(seed, nil, all)
	w.unseen = func(as uint32) float64 {
		if int(as) > c.providers {
			return 1000
		}
		return c.spare
	}
	w.Regroup(prefix.Rules{AS: func(a netip.Addr) uint32 { return owners[a] }}, nil)
	w.joined = w.now - time.Hour
	w.status.Floor, w.status.Required = core.RightFloor(len(all)), core.RightFloor(len(all))
	w.kill(c.gone * c.each)
	w.random.Shuffle(len(w.live), func(i, j int) { w.live[i], w.live[j] = w.live[j], w.live[i] })
	w.kill(int(c.lost * float64(len(w.live))))
	w.halt()
	var r Report
	for ; !r.firm(); r = w.report() {
		w.run(20*time.Second, nil)
		if c.forgets {
			missed := map[prefix.Host]bool{}
			for _, d := range w.draws.All() {
				missed[d.host] = true
			}
			w.dead = slices.DeleteFunc(w.dead, func(h prefix.Host) bool { return missed[h] })
		}
	}
	sizes := map[uint32]float64{}
	for _, host := range w.live {
		sizes[owners[host.Addr()]]++
	}
	floor, count := float64(r.SuggestedMinPrefixes), sizes[0]
	for as := range uint32(c.providers + c.shared) {
		count += min(sizes[1+as], quota.Cap(floor))
	}
	return floor / count
}

func TestAFloorIsRightUnderItsOwnCapHoweverNearItTheProvidersAre(t *testing.T) {
	for _, c := range []rented{
		{providers: 50, each: 94, lone: 300, lost: 0.15},
		{providers: 50, each: 94, lone: 300, lost: 0.15, forgets: true},
		{providers: 45, each: 94, lone: 770, lost: 0.15, forgets: true},
		{providers: 60, each: 80, lone: 200, lost: 0.3, forgets: true},
		{providers: 50, each: 94, lone: 300, lost: 0.4, forgets: true},
		{providers: 50, each: 18, lone: 100, lost: 0.3, forgets: true},
		{providers: 50, each: 380, lone: 1000, lost: 0.2, forgets: true},
		{providers: 40, each: 100, lone: 1000, lost: 0.2, forgets: true},
		{providers: 10, each: 100, lone: 4000, lost: 0.3},
		// In the rest the cap does take a part of the count.
		{providers: 40, each: 100, lone: 1000, gone: 12, forgets: true},
		{providers: 30, each: 400, lone: 8000, gone: 15},
		{providers: 30, each: 100, lone: 2000, lost: 0.1, gone: 10, forgets: true},
		{providers: 40, each: 100, lone: 1000, gone: 15, spare: 500},
		{providers: 40, each: 100, lone: 1000, gone: 15, shared: 200},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			shares := make([]float64, 15)
			for seed := range shares {
				shares[seed] = c.advised(uint64(seed))
			}
			slices.Sort(shares)
			least, middle, most := shares[0], shares[len(shares)/2], shares[len(shares)-1]
			if least < 0.76 || middle < 0.78 || middle > 0.815 || most > 0.84 {
				t.Errorf("floors are %.3f to %.3f of the count, and %.3f in the middle", least, most, middle)
			}
		})
	}
}
