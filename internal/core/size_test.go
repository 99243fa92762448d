package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// The network shrinks for good, the operator accepts that, and the node restarts with a good disk.
func TestRestartAfterAShrinkWasAccepted(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		left, seed int
		served     time.Duration
	}{{600, 1, time.Minute}, {600, 4999, 10 * time.Second}} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(c, seed), func(t *testing.T) {
				s := newSiege(t, 5000, seed, 0)
				s.hostile, s.tactic = 0, func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return 0 }
				pass := func(d time.Duration, untilServing bool) time.Duration {
					start := s.now
					for s.now-start < d && (!untilServing || !s.victim.Serving(s.now)) {
						s.step()
					}
					return s.now - start
				}
				s.victim = s.start(public(5000), Config{Seeds: []prefix.Host{public(1)}})
				pass(time.Minute, true)
				pass(2*time.Minute, false)
				s.prefixes = c.left
				pass(30*time.Second, false)
				s.victim.ResetReach(s.now)
				pass(time.Minute, true)
				pass(c.served, false)
				saved := s.victim.Snapshot()
				s.victim = s.start(public(5000), Config{Saved: saved, Downtime: time.Second, Seeds: []prefix.Host{public(c.seed)}})
				if took := pass(2*time.Minute, true); took > time.Minute {
					t.Errorf("it refuses for %v", took)
				}
			})
		}
	}
}

// A size far too low, honest hosts that have all moved, and an honest seed that answers within 50 s.
func TestLowSizeStillWaitsForALateSeed(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSiege(t, 5000, seed, 1)
			s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
			saved := s.decayedDisk(1 << 30)
			saved.Usual /= 16
			s.thaw = s.now + 45*time.Second
			s.join(Config{Saved: saved, Downtime: time.Second})
			s.wantFairStart()
		})
	}
}
