package census

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestACappedCloudAndCrowdedPrefixesStandOutAmongEqualShares(t *testing.T) {
	all := scattered(0, 42)
	volunteers, tenants := all[:30], all[30:]
	lookup := func(addr netip.Addr) uint32 { return uint32(min(addr.As4()[0], 41)) }
	w := newIdeal(1, lookup, all)
	w.Regroup(prefix.Rules{AS: lookup}, lookup)
	for range int(Window/time.Second) * core.DefaultDraws {
		w.now += time.Second / core.DefaultDraws
		if i := w.random.IntN(31); i == 30 {
			w.Drawn(w.now, tenants[w.random.IntN(12)], 31, true)
		} else if host := volunteers[i]; i == 7 {
			host.Port += uint16(w.random.IntN(5))
			w.Drawn(w.now, host, 31, false)
		} else {
			w.Drawn(w.now, host, 31, false)
		}
	}
	r := w.report()
	for range 2 {
		if len(r.MostHosts) != 2 {
			t.Fatalf("%+v", r.MostHosts)
		}
		if h := r.MostHosts[0]; h.ASN != 41 || h.Prefixes != 1 || h.UncappedPrefixes != 12 || h.KnownPrefixes != 12 || h.Hosts != 12 {
			t.Errorf("the cloud: %+v", h)
		}
		if h := r.MostHosts[1]; h.ASN != 18 || h.UncappedPrefixes != 1 || h.Hosts != 5 {
			t.Errorf("the crowded prefix: %+v", h)
		}
		r.ApplyMap(lookup)
	}
}

func TestLuckPutsNobodyAmongTheMostHosts(t *testing.T) {
	for seed := range uint64(10) {
		w := newIdeal(seed, nil, scattered(0, 1000))
		if w.run(Window, nil); len(w.report().MostHosts) > 0 {
			t.Errorf("seed %d: %+v", seed, w.report().MostHosts)
		}
	}
}

func TestEveryHolderOfAGrowthIsListedForAnHour(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 30))
	w.run(Window, nil)
	w.join(scattered(30, 15))
	w.run(50*time.Minute, nil)
	r := w.report()
	if r.NewPrefixes != 15 || len(r.Newest) != 15 || slices.ContainsFunc(r.Newest, func(h Holder) bool { return h.Block.Addr().As4()[0] < 41 }) {
		t.Errorf("%d are new: %+v", r.NewPrefixes, r.Newest)
	}
	if w.run(10*time.Minute+Window+time.Second, nil); w.report().NewPrefixes != 0 || len(w.report().Newest) != 0 {
		t.Errorf("after an hour: %+v", w.report().Newest)
	}
}

func TestGhostsDoNotHideWhoIsNewInALargeNetwork(t *testing.T) {
	w, ghosts := newIdeal(1, cloud, ipv6(0, 10_000)), 10_000
	w.join(slices.DeleteFunc(scattered(0, 8000), func(h prefix.Host) bool { return cloud(h.Addr()) == 0 }))
	w.run(30*time.Minute, func() {
		for _, h := range ipv6(ghosts, 20) {
			w.Appeared(w.now, h)
		}
		ghosts += 20
	})
	if r := w.report(); len(r.Newest) != 1 || r.Newest[0].ASN != 16509 || math.Abs(float64(r.Newest[0].NewPrefixes)-1200) > 400 {
		t.Errorf("a cloud has brought 1,200: %+v", r.Newest)
	}
}
