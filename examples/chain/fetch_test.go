package main

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/finality"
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

// A new connection takes about six round trips, so a far validator can't afford one for each block.
func TestOnePollBringsARunOfBlocksOverOneConnection(t *testing.T) {
	dirs := fourDirs(t)
	all := openAll(t, fileOf(t, output(t, "key", dirs...)), append(dirs, t.TempDir())...)
	ahead, behind := all[0], all[4]
	const length = 10
	for range length {
		extend(t, all[:4]...)
	}
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	listener, addr := &countingListener{Listener: socket}, netip.MustParseAddrPort(socket.Addr().String())
	behind.local = addr
	go transfer.Serve(t.Context(), listener, ahead.key, ahead.ledger, behind.log) //nolint:errcheck // it ends with the test

	key, err := peersample.NewServiceKey(ahead.key.Public().(ed25519.PublicKey))
	must(t, err)
	reply, _ := ahead.ledger.Answer(behind.ledger.Query())
	vote := peersample.Vote{Reply: reply, Peer: peersample.Peer{Addr: addr, ServicePort: addr.Port(), ServiceKey: key, ExpiresAt: time.Now().Add(time.Hour)}}
	_, err = behind.count(t.Context(), peersample.PollEvent{PollResult: peersample.PollResult{Query: behind.ledger.Query(), Votes: []peersample.Vote{{Err: peersample.ErrNoReply}, vote}}})
	must(t, err)
	must(t, behind.jobs.Wait())
	if tip := behind.disk.Final().Height; tip != length || listener.accepted.Load() != 1 {
		t.Errorf("%d blocks have come over %d connections", tip, listener.accepted.Load())
	}
}

func TestTheLogOfAHaltNamesAFetchThatHasFailed(t *testing.T) {
	v := openValidator(t)
	synctest.Test(t, func(t *testing.T) {
		ended, end := context.WithCancel(t.Context())
		end()
		peer := peersample.Peer{Addr: netip.MustParseAddrPort("127.0.0.1:1"), ServicePort: 1}
		_, err := v.fetch(ended, transfer.NewClient(peer.Addr.Addr(), peer), finality.Want{})
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
		defer cancel()
		_ = v.reportHalts(ctx) // it ends with ctx
	})
	if strings.Count(v.logged.String(), "failed to come: 127.0.0.1:1") != 1 {
		t.Error(v.logged)
	}
}
