package limit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
)

func testHash() keyed.Hash { return keyed.New(rand.NewPCG(1, 2)) }

func TestBucketAllowsItsBurstAndThenItsRate(t *testing.T) {
	b, taken := NewBucket(0, 10, 5), 0
	for now := time.Duration(0); now <= 10*time.Second; now += time.Millisecond {
		has := b.Has(now)
		if has != b.Take(now) {
			t.Fatalf("at %v, Has says %v and Take disagrees", now, has)
		}
		if has {
			taken++
		}
	}
	if taken != 5+100 {
		t.Errorf("took %d, want 105", taken)
	}
}

func TestFloodersLeaveOtherPrefixesTheirQuota(t *testing.T) {
	g, served := NewGate(0, 100, testHash()), 0
	for i := range uint64(100_000) {
		if g.AdmitProven(time.Second, i%1000, 0) {
			served++
		}
	}
	if served > 1000*quota+100 {
		t.Errorf("1,000 flooding prefixes were served %d times", served)
	}
	served = 0
	for honest := range uint64(1000) {
		if g.AdmitProven(time.Second, 5000+honest, 0) {
			served++
		}
	}
	if served < 950 {
		t.Errorf("%d of 1,000 quiet prefixes were served", served)
	}
}

// The nodes of one host share a subnet, and in a small network they ask each peer often.
func TestACrowdedSubnetIsServedDuringAFlood(t *testing.T) {
	const crowd, seconds = 1000, 40
	for _, c := range []struct{ rate, flooders int }{{5, 0}, {24, 0}, {24, 2}, {60, 2}, {8, 10}} {
		g, served, flood := NewGate(0, 1000, testHash()), 0, 0
		for i := range seconds * c.rate {
			now := time.Duration(i) * time.Second / time.Duration(c.rate)
			// Attackers have up to a tenth of the prefixes. Each flooder has cookies for one subnet, and asks 3,000 times a second.
			for j := range uint64(c.flooders * 3000 / c.rate) {
				if g.AdmitProven(now, j%uint64(c.flooders), 0) {
					flood++
				}
			}
			if g.AdmitProven(now, crowd, 0) {
				served++
			}
		}
		if served < seconds*c.rate*9/10 || flood > seconds*c.flooders*70 {
			t.Errorf("%+v: served %d of the crowd's %d, and %d of the flood", c, served, seconds*c.rate, flood)
		}
	}
}

func TestRecentForgetsEvenlyOverItsPeriod(t *testing.T) {
	r := NewRecent(0, 64<<10, time.Hour, testHash())
	for i := range uint64(1000) {
		r.Add(0, i, 0)
	}
	for _, c := range []struct {
		at          time.Duration
		least, most int
	}{{0, 1000, 1000}, {30 * time.Minute, 440, 560}, {time.Hour, 0, 0}, {1000 * time.Hour, 0, 0}} {
		kept := 0
		for i := range uint64(1000) {
			if r.Has(c.at, i, 0) {
				kept++
			}
		}
		if kept < c.least || kept > c.most {
			t.Errorf("after %v it has %d of 1,000", c.at, kept)
		}
	}
}

func TestGateHoldsNoTableOnceAnOverloadIsOver(t *testing.T) {
	g := NewGate(0, 100, testHash())
	g.AdmitProven(time.Second, 1, 0)
	if g.AdmitAnyone(2 * time.Second); g.prefixes.counts == nil {
		t.Fatal("it forgot the quotas within their period")
	}
	if g.AdmitAnyone(3 * QuotaPeriod); g.prefixes.counts != nil {
		t.Error("it keeps the quotas of a period long past")
	}
}

func TestQuotasAreEachSourcesOwnAndLastOnePeriod(t *testing.T) {
	q := NewQuotas[uint8](10, testHash())
	for _, now := range []time.Duration{0, QuotaPeriod} {
		for source := range uint64(3) {
			for request, want := range []bool{true, true, false} {
				if q.Charge(now, source, 0, 2) != want {
					t.Errorf("at %v, request %d of source %d: want %v", now, request, source, want)
				}
			}
		}
	}
}

func TestRingKeepsTheLatest(t *testing.T) {
	r, all := NewRing[int](3), []int{}
	for item := range 8 {
		r.Add(item)
		all = append(all, item)
		kept := all[max(0, len(all)-3):]
		if !slices.Equal(r.All(), kept) || r.Latest(0) != item || r.Latest(r.Len()-1) != kept[0] {
			t.Fatalf("after %v it has %v", all, r.All())
		}
	}
}
