package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// Attackers are a third of what answers from the disk. They answer first, and tell nothing.
func TestFastAttackersCannotVouchForAnOutdatedDisk(t *testing.T) {
	t.Parallel()
	moved := func(s *siege) Snapshot { return s.decayedDisk(4) }
	grown := func(s *siege) Snapshot {
		live := slices.DeleteFunc(moved(s).Hosts, func(h prefix.Host) bool { return h != public(indexOf(h)) })
		return Snapshot{Hosts: live, Usual: float64(len(live))}
	}
	for name, c := range map[string]struct {
		prefixes int
		disk     func(*siege) Snapshot
		downtime time.Duration
	}{"moved": {40_000, moved, 2 * time.Hour}, "grown": {12_000, grown, time.Hour}, "grown at once": {2000, grown, time.Minute}} {
		for _, lag := range []time.Duration{0, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", lag), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					s := newSiege(t, c.prefixes, seed, 1)
					s.lag = lag
					s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
					s.join(Config{Saved: c.disk(s), Downtime: c.downtime})
					s.wantFairStart()
				}
			})
		}
	}
}

// restartWithin starts the victim from a disk of all that it reaches.
func (s *siege) restartWithin(limit time.Duration) {
	s.t.Helper()
	saved := s.decayedDisk(1)
	saved.Hosts = slices.Delete(saved.Hosts, s.hostile, s.hostile+s.blocked)
	saved.Usual = float64(len(saved.Hosts))
	s.join(Config{Saved: saved, Downtime: time.Second})
	if s.pass(limit); !s.victim.Serving(s.now) {
		s.t.Errorf("siege %d: it refuses after %v", s.salt, limit)
	}
}

func TestHostileJurorsDoNotHoldUpARestart(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		for seed := range uint64(10) {
			s := newSiege(t, 5000, seed, packers)
			s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
				if request.Kind == wire.Pull && indexOf(fake)%2 == 0 {
					return never
				}
				var ghosts []prefix.Host
				for range 100 {
					ghosts = append(ghosts, public(6000+s.random.IntN(5000)))
				}
				reply.Tips = wire.AppendTips(nil, ghosts)
				return 0
			}
			s.restartWithin(5 * time.Second)
		}
	})
}

func TestPeersThatOnlyOthersReachDoNotHoldUpARestartForEver(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1, 1)
	s.blocked = 1250
	s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
	s.restartWithin(15 * time.Second)
}
