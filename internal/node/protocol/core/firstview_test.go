package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestLiarsDoNotBiasAFirstView(t *testing.T) {
	t.Parallel()
	for _, l := range lies {
		t.Run(l.name, func(t *testing.T) {
			besiege(t, 3000, func(s *siege) Config {
				s.tell(l)
				return Config{}
			})
		})
	}
}

func TestSlowLinkDoesNotFillTheViewWithAttackers(t *testing.T) {
	besiege(t, 200, func(s *siege) Config {
		s.lag = 2500 * time.Millisecond
		s.tell(lies[0])
		return Config{Saved: s.decayedDisk(1)}
	})
}

// With half a floor the fast peers alone bear out the proof, and attackers are over a fifth of them.
func TestFirstViewWaitsForSlowPeers(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			besiege(t, 2000, func(s *siege) Config {
				s.honest = func(i int, _, _ *wire.Packet) time.Duration { return delay * time.Duration(min(i%3, 1)) }
				return Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts}, MinPrefixes: s.floor / 2}
			})
		})
	}
}

// Half of the first choices fail at the same moment, and attackers answer the second ones first.
func TestGhostsLetNoSpeedIntoAFirstView(t *testing.T) {
	t.Parallel()
	var first share
	for seed := range uint64(16) {
		s := newSiege(t, 1000, seed)
		saved := s.decayedDisk(1)
		for i := range s.prefixes {
			saved.Hosts = append(saved.Hosts, public(s.prefixes+i))
		}
		s.lag = 500 * time.Millisecond
		s.join(Config{Saved: saved})
		s.passUntil(true, time.Minute)
		for range 4 {
			first.addView(s.victim, s.isHostile)
			s.step()
		}
	}
	first.wantAtMost(t, 12)
}

func TestLossJustAfterAResetGivesNoUnfairView(t *testing.T) {
	t.Parallel()
	var first share
	for seed := range uint64(5) {
		s := newSiege(t, 5000, seed)
		s.hostile, s.floor = 200, 1333
		s.settle(Config{Seeds: []prefix.Host{public(1999)}})
		s.prefixes = 2000
		s.pass(time.Minute)
		s.victim.ResetReach(s.now)
		s.blocked = s.prefixes
		s.passWhile(false, 10*time.Second)
		s.blocked = 0
		s.passUntil(true, time.Minute)
		first.addView(s.victim, s.isHostile)
	}
	first.wantAtMost(t, 15)
}

func TestNewcomerWithHalfAFloorStartsNearlyFair(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for _, l := range lies {
			t.Run(l.name, func(t *testing.T) {
				var first share
				for seed := range uint64(5) {
					s := newSiege(t, prefixes, seed)
					s.floor /= 2
					s.tell(l)
					s.join(Config{})
					s.passUntil(true, time.Minute)
					got := s.pass(10 * time.Second)
					if first.hostile, first.all = first.hostile+got.hostile, first.all+got.all; seed == 0 {
						rest := s.pass(290 * time.Second)
						share{got.hostile + rest.hostile, got.all + rest.all}.wantAtMost(t, 15)
					}
				}
				first.wantAtMost(t, 20)
			})
		}
	})
}

// The disk and the floor are from when the network was smaller, and the attackers were all there. So
// the view is drawn at once, among twice their share, and the crawl finds the rest during the wait.
func TestFirstViewFollowsAMemoryThatGrowsDuringTheWait(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{100, 4000} {
		for _, lag := range []time.Duration{0, 2500 * time.Millisecond} {
			var first share
			for seed := range uint64(12) {
				s := newSiege(t, prefixes, seed)
				s.honest = func(i int, request, _ *wire.Packet) time.Duration {
					if request.Kind == wire.Challenge && i >= prefixes/2 {
						return lag
					}
					return 0
				}
				s.thaw = s.now + 3*Step
				s.tell(lies[0])
				s.join(Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts[:prefixes/2]}, MinPrefixes: s.floor / 2})
				s.passUntil(true, 20*time.Second)
				first.addView(s.victim, s.isHostile)
			}
			first.wantAtMost(t, 14)
		}
	}
}

// After a launch or a heal every node draws its view at the same time. So a node sprints only on an idle host, and only once.
func TestNewViewIsDrawnAtThreeTimesTheUsualPaceUnlessTheHostIsIdle(t *testing.T) {
	t.Parallel()
	for late, limit := range map[time.Duration]float64{0: 16 * DefaultDraws, 25 * time.Millisecond: 5 * DefaultDraws} {
		s := newSiege(t, 2000, 1)
		s.runsAlready()
		s.join(Config{})
		// A step sends what has fallen due since the last, so its challenges are spread over that time.
		var seats []float64
		sent, counted := 0, s.now
		s.sent = func(d datagram) {
			if p := d.parse(); p.Kind == wire.Challenge && p.Flags&wire.Seat != 0 {
				sent++
			}
		}
		s.each = func() {
			s.victim.SetLate(late)
			if steps := int((s.advanced - counted) / Step); steps > 0 {
				seats = append(seats, slices.Repeat([]float64{float64(sent) / float64(steps)}, steps)...)
				sent, counted = 0, s.advanced
			}
		}
		s.passUntil(true, time.Minute)
		s.pass(time.Minute)
		const span = int(2 * Rest / Step)
		var busiest []float64
		for range 4 {
			first, most := 0, 0.0
			for i := range len(seats) - span {
				if sum := sumOf(seats[i : i+span]); sum > most {
					first, most = i, sum
				}
			}
			busiest = append(busiest, most)
			clear(seats[first : first+span])
		}
		if t.Logf("with steps %v late it sent %.0f challenges for seats in its busiest spans of 1.5 s", late, busiest); busiest[0] < 3*DefaultDraws || busiest[0] > limit || busiest[3] > 5*DefaultDraws {
			t.Fail()
		}
	}
}

func sumOf(numbers []float64) (sum float64) {
	for _, n := range numbers {
		sum += n
	}
	return sum
}
