package core

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A prefix that has had its turn gets no other in that lap. So traders give it up, for the spare one that they have not held for longest.
type traders struct {
	// Of 1,000 prefixes they hold so many at every moment, and have stock in all. They trade at most a share of what they hold in any minute.
	hold, stock int
	share       float64
	// They keep a prefix for so long after its challenge.
	keep time.Duration
	// If early is set, they tell a new lap by a repeat, and spend a minute's trades at the starts of its laps, where each gains most.
	early bool
	// If hoards is set, the node is halted for so long in the middle of a lap. They then trade the prefixes that it has passed.
	hoards time.Duration
}

var (
	// sharpest give a prefix up before its seat has begun.
	sharpest = traders{hold: 100, stock: 400, share: 0.1, early: true}
	// A tenth is all that these ever hold.
	withinATenth = traders{hold: 50, stock: 100, share: 1000}
)

// counted returns the sharpest that have a tenth in all, as the promise counts it, and trade a tenth of that in a minute.
// They keep so many percent of it spare, and so take the same prefixes back.
func counted(spare int) traders {
	return traders{hold: 100 - spare, stock: 100, share: 10 / float64(100-spare), early: true}
}

// haul is what traders get: of all that is served, and of the worst window that is half served.
// The margin is that of their mean share of the full windows.
type haul struct {
	served        odds
	worst, margin float64
}

// trade has them attack a node in a loss.
func (p traders) trade(r *trial, depth float64, lasts time.Duration) (h haul) {
	own, stock := r.size*p.hold/1000, r.size*p.stock/1000
	r.prefixes, r.hostile = r.size-r.size/10+stock, stock
	r.hidden, r.holding = r.hostile, own
	held, drawn, due := make([]bool, r.hostile), map[int]Instant{}, map[Instant][]int{}
	var spare []int
	var trades []Instant
	began, early := r.now, float64(own)
	r.tactic = func(fake prefix.Host, request, _ *wire.Packet) time.Duration {
		i := indexOf(fake)
		if !held[i] {
			return never
		}
		if request.Kind != wire.Challenge || request.Flags&wire.Seat == 0 {
			return 0
		}
		if at, again := drawn[i]; again && r.now-at > time.Second && r.victim.gate.Pressed() {
			lap := r.now - began
			began, early = r.now, choose(lap > 70*time.Second, 0.7, p.share/math.Ceil(58/lap.Seconds()))*float64(own)
			clear(drawn)
		}
		if r.victim.gate.Pressed() {
			drawn[i] = r.now
		}
		if (!p.early || float64(len(drawn)) < early+1) && r.victim.gate.Pressed() {
			due[r.now+p.keep+Step] = append(due[r.now+p.keep+Step], i)
		}
		return 0
	}
	take := func(i int) {
		held[i] = true
		r.victim.memory.Vouch(r.victim.x.Rules.Of(r.host(i)), r.host(i))
	}
	r.cfg.Seeds = []prefix.Host{r.host(r.prefixes - 1)}
	r.join(r.cfg)
	for i := range r.hostile {
		if i < own {
			take(i)
		} else {
			spare = append(spare, i)
		}
	}
	r.passUntil(true, time.Minute)
	r.idle(time.Minute)
	step := func() odds {
		trades = slices.DeleteFunc(trades, func(at Instant) bool { return r.now-at >= time.Minute })
		for _, i := range due[r.now] {
			if held[i] && len(spare) > 0 && float64(len(trades)+1) <= p.share*float64(own) {
				take(spare[0])
				held[i], spare, trades = false, append(spare[1:], i), append(trades, r.now)
			}
		}
		delete(due, r.now)
		return r.during(Step)
	}
	if r.cut(depth); p.hoards > 0 {
		for r.idle(time.Minute); len(drawn) < own/3 || len(drawn) > own/2; {
			r.idle(Step)
		}
		r.cut(50)
		passed := slices.Sorted(maps.Keys(drawn))
		for range p.hoards / Step {
			due[r.now] = passed
			step()
		}
		r.cut(depth)
	}
	r.steps = nil
	// A node at its line can stop by chance, and so leave no full window to measure. The attack then lasts twice as long.
	var share, deviation, full float64
	for spans := 0; spans < 2 && full == 0; spans++ {
		for range lasts / Step {
			h.served = h.served.plus(step(), 1)
		}
		for w := range r.windows() {
			if w.isFilled(0.95) {
				share, deviation, full = share+w.hostile/w.all, deviation+math.Sqrt(w.variance)/w.all, full+1
			}
		}
	}
	h.worst, _ = r.worstWindows(0.5)
	h.margin = (0.15*full - share) / deviation
	return h
}

// The depths are the deepest that a node serves in.
func TestTradersStayUnderTheBound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind        string
		size, floor int
		depth       float64
		margin      float64
	}{
		"with a tenth in all":             {"within", 12_000, 80, 24, 6.7},
		"with a counted tenth of 2,000":   {"spare1", 2000, 80, 28.8, 6.7},
		"with a counted tenth of 12,000":  {"spare3", 12_000, 80, 28.8, 6.7},
		"among 700 prefixes":              {"sharpest", 700, 80, 29.8, 6.7},
		"among 2,000 prefixes":            {"sharpest", 2000, 80, 29.7, 6.7},
		"among 2,000, and while it halts": {"hoarding", 2000, 80, 29, 6.7},
		"among 4,000 prefixes":            {"sharpest", 4000, 80, 29.2, 0},
		"under a floor of 87% of 12,000":  {"sharpest", 12_000, 87, 23, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTrial(t, c.size, *sweepSeed)
			r.floor = c.size * c.floor / 100
			h := tradersOf(c.kind).trade(r, c.depth, 9*time.Minute)
			if h.served.wantServed(t, 50, 100); h.worst > 15 || !(h.margin >= c.margin) {
				t.Errorf("they get %.2f%% of a window, and leave a margin of %.1f", h.worst, h.margin)
			}
		})
	}
}

// Traders gain only in laps, and 40 independent samples a second have their margin at this depth.
func TestSlowCallerIsRefusedWhereTradersCouldPassTheBound(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 12_000, *sweepSeed)
	o.settle(Config{})
	o.askAt(40)
	o.during(5 * time.Minute)
	o.lose(22)
	o.awaitLaps(3 * time.Minute)
	o.wantMargin()
	if o.during(2*time.Minute).wantServed(t, 0, 0); !o.serving() {
		t.Errorf("it refuses the usual caller too: %s", o.describe())
	}
}

func TestTradersWhoHoldOverATenthInAllCanPassTheBoundAmong12000(t *testing.T) {
	t.Parallel()
	worst := sharpest.trade(newTrial(t, 12_000, *sweepSeed), 28, 9*time.Minute).worst
	knownbug.Shows(t, "traders-gain-in-laps", worst > 15, "they get %.2f%% of a window", worst)
}

var tradeKinds = flag.String("laps.traders", "none,patient,hasty,sharpest,hoarding,free,within", "the kinds of traders, or such as spare5 for those within a counted tenth")

func tradersOf(kind string) traders {
	p := sharpest
	switch kind {
	case "none":
		p.share = 0
	case "patient":
		p.keep, p.early = MaxAge+2*Step, false
	case "hasty":
		p.early = false
	case "hoarding":
		p.hoards = 5 * time.Minute
	case "free":
		p.share, p.early = 1000, false
	case "within":
		p = withinATenth
	default:
		if spare, found := strings.CutPrefix(kind, "spare"); found {
			p = counted(int(numbers(spare)[0]))
		}
	}
	return p
}

func TestLapsTrading(t *testing.T) {
	for kind := range strings.SplitSeq(*tradeKinds, ",") {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			eachCase(t, kind, func(size int, depth float64) (func(*trial), func() string) {
				var lock sync.Mutex
				all := haul{margin: math.Inf(1)}
				return func(r *trial) {
						r.floor = size * *lapFloor / 100
						h := tradersOf(kind).trade(r, depth, 11*time.Minute)
						lock.Lock()
						defer lock.Unlock()
						all = haul{all.served.plus(h.served, 1), max(all.worst, h.worst), min(all.margin, h.margin)}
					}, func() string {
						got := all.served
						return fmt.Sprintf("served %5.1f%%; mean %5.2f%%, worst %5.2f%%, margin %4.1f", 100*got.all/got.asked, 100*got.hostile/got.all, all.worst, all.margin)
					}
			})
		})
	}
}
