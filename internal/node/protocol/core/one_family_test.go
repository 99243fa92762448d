package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The victim has routes in both families throughout.
func TestANodeCountsBothFamiliesOnlyWhileEachThatItKnowsOfReplies(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ipv6    int
		dead    prefix.Family
		later   bool
		private bool
	}{
		"both work":                 {ipv6: 40},
		"the network has only IPv4": {},
		"the network has only IPv6": {ipv6: 400},
		"IPv6 never worked":         {ipv6: 40, dead: prefix.IPv6},
		"IPv4 never worked":         {ipv6: 360, dead: prefix.IPv4},
		"IPv6 fails":                {ipv6: 40, dead: prefix.IPv6, later: true},
		"IPv6 fails, and it halts":  {ipv6: 200, dead: prefix.IPv6, later: true},
		"private, with only IPv4":   {private: true},
		"private, and IPv6 fails":   {ipv6: 200, dead: prefix.IPv6, later: true, private: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, 400, 1)
			s.hostile, s.ipv6 = 0, func(i int) bool { return i < c.ipv6 }
			broken := !c.later
			s.honest = func(i int, _, _ *wire.Packet) time.Duration {
				if broken && s.host(i).Family() == c.dead {
					return never
				}
				return 0
			}
			s.boot(Config{Rules: prefix.Rules{Private: c.private}, Seeds: []prefix.Host{s.host(300)}})
			s.passUntil(true, time.Minute)
			broken = true
			s.pass(30 * time.Second)
			for range 20 {
				if s.pass(10 * time.Second); s.victim.OneFamily(s.floor) != (c.dead != 0) {
					t.Fatalf("at %v it says that it counts only one: %v", s.now, c.dead == 0)
				}
			}
			broken = false
			if s.pass(2 * time.Minute); s.victim.OneFamily(s.floor) {
				t.Error("it counts only one, though all answer")
			}
		})
	}
}
