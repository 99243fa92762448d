package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A Departure is a crowd that leaves a network, and whose dead then hide live prefixes.
type Departure struct {
	// The network counts Size prefixes. Each of its Clouds has a tenth more tenants than its cap, and a part of the Crowd.
	// Without clouds, the crowd is in a third of the network's own prefixes, and leaves in two waves.
	Size, Clouds, Crowd int
	// Slowly makes it take a minute. Liars go on naming it. With Silent, one cloud has gone silent just before.
	Slowly, Liars, Silent bool
	// Lost prefixes go too, so long After the crowd, or long before it if that is negative.
	Lost  int
	After time.Duration
}

// Run calls each at every step of a node, with what the living count for. That is zero until the network begins to change.
func (d Departure) Run(t *testing.T, seed uint64, observe func(prefix.Rules) Observer, each func(c *Core, now Instant, truth int)) {
	t.Helper()
	// Prefixes are numbered from the attackers, through the tenants, to those that leave first.
	stays, tenants, firstGuest := d.Size+d.Clouds*d.Size/500, d.Clouds*d.Size*11/500, d.Size+d.Clouds*d.Size/500
	if d.After < 0 {
		firstGuest -= d.Lost
	}
	s, firstWave, truth := newSiege(t, stays+d.Crowd, seed), 8, 0
	s.hostile, s.floor = d.Size/10, RightFloor(d.Size)
	isRented := func(i int) bool {
		return tenants == stays || i >= s.hostile && i < s.hostile+tenants || i >= firstGuest && i < firstGuest+d.Crowd
	}
	// The observer must go by the node's cap.
	rules := prefix.Rules{Cap: quota.Cap(float64(s.floor))}
	if d.Clouds > 0 {
		rules.AS = byIndex(func(i int) int {
			if isRented(i) {
				return i % d.Clouds
			}
			return d.Clouds + i
		})
	} else {
		s.hostile, s.neighbours = 0, func(i int) int { return []int{firstWave, 8, 8, 8, 0, 0, 0, 0, 0, 0, 0, 0}[i%12] }
	}
	lose := func() {
		s.prefixes, truth = s.prefixes-d.Lost, truth-d.Lost
		if tenants == stays {
			truth = min(d.Size, stays-d.Lost)
		}
	}
	s.each = func() { each(s.victim.Core, s.now, truth) }
	s.settle(Config{Rules: rules, Observer: observe(rules)})
	s.pass(2 * time.Minute)
	if truth = d.Size; d.After < 0 {
		lose()
		s.pass(-d.After)
	}
	if d.Liars {
		s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
			for _, i := range s.random.Perm(d.Crowd)[:wire.MaxPacked] {
				hosts = append(hosts, s.host(firstGuest+i))
			}
			return hosts
		})
	}
	if d.Silent {
		truth -= d.Size / 50
		s.honest = func(i int, _, _ *wire.Packet) time.Duration {
			if isRented(i) && i%d.Clouds == 0 {
				return never
			}
			return 0
		}
	}
	if firstWave = 0; d.Silent || d.Clouds == 0 {
		s.pass(45 * time.Second)
	}
	s.neighbours = nil
	for range 10 {
		if s.prefixes -= d.Crowd / 10; d.Slowly {
			s.pass(6 * time.Second)
		}
	}
	if d.After >= 0 {
		s.pass(d.After)
		lose()
	}
	s.pass(6 * time.Minute)
}
