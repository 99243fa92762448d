package driver

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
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
	if held {
		t.Errorf("%d queries leave before it", len(s.sent))
	}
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
	if _, err := s.openPolls(0).Start(0, poll.Request{Peers: []poll.Peer{{Host: stageHost(1), Session: new(seal.Session)}}, Places: 1, Timeout: time.Second}); err != nil {
		t.Fatal(err)
	}
	s.step(0)
	lacking := !slices.Contains(socket.expected, stageHost(1).AddrPort())
	if lacking {
		t.Errorf("there are queues for %v", socket.expected)
	}
}

// offer has the loop flush so many more packets of a size after a pause, and returns how many it holds.
func (s *stage) offer(pause time.Duration, count, size int) (held int) {
	s.time += pause
	for range count {
		s.out.add(udp.Packet{Data: make([]byte, size)})
	}
	s.flush(s.time, true)
	s.sent = nil
	return len(s.out.packets)
}

func TestNoQueueStandsBehindTheSpacingAtAnyLoad(t *testing.T) {
	for _, size := range []int{100, 1100} {
		for _, count := range []int{2, 4, 5, 6, 10, 50} {
			s, held := newStage(t), 0
			s.voting.active = true
			s.space(0)
			for range 600 {
				held = s.offer(5*time.Millisecond, count, size)
			}
			if held > 0 {
				t.Errorf("at %d packets of %d bytes a second it holds %d", 200*count, size, held)
			}
		}
	}
}

func TestAVoterWhoseStepsAreLateHoldsNoPacketsUntilTheyArePrompt(t *testing.T) {
	s := newStage(t)
	s.voting.active = true
	s.space(0)
	s.offer(0, 60, 100)
	if held := s.offer(140*time.Millisecond, 60, 100); held > 0 {
		t.Errorf("it holds %d", held)
	}
	if held := s.offer(waiverTime, 60, 100); held == 0 {
		t.Error("it has stopped spacing")
	}
}

func TestATakeThatWaitsInVainLeavesAWholeLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		s.interrupt = func() { s.time = longestTake } // after the call has first read the clock
		if _, err := s.TakeQueries(t.Context(), nil); err != nil || s.polls.AnswersUntil() < longestTake+poll.TakerLease {
			t.Errorf("the lease ends at %v, error %v", s.polls.AnswersUntil(), err)
		}
	})
}

func TestNoFloodOfTheSamplerHoldsAQueryForLong(t *testing.T) {
	const longest = 100 * time.Millisecond
	for _, kind := range []wire.Kind{wire.Cookie, wire.Answer} {
		for _, count := range []int{4, 10, 75} {
			s := newStage(t)
			s.voting.active = true
			s.space(0)
			for range 40 {
				s.out.add(s.queryFrom(1))
			}
			for ; s.time <= longest; s.time += 5 * time.Millisecond {
				for range count {
					s.out.add(udp.Packet{Data: testWire.AppendMarshal(nil, &wire.Packet{Kind: kind})})
				}
				s.flush(s.time, true)
			}
			if slices.ContainsFunc(s.out.packets, func(p udp.Packet) bool { return wire.KindOf(p.Data).IsPoll() }) {
				t.Errorf("behind %d packets of kind %d a second, a query is held for over %v", 200*count, kind, longest)
			}
		}
	}
}
