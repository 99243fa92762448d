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

// Each piece would wait for the core again, and be late for its own repeat.
func TestNodeThatComesLateForItsHeldPacketsSendsThemAll(t *testing.T) {
	for _, voting := range []bool{false, true} {
		s, waiting := newSpacing(0), make([]udp.Packet, mostHeld)
		s.until = core.Rest
		waiting = waiting[s.allowance(0, waiting, voting):]
		if sent := s.allowance(2*lateStep, waiting, voting); len(waiting) == 0 || sent != len(waiting) {
			t.Errorf("it sends %d of the %d that it has held", sent, len(waiting))
		}
	}
}
