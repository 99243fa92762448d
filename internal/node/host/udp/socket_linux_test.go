//go:build !portableudp

package udp

import (
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWildcardRepliesFromTheContactedAddress(t *testing.T) {
	client, server := listen(t, "127.1.0.1:0"), listen(t, "0.0.0.0:0")
	for _, ip := range []string{"127.7.7.7", "127.200.1.2"} {
		target := netip.AddrPortFrom(netip.MustParseAddr(ip), server.LocalAddr().Port())
		if _, err := client.WriteBatch([]Packet{{Remote: target, Data: []byte("hello")}}); err != nil {
			t.Fatal(err)
		}
		request := read(t, server, 1)
		if _, err := server.WriteBatch(request); err != nil {
			t.Fatal(err)
		}
		if reply := read(t, client, 1)[0]; request[0].Local != target || reply.Remote != target {
			t.Fatalf("sent to %v, seen at %v, answered from %v", target, request[0].Local, reply.Remote)
		}
	}
}

func TestCapacityIsNotOverstated(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	packets := slices.Repeat([]Packet{{Remote: s.LocalAddr(), Data: make([]byte, 1200)}}, s.Capacity()/2)
	if n, err := s.WriteBatch(packets); n == 0 || err != nil {
		t.Fatalf("sent %d: %v", n, err)
	}
	if got := read(t, s, len(packets))[0].Data; len(got) != testMaxSize {
		t.Fatalf("an oversized packet was cut to %d bytes", len(got))
	}
}

func TestBatchesDoNotAllocate(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	out, in := []Packet{{Remote: s.LocalAddr(), Data: make([]byte, 50)}}, make([]Packet, 4)
	received := 0
	allocations := testing.AllocsPerRun(100, func() {
		_, _ = s.WriteBatch(out)
		n, _ := s.ReadBatch(in)
		received += n
	})
	if allocations != 0 || received == 0 {
		t.Fatalf("%v allocations a packet, %d packets", allocations, received)
	}
}

func TestANarrowPathGetsFragments(t *testing.T) {
	// The thread ends with the test, and takes its namespace along.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs a network namespace:", err)
	}
	if out, err := exec.Command("ip", "link", "set", "lo", "up", "mtu", "600").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, addr := range []string{"127.0.0.1:0", "0.0.0.0:0"} {
		s := listen(t, addr)
		to := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), s.LocalAddr().Port())
		packets := []Packet{{Remote: to, Data: make([]byte, 50)}, {Remote: to, Data: make([]byte, 1200)}, {Remote: to, Data: make([]byte, 50)}}
		if n, err := s.WriteBatch(packets); n != len(packets) || err != nil {
			t.Fatalf("on %s it sent %d: %v", addr, n, err)
		}
		read(t, s, len(packets))
	}
}

// Linux locks a route whose path is narrower than it will believe, and leaves it to the routers to cut packets.
func TestRoutersMayCutPacketsOnALockedRoute(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs a network namespace:", err)
	}
	if out, err := exec.Command("sh", "-c", "ip link set lo up && ip route add local 127.9.0.0/16 dev lo table local mtu lock 1280").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	tap, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_UDP)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(tap)
	for _, addr := range []string{"127.0.0.1:0", "0.0.0.0:0"} {
		if _, err := listen(t, addr).WriteBatch([]Packet{{Remote: netip.MustParseAddrPort("127.9.0.1:9"), Data: make([]byte, 1200)}}); err != nil {
			t.Fatal(err)
		}
		const flagsAt, dontFragment = 6, 0x40
		header := make([]byte, 20)
		if _, _, err := unix.Recvfrom(tap, header, unix.MSG_DONTWAIT); err != nil || header[flagsAt]&dontFragment != 0 {
			t.Errorf("from %s came the header %x, %v", addr, header, err)
		}
	}
}
