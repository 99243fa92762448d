package core

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A prefix that has had its turn gets no other in that lap. So traders give it up, for the spare one that they have not held for longest.
type traders struct {
	name string
	// They hold one prefix in parts at every moment, have stocks times that in all, and trade at most a share of what they hold in any minute.
	parts, stocks int
	share         float64
	// They keep a prefix for so long after its challenge. If early is set, they tell a new lap by their repeats, and trade only so long into it.
	keep, early time.Duration
}

var (
	// sharpest give a prefix up before its seat has begun.
	sharpest = traders{"sharpest", 10, 4, 0.1, 0, 20 * time.Second}
	// A tenth is all that these ever hold.
	withinATenth = traders{"within", 20, 2, 1000, 0, 0}
)

// trade has them attack a node in a loss, and returns what it has served and its worst window that is half served.
func (p traders) trade(r *trial, depth float64, lasts time.Duration) (served odds, worst float64) {
	own := r.size / p.parts
	r.prefixes, r.hostile = r.size-r.size/10+p.stocks*own, p.stocks*own
	r.hidden = r.hostile
	held, drawn, due := make([]bool, r.hostile), map[int]Instant{}, map[Instant][]int{}
	var spare []int
	var trades []Instant
	var lapBegan Instant
	repeats := 0
	r.tactic = func(fake prefix.Host, request, _ *wire.Packet) time.Duration {
		i := indexOf(fake)
		if !held[i] {
			return never
		}
		if request.Kind != wire.Challenge || request.Flags&wire.Seat == 0 {
			return 0
		}
		at, again := drawn[i]
		if repeats += oneIf(again && r.now-at > 5*time.Second); repeats >= 3 {
			clear(drawn)
			lapBegan, repeats = r.now, 0
		}
		if drawn[i] = r.now; p.early == 0 || r.now-lapBegan < p.early {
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
	r.cut(depth)
	r.steps = nil
	for range lasts / Step {
		trades = slices.DeleteFunc(trades, func(at Instant) bool { return r.now-at >= time.Minute })
		for _, i := range due[r.now] {
			if held[i] && len(spare) > 0 && float64(len(trades)+1) <= p.share*float64(own) {
				take(spare[0])
				held[i], spare, trades = false, append(spare[1:], i), append(trades, r.now)
			}
		}
		delete(due, r.now)
		served = served.plus(r.during(Step), 1)
	}
	worst, _ = r.worstWindows(0.5)
	return served, worst
}

// The depths are the deepest that a node serves in.
func TestTradersStayUnderTheBound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		traders
		size, floor int
		depth       float64
	}{
		"with a tenth in all":            {withinATenth, 12_000, 80, 24},
		"in a network of 2,000 prefixes": {sharpest, 2000, 80, 29.7},
		"in a network of 4,000 prefixes": {sharpest, 4000, 80, 29.2},
		"under a floor of 87% of 12,000": {sharpest, 12_000, 87, 23},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTrial(t, c.size, *sweepSeed)
			r.floor = c.size * c.floor / 100
			served, worst := c.trade(r, c.depth, 9*time.Minute)
			if served.wantServed(t, 50, 100); worst > 15 {
				t.Errorf("they get %.2f%% of a window", worst)
			}
		})
	}
}

func TestTradersWhoHoldOverATenthInAllCanPassTheBoundAmong12000(t *testing.T) {
	t.Parallel()
	_, worst := sharpest.trade(newTrial(t, 12_000, *sweepSeed), 28, 9*time.Minute)
	knownbug.Shows(t, "traders-gain-in-laps", worst > 15, "they get %.2f%% of a window", worst)
}

func TestLapsTrading(t *testing.T) {
	for _, p := range []traders{
		{"none", 10, 1, 0, 0, 0}, {"patient", 10, 4, 0.1, MaxAge + 2*Step, 0}, {"aware", 10, 4, 0.1, MaxAge + 2*Step, 20 * time.Second},
		{"hasty", 10, 4, 0.1, 0, 0}, sharpest, {"free", 10, 4, 1000, MaxAge + 2*Step, 0}, withinATenth,
	} {
		t.Run(p.name, func(t *testing.T) {
			eachCase(t, p.name, func(size int, depth float64) (func(*trial), func() string) {
				var lock sync.Mutex
				var all odds
				var most float64
				return func(r *trial) {
						r.floor = size * *lapFloor / 100
						served, worst := p.trade(r, depth, 15*time.Minute)
						lock.Lock()
						defer lock.Unlock()
						all, most = all.plus(served, 1), max(most, worst)
					}, func() string {
						return fmt.Sprintf("served %5.1f%%; mean %5.2f%%, worst %5.2f%%", 100*all.all/all.asked, 100*all.hostile/all.all, most)
					}
			})
		})
	}
}
