package core

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestOnlyAProvenPushUsesItsPrefixsTurn(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.join(Config{})
	n, caller, late := s.victim, public(5000), beside(public(0), 251)
	remembers := func(h prefix.Host) bool {
		_, remembered := n.memory.CellOf(n.x.Rules.Of(h), h)
		return remembered
	}
	for range 1000 {
		n.push(public(0), wire.Announce, prefix.Host{})
		n.tell(caller, &wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: s.random.Uint64()})
	}
	n.push(late, wire.Announce, prefix.Host{})
	n.push(caller, wire.Announce, prefix.Host{})
	if remembers(late) || !remembers(caller) {
		t.Errorf("it has heard the flooding prefix again (%v), and the forged one (%v)", remembers(late), remembers(caller))
	}
}
