package udp

import (
	"bytes"
	"net/netip"
	"runtime"
	"testing"
	"time"
)

const testMaxSize = 100

func listen(t testing.TB, addr string) *Socket {
	t.Helper()
	s, err := Listen(netip.MustParseAddrPort(addr), testMaxSize)
	if err != nil && addr == "[::1]:0" {
		t.Skipf("no IPv6 loopback: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// read polls until count packets have come, and returns copies of them.
func read(t testing.TB, s *Socket, count int) (all []Packet) {
	t.Helper()
	batch := make([]Packet, 7)
	for deadline := time.Now().Add(10 * time.Second); len(all) < count; runtime.Gosched() {
		n, err := s.ReadBatch(batch)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("read %d of %d packets: %v", len(all), count, err)
		}
		for _, p := range batch[:n] {
			p.Data = bytes.Clone(p.Data)
			all = append(all, p)
		}
	}
	return all
}

func TestBatchesKeepOrderSizeAndAddresses(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(addr, func(t *testing.T) {
			from, to := listen(t, addr), listen(t, addr)
			if n, err := to.ReadBatch(make([]Packet, 1)); n != 0 || err != nil {
				t.Fatalf("an idle socket gave %d packets, error %v", n, err)
			}
			sent := make([]Packet, testMaxSize+1)
			for i := range sent {
				sent[i] = Packet{Remote: to.LocalAddr(), Data: bytes.Repeat([]byte{byte(i)}, i)}
			}
			if n, err := from.WriteBatch(sent); n != len(sent) || err != nil {
				t.Fatalf("sent %d of %d: %v", n, len(sent), err)
			}
			for i, p := range read(t, to, len(sent)) {
				if p.Remote != from.LocalAddr() || p.Local != to.LocalAddr() || !bytes.Equal(p.Data, sent[i].Data) {
					t.Fatalf("packet %d is %+v", i, p)
				}
			}
		})
	}
}

func TestOneBadPacketDoesNotStopItsBatch(t *testing.T) {
	from, to := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	n, err := from.WriteBatch([]Packet{
		{Remote: netip.MustParseAddrPort("[::1]:9"), Data: []byte("other family")},
		{Remote: to.LocalAddr(), Data: []byte("a")},
		{Remote: to.LocalAddr(), Data: make([]byte, 1<<17)},
		{Remote: to.LocalAddr(), Data: []byte("b")},
	})
	if n != 2 || err == nil {
		t.Fatalf("sent %d with error %v, want 2 and an error", n, err)
	}
	if got := read(t, to, 2); string(got[0].Data)+string(got[1].Data) != "ab" {
		t.Fatalf("got %+v", got)
	}
}

func TestWildcardServesBothFamiliesUnmapped(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(addr, func(t *testing.T) {
			client, server := listen(t, addr), listen(t, "0.0.0.0:0")
			target := netip.AddrPortFrom(client.LocalAddr().Addr(), server.LocalAddr().Port())
			if _, err := client.WriteBatch([]Packet{{Remote: target, Data: []byte("hello")}}); err != nil {
				t.Fatal(err)
			}
			request := read(t, server, 1)
			if request[0].Remote != client.LocalAddr() {
				t.Fatalf("the source is %v, want %v", request[0].Remote, client.LocalAddr())
			}
			if _, err := server.WriteBatch(request); err != nil {
				t.Fatal(err)
			}
			if got := read(t, client, 1)[0].Remote; got != target {
				t.Fatalf("the reply came from %v, want %v", got, target)
			}
		})
	}
}

func TestBusyPortIsAnError(t *testing.T) {
	if s, err := Listen(listen(t, "127.0.0.1:0").LocalAddr(), testMaxSize); err == nil {
		_ = s.Close()
		t.Fatal("two sockets share a port")
	}
}
