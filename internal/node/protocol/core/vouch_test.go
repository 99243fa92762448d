package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A home whose router has lost its mapping goes on naming that port, from another.
func TestAPortThatItsOwnAddressNamesIsPingedAgainAfterASilence(t *testing.T) {
	t.Parallel()
	const asks = 6
	w := newWorld(t)
	helper, mapped := w.found(10)[0], public(50)
	caller, pings := prefix.Host{Hi: mapped.Hi, Lo: mapped.Lo, Port: 41_000}, 0
	w.run(20*time.Second, nil)
	w.filter = func(d *datagram) bool {
		if d.to == mapped {
			pings++
		}
		return true
	}
	for ask := range asks {
		before := pings
		push := &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: helper.cookie(caller), Host: mapped}
		w.inject(caller, helper.host, push)
		if w.run(6*time.Second, nil); pings == before {
			t.Fatalf("request %d brought no ping", ask+1)
		}
	}
}
