package transfer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"iter"
	"log/slog"
	"net"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
)

// byHeight serves whatever it has at a height, as a liar might.
type byHeight map[uint64][]byte

func (s byHeight) Parcels(first block.Ref) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if data, ok := s[first.Height]; ok {
			yield(append([]byte{0, 0}, data...))
		}
	}
}

// stalling sends its block, and then neither another nor the end.
type stalling struct {
	byHeight
	until <-chan struct{}
}

func (s stalling) Parcels(first block.Ref) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s.byHeight.Parcels(first)(yield)
		<-s.until
	}
}

func TestEachBlockOfARunHasItsOwnTimeLimit(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	b, err := block.Make(key, block.Genesis, 1, time.Now(), make([]byte, block.MaxPayload))
	if err != nil {
		t.Fatal(err)
	}
	addr := serve(t, key, stalling{byHeight{1: b.Bytes}, t.Context().Done()})
	peer := peersample.Peer{Addr: addr, ServicePort: addr.Port()}
	peer.ServiceKey, _ = peersample.NewServiceKey(public)
	for height, outcomes := range map[uint64][]error{1: {nil, context.DeadlineExceeded}, 2: {context.DeadlineExceeded}} {
		client := NewClient(addr.Addr(), peer)
		defer client.Close()
		for _, want := range outcomes {
			limit := time.Minute
			if want != nil {
				limit = 100 * time.Millisecond
			}
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			_, err := client.Fetch(ctx, finality.Want{Ref: block.Ref{Height: height, ID: b.ID}})
			if cancel(); !errors.Is(err, want) {
				t.Errorf("from height %d: got %v, want %v", height, err, want)
			}
		}
	}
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
		if _, err := NewClient(addr.Addr(), peer).Fetch(t.Context(), finality.Want{Ref: block.Ref{Height: c.height, ID: c.id}}); (err == nil) != c.ok {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestAPanicInServingABlockIsLoggedAsAnError(t *testing.T) {
	var logged strings.Builder
	request := httptest.NewRequestWithContext(t.Context(), "GET", "/", nil)
	request.SetPathValue("height", "1")
	request.SetPathValue("id", block.Genesis.String())
	handler{source: nil, log: slog.New(slog.NewTextHandler(&logged, nil))}.ServeHTTP(httptest.NewRecorder(), request)
	if !strings.Contains(logged.String(), "level=ERROR") {
		t.Errorf("the log has %q", &logged)
	}
}
