package clocks

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/server"
	"github.com/tessellate/peersample/test/harness"
)

// Of the daemon's peers one never answers a query, so that each poll lasts until its timeout, and polls overlap.
const peers, silent = 12, 1

// world is a daemon with its peers. It freezes the daemon's machine by moving everybody else's clock on.
type world struct {
	t      *testing.T
	node   *peersample.Node
	socket string
	steady func() time.Duration
	// The daemon's host has one date, and the host of its far callers another.
	near, far date
	// frozen is the time that those hosts' steady clocks have missed.
	frozen atomic.Int64
	// The daemon stands still while its gate is shut, and the readers while theirs is.
	daemon, readers gate
	// answered has the true time at which each address last answered a challenge of the daemon's.
	answered sync.Map
	// freezes counts them. Each takes a peer away, until the next.
	freezes atomic.Int32
	// blindUntil is the true time until which a freeze that no clock shows may go unnoticed.
	blindUntil atomic.Int64
	// setBackAt is the true time at which the daemon's date was last set back.
	setBackAt atomic.Int64
}

// date is a wall clock that can be set. Its readings have no monotonic part, as in most languages.
type date struct{ offset atomic.Int64 }

func (d *date) now() time.Time        { return time.Now().Round(0).Add(time.Duration(d.offset.Load())) }
func (d *date) step(by time.Duration) { d.offset.Add(int64(by)) }

// now returns the true time.
func (w *world) now() time.Duration { return w.steady() + time.Duration(w.frozen.Load()) }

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

func newWorld(t *testing.T, steady func() time.Duration) *world {
	w, network, quiet := &world{t: t, steady: steady}, harness.NewNetwork(t), slog.New(slog.DiscardHandler)
	own := harness.Address(peers)
	network.SetMeddler(func(from, to *netip.AddrPort, data []byte) bool {
		if n := int(w.freezes.Load()); n > 0 && *from == harness.Address(silent+1+n%2) {
			return false
		}
		if *to == own && wire.KindOf(data) == wire.Answer {
			w.answered.Store(*from, w.now())
		}
		return true
	})
	start := func(i int, steady func() time.Duration, wall func() time.Time) *peersample.Node {
		config := harness.Member()
		config.Network, config.Transport, config.Logger = "test", network.Listen(harness.Address(i)), quiet
		config.Clock, config.WallClock = steady, wall
		node, err := peersample.Start(t.Context(), config)
		check(t, err)
		t.Cleanup(func() { harness.CloseNode(t, node) })
		return node
	}
	for i := range peers {
		node := start(i, w.now, func() time.Time { return time.Now().Add(time.Duration(w.frozen.Load())) })
		go w.vote(t.Context(), node, i == silent)
	}
	w.node = start(peers, func() time.Duration { w.daemon.pass(); return steady() }, w.near.now)
	harness.Await(t, 2*time.Minute, "it has verified all", func() bool {
		_, err := w.node.SampleRound(peersample.Request{Count: peers, MinDistinct: peers})
		return err == nil
	})
	return w
}

// serve opens the daemon's API, which needs real time.
func (w *world) serve() {
	dir, err := os.MkdirTemp("", "api") // a test's own can be too long for a socket
	check(w.t, err)
	w.t.Cleanup(func() { _ = os.RemoveAll(dir) })
	w.socket = filepath.Join(dir, "api.sock")
	api, err := server.Start(w.node, server.Config{API: "unix:" + w.socket, Logger: slog.New(slog.DiscardHandler), WallClock: w.near.now})
	check(w.t, err)
	w.t.Cleanup(api.Close)
}

// blindFor is how long after a freeze the daemon may need to learn of it from its peers alone.
const blindFor = 4 * time.Second

// freeze stops the hosts of the daemon and of its callers, while messages wait for those. A peer leaves meanwhile.
func (w *world) freeze(span time.Duration, setsDates bool) {
	defer w.readers.shut()()
	time.Sleep(3 * peersample.DefaultInterval)
	if w.freezes.Add(1); setsDates {
		w.near.step(span)
		w.far.step(span)
	} else {
		w.blindUntil.Store(int64(w.now() + span + blindFor))
	}
	w.frozen.Add(int64(span))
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

// judge fails the test if what a reader has accepted is stale in truth.
func (w *world) judge(reader string, got event) {
	// The judge runs a moment after the check.
	const slack = 250 * time.Millisecond
	now := w.now()
	if now < time.Duration(w.blindUntil.Load()) {
		return
	}
	// An expiry is by the date of its draw. In real time there are two dates, and readers can be held up.
	date := w.near.now()
	sameDate := w.socket == "" && now > time.Duration(w.setBackAt.Load())+pollLimit
	for _, p := range got.peers {
		at, _ := w.answered.Load(p.Addr)
		age, left := now-at.(time.Duration), p.ExpiresAt.Sub(date)
		if age > validity || sameDate && age+left > validity+slack {
			w.t.Errorf("%s accepts a peer that last answered %v ago, for %v more", reader, age, left)
			return
		}
	}
	for _, vote := range got.votes {
		if at, err := time.ParseDuration(string(vote.Reply)); err == nil && now-at > pollLimit+slack {
			w.t.Errorf("%s accepts a vote that was given %v ago", reader, now-at)
			return
		}
	}
}
