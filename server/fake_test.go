package server

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/report/census"
	"github.com/tessellate/peersample/test/bubble"
)

const serviceURL = "http://localhost/peersample.v1.SamplerService/"

// fakeNode gives the API whatever a test needs, with no network behind it.
type fakeNode struct {
	mu      sync.Mutex
	refusal *peersample.Refusal
	rounds  int
	idle    time.Duration
	// release ends the slow polls.
	release chan struct{}
	// hoods are what Neighbours is to yield.
	hoods   chan peersample.Neighbourhood
	answers atomic.Int32
	// replies counts the calls of SetReply, waits those of WaitReady, and schedules those of Polls that run.
	replies, waits, schedules atomic.Int32
	controls
}

func (f *fakeNode) refuse(r *peersample.Refusal) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refusal = r
}

// controls is what the API has told a fakeNode.
type controls struct {
	offered bool
	standby bool
	expiry  time.Duration
	resets  int
	floors  peersample.Floors
	service string
}

func (f *fakeNode) told() controls {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.controls
}

func (f *fakeNode) drawn() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.rounds
}

// fakeClient counts its own rounds, and gives the count as its peers' age in milliseconds.
type fakeClient struct {
	*fakeNode
	dealt atomic.Int32
}

func (f *fakeNode) newClient() user { return &fakeClient{fakeNode: f} }

func (c *fakeClient) SampleInto(_ []peersample.Peer, request peersample.Request) (peersample.Round, error) {
	round, err := c.draw(request)
	for i := range round.Peers {
		round.Peers[i].Age = time.Duration(c.dealt.Load()%1000) * time.Millisecond
	}
	c.dealt.Add(1)
	return round, err
}

func (f *fakeNode) StreamInto(ctx context.Context, _ []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		began, interval := time.Now(), cmp.Or(request.Interval, peersample.DefaultInterval)
		after := func(number uint64) time.Time { return began.Add(time.Duration(number-1)*interval - request.Behind) }
		for number := uint64(1); ; number++ {
			if sleep(ctx, time.Until(after(number))-request.Early(number)); ctx.Err() != nil {
				yield(peersample.Event{}, ctx.Err())
				return
			}
			if number > 1 {
				number += uint64(max(0, time.Since(after(number))-request.Ahead) / interval)
			}
			round, err := f.draw(request.Request)
			round.DueAt = time.Now().Add(request.Ahead)
			for i := range round.Peers {
				round.Peers[i].KeepUntil = round.DueAt.Add(5 * time.Second)
			}
			if !yield(peersample.Event{Number: number, Elapsed: time.Since(began), Round: round, Refusal: err}, nil) {
				return
			}
		}
	}
}

func (f *fakeNode) Census() peersample.Census {
	report := peersample.Census{LivePrefixes: 12_000, Sightings: make([]census.Sighting, 6000)}
	for i := range report.Sightings {
		report.Sightings[i] = census.Sighting{Addr: netip.MustParseAddr("2001:db8:ffff:ffff::"), Draws: 1, Prefixes: 2.0 / 3, Appeared: 1.0 / 3}
	}
	return report
}

func (f *fakeNode) SetService(port uint16, key []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.service = fmt.Sprintf("%d %x", port, key)
	return nil
}

func (*fakeNode) Grouping() peersample.Grouping { return peersample.Grouping{} }

func (f *fakeNode) SetMinPrefixes(floors peersample.Floors) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if floors.All < 0 {
		return peersample.ErrInvalidRequest
	}
	f.floors = floors
	return nil
}

func (f *fakeNode) draw(request peersample.Request) (peersample.Round, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rounds++
	if f.refusal != nil && !request.AllowPartial {
		return peersample.Round{}, f.refusal
	}
	round := peersample.Round{Peers: make([]peersample.Peer, request.Count), Distinct: request.Count, Reach: 0.98, Partial: f.refusal != nil, DrawnAt: time.Now()}
	expires := round.DrawnAt.Add(30 * time.Second)
	key, _ := peersample.NewServiceKey(bytes.Repeat([]byte{0xab}, peersample.MaxServiceKey))
	for i := range round.Peers {
		ip := netip.AddrFrom4([4]byte{127, byte(9 + i%200), byte(i / 200), 1})
		round.Peers[i] = peersample.Peer{
			ID: peersample.ID{byte(i + 1)}, Addr: netip.AddrPortFrom(ip, 7946),
			Prefix:    peersample.Prefix{Range: netip.PrefixFrom(ip, 16).Masked()},
			ExpiresAt: expires, ServicePort: 9651, ServiceKey: key,
		}
	}
	return round, nil
}

func (f *fakeNode) WaitReady(ctx context.Context) error {
	f.waits.Add(1)
	for ; ; time.Sleep(time.Millisecond) {
		if refusal := f.Status().Refusal; refusal == nil {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), refusal)
		}
	}
}

func (f *fakeNode) Status() peersample.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := peersample.Status{Serving: f.refusal == nil, Refusal: f.refusal, LivePrefixes: 40, Offered: f.offered, Floor: f.floors.All, LastStep: f.idle}
	s.Warnings.FloorTooLow, s.ServicePort = true, 9651
	s.Signals = peersample.Signals{LargeHolder: true, Holder: "AS64496", HolderShare: 0.17}
	s.Counters.Malformed = 3
	return s
}

func (f *fakeNode) SetServing(serving bool, expiry time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offered, f.expiry = serving, expiry
}

func (f *fakeNode) SetStandby(standby bool, expiry time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.standby, f.expiry = standby, expiry
}

func (f *fakeNode) ResetReachContext(context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.resets++
	return nil
}

// rig is the real API server and client around a fake node.
type rig struct {
	*service
	fake   *fakeNode
	path   string
	client *client.Client
	stop   func()
}

// newRig adjusts the service before it serves.
func newRig(t testing.TB, adjust ...func(*service)) *rig {
	return newRigAt(t, socketPath(t), adjust...)
}

func newRigAt(t testing.TB, path string, adjust ...func(*service)) *rig {
	r := &rig{fake: &fakeNode{release: make(chan struct{}), hoods: make(chan peersample.Neighbourhood, 1)}, path: path}
	r.service = newService(r.fake, r.fake.newClient, r.fake.newClient())
	for _, each := range adjust {
		each(r.service)
	}
	listener, err := listenAt(r.path)
	check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	shutDown := r.serve(ctx, listener, slog.New(slog.DiscardHandler), make(chan error, 1))
	r.stop = sync.OnceFunc(func() { cancel(); shutDown() })
	t.Cleanup(r.stop)
	r.client = newClient(t, "unix:"+r.path)
	return r
}

// listenAt listens in memory in a bubble, and as a daemon does otherwise.
func listenAt(path string) (net.Listener, error) {
	if bubble.Inside() {
		return bubble.Listen("unix", path)
	}
	return listenUnix(path)
}

func newClient(t testing.TB, address string) *client.Client {
	c, err := client.New(address)
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func (r *rig) grpc(t testing.TB) peersamplev1connect.SamplerServiceClient {
	return peersamplev1connect.NewSamplerServiceClient(r.httpClient(t, true), "http://localhost", connect.WithGRPC())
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
		DialContext: func(context.Context, string, string) (net.Conn, error) { return bubble.Dial("unix", r.path) },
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

func (*fakeNode) PublishContext(context.Context, []byte, peersample.PublishOptions) error {
	return peersample.ErrFileRefused
}

// afterEpoch moves a bubble's clock, which starts before the server's.
func afterEpoch() { time.Sleep(time.Until(epoch.Round(0)) + time.Hour) }
