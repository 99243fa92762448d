package main

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/examples/chain/transfer"
)

type countingListener struct {
	net.Listener
	accepted atomic.Int32
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.accepted.Add(1)
	return conn, err
}

// A new connection takes about six round trips for a block, and one that is open takes one.
func TestOnePollBringsAllItsBlocksOverOneConnection(t *testing.T) {
	ahead, behind := openValidator(t, t.TempDir()), openValidator(t, t.TempDir())
	const length = 10
	for range length {
		extend(t, ahead)
	}
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	listener, addr := &countingListener{Listener: socket}, netip.MustParseAddrPort(socket.Addr().String())
	behind.local, behind.jobs, behind.log = addr, new(errgroup.Group), slog.New(slog.DiscardHandler)
	go transfer.Serve(t.Context(), listener, ahead.store.Key, ahead.store, behind.log) //nolint:errcheck // it ends with the test

	key, err := peersample.NewServiceKey(ahead.store.Key.Public().(ed25519.PublicKey))
	must(t, err)
	r, err := ahead.replyTo(query{askPreferred, 0})
	must(t, err)
	vote := snowman.Vote{Branch: r.branch, Peer: &peersample.Peer{Addr: addr, ServicePort: addr.Port(), ServiceKey: key, ExpiresAt: time.Now().Add(time.Hour)}}
	for _, want := range behind.ledger.state.Record([]snowman.Vote{vote}, 0) {
		behind.startFetch(t.Context(), want)
	}
	must(t, behind.jobs.Wait())
	if tip, _ := behind.ledger.tip(); tip != length || listener.accepted.Load() != 1 {
		t.Errorf("%d blocks have come over %d connections", tip, listener.accepted.Load())
	}
}

func TestTheTimeForANeededBlockFollowsTheLink(t *testing.T) {
	var f fetches
	// spent is how long it takes to get a block that needs so long on the link.
	spent := func(needs time.Duration) (total time.Duration) {
		for range 10 {
			limit, _ := f.begin(block.ID{1}, true)
			if _, twice := f.begin(block.ID{1}, true); twice {
				t.Error("a block is on its way twice")
			}
			f.end(block.ID{1})
			if needs <= limit {
				f.learn(needs, nil)
				return total + needs
			}
			f.learn(limit, context.DeadlineExceeded)
			total += limit
		}
		t.Fatalf("a block that takes %v never comes", needs)
		return 0
	}
	for _, needs := range []time.Duration{4 * time.Second, 16 * time.Second, 40 * time.Second} {
		if first, second := spent(needs), spent(needs); first > 3*needs || second != needs {
			t.Errorf("blocks that take %v have come after %v and %v", needs, first, second)
		}
	}
	if limit, _ := f.begin(block.ID{2}, false); limit != usualTime {
		t.Errorf("a block that one liar names may take %v", limit)
	}
	for range 4 {
		spent(time.Second / 10)
	}
	if limit, _ := f.begin(block.ID{1}, true); limit != usualTime {
		t.Errorf("on a quick link a liar can hold a block up for %v", limit)
	}
}
