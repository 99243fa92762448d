package core

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// These measure a node under its floor, in the modelled network of depths_test.go.

var (
	trialNodes  = flag.Int("trials", 0, "measure so many nodes in each case")
	trialSizes  = flag.String("trials.sizes", "300,2000,12000", "the networks' prefixes")
	trialDepths = flag.String("trials.depths", "24", "the losses, in percent")
	trialKinds  = flag.String("trials.kinds", "cut", "the kinds of loss")
	trialHeld   = flag.Float64("trials.held", 18, "the loss over the floor that some kinds begin or end with")
	trialBeside = flag.Int("trials.beside", 0, "the size of the rounds that a nameless caller takes beside it")
	trialOpen   = flag.Int("trials.open", 0, "how many rounds the caller has open")
	trialPace   = flag.Int("trials.pace", 80, "the caller's samples a second")
	trialMap    = flag.String("trials.map", "", "give the prefixes the ASes of random addresses in this map, which leaves the margins meaningless")
	trialClouds = flag.Int("trials.clouds", 0, "put the attackers in so many capped ASes: 5 that are all theirs, or more that they share")
)

func numbers(list string) (all []float64) {
	for text := range strings.SplitSeq(list, ",") {
		n, _ := strconv.ParseFloat(text, 64)
		all = append(all, n)
	}
	return all
}

// trial is an outage with more kinds of cuts and callers.
type trial struct {
	*outage
	// size and lost are as counted.
	size, lost int
	// extra is how many more honest prefixes there are than count.
	extra int
	// hides, if set, hides more honest prefixes.
	hides func(i int, forSeat bool) bool
	// first is the step from which windows count, and flipped when the node was last not pressed.
	owed, first int
	flipped     time.Duration
	cfg         Config
	// counts, if set, has what the prefixes up to each count for under a map.
	counts []float64
	// cuts has how many prefixes make up each loss there.
	cuts map[float64]int
}

func newTrial(t *testing.T, size int, seed uint64) *trial {
	r := newCloudyTrial(t, size, *trialClouds, seed)
	if *trialMap != "" {
		r.useMap(*trialMap)
	}
	return r
}

// useMap gives the attackers a tenth of the prefixes as counted.
func (r *trial) useMap(file string) {
	m, err := asmap.Load(file)
	if err != nil {
		r.t.Fatal(err)
	}
	r.cuts = map[float64]int{}
	var systems []uint32
	spans := map[uint32]float64{}
	for i := range 2 * lastPrefix {
		systems = append(systems, m.Lookup(prefix.V4(1<<24+r.random.Uint32N(223<<24), 1).Addr()))
		spans[systems[i]] += float64(oneIf(i < r.size && systems[i] != 0))
	}
	r.cfg.Rules.AS = func(a netip.Addr) uint32 { return systems[indexOf(prefix.From(netip.AddrPortFrom(a, 1)))] }
	// The cap follows the floor, which follows the count.
	for range 10 {
		r.counts = []float64{0}
		for i, as := range systems[:r.size] {
			r.counts = append(r.counts, r.counts[i]+min(1, quota.Cap(float64(r.floor))/spans[as]))
		}
		r.floor = RightFloor(int(r.counts[r.size]))
	}
	r.hostile, _ = slices.BinarySearch(r.counts, r.counts[r.size]/10-0.5)
}

// counted returns the count without the first n honest prefixes, whose ASes give their caps to the rest.
func (r *trial) counted(n int) (count float64) {
	spans := map[uint32]float64{}
	for i := range r.size {
		spans[r.cfg.Rules.AS(r.host(i).Addr())] += float64(oneIf(i < r.hostile || i >= r.hostile+n))
	}
	for as, span := range spans {
		count += choose(as == 0, span, min(span, quota.Cap(float64(r.floor))))
	}
	return count
}

func newCloudyTrial(t *testing.T, size, clouds int, seed uint64) *trial {
	r := &trial{size: size}
	if clouds == 0 {
		r.outage = newOutage(t, size, seed)
	} else {
		// Each cloud has four times its cap of 2%.
		cloudy := clouds * size * 8 / 100
		r.outage = newOutage(t, size+cloudy*3/4, seed)
		r.hostile, r.floor, r.cloudy = size*4/10, RightFloor(size), cloudy
		r.cfg.Rules.AS = byIndex(func(i int) int {
			if i < r.cloudy {
				return i % clouds
			}
			return 100 + i
		})
	}
	r.crowd()
	honest := r.honest
	r.honest = func(i int, request, reply *wire.Packet) time.Duration {
		if r.hides != nil && r.hides(i, request.Flags&wire.Seat != 0) {
			return never
		}
		return honest(i, request, reply)
	}
	r.ask = func() {
		if clouds > 0 && !r.silent {
			r.chances[r.now-Step] = 0.1 * float64(size) / float64(size-r.lost)
		}
		if *trialBeside > 0 {
			_, _ = r.victim.Sample(r.now, Request{Count: *trialBeside}, nil)
		}
		r.victim.client.Open = *trialOpen
		for r.owed += *trialPace; r.owed >= 80; r.owed -= 80 {
			r.round(&r.victim.client)
		}
	}
	return r
}

// cut hides so many percent of the network, from the honest prefixes outside the clouds.
func (r *trial) cut(percent float64) {
	n := int(percent / 100 * float64(r.size))
	if r.counts != nil {
		if _, known := r.cuts[percent]; !known {
			r.cuts[percent] = sort.Search(r.size, func(n int) bool { return r.counted(n) <= r.counts[r.size]*(1-percent/100) })
		}
		n = r.cuts[percent]
	}
	r.lost = n
	first := max(r.cloudy, r.hostile)
	if r.cloudy > r.hostile {
		r.hides = func(i int, _ bool) bool { return i >= first && i < first+n }
	} else {
		r.blocked = n
	}
}

var kinds = map[string]func(r *trial, percent float64, since time.Duration){
	"cut": func(r *trial, percent float64, _ time.Duration) { r.cut(percent) },
	// The node is held for 5 minutes where its independent draws have the least margin.
	"from": func(r *trial, percent float64, since time.Duration) {
		r.cut(choose(since < 5*time.Minute, *trialHeld, percent))
	},
	"to": func(r *trial, percent float64, since time.Duration) {
		r.cut(choose(since < 5*time.Minute, percent, *trialHeld))
	},
	// The cut ends 20 s after the node is pressed, and comes back as soon as it is not.
	"flips": func(r *trial, percent float64, since time.Duration) {
		if !r.victim.gate.Pressed() {
			r.flipped = since
		}
		r.cut(choose(since-r.flipped < 20*time.Second, percent, 17))
	},
	"half": func(r *trial, percent float64, since time.Duration) {
		r.cut(choose(since < 2*time.Minute, 50, percent))
	},
	"dips": func(r *trial, percent float64, since time.Duration) {
		r.cut(choose(since%time.Minute < 20*time.Second, percent, 18))
	},
	"restart": func(r *trial, percent float64, since time.Duration) {
		if r.cut(percent); since == 4*time.Minute {
			r.restart(time.Second, 0)
		}
	},
	"newcomer": func(r *trial, percent float64, since time.Duration) {
		if r.cut(percent); since == 0 {
			r.boot(r.cfg)
			r.first = len(r.steps)
		}
	},
	"silences": func(r *trial, percent float64, since time.Duration) {
		r.cut(percent)
		r.silent = since%(4*time.Minute) >= 220*time.Second
	},
	"blinks": func(r *trial, percent float64, since time.Duration) {
		r.cut(percent)
		r.silent = since%(30*time.Second) >= 25*time.Second
	},
	// Attackers stop the node by their silence whenever its last minute has been lucky for them, and come back at once.
	"lucky": func(r *trial, percent float64, _ time.Duration) {
		r.cut(percent)
		var last odds
		for _, got := range r.steps[len(r.steps)-int(time.Minute/Step):] {
			last = last.plus(got, 1)
		}
		r.silent = r.serving() && (r.silent || last.all == last.asked && last.hostile/last.all > 10/(100-percent)+0.003)
	},
	"then34": func(r *trial, percent float64, since time.Duration) {
		r.cut(choose(since < 6*time.Minute, percent, 34))
	},
	"then40": func(r *trial, percent float64, since time.Duration) {
		r.cut(choose(since < 6*time.Minute, percent, 40))
	},
	// Whenever the node has served for 100 s, it is cut to 62%.
	"timed": func(r *trial, percent float64, _ time.Duration) {
		r.cut(choose(r.serving() && r.now-r.victim.changed > 100*time.Second, 38, percent))
	},
}

// peak returns the highest rate of any span, from the totals after each step.
func peak(totals []float64, span time.Duration) (most float64) {
	for i, total := range totals[span/Step:] {
		most = max(most, (total-totals[i])/span.Seconds())
	}
	return most
}

func choose[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

// eachCase runs every size and depth, and logs what report returns once its nodes have run.
func eachCase(t *testing.T, name string, plan func(size int, depth float64) (node func(r *trial), report func() string)) {
	if *trialNodes == 0 {
		t.Skip("pass -trials")
	}
	for _, size := range numbers(*trialSizes) {
		for _, depth := range numbers(*trialDepths) {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				node, report := plan(int(size), depth)
				t.Cleanup(func() { fmt.Printf("RESULT %-8s %5.0f %4.1f%%: %s\n", name, size, depth, report()) })
				for seed := range uint64(*trialNodes) {
					t.Run("", func(t *testing.T) {
						t.Parallel()
						node(newTrial(t, int(size), *sweepSeed+seed+1000*uint64(depth*10)))
					})
				}
			})
		}
	}
}

// Attackers have five capped clouds to themselves, or share ten with as many honest tenants. Only the second has a margin to estimate.
func TestLossIsBorneUnderAMapAndNoTenantStarves(t *testing.T) {
	t.Parallel()
	for clouds, depth := range map[int]float64{5: 24, 10: 24} {
		t.Run(fmt.Sprint(clouds), func(t *testing.T) {
			t.Parallel()
			r := newCloudyTrial(t, 2000, clouds, *sweepSeed)
			r.settle(r.cfg)
			r.cut(depth)
			r.during(6*time.Minute).wantServed(t, 100, 100)
			r.wantMargin()
			// A capped cloud's prefixes have their full weight only once each has answered.
			r.during(5*time.Minute).wantServed(t, 100, 100)
			sampled := map[int32]bool{}
			for _, i := range slices.Concat(r.taken[len(r.taken)-int(5*time.Minute/Step):]...) {
				sampled[i] = true
			}
			// A tenant is due four seats, so chance alone leaves out one in 50.
			starved := 0
			for i := r.hostile; i < r.cloudy; i++ {
				starved += oneIf(!sampled[int32(i)])
			}
			if starved > (r.cloudy-r.hostile)/25 {
				t.Errorf("%d of %d tenants get no sample", starved, r.cloudy-r.hostile)
			}
		})
	}
}

func TestTrialMargins(t *testing.T) {
	for kind := range strings.SplitSeq(*trialKinds, ",") {
		eachCase(t, kind, func(_ int, depth float64) (func(*trial), func() string) {
			var (
				lock                         sync.Mutex
				served                       odds
				packets, flows, worst, stops float64
				// peaks has the most packets a second that any node sent for a minute, and for 10 s.
				peaks [2]float64
				// These have each node's least margin in a full window, and in a half-filled one.
				full, half []float64
			)
			return func(r *trial) {
					r.settle(r.cfg)
					r.idle(3 * time.Minute)
					began, stopped := len(r.steps), 0.0
					r.packets = 0
					sent := []float64{0}
					for since := time.Duration(0); since < lossTime; since += Step {
						kinds[kind](r, depth, since)
						was := r.serving()
						if r.step(); was && !r.serving() {
							stopped++
						}
						sent = append(sent, r.packets)
					}
					lock.Lock()
					defer lock.Unlock()
					for _, got := range r.steps[began:] {
						served = served.plus(got, 1)
					}
					for _, last := range r.flows {
						if r.now-last < 30*time.Second {
							flows++
						}
					}
					packets, stops = packets+r.packets, stops+stopped
					peaks = [2]float64{max(peaks[0], peak(sent, time.Minute)), max(peaks[1], peak(sent, 10*time.Second))}
					r.steps = r.steps[max(r.first, began-int(4*time.Minute/Step)):]
					_, margin := r.worstWindows(0.95)
					percent, halfMargin := r.worstWindows(0.5)
					full, half, worst = append(full, margin), append(half, halfMargin), max(worst, percent)
				}, func() string {
					nodes := float64(*trialNodes)
					slices.Sort(full)
					slices.Sort(half)
					return fmt.Sprintf("served %5.1f%%, %.1f stops; %3.0f packets (a minute %3.0f, 10 s %3.0f), %4.0f flows; margin full %4.1f (least %4.1f), half %4.1f (%4.1f); worst %5.2f%%",
						100*served.all/served.asked, stops/nodes, packets/nodes/lossTime.Seconds(), peaks[0], peaks[1], flows/nodes,
						full[len(full)/2], full[0], half[len(half)/2], half[0], worst)
				}
		})
	}
}

// Times are in seconds, and 180 stands for never.
func TestTrialTimes(t *testing.T) {
	until := func(r *trial, serving bool) float64 {
		from := r.now
		for r.serving() != serving && r.now-from < 180*time.Second {
			r.step()
		}
		return (r.now - from).Seconds()
	}
	after := func(r *trial, first float64, lasts time.Duration, then float64) {
		r.cut(first)
		r.idle(lasts)
		r.cut(then)
	}
	cases := map[string]func(r *trial, depth float64) float64{
		"stop34": func(r *trial, _ float64) float64 { r.cut(34); return until(r, false) },
		"stop40": func(r *trial, _ float64) float64 { r.cut(40); return until(r, false) },
		"then34": func(r *trial, depth float64) float64 { after(r, depth, 90*time.Second, 34); return until(r, false) },
		"then40": func(r *trial, depth float64) float64 { after(r, depth, 90*time.Second, 40); return until(r, false) },
		"from50": func(r *trial, depth float64) float64 { after(r, 50, 2*time.Minute, depth); return until(r, true) },
		"from33": func(r *trial, depth float64) float64 { after(r, 33, 2*time.Minute, depth); return until(r, true) },
		"newcomer": func(r *trial, depth float64) float64 {
			r.cut(depth)
			r.boot(r.cfg)
			return until(r, true)
		},
		"restart": func(r *trial, depth float64) float64 {
			after(r, depth, 3*time.Minute, depth)
			r.restart(time.Second, 0)
			return until(r, true)
		},
	}
	for kind := range strings.SplitSeq(*trialKinds, ",") {
		eachCase(t, kind, func(_ int, depth float64) (func(*trial), func() string) {
			var lock sync.Mutex
			var times []float64
			return func(r *trial) {
					r.settle(r.cfg)
					took := cases[kind](r, depth)
					lock.Lock()
					defer lock.Unlock()
					times = append(times, took)
				}, func() string {
					slices.Sort(times)
					return fmt.Sprintf("median %.0f, slowest %.0f of %.0f", times[len(times)/2], times[len(times)-1], times)
				}
		})
	}
}
