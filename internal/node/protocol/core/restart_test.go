package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestRestartWithADiskNeedsNoSeed(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for _, downtime := range []time.Duration{0, 24 * time.Hour} {
			s := newSiege(t, prefixes, 1)
			s.settle(Config{})
			s.boot(Config{Saved: s.victim.Snapshot(), Downtime: downtime, Seeds: []prefix.Host{public(prefixes)}})
			s.passUntil(true, 15*time.Second)
		}
	})
}

func TestFirstSaveOnAPoorLinkKeepsTheMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSiege(t, 5000, seed)
		s.lag, s.loss = 2*time.Second, 0.36
		s.boot(Config{Saved: s.decayedDisk(1), Downtime: time.Hour})
		s.passUntil(true, time.Minute)
		if saved := len(s.victim.Snapshot().Hosts); saved < 4000 {
			t.Errorf("siege %d: it saves %d hosts", seed, saved)
		}
	}
}

// Every prefix is known, but the honest hosts have all moved, as after a long split.
func TestOutdatedMemoryIsRenewedBeforeServing(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		s := newSiege(t, 5000, 1)
		s.packers = packers
		s.join(Config{Saved: s.decayedDisk(lastPrefix), Downtime: 24 * time.Hour})
		if s.passUntil(true, time.Minute); s.known() < s.prefixes*91/100 {
			t.Errorf("it serves knowing a live host in %d of %d prefixes", s.known(), s.prefixes)
		}
	})
}

// The honest seed is late, and no disk or clock may stand in for it.
func TestNoDiskGivesAnUnfairView(t *testing.T) {
	t.Parallel()
	lowSize := func(saved Snapshot) Snapshot {
		saved.Usual = usualOf(saved.Usual.Largest() / 16)
		return saved
	}
	tiny := Snapshot{Usual: usualOf(300), Hosts: []prefix.Host{public(0)}}
	for name, disk := range map[string]func(*siege) Config{
		"of a far smaller network":   func(*siege) Config { return Config{Saved: tiny, Downtime: 1000 * time.Hour} },
		"with the clock set back":    func(*siege) Config { return Config{Saved: tiny, Downtime: -time.Hour} },
		"half dead, with a low size": func(s *siege) Config { return Config{Saved: lowSize(s.decayedDisk(2))} },
		"all dead, with a low size":  func(s *siege) Config { return Config{Saved: lowSize(s.decayedDisk(lastPrefix))} },
		"mostly dead, saved again": func(s *siege) Config {
			s.boot(Config{Saved: s.decayedDisk(6), Downtime: time.Hour})
			return Config{Saved: s.victim.Snapshot(), Downtime: time.Second}
		},
	} {
		t.Run(name, func(t *testing.T) {
			besiege(t, 3000, func(s *siege) Config {
				s.tell(lies[0])
				s.thaw = s.now + 25*time.Second
				return disk(s)
			})
		})
	}
}

func TestDeadNeighboursDoNotHoldUpARestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSiege(t, 5000, seed)
		var saved Snapshot
		for i := range s.prefixes {
			saved.Hosts = append(saved.Hosts, public(i), beside(public(i), 0), beside(public(i), 1), beside(public(i), 2))
		}
		s.join(Config{Saved: saved})
		s.passUntil(true, 12*time.Second)
		s.passWhile(true, time.Minute)
	}
}

// Hostile seeds answer before the disk's hosts can, with spare hosts that all live.
func TestSpareHostsDoNotHoldUpARestart(t *testing.T) {
	t.Parallel()
	restart := func(spare int) time.Duration {
		s := newSiege(t, 5000, 1)
		s.lag = 500 * time.Millisecond
		s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
			for i := range spare {
				hosts = append(hosts, beside(s.host(i), 0))
			}
			return hosts
		})
		s.join(Config{Saved: s.decayedDisk(1)})
		return s.passUntil(true, time.Minute)
	}
	if with, without := restart(100), restart(0); with > without {
		t.Errorf("it serves after %v, and after %v when attackers name nobody", with, without)
	}
}

// movedDisk is a memory of the whole network, in which one host in so many has moved.
func (s *siege) movedDisk(oneIn int) []prefix.Host {
	hosts := s.decayedDisk(1).Hosts
	for i := s.hostile; i < len(hosts); i += oneIn {
		hosts[i] = beside(hosts[i], 0)
	}
	return hosts
}

// badDisks returns disks that are of little use, by name.
func (s *siege) badDisks() map[string][]prefix.Host {
	var ghosts, poison []prefix.Host
	for i := range 180 * s.prefixes {
		ghosts = append(ghosts, public6(i))
	}
	for i := range s.prefixes {
		poison = append(poison, beside(public(i), 0), beside(public(i), 1), beside(public(i), 2))
	}
	live := s.decayedDisk(1).Hosts
	return map[string][]prefix.Host{
		"180 dead prefixes for each live one": slices.Concat(ghosts, live),
		"a third dead":                        slices.Concat(ghosts[:s.prefixes/2], live),
		"a quarter dead":                      slices.Concat(ghosts[:s.prefixes/3], live),
		"a quarter moved":                     s.movedDisk(4),
		"a third moved":                       s.movedDisk(3),
		"poisoned behind live hosts":          slices.Concat(live, poison),
		"mostly moved":                        s.decayedDisk(6).Hosts,
		"poisoned":                            slices.Concat(poison, live),
		"only attackers":                      live[:s.hostile],
	}
}

func TestNoDiskIsWorseThanAnEmptyOne(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		start := func(seed uint64, saved []prefix.Host) time.Duration {
			s := newSiege(t, prefixes, seed)
			s.tellEveryLie()
			s.boot(Config{Saved: Snapshot{Hosts: saved}})
			return s.passUntil(true, time.Minute)
		}
		// In a small network one proof in 100 is unlucky with a disk's dead.
		small := prefixes < 1000
		late := allowMisses(t, choose(small, 1, 0))
		for seed := range choose[uint64](small, 8, 2) {
			empty := start(seed, nil)
			for name, saved := range newSiege(t, prefixes, seed).badDisks() {
				took := start(seed, saved)
				if late.want(took <= empty+3*time.Second, "siege %d, %s: it serves after %v, and after %v with an empty disk", seed, name, took, empty); took > empty+10*time.Second {
					t.Errorf("siege %d, %s: it takes %v", seed, name, took)
				}
			}
		}
	})
}

func TestMostlyDeadDiskIsStillAWayBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		s := newSiege(t, 5000, seed)
		s.tell(lies[0])
		s.boot(Config{Saved: s.decayedDisk(10), Seeds: []prefix.Host{}})
		s.passUntil(true, 30*time.Second)
	}
}

func TestDiskOfGhostsIsNoWorseThanNone(t *testing.T) {
	t.Parallel()
	const ghosts = 18_000
	for _, prefixes := range []int{100, 1000} {
		for seed := range uint64(10) {
			start := func(saved int) time.Duration {
				s := newSiege(t, prefixes, seed)
				var disk Snapshot
				for i := range saved {
					disk.Hosts = append(disk.Hosts, s.host(i))
				}
				s.boot(Config{Saved: disk})
				return s.passUntil(true, time.Minute)
			}
			if with, without := start(prefixes+ghosts), start(0); with > without+3*time.Second {
				t.Errorf("siege %d of %d prefixes: a start takes %v with the disk, and %v without", seed, prefixes, with, without)
			}
		}
	}
}

// A node that is stopped again before it serves must lose nothing.
func TestDiskIsSavedWholeUntilTheNodeServes(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	saved := s.decayedDisk(2).Hosts
	s.blocked = s.prefixes
	s.boot(Config{Saved: Snapshot{Hosts: saved}})
	s.passWhile(false, 2*time.Minute)
	again := s.victim.Snapshot().Hosts
	lost := slices.DeleteFunc(slices.Clone(saved), func(h prefix.Host) bool { return slices.Contains(again, h) })
	if remembered := s.victim.status().Remembered; len(lost) > 0 || remembered != s.prefixes {
		t.Errorf("it would lose %d hosts, and says that it remembers %d prefixes", len(lost), remembered)
	}
	s.blocked = 0
	s.passUntil(true, time.Minute)
	if dead := slices.DeleteFunc(s.victim.Snapshot().Hosts, s.answers); len(dead) > 0 {
		t.Errorf("once it serves it saves %d dead hosts", len(dead))
	}
}
