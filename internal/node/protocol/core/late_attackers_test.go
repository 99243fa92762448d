package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// They answer late only while the node refuses, which they see in its challenges.
func TestAttackersWhoAnswerLateDoNotPassForAFullRouter(t *testing.T) {
	t.Parallel()
	choked := allowMisses(t, 1)
	onSeeds(t, "", 60, func(t *testing.T, seed uint64) {
		r := newTrial(t, 2000, seed)
		r.ask = func() {}
		lie := r.tactic
		r.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
			late := request.Kind == wire.Challenge && r.blocked > 0 && !r.serving()
			return choose(late, 1500*time.Millisecond, lie(fake, request, reply))
		}
		r.settle(r.cfg)
		was := false
		for since := time.Duration(0); since < 40*time.Second || !r.serving() && since < 160*time.Second; since += Step {
			r.cut(choose(since < 40*time.Second, 34.0, 23))
			r.step()
			was = was || r.victim.gate.Choked()
		}
		if choked.want(!was, "siege %d chokes", seed); !r.serving() {
			t.Errorf("siege %d still refuses: %s", seed, r.describe())
		}
	})
}

// Among so few prefixes a node that has spent its budget makes few tries, and may fail its first proof for that.
func TestOneChokeHaltsNoNodeForLong(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 8, func(t *testing.T, seed uint64) {
		o := newOutage(t, 2000, seed)
		o.ask = func() {}
		o.settle(Config{})
		o.lose(27)
		o.honest = func(int, *wire.Packet, *wire.Packet) time.Duration {
			return choose(!o.serving() && o.random.IntN(2) == 0, 1500*time.Millisecond, 0)
		}
		for end := o.now + 5*time.Minute; !o.victim.gate.Choked(); o.step() {
			if o.now > end {
				t.Skip("it does not choke")
			}
		}
		o.honest = nil
		o.during(3 * time.Minute)
		o.lose(23)
		o.passUntil(true, 2*time.Minute)
	})
}
