package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

func TestRestartWithADiskNeedsNoSeed(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for downtime, limit := range map[time.Duration]time.Duration{0: 10 * time.Second, 24 * time.Hour: 15 * time.Second} {
			s := newSiege(t, prefixes, 1)
			s.settle(Config{})
			s.join(Config{Saved: s.victim.Snapshot(), Downtime: downtime, Seeds: []prefix.Host{public(prefixes)}})
			s.passUntil(true, limit)
		}
	})
}

func TestFirstSaveOnAPoorLinkKeepsTheMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSiege(t, 5000, seed)
		s.lag, s.loss = 2*time.Second, 0.36
		s.join(Config{Saved: s.decayedDisk(1), Downtime: time.Hour})
		s.passUntil(true, time.Minute)
		if saved := len(s.victim.Snapshot().Hosts); saved < 4000 {
			t.Errorf("siege %d: it saves %d hosts", seed, saved)
		}
	}
}

// Every prefix is known, but the honest hosts have all moved.
func TestOldDiskIsRenewedBeforeServing(t *testing.T) {
	inEachRelease(t, func(t *testing.T, slicers float64) {
		s := newSiege(t, 5000, 1)
		s.slicers = slicers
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
		saved.Usual /= 16
		return saved
	}
	tiny := Snapshot{Usual: 300, Hosts: []prefix.Host{public(0)}}
	for name, disk := range map[string]func(*siege) Config{
		"of a far smaller network":   func(*siege) Config { return Config{Saved: tiny, Downtime: 1000 * time.Hour} },
		"with the clock set back":    func(*siege) Config { return Config{Saved: tiny, Downtime: -time.Hour} },
		"half dead, with a low size": func(s *siege) Config { return Config{Saved: lowSize(s.decayedDisk(2))} },
		"all dead, with a low size":  func(s *siege) Config { return Config{Saved: lowSize(s.decayedDisk(lastPrefix))} },
		"mostly dead, saved again": func(s *siege) Config {
			s.join(Config{Saved: s.decayedDisk(6), Downtime: time.Hour})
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

func TestSavedPrefixHasRoomForAHostThatIsNew(t *testing.T) {
	t.Parallel()
	s, hosts := newSiege(t, 200, 1), inPrefix(900, 2*pool.Places)
	s.join(Config{Saved: Snapshot{Hosts: hosts[1:]}})
	if s.restart(time.Hour, 0); s.novelty(hosts[0]) != pool.FreePlace {
		t.Errorf("its novelty is %d", s.novelty(hosts[0]))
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
