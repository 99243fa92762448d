package clocks

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/freeze"
	"github.com/tessellate/peersample/server"
	"github.com/tessellate/peersample/test/bubble"
	"github.com/tessellate/peersample/test/harness"
)

// Of the daemon's peers one never answers a query, so that each poll lasts until its timeout, and polls overlap.
const peers, silent = 12, 1

// world is a daemon with its peers. It freezes the daemon's machine by moving everybody else's clock on.
type world struct {
	t      *testing.T
	node   *peersample.Node
	socket string
	// run counts the worlds of one property.
	run int
	// others are its peers, and port is its own on their network.
	others  []*peersample.Node
	network *harness.Network
	port    *harness.Port
	// Every reader asks for request at each interval.
	request  peersample.Request
	interval time.Duration
	// The daemon's host has one date, and the host of its far callers another.
	near, far date
	// frozen is the time that those hosts' steady clocks have missed.
	frozen   atomic.Int64
	stamping sync.Mutex
	// The daemon stands still while its gate is shut, and the readers while theirs is.
	daemon, readers gate
	// freezes counts those after which dates are set. Each takes a peer away, until the next.
	freezes atomic.Int32
	// A freeze that no clock shows may make peers stale until the true time blindUntil, and votes until deafUntil.
	blindUntil, deafUntil atomic.Int64
	// setBackAt is when a date was last set back, by the daemon's clock.
	setBackAt atomic.Int64
}

// date is a wall clock that can be set. Its readings have no monotonic part, as in most languages.
type date struct{ offset atomic.Int64 }

func (d *date) now() time.Time        { return time.Now().Round(0).Add(time.Duration(d.offset.Load())) }
func (d *date) step(by time.Duration) { d.offset.Add(int64(by)) }

// now returns the true time.
func (w *world) now() time.Duration { return clock.Now() + time.Duration(w.frozen.Load()) }

type gate struct{ opened atomic.Pointer[chan struct{}] }

func (g *gate) pass() {
	if opened := g.opened.Load(); opened != nil {
		<-*opened
	}
}

func (g *gate) shut() (open func()) {
	opened := make(chan struct{})
	g.opened.Store(&opened)
	return func() { close(opened) }
}

func (g *gate) hold(span time.Duration) {
	defer g.shut()()
	time.Sleep(span)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newWorld(t *testing.T) *world {
	network, quiet := harness.NewNetwork(t), slog.New(slog.DiscardHandler)
	w := &world{t: t, network: network, request: peersample.Request{Count: 20}, interval: peersample.DefaultInterval}
	network.SetMeddler(func(from, _ *netip.AddrPort, _ []byte) bool {
		n := int(w.freezes.Load())
		return n == 0 || *from != harness.Address(silent+1+n%2)
	})
	start := func(i int, steady func() time.Duration, wall func() time.Time) *peersample.Node {
		config := harness.Member()
		w.port = network.Listen(harness.Address(i))
		config.Network, config.Transport, config.Logger = "test", w.port, quiet
		config.Clock, config.WallClock = steady, wall
		node, err := peersample.Start(t.Context(), config)
		check(t, err)
		t.Cleanup(func() { harness.CloseNode(t, node) })
		return node
	}
	for i := range peers {
		node := start(i, w.now, func() time.Time { return time.Now().Add(time.Duration(w.frozen.Load())) })
		w.others = append(w.others, node)
		go w.vote(t.Context(), node, i == silent)
	}
	w.stamp(0)
	go func() {
		for tick := time.Tick(stampEvery); t.Context().Err() == nil; <-tick {
			w.stamp(0)
		}
	}()
	w.node = start(peers, func() time.Duration { w.daemon.pass(); return clock.Now() }, w.near.now)
	harness.Await(t, 2*time.Minute, "it has verified all", func() bool {
		_, err := w.node.SampleRound(peersample.Request{Count: peers, MinDistinct: peers})
		return err == nil
	})
	return w
}

// stampEvery is how often peers make the true time their service key. So a sample says when its handshake was.
const stampEvery = 100 * time.Millisecond

// stamp does that, before the true time leaps by so much.
func (w *world) stamp(leap time.Duration) {
	w.stamping.Lock()
	defer w.stamping.Unlock()
	for _, node := range w.others {
		_ = node.SetService(1, []byte((w.now() + leap).String())) // it fails only once the node is closed
	}
	w.frozen.Add(int64(leap))
}

// serve opens the daemon's API.
func (w *world) serve() {
	dir, err := os.MkdirTemp("", "api") // a test's own can be too long for a socket
	check(w.t, err)
	w.t.Cleanup(func() { _ = os.RemoveAll(dir) })
	w.socket = filepath.Join(dir, "api.sock")
	api, err := server.Start(w.node, server.Config{API: "unix:" + w.socket, Logger: slog.New(slog.DiscardHandler), WallClock: w.near.now})
	check(w.t, err)
	w.t.Cleanup(api.Close)
}

// blindFor is how long after a freeze the daemon may need to learn of it from its peers alone, beside two round trips.
const blindFor = 4 * time.Second

// freeze stops the hosts of the daemon and of its callers, while messages wait for those. If dates are set, a peer leaves meanwhile.
func (w *world) freeze(span time.Duration, setsDates bool) {
	defer w.readers.shut()()
	time.Sleep(3 * peersample.DefaultInterval)
	if setsDates {
		w.freezes.Add(1)
		w.near.step(span)
		w.far.step(span)
	} else if span > freeze.Unseen {
		w.blindUntil.Store(int64(w.now() + span + blindFor + 4*w.network.Delay))
	} else {
		w.deafUntil.Store(int64(w.now() + span + pollLimit))
	}
	w.stamp(span)
}

// slew has the clocks of the daemon and of its callers lose a twelfth for a time.
func (w *world) slew(span time.Duration) {
	for range span / stampEvery {
		time.Sleep(stampEvery)
		w.stamp(stampEvery / 11)
	}
}

// pause stops the daemon's loop, and leaves its packets waiting.
func (w *world) pause(span time.Duration) {
	resumed := make(chan struct{})
	defer close(resumed)
	w.network.Mu.Lock()
	w.port.Frozen = resumed
	w.network.Mu.Unlock()
	time.Sleep(span)
}

// vote replies to each query with the true time, until ctx ends.
func (w *world) vote(ctx context.Context, node *peersample.Node, silent bool) {
	if !silent {
		_ = peersample.AnswerQueries(ctx, node, func(peersample.Query) ([]byte, bool) { return []byte(w.now().String()), true })
	}
	for err := ctx.Err(); err == nil; {
		_, err = node.TakeQueries(ctx, nil)
	}
}

// longestStall is how long a loaded machine may stop a test.
const longestStall = 1200 * time.Millisecond

// judge fails the test if what a reader has accepted is stale in truth.
func (w *world) judge(reader string, got event) {
	now, slack := w.now(), 250*time.Millisecond
	if !bubble.Inside() {
		slack += longestStall // which may come between the check and the judge
	}
	// WhenDue holds a round for a second longer than a client does.
	if blind := time.Duration(w.blindUntil.Load()); now < blind || strings.Contains(reader, "WhenDue") && now < blind+time.Second {
		return
	}
	date := got.date.now()
	// An expiry is by the date of its draw. In real time a freeze can also come before the judge.
	sameDate := bubble.Inside() && clock.Now() > time.Duration(w.setBackAt.Load())+peersample.MaxAhead+pollLimit
	for _, p := range got.peers {
		at, err := time.ParseDuration(string(p.ServiceKey.Bytes()))
		age, left := now-at-stampEvery*12/11, p.ExpiresAt.Sub(date)
		if err != nil || age > validity || sameDate && age+left > validity {
			w.t.Errorf("%s accepts a peer that answered %v ago, for %v more, %v after the last allowance", reader, age, left, now-time.Duration(w.blindUntil.Load()))
			return
		}
	}
	if now < time.Duration(w.deafUntil.Load()) {
		return
	}
	for _, vote := range got.votes {
		if at, err := time.ParseDuration(string(vote.Reply)); err == nil && now-at > pollLimit+slack {
			w.t.Errorf("%s accepts a vote that was given %v ago", reader, now-at)
			return
		}
	}
}
