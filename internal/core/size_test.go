package core

import (
	"fmt"
	"math"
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

// Whatever size a disk states, its node must reach two thirds of the prefixes on it, or join as a newcomer.
func TestLowSizeGivesNoUnfairView(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		liveOneIn, minPrefixes int
	}{{2, 0}, {3, 0}, {1 << 30, 300}} {
		for seed := range uint64(6) {
			s := newSiege(t, 5000, seed, 1)
			s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
			saved := s.decayedDisk(c.liveOneIn)
			saved.Usual /= 16
			s.thaw = s.now + 25*time.Second
			s.join(Config{Saved: saved, Downtime: time.Second, MinPrefixes: c.minPrefixes})
			s.wantFairStart()
		}
	}
}

func TestAcceptedShrinkLeavesNoDeadMemoryOnDisk(t *testing.T) {
	t.Parallel()
	for _, left := range []int{2000, 600, 300, 150} {
		for _, restarted := range []bool{false, true} {
			s := newSiege(t, 5000, 1, 1)
			restart := func() {
				s.victim = s.start(public(5000), Config{Saved: s.victim.Snapshot(), Downtime: time.Second, Seeds: []prefix.Host{public(4999)}})
				s.pass(10 * time.Second)
			}
			s.hostile = 0
			s.victim = s.start(public(5000), Config{Seeds: []prefix.Host{public(4999)}})
			s.wantFairStart()
			s.pass(time.Minute)
			s.prefixes = left
			if s.pass(time.Minute); restarted {
				restart()
			}
			s.victim.ResetReach(s.now)
			s.wantFairStart()
			s.pass(10 * time.Second)
			restart()
			if status := s.victim.Status(s.now); status.Refusal != nil || status.Remembered > left || status.Remembered < left*9/10 {
				t.Errorf("10 s after a restart it knows %d of %d prefixes, and says: %v", status.Remembered, left, status.Refusal)
			}
		}
	}
}

func TestLossJustAfterAResetGivesNoUnfairView(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSiege(t, 5000, seed, 1)
		s.hostile = 200
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.victim = s.start(public(5000), Config{Seeds: []prefix.Host{public(4999)}})
		s.wantFairStart()
		s.pass(time.Minute)
		s.prefixes = 2000
		s.pass(time.Minute)
		s.victim.ResetReach(s.now)
		s.blocked = s.prefixes
		s.pass(10 * time.Second)
		s.blocked = 0
		s.pass(15 * time.Second)
		s.wantFairStart()
	}
}

func TestResetReachOutlastsACrashRightAfterIt(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1, 1)
	s.hostile = 0
	seeds := []prefix.Host{public(4999)}
	s.victim = s.start(public(5000), Config{Seeds: seeds})
	s.wantFairStart()
	s.pass(time.Minute)
	s.prefixes = 1000
	s.pass(time.Minute)
	s.victim.ResetReach(s.now)
	s.victim = s.start(public(5000), Config{Saved: s.victim.Snapshot(), Downtime: time.Second, Seeds: seeds})
	s.wantFairStart()
}

func TestReachIsAShareOfWhatWasAcceptedEvenUnderMinPrefixes(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1, 1)
	s.hostile = 0
	s.victim = s.start(public(2000), Config{Seeds: []prefix.Host{public(1999)}, MinPrefixes: 1600})
	s.wantFairStart()
	s.pass(time.Minute)
	s.prefixes = 800
	for _, want := range []float64{0.4, 1} {
		s.pass(time.Minute)
		round, err := s.victim.Sample(s.now, Request{Count: 20, AllowPartial: true}, nil)
		if err != nil || !round.Partial || math.Abs(round.Reach-want) > 0.15 {
			t.Errorf("partial %v, reach %.2f, error %v; want a reach of %v", round.Partial, round.Reach, err, want)
		}
		s.victim.ResetReach(s.now)
	}
}

// Under min-prefixes a reset accepts nothing, so it must not cost the disk.
func TestResetUnderMinPrefixesKeepsTheDisk(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1, 1)
	s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
	s.join(Config{MinPrefixes: 3000})
	s.wantFairStart()
	s.pass(time.Minute)
	s.blocked = s.prefixes
	s.pass(time.Minute)
	s.victim.ResetReach(s.now)
	s.pass(time.Minute)
	s.blocked, s.thaw = 0, never
	s.join(Config{MinPrefixes: 3000, Saved: s.victim.Snapshot(), Downtime: time.Second})
	s.wantFairStart()
}

// While most draws are open the usual size is far too low, and that is no sign of a shrink.
func TestFirstSaveOnAPoorLinkKeepsTheMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSiege(t, 5000, seed, 1)
		s.lag = 2 * time.Second
		s.each = func() { s.lose(0.36) }
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.join(Config{Saved: s.decayedDisk(1), Downtime: time.Hour})
		for end := s.now + 2*time.Minute; !s.victim.Serving(s.now) && s.now < end; {
			s.step()
		}
		if saved := len(s.victim.Snapshot().Hosts); saved < 4000 {
			t.Errorf("siege %d: it saves %d hosts", seed, saved)
		}
	}
}
