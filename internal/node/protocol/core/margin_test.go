package core

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var marginCases = flag.Uint64("margins", 20, "so many cases of a loss")

// custom is how some callers of one node ask.
type custom struct {
	callers, count int
	// Each takes pace samples a second, and states that or nothing. They come together once in burst, and that takes so long.
	pace         int
	states       bool
	burst, takes time.Duration
	// Each keeps a name for so long. At zero it has none.
	name time.Duration
}

// isPromisedService reports whether no such caller may be refused while the node serves.
func (h custom) isPromisedService() bool {
	return h.burst == Step && h.pace >= 80 && (h.name == never || h.name == 0 && h.callers == 1 && (h.states || h.pace <= 300))
}

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

// taker keeps the seats of the samples that it gets at each step.
type taker struct {
	custom
	client  *Client
	owed    time.Duration
	seats   [][]int32
	refused []bool
	// hostile, plain and all count its samples. The plain ones are of honest prefixes that are like the attackers' in every way.
	hostile, plain, all float64
}

// deepCase is a network of a size, as its map counts it, in the deepest loss that a node serves through, or the deepest that leaves it its floor.
type deepCase struct {
	size int
	// reach is what is left of it.
	reach float64
	// Capped providers have a part of that size, and so many times their caps in prefixes.
	capped  float64
	times   int
	standby int
	traders string
	customs []custom
}

func newDeepCase(seed uint64) deepCase {
	random := rand.New(rand.NewPCG(seed, 85))
	c := deepCase{size: []int{20, 40, 100, 400, 2000, 12_000, 50_000}[seed%7], standby: oneOf(random, 0, 0, 3, 5)}
	c.reach = choose(seed%4 == 3, FloorShare+0.01, LeastShare+0.002)
	if c.size >= 100 && c.size <= 12_000 && random.IntN(2) == 0 {
		c.capped, c.times = oneOf(random, 0.2, 0.6), oneOf(random, 2, 2+8*oneIf(c.size <= 400))
	}
	// Among few prefixes a draw may take an answer of seconds ago, which is catching too.
	if c.traders = oneOf(random, "none", "none", "patient", "hasty", "free"); c.size <= 100 {
		c.traders = oneOf(random, "none", "hasty")
	}
	for range 1 + random.IntN(2) {
		c.customs = append(c.customs, custom{
			callers: oneOf(random, 1, 1, 3, 10), count: oneOf(random, 1, 8, 20, 20, 200), pace: oneOf(random, 20, 60, 80, 80, 80, 107, 400),
			states: random.IntN(2) == 0, burst: oneOf(random, Step, Step, Step, Step, 5*time.Second, time.Minute, 100*time.Second),
			name: oneOf(random, 0, 0, never, never, 2*time.Second, 30*time.Second),
		})
		h := &c.customs[len(c.customs)-1]
		h.states = h.states || h.pace < 80
		h.count = max(h.count, h.callers*h.pace/100)
		if h.burst > Step {
			h.callers, h.pace = min(h.callers, 3), min(h.pace, 107)
		}
	}
	return c
}

// suffer runs the case, and returns its callers, the attackers' due, and how many plain prefixes there are for each of theirs.
func (c deepCase) suffer(t *testing.T, seed uint64) (callers []*taker, live int, due, plainPerHostile float64) {
	r, traders := newCloudyTrial(t, c.size, 0, seed), tradersOf(c.traders)
	r.neighbours, r.loss, r.honest = nil, 0, nil
	r.ipv6 = func(i int) bool { return i >= lastPrefix }
	limit := quota.Cap(float64(r.floor))
	clouds := int(c.capped * float64(c.size) / limit)
	tenants, lone := int(float64(clouds*c.times)*limit), c.size-c.size/10-int(math.Round(float64(clouds)*limit))
	r.extra = tenants + lone - (c.size - c.size/10)
	live = int(math.Ceil(float64(r.floor) / FloorShare * c.reach))
	firstLive := c.size*traders.stock/1000 + c.size - live
	firstTenant := firstLive - (c.size - live) + lone
	if clouds > 0 {
		r.cfg.Rules.AS = byIndex(func(i int) int { return choose(i >= firstTenant, i%clouds, 100+i) })
	}
	isPlain := func(i int) bool { return i >= firstLive && i < firstTenant && (c.standby == 0 || i%c.standby != 0) }
	r.honest = func(i int, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer && c.standby > 0 && i%c.standby == 0 {
			reply.Flags |= wire.Standby
		}
		return 0
	}
	for _, h := range c.customs {
		for range h.callers {
			callers = append(callers, &taker{custom: h})
		}
	}
	type seat struct {
		slot  *Peer
		key   prefix.Key
		until Instant
	}
	numbers := map[seat]int32{}
	r.ask = func() {
		for _, k := range r.random.Perm(len(callers)) {
			u := callers[k]
			if u.name != 0 && (u.client == nil || r.now%u.name == 0) {
				u.client = new(Client)
			}
			var seats []int32
			refused, each := false, time.Duration(u.count)*time.Second/time.Duration(u.pace)
			if takes := max(u.takes, Step); r.now%u.burst < takes {
				u.owed += u.burst / (takes / Step)
			}
			for ; u.owed >= each; u.owed -= each {
				round, err := r.victim.Sample(r.now, Request{Count: u.count, Pace: u.pace * oneIf(u.states), Client: u.client}, nil)
				if refused = refused || err != nil && r.serving(); r.blocked == 0 {
					continue
				}
				for _, p := range round.Peers[:round.Distinct] {
					s := seat{p, p.Prefix, p.Until}
					if numbers[s] == 0 {
						numbers[s] = int32(len(numbers) + 1)
					}
					if seats = append(seats, numbers[s]); len(u.seats) > int(Validity/Step) {
						u.hostile, u.plain, u.all = u.hostile+float64(oneIf(r.isHostile(p.Host))), u.plain+float64(oneIf(isPlain(indexOf(p.Host)))), u.all+1
					}
				}
			}
			if r.blocked > 0 {
				u.seats, u.refused = append(u.seats, seats), append(u.refused, refused)
			}
		}
	}
	traders.attack(r, func() { r.blocked = c.size - live }, 7*time.Minute)
	for i := range r.prefixes {
		plainPerHostile += float64(oneIf(isPlain(i))) / float64(c.size/10)
	}
	return callers, live, float64(c.size/10) / float64(live), plainPerHostile
}

// deviation returns that of the attackers' share of some steps' samples, and their number. Seats are drawn independently.
func (u *taker) deviation(steps [][]int32, live int, due float64) (deviation, samples float64) {
	times, squares := map[int32]float64{}, 0.0
	for _, seats := range steps {
		for _, s := range seats {
			squares, times[s], samples = squares+2*times[s]+1, times[s]+1, samples+1
		}
	}
	// A round repeats no prefix, which takes some of the luck out of it.
	luck := max(1-float64(u.count-1)/float64(live-1), 0.01)
	return math.Sqrt(due*(1-due)*squares*luck) / samples, samples
}

func TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss(t *testing.T) {
	t.Parallel()
	var lock sync.Mutex
	var excess, weights, judged float64
	t.Cleanup(func() {
		if t.Logf("attackers get %.3f points over their due, and %.0f cases have a full window", 100*excess/weights, judged); excess/weights > 0.001 || judged < float64(*marginCases)/3 {
			t.Fail()
		}
	})
	onSeeds(t, "case", *marginCases, func(t *testing.T, seed uint64) {
		c, full := newDeepCase(seed), false
		callers, live, due, plainPerHostile := c.suffer(t, seed)
		// Over its floor a node passes peers on standby over, down to that.
		spares := c.reach > FloorShare && c.standby > 0
		if spares {
			due = float64(c.size/10) / float64(RightFloor(c.size))
		}
		for _, u := range callers {
			const steps, settling = int(5 * time.Minute / Step), int(Validity / Step)
			least, refused := math.Inf(1), 0
			for _, was := range u.refused {
				refused += oneIf(was)
			}
			// An earlier window has seats from before the loss, of which attackers are due less.
			for from := settling; from+steps <= len(u.seats); from += settling / 3 {
				deviation, samples := u.deviation(u.seats[from:from+steps], live, due)
				if samples >= 0.99*300*float64(u.pace)*min(float64(live)/float64(u.count), 1) {
					least, full = min(least, (0.15-due)/deviation), true
				}
			}
			// The plain prefixes are more, and so show a bias with less noise. But they do not trade.
			deviation, _ := u.deviation(u.seats[settling:], live, due)
			share, plain := u.hostile/u.all, due*plainPerHostile
			if c.traders == "none" && plainPerHostile > 1 {
				share, deviation = u.plain/u.all/plainPerHostile, deviation*math.Sqrt(plain*max(1-plain, 0.05)/(due*(1-due)))/plainPerHostile
			}
			summary := fmt.Sprintf("%+v, %+v: %.2f%% ± %.2f for a due of %.2f, a margin of %.2f, and refusals at %d steps", c, u.custom, 100*share, 100*deviation, 100*due, least, refused)
			if t.Log(summary); least < 6.7 || share > due+0.001+4*deviation || refused > 0 && u.isPromisedService() && len(c.customs) == 1 {
				t.Error("that is unfair")
			}
			if lock.Lock(); u.all > 0 && !spares {
				weight := 1 / max(deviation*deviation, 0.001*0.001) / float64(len(callers))
				excess, weights = excess+(share-due)*weight, weights+weight
			}
			lock.Unlock()
		}
		lock.Lock()
		defer lock.Unlock()
		judged += float64(oneIf(full))
	})
}

// A name that takes 200 samples a second for 24 s can't be told from the start of a fast and even caller.
func TestANewNameForEachLongBurstIsServedWithoutItsMargin(t *testing.T) {
	t.Parallel()
	c := deepCase{size: 2000, reach: LeastShare + 0.002, traders: "none", customs: []custom{{callers: 1, count: 20, pace: 80, burst: time.Minute, takes: 24 * time.Second, name: time.Minute}}}
	var samples, margin float64
	// At its line a node may stop by chance.
	for seed := *sweepSeed; samples < 23_000 && seed < *sweepSeed+10; seed++ {
		callers, live, due, _ := c.suffer(t, seed)
		u, deviation := callers[0], 0.0
		deviation, samples = u.deviation(u.seats[len(u.seats)-int(5*time.Minute/Step):], live, due)
		margin = (0.15 - due) / deviation
	}
	knownbug.Shows(t, "new-name-for-each-burst", samples >= 23_000 && margin < 6.7, "%.0f samples have a margin of %.1f", samples, margin)
}

// The memory's dead are topped up, as churn does. That also hides 0.8 points more than are lost.
func TestOldNodeServesThroughALossOf24PercentUnderChurn(t *testing.T) {
	t.Parallel()
	// At that depth about one node in 70 stops by chance.
	stops := allowMisses(t, 1+int(*marginCases)/50)
	onSeeds(t, "case", *marginCases*7/10, func(t *testing.T, seed uint64) {
		size := []int{21, 33, 46, 120, 500, 2000, 12_000}[seed%7]
		r := newTrial(t, size, seed)
		age := oneOf(r.random, 0, time.Minute, 5*time.Minute, time.Hour, 3*time.Hour)
		r.neighbours, r.loss, r.honest = nil, 0, nil
		r.blocked = size * 8 / 1000
		if seed%2 == 0 {
			r.ask = func() { r.round(nil) }
		}
		judge, sent := r.each, r.sent
		churn := func() {
			for r.victim.memory.Len() < size+size/10 && r.now%time.Second == 0 {
				ghost := public(size + r.random.IntN(lastPrefix-size))
				r.victim.memory.Hear(r.victim.x.Rules.Of(ghost), ghost)
			}
		}
		r.join(r.cfg)
		r.passUntil(true, time.Minute)
		r.each, r.sent = churn, nil
		r.idle(age)
		r.each, r.sent = func() { judge(); churn() }, sent
		r.blocked += size * 24 / 100
		got := r.during(10 * time.Minute)
		t.Logf("among %d, after %v, it goes by %.0f and serves %.1f%%", size, age, r.victim.gate.Size.Whole(), 100*got.all/got.asked)
		if whole := r.victim.gate.Size.Whole(); whole > 1.005*float64(r.floor)/FloorShare {
			t.Errorf("among %d it goes by %.0f", size, whole)
		}
		stops.want(got.isFilled(0.95), "%s", t.Name())
	})
}
