package census

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// seenBy returns the census of a node that has lately reached only so many of the prefixes, from one on.
func seenBy(seed uint64, all []prefix.Host, from, reached int, ago time.Duration) Named {
	w := newIdeal(seed, nil, slices.Concat(all[:from], all[from+reached:], all[from:from+reached]))
	w.status.Floor = len(all) * 4 / 5
	w.run(time.Minute, nil)
	w.kill(len(all) - reached)
	if reached < w.status.Floor {
		w.halt()
	}
	w.run(ago, nil)
	r := w.report()
	r.Node = fmt.Sprint(seed)
	return Named{r.Node, r}
}

func TestCompareTellsALossFromASplit(t *testing.T) {
	for _, size := range []int{100, 12000} {
		all, tenth := scattered(0, size), size/10
		// Each node reaches the tenths from the first number on, and as many as the second.
		for _, c := range []struct {
			name, want string
			nodes      [][2]int
		}{
			{"nothing", Agree, [][2]int{{0, 10}, {0, 10}}},
			{"a loss", Loss, [][2]int{{0, 6}, {0, 6}, {0, 6}}},
			{"equal sides that share the attackers", Split, [][2]int{{0, 6}, {0, 6}, {4, 6}}},
			{"one node behind a partial cut", Split, [][2]int{{0, 10}, {0, 7}}},
			{"one node alone", Split, [][2]int{{0, 6}, {0, 6}, {0, 0}}},
		} {
			for run := range 5 {
				var reports []Named
				for i, n := range c.nodes {
					reports = append(reports, seenBy(uint64(10*run+i), all, n[0]*tenth, n[1]*tenth, Window))
				}
				got, err := Compare(reports)
				if err != nil || got.Verdict != c.want || (got.SuggestedMinPrefixes == 0) != (c.want == Split) {
					t.Errorf("%s among %d: %+v, %v", c.name, size, got, err)
				}
			}
		}
	}
}

func TestNodesOfTheSmallestNetworkAgreeThoughNoneDrawsItself(t *testing.T) {
	all := scattered(0, 9)
	got, err := Compare([]Named{seenBy(1, all, 0, 8, Window), seenBy(2, all, 1, 8, Window)})
	if err != nil || got.Verdict != Agree {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestCompareSuggestsNoFloorFromTooFewDraws(t *testing.T) {
	all := scattered(0, 12000)
	for run := range uint64(10) {
		got, err := Compare([]Named{seenBy(2*run, all, 0, 7200, 20*time.Second), seenBy(2*run+1, all, 0, 7200, 20*time.Second)})
		if err != nil || got.Verdict != Unsure || got.SuggestedMinPrefixes != 0 {
			t.Errorf("%+v, %v", got, err)
		}
	}
}

// Each provider is capped, so no census lists a range.
func TestCompareSeesInsideCappedASes(t *testing.T) {
	for _, size := range []int{160, 12000} {
		all := scattered(0, size)
		slices.SortFunc(all, func(a, b prefix.Host) int { return a.Addr().Compare(b.Addr()) })
		byFirstByte := func(addr netip.Addr) uint32 { return uint32(addr.As4()[0]) }
		censusOf := func(seed uint64, lookup Lookup, reached []prefix.Host) Named {
			w := newIdeal(seed, nil, reached)
			w.Regroup(prefix.Rules{AS: lookup}, nil)
			w.halt()
			w.run(Window, nil)
			r := w.report()
			r.Node = fmt.Sprint(seed)
			return Named{r.Node, r}
		}
		for name, c := range map[string]struct {
			lookup Lookup
			other  []prefix.Host
			want   string
		}{
			"the same providers":        {byFirstByte, all[:size*6/10], Loss},
			"as many, at others":        {byFirstByte, all[size*4/10:], Split},
			"more of the same provider": {func(netip.Addr) uint32 { return 7 }, all, Split},
		} {
			got, err := Compare([]Named{censusOf(1, c.lookup, all[:size*6/10]), censusOf(2, c.lookup, c.other)})
			if err != nil || got.Verdict != c.want {
				t.Errorf("%s among %d: %+v, %v", name, size, got, err)
			}
		}
	}
}

func TestCompareTakesNoLowerFloorFromOneFamily(t *testing.T) {
	all := scattered(0, 100)
	reports := []Named{seenBy(1, all, 0, 60, Window), seenBy(2, all, 0, 60, Window)}
	for i, want := range []int{48, 0} {
		reports[i].OneFamily = true
		if got, err := Compare(reports); err != nil || got.Verdict != Loss || got.SuggestedMinPrefixes != want {
			t.Errorf("with %d of one family: %+v, %v", i+1, got, err)
		}
	}
}
