//go:build !portableudp

package udp

import (
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
)

func TestQueuesLeaveMostOfTheProcesssDescriptors(t *testing.T) {
	const limit = 256
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }() // the soft limit may always return
	open := func() int {
		files, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(files)
	}
	peers := make([]netip.AddrPort, 2*limit)
	for i := range peers {
		peers[i] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 4, byte(i >> 8), byte(i)}), 7946)
	}
	first, second := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	before := open()
	for _, s := range []*Socket{first, second} {
		for from := range 3 {
			wanted := peers[from*50:]
			if expect(t, s, wanted...); open()-before > limit/4 {
				t.Fatalf("the queues have %d of %d descriptors", open()-before, limit)
			}
			if s == first && (len(s.queues.peers) != limit/4 || !slices.Contains(s.queues.peers, wanted[0])) {
				t.Fatalf("%d peers have a queue, and the first should be one", len(s.queues.peers))
			}
		}
	}
	if err := first.Merge(); err != nil {
		t.Fatal(err)
	}
	if expect(t, second, peers...); len(second.queues.peers) != limit/4 {
		t.Errorf("once the share is free, another socket gets %d queues", len(second.queues.peers))
	}
}
