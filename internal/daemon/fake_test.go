package daemon

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

const serviceURL = "http://localhost/peersample.v1.SamplerService/"

// fakeNode gives the API whatever a test needs, with no network behind it.
type fakeNode struct {
	mu      sync.Mutex
	refusal *peersample.Refusal
	rounds  int
	offered bool
	expiry  time.Duration
	resets  int
}

func (f *fakeNode) refuse(r *peersample.Refusal) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refusal = r
}

func (f *fakeNode) drawn() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.rounds
}

func (f *fakeNode) SampleInto(_ []peersample.Peer, request peersample.Request) (peersample.Round, error) {
	if err := request.Validate(); err != nil {
		return peersample.Round{}, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rounds++
	if f.refusal != nil && !request.AllowPartial {
		return peersample.Round{}, f.refusal
	}
	round := peersample.Round{Peers: make([]peersample.Peer, request.Count), Distinct: min(request.Count, 200), Reach: 0.98, Partial: f.refusal != nil}
	expires := time.Now().Add(30 * time.Second)
	key, _ := peersample.NewServiceKey(bytes.Repeat([]byte{0xab}, 32))
	for i := range round.Peers {
		ip := netip.AddrFrom4([4]byte{127, byte(9 + i%200), 0, 1})
		round.Peers[i] = peersample.Peer{
			ID: peersample.ID{byte(i + 1)}, Addr: netip.AddrPortFrom(ip, 7946),
			Prefix:    peersample.Prefix{Range: netip.PrefixFrom(ip, 16).Masked()},
			ExpiresAt: expires, ServicePort: 9651, ServiceKey: key,
		}
	}
	return round, nil
}

func (f *fakeNode) Status() peersample.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := peersample.Status{Serving: f.refusal == nil, Refusal: f.refusal, LivePrefixes: 40, Offered: f.offered}
	s.Counters.Malformed = 3
	return s
}

func (f *fakeNode) SetServing(serving bool, expiry time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offered, f.expiry = serving, expiry
}

func (f *fakeNode) ResetReach() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.resets++
}

// rig is the real API server and client around a fake node.
type rig struct {
	*service
	fake   *fakeNode
	path   string
	client *client.Client
	stop   func()
}

func newRig(t testing.TB) *rig {
	r := &rig{fake: &fakeNode{}, path: socketPath(t)}
	r.service = &service{node: r.fake}
	listener, err := listenUnix(r.path)
	check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	shutDown := r.serve(ctx, listener, slog.New(slog.DiscardHandler), make(chan error, 1))
	r.stop = sync.OnceFunc(func() { cancel(); shutDown() })
	t.Cleanup(r.stop)
	r.client, err = client.New("unix:" + r.path)
	check(t, err)
	t.Cleanup(func() { r.client.Close() })
	return r
}

// socketPath avoids t.TempDir, whose names can be too long for a socket.
func socketPath(t testing.TB) string {
	dir, err := os.MkdirTemp("", "api")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return filepath.Join(dir, "api.sock")
}

func (r *rig) httpClient(t testing.TB, http2 bool) *http.Client {
	transport := &http.Transport{
		Protocols:   new(http.Protocols),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", r.path) },
	}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func postJSON(t testing.TB, c *http.Client, method, body string) (int, string) {
	t.Helper()
	response, err := c.Post(serviceURL+method, "application/json", strings.NewReader(body))
	check(t, err)
	defer response.Body.Close()
	if response.Uncompressed {
		t.Error("the reply was compressed")
	}
	reply, err := io.ReadAll(response.Body)
	check(t, err)
	return response.StatusCode, string(reply)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
