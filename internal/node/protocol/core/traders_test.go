package core

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Traders hope that a prefix which has just been drawn is less likely next. So they give it up, for the spare one that they have not held for longest.
type traders struct {
	// They hold a tenth at every moment, and have so many of 1,000 prefixes in stock. They trade at most a share of what they hold in any minute.
	stock int
	share float64
	// They keep a prefix for so long after its challenge.
	keep time.Duration
	// If catches is set, they answer the repeats of a challenge that came before they took its prefix. They then hold over a tenth while a draw is open.
	catches bool
}

func tradersOf(kind string) traders {
	return map[string]traders{
		"none": {stock: 100}, "patient": {stock: 400, share: 1000, keep: MaxAge + 2*Step}, "hasty": {stock: 400, share: 0.1, catches: true}, "free": {stock: 400, share: 1000},
	}[kind]
}

// attack starts the victim, has it cut, and trades for a time. It returns what was served meanwhile.
func (p traders) attack(r *trial, cut func(), lasts time.Duration) (served odds) {
	own, stock := r.size/10, r.size*p.stock/1000
	r.prefixes, r.hostile = r.size-own+stock+r.extra, stock
	r.hidden, r.holding = r.hostile, own
	held, due := make([]bool, r.hostile), map[Instant][]int{}
	missed := map[wire.Nonce]bool{}
	var spare []int
	var trades []Instant
	r.tactic = func(fake prefix.Host, request, _ *wire.Packet) time.Duration {
		i := indexOf(fake)
		if missed[request.Nonce] = missed[request.Nonce] || !held[i] && !p.catches; !held[i] || missed[request.Nonce] {
			return never
		}
		if request.Kind == wire.Challenge && request.Flags&wire.Seat != 0 && r.victim.gate.Pressed() {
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
	cut()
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
	return served
}

// The prefixes have crowds and poor links, which hide half a point more.
func TestTradersGainNothing(t *testing.T) {
	t.Parallel()
	const depth = 23
	for _, kind := range []string{"patient", "hasty", "free"} {
		for _, size := range []int{700, 12_000} {
			t.Run(kind, func(t *testing.T) {
				t.Parallel()
				r := newTrial(t, size, *sweepSeed)
				got := tradersOf(kind).attack(r, func() { r.cut(depth) }, 9*time.Minute)
				worst, _ := r.worstWindows(0.5)
				share, due := got.hostile/got.all, 10.0/(100-depth-0.5)
				if got.wantServed(t, 50, 100); worst > 15 || share > due+4*math.Sqrt(due*(1-due)/got.all) {
					t.Errorf("among %d they get %.2f%%, and %.2f%% of a window", size, 100*share, worst)
				}
			})
		}
	}
}

func TestTradersWhoCatchRepeatsGetMoreThanTheTenthThatTheyHoldAtAMoment(t *testing.T) {
	t.Parallel()
	r := newTrial(t, 100, *sweepSeed)
	got := traders{stock: 400, share: 1000, catches: true}.attack(r, func() { r.cut(22) }, 5*time.Minute)
	knownbug.Shows(t, "traders-catch-repeats", got.hostile > 0.14*got.all, "they get %.2f%%", 100*got.hostile/got.all)
}

// These have four tenths in stock, and move on to the next every 750 ms, so each repeat of a challenge meets another.
func TestTradersWhoChangeAllTheirPrefixesAtEachRepeatPassTheBoundInAWholeNetwork(t *testing.T) {
	t.Parallel()
	r := newTrial(t, 300, *sweepSeed)
	r.neighbours, r.hostile, r.prefixes = nil, 120, r.prefixes+90
	r.tactic = func(fake prefix.Host, _, _ *wire.Packet) time.Duration {
		if int(r.now/(750*time.Millisecond))%4 != indexOf(fake)%4 {
			return never
		}
		return 0
	}
	r.join(r.cfg)
	r.passUntil(true, time.Minute)
	got := r.during(2 * time.Minute)
	knownbug.Shows(t, "traders-catch-repeats", got.hostile > 0.15*got.all, "they get %.2f%%", 100*got.hostile/got.all)
}
