package driver

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/host/udp"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/poll"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

func TestAChallengeDoesNotWaitBehindSpacedQueries(t *testing.T) {
	s := newStage(t)
	s.voting.active = true
	s.space(0)
	for range 40 {
		s.out.add(s.queryFrom(1))
	}
	s.out.add(udp.Packet{Data: testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge})})
	s.flush(0, true)
	held := !slices.ContainsFunc(s.sent, func(p udp.Packet) bool { return wire.KindOf(p.Data) == wire.Challenge })
	knownbug.Shows(t, "spacing-holds-challenges", held, "%d queries leave before it", len(s.sent))
}

// fullSocket always overflows.
type fullSocket struct{ expected []netip.AddrPort }

func (*fullSocket) Inspect() float64            { return 1 }
func (*fullSocket) Separate(...udp.Shape) error { return nil }
func (*fullSocket) Merge() error                { return nil }

func (f *fullSocket) Expect(peers []netip.AddrPort) error {
	f.expected = slices.Clone(peers)
	return nil
}

func TestInAFloodThePeersOfOpenPollsHaveQueuesOfTheirOwn(t *testing.T) {
	s, socket := newStage(t), new(fullSocket)
	s.overflow.queues = socket
	if _, err := s.openPolls(0).Start(0, poll.Request{Peers: []poll.Peer{{Host: stageHost(1), Signs: true}}, Places: 1, Timeout: time.Second}); err != nil {
		t.Fatal(err)
	}
	s.step(0)
	lacking := !slices.Contains(socket.expected, stageHost(1).AddrPort())
	if lacking {
		t.Errorf("there are queues for %v", socket.expected)
	}
}
