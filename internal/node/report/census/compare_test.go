package census

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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

func TestNodesThatMissOverATenthAreNeverSaidToReachTheSame(t *testing.T) {
	for _, size := range []int{200, 2000, 12000} {
		all, reached := scattered(0, size), size*7/10
		for percent := 12; percent <= 20; percent += 2 {
			for seed, ago := range []time.Duration{80 * time.Second, 200 * time.Second, Window} {
				got, err := Compare([]Named{seenBy(uint64(seed), all, 0, reached, ago), seenBy(uint64(percent), all, reached*percent/100, reached, ago)})
				if err != nil || got.Verdict != Split && got.Verdict != Unsure || got.SuggestedMinPrefixes != 0 {
					t.Errorf("each misses %d%% among %d: %+v, %v", percent, size, got, err)
				}
			}
		}
	}
}

func TestALossInALargeNetworkIsCalledOne(t *testing.T) {
	for _, size := range []int{20000, 45000} {
		all := ipv6(0, size)
		for run := range uint64(10) {
			wantVerdict(t, []Named{seenBy(2*run, all, 0, size*3/5, Window), seenBy(2*run+1, all, 0, size*3/5, Window), seenBy(100+run, all, 0, size*3/5, Window)}, Loss)
		}
	}
}

func wantVerdict(t *testing.T, reports []Named, either ...string) {
	t.Helper()
	if got, err := Compare(reports); err != nil || !slices.Contains(either, got.Verdict) {
		t.Errorf("want %v: %+v, %v", either, got, err)
	}
}

func TestACappedProviderDoesNotKeepTheDeadInTheList(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 60))
	w.run(time.Minute, nil)
	w.live = w.live[1:]
	w.Drawn(w.now, w.live[0], 60, true)
	w.run(time.Minute, nil)
	if r := w.report(); len(r.DrawnPrefixes) != 59 {
		t.Errorf("it lists %d of 59", len(r.DrawnPrefixes))
	}
}

func TestChanceHidesNoPartialSplitOfAVeryLargeNetwork(t *testing.T) {
	all := ipv6(0, 60000)
	var east, west []Named
	for run := range uint64(10) {
		east, west = append(east, seenBy(2*run, all, 0, 36000, Window)), append(west, seenBy(2*run+1, all, 4300, 36000, Window))
	}
	for _, a := range east {
		for _, b := range west {
			wantVerdict(t, []Named{a, b}, Split, Unsure)
		}
	}
}

// haltedAmong returns the census of a halted node that has heard of only these hosts.
func haltedAmong(seed uint64, rules prefix.Rules, live, dead []prefix.Host) Named {
	w := newIdeal(seed, nil, live)
	w.Regroup(rules, nil)
	w.dead = dead
	w.halt()
	w.run(Window, nil)
	r := w.report()
	r.Node = fmt.Sprint(seed)
	return Named{r.Node, r}
}

func TestAnEvenSplitShowsInsideCappedASesAndWhetherOrNotTheOtherSideIsRemembered(t *testing.T) {
	atTen := prefix.Rules{AS: func(addr netip.Addr) uint32 { return 1 + uint32(addr.As4()[0]%10) }}
	for _, size := range []int{60, 1000, 12000} {
		all := scattered(0, size)
		both, east, west := all[:size*6/10], all[size*6/10:size*8/10], all[size*8/10:]
		for _, rules := range []prefix.Rules{{}, atTen} {
			for _, remembered := range []int{0, len(east) / 2, len(east)} {
				a := haltedAmong(1, rules, slices.Concat(both, east), west[:remembered])
				b := haltedAmong(2, rules, slices.Concat(both, west), east[:remembered])
				wantVerdict(t, []Named{a, haltedAmong(3, rules, slices.Concat(both, east), west)}, Loss)
				wantVerdict(t, []Named{a, b}, Split)
				b.Known = nil
				wantVerdict(t, []Named{a, b}, Unsure)
			}
		}
	}
}

func TestNodesWithoutRoomForAllPrefixesAreNotCalledSplit(t *testing.T) {
	all := scattered(0, 4000)
	reports := []Named{haltedAmong(1, prefix.Rules{}, all[:2000], nil), haltedAmong(2, prefix.Rules{}, all[1000:3000], nil)}
	reports[0].Known.Held, reports[1].Known.Held = 0.5, 0.5
	wantVerdict(t, reports, Loss)
}

func TestANodeThatLearnsTheNetworkAnewDoesNotSayWhatItKnows(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 12000))
	w.run(Window, nil)
	if w.live = w.live[:500]; w.report().Known != nil {
		t.Error("it does")
	}
}

func TestNodesWithRoomForHalfOfTheNetworkTellALossFromASplit(t *testing.T) {
	halted := func(seed uint64, reached []prefix.Host) Named {
		w := newIdeal(seed, nil, slices.Clone(reached))
		w.live = slices.DeleteFunc(w.live, func(prefix.Host) bool { return w.random.IntN(2) == 0 })
		w.halt()
		for range int(Window/time.Second) * core.DefaultDraws {
			w.now += time.Second / core.DefaultDraws
			w.Drawn(w.now, w.live[w.random.IntN(len(w.live))], 2*float64(len(w.live)), false)
		}
		node := w.subject()
		node.ID, node.Held = fmt.Sprint(seed), 0.5
		return Named{node.ID, w.Snapshot(w.now, node).Report()}
	}
	all := scattered(0, 12000)
	for seed := uint64(0); seed < 15; seed += 3 {
		east := halted(seed, all[:9600])
		wantVerdict(t, []Named{east, halted(seed+1, all[:9600])}, Loss)
		wantVerdict(t, []Named{east, halted(seed+2, all[2400:])}, Split)
	}
}

func FuzzKnown(f *testing.F) {
	a, b := haltedAmong(1, prefix.Rules{}, scattered(0, 20), nil), haltedAmong(2, prefix.Rules{}, scattered(0, 20), nil)
	f.Add(b.Known.Prefixes, 1.0)
	f.Add([]byte{1}, 1.0)
	f.Add([]byte{}, 0.0)
	f.Add(b.Known.Prefixes, 1e-320)
	f.Fuzz(func(t *testing.T, prefixes []byte, held float64) {
		b.Known = &Known{prefixes, held}
		if got, err := Compare([]Named{a, b}); err == nil {
			if _, err := json.Marshal(got); err != nil {
				t.Errorf("%+v: %v", got, err)
			}
		}
	})
}

// A node does not count itself, so its own provider can be under the cap only there.
func TestAProviderThatIsCappedAtOnlyOneNodeIsNoSplit(t *testing.T) {
	all := scattered(0, 19)
	var reports []Named
	for own := 0; own < 6; own += 2 {
		w := newIdeal(uint64(own), nil, slices.Delete(slices.Clone(all), own, own+1))
		w.Regroup(prefix.Rules{AS: func(a netip.Addr) uint32 { return uint32(a.As4()[0]+1) / 2 }}, nil)
		w.halt()
		for range int(Window/time.Second) * 10 {
			w.now += time.Second / 10
			host := w.live[w.random.IntN(len(w.live))]
			w.Drawn(w.now, host, 18, host != all[own+1])
		}
		r := w.report()
		r.Node = fmt.Sprint(own)
		reports = append(reports, Named{r.Node, r})
	}
	wantVerdict(t, reports, Loss)
	reports[0].Known = nil
	wantVerdict(t, reports, Unsure)
}

func TestAComparisonFollowsAGrowthAtOnce(t *testing.T) {
	var reports []Named
	for seed := range uint64(3) {
		w := newIdeal(seed, nil, scattered(0, 20))
		w.status.Floor = 16
		w.run(150*time.Second, nil)
		w.join(scattered(20, 10))
		w.run(40*time.Second, nil)
		r := w.report()
		r.Node = fmt.Sprint(seed)
		reports = append(reports, Named{r.Node, r})
	}
	if got, err := Compare(reports); err != nil || got.Verdict != Agree || got.SuggestedMinPrefixes != 24 {
		t.Errorf("%+v, %v", got, err)
	}
}

// For its first 7 s no settled draw tells of the loss, so the census is that of a node on the larger side of a split.
func TestANodeThatIsSlowerToNoticeALossMakesNoSplit(t *testing.T) {
	all, early := scattered(0, 44), 0
	for seed := range uint64(20) {
		for ago := 8 * time.Second; ago < 15*time.Second; ago += time.Second {
			slow, either := seenBy(seed, all, 0, 28, ago), []string{Unsure, Loss}
			if !slow.firm() {
				early, either = early+1, either[:1]
			}
			wantVerdict(t, []Named{slow, seenBy(99, all, 0, 28, time.Minute)}, either...)
		}
	}
	if early == 0 {
		t.Error("every count was firm")
	}
}
