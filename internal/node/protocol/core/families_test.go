package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestFamilyThatLeadsNowhereDoesNotSlowAJoin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSiege(t, 10_000, seed)
		s.hostile, s.blocked, s.ipv6 = 0, 5000, func(i int) bool { return i < 5000 }
		s.join(Config{MinPrefixes: 3333})
		s.passUntil(true, 30*time.Second)
	}
}

func TestNodeWithOneFamilyGoesByTheWholeFloor(t *testing.T) {
	t.Parallel()
	floors := Config{MinPrefixes: 133}
	for name, c := range map[string]struct {
		cfg    Config
		routed prefix.Family
		serves bool
	}{
		"no route":                   {floors, prefix.IPv4, true},
		"a route that leads nowhere": {floors, 0, true},
		"too small a family":         {Config{MinPrefixes: 266}, prefix.IPv4, false},
		"too small, with a route":    {Config{MinPrefixes: 266}, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, 400, 1)
			s.ipv6 = func(i int) bool { return i%2 == 0 }
			s.honest = func(i int, _, _ *wire.Packet) time.Duration { return map[bool]time.Duration{true: never}[s.ipv6(i)] }
			s.tactic = func(fake prefix.Host, _, _ *wire.Packet) time.Duration { return s.honest(indexOf(fake), nil, nil) }
			s.sent = func(d datagram) {
				if c.routed != 0 && d.to.Family() != c.routed {
					t.Fatalf("it sent to %v", d.to)
				}
			}
			c.cfg.Families = c.routed
			s.join(c.cfg)
			s.passUntil(c.serves, 30*time.Second)
			if s.passWhile(c.serves, 2*time.Minute); c.serves {
				s.wantReach(1)
				s.blocked = s.prefixes / 2
				s.passUntil(false, notice)
			}
		})
	}
}

func TestNodeThatLosesAFamilyServesOnlyIfTheOtherMeetsTheFloor(t *testing.T) {
	t.Parallel()
	for lost, serves := range map[int]bool{40: true, 180: false} {
		s := newSiege(t, 400, 1)
		s.hostile, s.ipv6 = 0, func(i int) bool { return i < lost }
		s.settle(Config{})
		s.blocked = lost
		s.pass(notice)
		s.passWhile(serves, 2*time.Minute)
		s.blocked = 0
		s.passUntil(true, time.Minute)
	}
}

// The attackers are all IPv6, and are the only seeds that answer.
func TestAttackersAloneMeetNoFloorByHidingAFamily(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	s.thaw, s.ipv6 = never, func(i int) bool { return i < 120 }
	s.tell(lies[0])
	s.join(Config{MinPrefixes: 800})
	s.passWhile(false, 2*time.Minute)
}
