package core

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func pick[T any](s *siege, choices ...T) T { return choices[s.random.IntN(len(choices))] }

// randomStart gives the victim any seeds, disk and clock.
func (s *siege) randomStart() {
	cfg := Config{
		DrawsPerSecond: pick(s, MinDraws, DefaultDraws, DefaultDraws, 40),
		Downtime:       pick(s, -1000*time.Hour, 0, time.Second, time.Hour, 100_000*time.Hour),
		Seeds:          pick(s, nil, nil, []prefix.Host{}, []prefix.Host{public(0)}, []prefix.Host{public(s.prefixes - 1)}),
		Saved:          s.decayedDisk(pick(s, 1, 2, 6, lastPrefix)),
	}
	cfg.Saved.Hosts = cfg.Saved.Hosts[:pick(s, 0, s.hostile, s.prefixes)]
	for i := range pick(s, 0, 0, s.prefixes, 3*s.prefixes) {
		cfg.Saved.Hosts = append(cfg.Saved.Hosts, public(s.prefixes+i))
	}
	cfg.Saved.Usual.Sizes[0].Prefixes *= pick(s, 0, 0.1, 1, -1, math.NaN())
	if s.victim != nil && s.random.IntN(2) == 0 {
		cfg.Saved = s.victim.Snapshot()
	}
	s.boot(cfg)
}

// mishap changes one thing at random. It reports whether the node has to prove its reach afresh.
func (s *siege) mishap() (afresh bool) {
	switch s.random.IntN(10) {
	case 0:
		s.randomStart()
		return true
	case 1:
		pause := pick(s, time.Second, 7*time.Second, 20*time.Second, time.Hour)
		s.pause(pause)
		return pause >= 20*time.Second
	case 2:
		s.tell(pick(s, lies...))
	case 3:
		s.lag, s.loss = pick(s, 0, 0, time.Second, 2500*time.Millisecond), pick(s, 0, 0, 0.2, 0.4)
	case 4:
		s.victim.ResetReach(s.now)
	case 5, 6:
		s.blocked = 0
	default:
		s.blocked = s.prefixes * pick(s, 20, 30, 45, 50, 60, 80, 90) / 100
	}
	return false
}

// Clearly under is a sixth under. A node that has no proof yet has nothing to notice.
func TestNoNodeServesWhileClearlyUnderItsFloor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, 0, seed)
			s.prefixes = pick(s, 30, 150, 600, 3000)
			s.hostile, s.floor = s.prefixes/10, RightFloor(s.prefixes)
			s.tellEveryLie()
			s.randomStart()
			// under is how long the node has run clearly under its floor, or never if it has no proof from before.
			under := never
			for range 25 {
				if s.mishap() {
					under = never
				}
				limit := notice
				if 2*s.live() > s.prefixes {
					limit = 2 * notice
				}
				// It takes a number of draws to notice a cut, and it is by draws that attackers gain from one.
				limit *= time.Duration(max(1, DefaultDraws/s.victim.cfg.DrawsPerSecond))
				for range 1 + s.random.IntN(int(40*time.Second/Step)) {
					if s.step(); 6*s.live() > 5*s.floor {
						under = 0
					} else if under += min(Step, never-under); s.victim.sample() != nil && under > limit {
						t.Fatalf("it serves after %v: %s", under, s.describe())
					}
				}
			}
			// Whatever came before, it recovers.
			s.blocked, s.lag, s.loss = 0, 0, 0
			s.victim.SetSeeds(s.now, []prefix.Host{public(s.prefixes - 1)})
			s.passUntil(true, time.Minute)
		})
	}
}
