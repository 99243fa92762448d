package driver

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var testWire = wire.NewNetwork("test")

// stage is the clock and the transport of a loop that a test steps itself.
type stage struct {
	*loop
	time          core.Instant
	waiting, sent []udp.Packet
	// interrupt is called wherever the loop meets the outside: after it has read the clock, and before it reads or sends.
	interrupt func()
}

func stageHost(i int) prefix.Host { return prefix.V4(10<<24|uint32(i)<<16|1, 1) }

func newStage(t *testing.T) *stage {
	s := &stage{interrupt: func() {}}
	d, err := Open(stagePort{s}, netip.AddrPort{}, func() core.Instant {
		defer s.interrupt()
		return s.time
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Close() })
	d.NewCore(core.Config{Network: "test", Rules: prefix.Rules{Private: true}, Scheme: sign.Ed25519{}, Signer: sign.Ed25519{}.Signer([32]byte{})})
	s.loop = newLoop(d, func(*core.Core, core.Instant) {})
	return s
}

type stagePort struct{ *stage }

func (stagePort) LocalAddr() netip.AddrPort { return stageHost(0).AddrPort() }
func (stagePort) Close() error              { return nil }

func (p stagePort) ReadBatch(packets []udp.Packet) (int, error) {
	p.interrupt()
	count := copy(packets, p.waiting)
	p.waiting = p.waiting[count:]
	return count, nil
}

func (p stagePort) WriteBatch(packets []udp.Packet) (int, error) {
	p.interrupt()
	var copies outbox
	for _, packet := range packets {
		copies.add(packet)
	}
	p.sent = append(p.sent, copies.packets...)
	return len(packets), nil
}

// queryFrom returns a query that proves its source.
func (s *stage) queryFrom(i int) udp.Packet {
	query := wire.PollPacket{Kind: wire.TicketQuery}
	query.Cookie = s.core.Vet(stageHost(i), stageHost(0), &query).Cookie
	return udp.Packet{Remote: stageHost(i).AddrPort(), Data: testWire.AppendPoll(nil, &query)}
}

func TestAQueryThatComesAfterAReplyHasExpiredIsDeclinedWhereverTheNodeStoodStill(t *testing.T) {
	for point := range 12 {
		s := newStage(t)
		if err := s.SetReply([]byte("old"), time.Second); err != nil {
			t.Fatal(err)
		}
		query, passed := s.queryFrom(1), 0
		s.interrupt = func() {
			if passed++; passed == point+1 {
				s.time, s.waiting = s.time+2*time.Second, []udp.Packet{query}
			}
		}
		for range 10 {
			s.time += poll.GatherTime
			s.step(s.Now())
		}
		isDeclined := func(flags wire.Flags) bool {
			declined, _ := seal.NewResponder(testWire, [32]byte{}).Seal(&wire.PollPacket{Kind: wire.TicketQuery}, wire.Declined|flags, nil)
			return bytes.Equal(s.sent[0].Data, testWire.AppendPoll(nil, &declined))
		}
		if len(s.sent) != 1 || !isDeclined(0) && !isDeclined(wire.Overloaded) {
			t.Errorf("after a pause at point %d it sent %v", point, s.sent)
		}
	}
}
