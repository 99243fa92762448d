package driver

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

func TestAStallAfterAStepMakesItLateOnlyIfPacketsWereHeldBack(t *testing.T) {
	for held := range 2 {
		l := &loop{Driver: new(Driver), sending: true}
		l.out.packets = make([]udp.Packet, held)
		if l.sentLate(core.Step) || l.sentLate(2*core.SendTime) != (held > 0) || l.sentLate(3*core.SendTime) {
			t.Errorf("with %d held, it is late too soon, twice, or wrongly", held)
		}
	}
}
