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
	grown := func(s *siege) Snapshot { return s.grownDisk(4) }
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
				reply.Tips = s.ghosts(100)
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

// grownDisk holds every hostile prefix, and one honest prefix in so many.
func (s *siege) grownDisk(oneIn int) Snapshot {
	live := slices.DeleteFunc(s.decayedDisk(oneIn).Hosts, func(h prefix.Host) bool { return h != public(indexOf(h)) })
	return Snapshot{Hosts: live, Usual: float64(len(live))}
}

// Hostile jurors vote against the memory at once, so that the verdict may lapse before honest news is proved.
func TestHostileJurorsCannotHurryTheLapse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newSiege(t, 5000, seed, 1)
		s.lag = 2500 * time.Millisecond
		s.tactic = func(_ prefix.Host, request, reply *wire.Packet) time.Duration {
			if request.Kind == wire.Pull && listKindOf(request.Flags) == holderList {
				reply.Tips = s.ghosts(30)
			}
			return 0
		}
		s.join(Config{Saved: s.grownDisk(6), Downtime: time.Hour})
		s.wantFairStart()
	}
}

func (s *siege) ghosts(count int) wire.Tips {
	var hosts []prefix.Host
	for range count {
		hosts = append(hosts, public(s.prefixes+1000+s.random.IntN(5000)))
	}
	return wire.AppendTips(nil, hosts)
}

func TestNetworkThatGrewDuringALongSplitIsLearntBeforeServing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		// The attackers have grown first.
		s := newSiege(t, 6000, seed, 1)
		s.prefixes = 1500
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.join(Config{})
		s.pass(2 * time.Minute)
		s.blocked = s.prefixes
		s.pass(shortDowntime + time.Minute)
		s.blocked, s.prefixes, s.lag = 0, 6000, 1500*time.Millisecond
		s.wantFairStart()
	}
}

func TestLiveNewsKeepsAVerdictFromLapsing(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1, 1)
	s.join(Config{Saved: s.grownDisk(4)})
	n := s.victim
	for range jurors {
		n.jurorHeard(job{serial: n.trial.serial}, false)
	}
	for _, c := range []struct {
		news  int
		tried bool
	}{{100, true}, {100, true}, {0, false}} {
		n.creditCrawl(list{size: 160}, c.news, false)
		for range jurors {
			n.jurorHeard(job{serial: n.trial.serial}, false)
		}
		if n.now += proofTime - time.Second; n.onTrial() != c.tried {
			t.Fatalf("%+v: it decides otherwise", c)
		}
	}
}
