package transfer

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
)

// byHeight serves whatever it has at a height, as a liar might.
type byHeight map[uint64][]byte

func (s byHeight) Block(height uint64, _ block.ID) ([]byte, error) {
	if data, ok := s[height]; ok {
		return data, nil
	}
	return nil, errors.New("no such block")
}

func serve(t *testing.T, key ed25519.PrivateKey, source Source) netip.AddrPort {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(t.Context(), listener, key, source, slog.New(slog.DiscardHandler)) //nolint:errcheck // it ends with the test
	return netip.MustParseAddrPort(listener.Addr().String())
}

func TestAHostGetsOnlyItsQuotaOfConnections(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	addr := serve(t, key, byHeight{})
	for i := range maxPerHost + 1 {
		conn, err := tls.Dial("tcp", addr.String(), &tls.Config{InsecureSkipVerify: true})
		if (err == nil) != (i < maxPerHost) {
			t.Fatalf("connection %d: %v", i+1, err)
		}
		if err == nil {
			defer conn.Close()
		}
	}
}

func TestFetchReturnsTheBlockAskedForOrAnError(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	b, err := block.Make(key, block.Genesis, 1, time.Now(), make([]byte, block.MaxPayload))
	if err != nil {
		t.Fatal(err)
	}
	source := byHeight{1: b.Bytes, 2: b.Bytes, 3: make([]byte, 10*block.MaxSize)}

	for _, c := range []struct {
		name   string
		key    []byte
		height uint64
		id     block.ID
		ok     bool
	}{
		{"the right block", public, 1, b.ID, true},
		{"another service key", make([]byte, ed25519.PublicKeySize), 1, b.ID, false},
		{"no service key", nil, 1, b.ID, false},
		{"another block", public, 1, block.ID{1}, false},
		{"another height", public, 2, b.ID, false},
		{"too many bytes", public, 3, b.ID, false},
		{"no block", public, 4, b.ID, false},
	} {
		addr := serve(t, key, source)
		peer := peersample.Peer{Addr: addr, ServicePort: addr.Port()}
		peer.ServiceKey, _ = peersample.NewServiceKey(c.key)
		if _, err := NewClient(addr.Addr(), peer).Fetch(t.Context(), c.height, c.id); (err == nil) != c.ok {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
