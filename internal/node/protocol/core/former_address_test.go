package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The provider still delivers what is sent to the old address. Some routers send the replies from there too.
func TestNewAddressIsSampledThoughTheOldOneStillReceives(t *testing.T) {
	t.Parallel()
	for _, repliesFromThere := range []bool{false, true} {
		w, r := newWorld(t), &router{outside: public(500), forwarded: true}
		nodes := w.found(45)
		w.behind(r, Config{})
		old := r.outside
		w.awaitSampled(old, nodes)
		w.run(time.Minute, nil) // it is no longer new

		r.outside = public(501)
		clear(r.ports)
		nat, cameByOld := w.filter, map[wire.Nonce]bool{}
		w.filter = func(d *datagram) bool {
			switch {
			case d.to == old:
				p := d.parse()
				d.to, cameByOld[p.Nonce] = r.inside, p.Kind != wire.Push
			case repliesFromThere && d.from == r.inside && cameByOld[d.parse().Nonce]:
				d.from = old
			default:
				return nat(d)
			}
			return true
		}
		w.run(30*time.Second, nil)
		if n := w.tally(10*time.Second, nodes)[old]; n > 0 && !repliesFromThere {
			t.Errorf("an address from which no answer comes was returned %d times after 30 s", n)
		}
		w.await("the new address is sampled", 80*time.Second, func() bool { return w.tally(time.Second, nodes)[r.outside] > 0 })
	}
}
