package core

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestNodeThatStartsJustBeforeASplitRefusesOnItsSmallSide(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(8) {
			s := newSiege(t, prefixes, seed)
			s.join(Config{})
			s.pass(time.Duration(seed) * time.Second)
			s.blocked = prefixes * 8 / 10
			s.pass(notice)
			s.passWhile(false, 2*time.Minute)
			s.wantRefusal(ErrCutOff)
			s.blocked = 0
			s.passUntil(true, 20*time.Second)
		}
	})
}

// These floors are stale: two thirds of the network, and a third. The size that the node has seen covers the second.
func inEachFloor(t *testing.T, test func(s *siege)) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for _, stale := range []int{1, 2} {
			t.Run(fmt.Sprint("floor over ", stale), func(t *testing.T) {
				s := newSiege(t, prefixes, uint64(stale))
				s.floor = 2 * prefixes / 3 / stale
				s.tellEveryLie()
				s.settle(Config{})
				test(s)
			})
		}
	})
}

func TestAbruptCutIsRefusedAndHeals(t *testing.T) {
	inEachFloor(t, func(s *siege) {
		for _, left := range []float64{0.1, 0.4, 0.5} {
			s.blocked = s.prefixes - int(left*float64(s.prefixes))
			s.passUntil(false, notice)
			s.passWhile(false, time.Minute)
			s.wantRefusal(ErrCutOff)
			s.wantReach(left)
			s.restart(time.Minute, 0)
			s.passWhile(false, time.Minute)
			s.blocked = 0
			s.passUntil(true, 20*time.Second)
			s.pass(time.Minute).wantAtMost(s.t, 15)
		}
	})
}

// windows keeps what a usual client got at each step.
type windows []share

// watch records every round from now on.
func (s *siege) watch() *windows {
	w := new(windows)
	s.each = func() {
		var got share
		got.add(s.victim.sample(), s.isHostile)
		*w = append(*w, got)
	}
	return w
}

// idle runs for a time, and takes no round of its own.
func (s *siege) idle(duration time.Duration) {
	for range duration / Step {
		s.step()
	}
}

// wantFair checks every 5 minutes that end in the record. A window with under
// half of its samples gets two standard errors more, as one draw gives four samples.
func (w *windows) wantFair(t *testing.T) {
	t.Helper()
	const steps = int(5 * time.Minute / Step)
	var sum share
	for i, got := range *w {
		sum = share{sum.hostile + got.hostile, sum.all + got.all}
		if i >= steps {
			old := (*w)[i-steps]
			sum = share{sum.hostile - old.hostile, sum.all - old.all}
		}
		limit := 15.0
		if sum.all < 20*steps/2 {
			limit += 2 * 100 * math.Sqrt(0.15*0.85*4/float64(sum.all))
		}
		if i >= steps-1 && sum.all > 0 && sum.percent() > limit {
			t.Fatalf("%.1f%% of the %d samples before %v are hostile", sum.percent(), sum.all, time.Duration(i)*Step)
		}
	}
}

func TestNoWindowIsUnfairInACutOfAnyDepth(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for _, percent := range []int{15, 18, 20, 22, 25, 30, 33, 50} {
			for _, newcomer := range []bool{false, true} {
				t.Run(fmt.Sprint(percent, newcomer), func(t *testing.T) {
					s := newSiege(t, prefixes, uint64(percent))
					s.tellEveryLie()
					if newcomer {
						s.join(Config{})
					} else {
						s.settle(Config{})
					}
					record := s.watch()
					s.blocked = prefixes * percent / 100
					s.idle(6 * time.Minute)
					record.wantFair(t)
				})
			}
		}
	})
}

// Every spell of serving ends with some seconds of a cut that has yet to be noticed. This
// link is just wide enough, is cut whenever the node has begun to serve, and heals when it refuses.
func TestCutsTimedToEachNewViewGainLittle(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		for _, hidden := range []int{0, 300, 360} {
			t.Run(fmt.Sprint(delay, hidden), func(t *testing.T) {
				t.Parallel()
				s := newSiege(t, 2000, 1)
				s.settle(Config{})
				var got share
				var refused Instant
				s.each = func() {
					peers := s.victim.sample()
					got.add(peers, s.isHostile)
					s.blocked = hidden
					if peers == nil {
						refused = s.now
					} else if s.now-refused > delay {
						s.blocked = s.prefixes
					}
				}
				s.idle(30 * time.Minute)
				// This is the mean, so it must leave room for luck.
				got.wantAtMost(t, 13.5)
			})
		}
	}
}

func TestSlowEclipseIsRefused(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		s := newSiege(t, prefixes, 1)
		s.tellEveryLie()
		s.settle(Config{})
		record := s.watch()
		for percent := 10; percent <= 35; percent++ {
			s.blocked = prefixes * percent / 100
			if percent > 31 {
				s.passWhile(false, time.Minute)
			} else {
				s.idle(time.Minute)
			}
			s.wantReach(1 - float64(percent)/100)
		}
		record.wantFair(t)
	})
}

// The usual size is only a backstop: the node stops once attackers are due 15% on average.
func TestSlowEclipseIsRefusedUnderAStaleFloor(t *testing.T) {
	inEachFloor(t, func(s *siege) {
		// Due counts what attackers are due while the node serves.
		var due, got share
		s.each = func() {
			if peers := s.victim.sample(); peers != nil {
				due.hostile, due.all = due.hostile+1000*s.hostile/s.live(), due.all+1000
				got.add(peers, s.isHostile)
			}
		}
		for hidden := 0.25; hidden < 0.6; hidden += 0.025 {
			s.blocked = int(hidden * float64(s.prefixes))
			if hidden > 0.42 {
				s.passWhile(false, time.Minute)
			} else {
				s.idle(time.Minute)
			}
			s.wantReach(1 - hidden)
		}
		due.wantAtMost(s.t, 15)
		got.wantAtMost(s.t, due.percent()+1.5)
	})
}

func TestBearableLossStopsNobody(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for name, lose := range map[string]func(*siege){
			"an eighth leaves": func(s *siege) { s.blocked = prefixes / 8 },
			"attackers go silent": func(s *siege) {
				s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return never }
			},
		} {
			for seed := range uint64(3) {
				t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
					s := newSiege(t, prefixes, seed)
					s.loss = 0.19
					s.tellEveryLie()
					s.settle(Config{})
					lose(s)
					s.passWhile(true, 5*time.Minute)
					s.restart(time.Second, 0)
					s.passUntil(true, time.Minute)
					s.join(Config{})
					s.passUntil(true, time.Minute)
				})
			}
		}
	})
}

// Each cut leaves over two thirds of what the one before did.
func TestCutsInStepsDoNotWearDownTheUsualSize(t *testing.T) {
	inEachFloor(t, func(s *siege) {
		s.blocked = s.prefixes / 4
		s.pass(30 * time.Minute)
		s.blocked = s.prefixes * 44 / 100
		s.passUntil(false, time.Minute)
		s.passWhile(false, 15*time.Minute)
	})
}

// Short cuts give attackers the draws of their seconds, and may each end before it is noticed.
func TestFlickeringLinkIsRefusedOrFair(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ down, up time.Duration }{{3, 1}, {4, 2}, {5, 5}, {6, 15}, {10, 25}} {
		s := newSiege(t, 2000, 1)
		s.settle(Config{})
		start := s.now
		s.each = func() {
			if s.blocked = 0; (s.now-start)/time.Second%(c.down+c.up) < c.down {
				s.blocked = s.prefixes
			}
		}
		// A window with few samples gets an allowance, as in the promise.
		if got := s.pass(5 * time.Minute); got.all > 0 {
			got.wantAtMost(t, 15+200*math.Sqrt(0.15*0.85*4/float64(got.all)))
		}
	}
}

func TestPoorLinkIsNotACut(t *testing.T) {
	t.Parallel()
	// Junk is how many replies of the wrong kind each drawn attacker sends first.
	for _, junk := range []int{0, 200} {
		s := newSiege(t, 5000, 1)
		s.tactic = func(fake prefix.Host, request, _ *wire.Packet) time.Duration {
			if request.Kind != wire.Challenge || junk == 0 {
				return 0
			}
			for i := range junk {
				s.send(fake, Step*time.Duration(i%2), &wire.Packet{Kind: wire.Peers, Nonce: request.Nonce, Cookie: 1, Tips: wire.AppendTips(nil, nil)})
			}
			return 2 * Step
		}
		s.settle(Config{})
		s.lag = 2 * time.Second
		s.pass(time.Minute)
		s.loss = 0.36
		got := s.pass(3 * time.Minute)
		if got.wantAtMost(t, 12); got.all < 3*60*80 {
			t.Errorf("with %d junk replies a challenge it served %d samples", junk, got.all)
		}
	}
}

// A fifth of the network leaves, which a floor and a min-reach of two thirds bear, and a tenth of the packets are lost each way.
func TestMassExitOnALossyLinkIsNotACut(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(4) {
			s := newSiege(t, prefixes, seed)
			s.loss, s.floor = 0.19, 2*prefixes/3
			s.settle(Config{MinReach: 2.0 / 3})
			s.blocked = prefixes / 5
			s.passWhile(true, 3*time.Minute)
		}
	})
}

func TestPausedNodeProvesItsReachAgain(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{10 * time.Second, time.Minute, time.Hour} {
		s := newSiege(t, 2000, 1)
		s.settle(Config{})
		s.blocked = s.prefixes
		if s.pause(pause); s.victim.sample() != nil {
			t.Errorf("it serves on waking after %v", pause)
		}
		s.passWhile(false, 30*time.Second)
		s.blocked = 0
		s.passUntil(true, 20*time.Second)

		s.pause(pause)
		woke := s.now
		s.passUntil(true, 15*time.Second)
		if slices.ContainsFunc(s.victim.sample(), func(p *Peer) bool { return p.Challenged < woke }) {
			t.Errorf("after %v it returns a peer from before", pause)
		}
	}
}

func TestShortStallCostsNoRound(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	for range 10 {
		s.pause(MaxAhead)
		s.passWhile(true, 10*time.Second)
	}
}

// With few answers a shallow cut takes most of a minute to notice, and this one comes with every start.
func TestShallowCutsTimedToEachStartGainLittleWhereAnswersAreFew(t *testing.T) {
	t.Parallel()
	// Attackers have 15.3% in the cut. The limits are what a node draws in losses of 22 and 26%.
	for name, c := range map[string]struct {
		draws, ghosts int
		limit         float64
	}{"few draws": {MinDraws, 0, 12.8}, "ghosts": {DefaultDraws, 8000, 13.5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, 2000, 1)
			s.settle(Config{DrawsPerSecond: c.draws})
			var got share
			s.each = func() {
				for i := 0; i < c.ghosts && s.now%(10*time.Second) == 0; i++ {
					ghost := public(s.prefixes + i)
					s.victim.memory.Vouch(s.victim.x.Rules.Of(ghost), ghost)
				}
				peers := s.victim.sample()
				got.add(peers, s.isHostile)
				if s.blocked = 0; peers != nil {
					s.blocked = s.prefixes * 345 / 1000
				}
			}
			s.idle(time.Hour)
			got.wantAtMost(t, c.limit)
		})
	}
}
