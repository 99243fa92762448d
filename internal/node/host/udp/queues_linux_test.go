//go:build !portableudp

package udp

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/knownbug"
)

// cramped returns a socket with the buffer that a stock Linux grants, and where to reach it.
func cramped(t testing.TB, addr, contacted string) (*Socket, netip.AddrPort) {
	s := listen(t, addr)
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 212992); err != nil {
		t.Fatal(err)
	}
	return s, netip.AddrPortFrom(netip.MustParseAddr(contacted), s.LocalAddr().Port())
}

func send(t testing.TB, from *Socket, to netip.AddrPort, count, size int) {
	t.Helper()
	if n, err := from.WriteBatch(slices.Repeat([]Packet{{Remote: to, Data: make([]byte, size)}}, count)); n != count {
		t.Fatalf("sent %d of %d: %v", n, count, err)
	}
}

func expect(t testing.TB, s *Socket, peers ...netip.AddrPort) {
	t.Helper()
	if err := s.Expect(peers); err != nil {
		t.Fatal(err)
	}
}

// drain reads all that waits, and counts it by sender. Loopback delivers within the sender's call.
func drain(t testing.TB, s *Socket, contacted netip.AddrPort) map[netip.AddrPort]int {
	t.Helper()
	counts, batch := map[netip.AddrPort]int{}, make([]Packet, 7)
	for n, err := len(batch), error(nil); n == len(batch); {
		if n, err = s.ReadBatch(batch); err != nil {
			t.Fatal(err)
		}
		for _, p := range batch[:n] {
			if counts[p.Remote]++; p.Local != contacted {
				t.Fatalf("a packet to %v was seen at %v", contacted, p.Local)
			}
		}
	}
	return counts
}

func TestNoFloodDisplacesAnExpectedPeerOrASeparateShape(t *testing.T) {
	for _, c := range []struct{ listen, contacted, peers string }{
		{"127.3.0.1:0", "127.3.0.1", "127.0.0.1:0"},
		{"0.0.0.0:0", "127.0.0.1", "127.0.0.1:0"},
		{"0.0.0.0:0", "::1", "[::1]:0"},
		{"[::1]:0", "::1", "[::1]:0"},
	} {
		t.Run(c.listen+" at "+c.contacted, func(t *testing.T) {
			honest, liar, flooder, stranger := listen(t, c.peers), listen(t, c.peers), listen(t, c.peers), listen(t, c.peers)
			s, at := cramped(t, c.listen, c.contacted)
			if err := s.Separate(Shape{51, 51, 1}, Shape{64, 216, 0}); err != nil {
				t.Fatal(err)
			}
			// The kernel renumbers the sockets of a port when one is closed.
			expect(t, s, stranger.LocalAddr())
			expect(t, s, liar.LocalAddr(), honest.LocalAddr(), liar.LocalAddr())
			send(t, flooder, at, 2000, 35)
			send(t, liar, at, 2000, 35)
			send(t, honest, at, 4, 1200)
			send(t, stranger, at, 1, 35)
			send(t, stranger, at, 1, 51)
			send(t, stranger, at, 100, 216)
			if full := s.Inspect(); full < 1 {
				t.Errorf("the socket is %.2f full", full)
			}
			got := drain(t, s, at)
			if got[honest.LocalAddr()] != 4 || got[stranger.LocalAddr()] != 100 || got[liar.LocalAddr()] == 2000 || got[flooder.LocalAddr()] < 100 {
				t.Errorf("honest %d, stranger %d, liar %d, flooder %d", got[honest.LocalAddr()], got[stranger.LocalAddr()], got[liar.LocalAddr()], got[flooder.LocalAddr()])
			}

			// Everyone else, and a peer that is no longer expected, still reaches the common queue.
			expect(t, s, liar.LocalAddr())
			send(t, honest, at, 40, 35)
			send(t, stranger, at, 40, 35)
			if full := s.Inspect(); full <= 0 || full >= 1 {
				t.Errorf("the socket is %.2f full", full)
			}
			if got := drain(t, s, at); got[honest.LocalAddr()] != 40 || got[stranger.LocalAddr()] != 40 {
				t.Errorf("after the flood: %v", got)
			}
		})
	}
}

func TestAFewHugeDatagramsShowAsAFullSocket(t *testing.T) {
	s, at := cramped(t, "127.0.0.1:0", "127.0.0.1")
	send(t, listen(t, "127.0.0.1:0"), at, 10, 60_000)
	if full := s.Inspect(); full < 1 {
		t.Errorf("the socket is %.2f full", full)
	}
}

func TestPeerWhosePortIsClosedHoldsUpNobody(t *testing.T) {
	s, at := cramped(t, "127.0.0.1:0", "127.0.0.1")
	gone, peer := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	_ = gone.Close()
	expect(t, s, gone.LocalAddr(), peer.LocalAddr())
	send(t, s, gone.LocalAddr(), 1, 51)
	send(t, peer, at, 1, 51)
	if s.Inspect(); drain(t, s, at)[peer.LocalAddr()] != 1 {
		t.Error("the live peer was not heard")
	}
}

// Here the kernel makes the errors. Anyone who can guess the peer, such as a seed, can forge them.
func TestICMPErrorHidesNoReply(t *testing.T) {
	s, at := cramped(t, "127.0.0.1:0", "127.0.0.1")
	peer := listen(t, "127.0.0.1:0")
	expect(t, s, peer.LocalAddr())
	send(t, peer, at, 1, 51)
	_ = peer.Close()
	send(t, s, peer.LocalAddr(), 1, 35)
	if s.Inspect(); drain(t, s, at)[peer.LocalAddr()] != 1 {
		t.Error("the reply was not read")
	}
}

// The peer's own socket stands in for a forger of its address.
func TestLineHoldsAsMuchAsAStockSocket(t *testing.T) {
	s, at := cramped(t, "127.0.0.1:0", "127.0.0.1")
	expected, plain := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	expect(t, s, expected.LocalAddr())
	send(t, expected, at, 2000, 35)
	send(t, plain, at, 2000, 35)
	s.Inspect()
	if got := drain(t, s, at); got[expected.LocalAddr()] < got[plain.LocalAddr()] {
		t.Errorf("a queue held %d packets, and the common queue %d", got[expected.LocalAddr()], got[plain.LocalAddr()])
	}
}

func TestFullLinesHoldUpNoOtherQueue(t *testing.T) {
	s, at := cramped(t, "127.0.0.1:0", "127.0.0.1")
	var peers []*Socket
	var addrs []netip.AddrPort
	for i := range 5 {
		peers = append(peers, listen(t, "127.0.0.1:0"))
		addrs = append(addrs, peers[i].LocalAddr())
	}
	expect(t, s, addrs[1:]...)
	for _, peer := range peers {
		send(t, peer, at, 400, 35)
	}
	s.Inspect()
	batch := make([]Packet, 32)
	for range 4 {
		n, _ := s.ReadBatch(batch)
		for _, p := range batch[:n] {
			addrs = slices.DeleteFunc(addrs, func(a netip.AddrPort) bool { return a == p.Remote })
		}
	}
	if len(addrs) > 0 {
		t.Errorf("%v were not heard in four batches", addrs)
	}
}

func TestLinesKeepThePortTakenAndAreClosed(t *testing.T) {
	descriptors := func() int {
		open, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(open)
	}
	peer := listen(t, "127.0.0.1:0").LocalAddr()
	before := descriptors()
	s := listen(t, "127.0.0.1:0")
	if err := s.Separate(Shape{51, 51, 1}); err != nil {
		t.Fatal(err)
	}
	expect(t, s, peer)
	if _, err := Listen(s.LocalAddr(), testMaxSize); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("a second socket on the port: %v", err)
	}
	if err := s.Expect([]netip.AddrPort{peer, netip.MustParseAddrPort("[::1]:9")}); err == nil {
		t.Error("an IPv4 socket expects an IPv6 peer")
	}
	if err := s.Close(); err != nil || descriptors() != before {
		t.Errorf("%d descriptors are left: %v", descriptors()-before, err)
	}
}

// intrude binds the port as another process of the same user would.
func intrude(t *testing.T, s *Socket) error {
	fd, err := s.newSocket()
	if err != nil {
		t.Fatal(err)
	}
	return errors.Join(s.bind(fd, option{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1}), unix.Close(fd))
}

func TestAPortIsItsOwnersAloneAfterEachOverflow(t *testing.T) {
	for addr, contacted := range map[string]string{"127.3.0.1:0": "127.3.0.1", "0.0.0.0:0": "127.0.0.1", "[::]:0": "::1"} {
		s, at := cramped(t, addr, contacted)
		peers := netip.AddrPortFrom(at.Addr(), 0).String()
		honest, flooder, stranger := listen(t, peers), listen(t, peers), listen(t, peers)
		for overflow := range 3 {
			if err := intrude(t, s); !errors.Is(err, unix.EADDRINUSE) {
				t.Fatalf("a bind of %s after %d overflows: %v", addr, overflow, err)
			}
			if err := s.Separate(Shape{64, 216, 0}); err != nil {
				t.Fatal(err)
			}
			expect(t, s, honest.LocalAddr())
			send(t, flooder, at, 2000, 35)
			send(t, honest, at, 4, 1200)
			send(t, stranger, at, 100, 216)
			s.Inspect()
			if got := drain(t, s, at); got[honest.LocalAddr()] != 4 || got[stranger.LocalAddr()] != 100 {
				t.Errorf("at %s after %d overflows: %v", addr, overflow, got)
			}
			if err := s.Merge(); err != nil {
				t.Fatal(err)
			}
			send(t, honest, at, 1, 1200)
			send(t, stranger, at, 1, 216)
			if got := drain(t, s, at); len(got) != 2 {
				t.Errorf("the common queue of %s got %v", addr, got)
			}
		}
	}
}

func TestAPortWithQueuesCanBeBoundByItsUser(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	if err := s.Separate(Shape{51, 51, 1}); err != nil {
		t.Fatal(err)
	}
	err := intrude(t, s)
	knownbug.Shows(t, "k27-port-shared", err == nil, "a bind with SO_REUSEPORT has the error %v", err)
}

func idlePeers(count int) (peers []netip.AddrPort) {
	for i := range count {
		peers = append(peers, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, byte(i >> 8), byte(i)}), 9))
	}
	return peers
}

func BenchmarkOpenAndCloseAPeerQueue(b *testing.B) {
	s, peers := listen(b, "127.0.0.1:0"), idlePeers(64)
	for i := 0; b.Loop(); i++ {
		expect(b, s, peers[i%2:][:32]...)
	}
}

// The kernel searches all the sockets of a port for each packet.
func BenchmarkFloodPacketAmongPeerQueues(b *testing.B) {
	for name, count := range map[string]int{"0": 0, "32": 32, "512": 512} {
		b.Run(name, func(b *testing.B) {
			s, flooder := listen(b, "127.0.0.1:0"), listen(b, "127.0.0.1:0")
			expect(b, s, idlePeers(count)...)
			packets := slices.Repeat([]Packet{{Remote: s.LocalAddr(), Data: make([]byte, 35)}}, 32)
			in := make([]Packet, len(packets))
			for i := 0; i < b.N; i += len(packets) {
				_, _ = flooder.WriteBatch(packets)
				s.Inspect()
				_, _ = s.ReadBatch(in)
			}
		})
	}
}

// An emulator such as qemu-user returns only the first number, and reports success.
func TestShortReadingOfTheKernelIsNoOverflow(t *testing.T) {
	whole := meminfo{unix.SK_MEMINFO_RMEM_ALLOC: 900, unix.SK_MEMINFO_RCVBUF: 1000, unix.SK_MEMINFO_DROPS: 1}
	var g gauge
	if full := g.judge(meminfo{unix.SK_MEMINFO_RMEM_ALLOC: 900}, 4); full != 0 {
		t.Errorf("a short reading gave %v", full)
	}
	if first, second := g.judge(whole, 4*len(whole)), g.judge(whole, 4*len(whole)); first != 1 || second != 0.9 {
		t.Errorf("whole readings gave %v after a drop, and then %v", first, second)
	}
}

func TestAQueueIsReadBeforeItIsClosedButNoPeerKeepsItOpen(t *testing.T) {
	s, at := cramped(t, "127.0.0.1:0", "127.0.0.1")
	peer := listen(t, "127.0.0.1:0")
	expect(t, s, peer.LocalAddr())
	for range mostReprieves + 1 {
		send(t, peer, at, 1, 51)
		if expect(t, s); len(s.queues.peers) > 0 && drain(t, s, at)[peer.LocalAddr()] != 1 {
			t.Error("a queue is kept, and not read")
		}
	}
	if len(s.queues.peers) > 0 {
		t.Error("the peer keeps its queue")
	}
	expect(t, s, peer.LocalAddr())
	send(t, peer, at, 1, 51)
	if expect(t, s); drain(t, s, at)[peer.LocalAddr()] != 1 {
		t.Error("a packet that came during the step is lost")
	}
}
