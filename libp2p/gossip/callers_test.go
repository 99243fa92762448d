package gossip

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/multiformats/go-multistream"
)

func TestCallersLeaveAHostRoomForItsOwnStreams(t *testing.T) {
	for _, answer := range []bool{false, true} {
		inBubble(t, func(t *testing.T) {
			internet := newInternet(t)
			few := rcmgr.ResourceLimits{StreamsOutbound: 4}
			limits := rcmgr.PartialLimitConfig{Transient: few, ProtocolDefault: few}.Build(rcmgr.InfiniteLimits)
			manager, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits), rcmgr.WithMetricsDisabled())
			must(t, err)
			h, neighbour, source := newHost(t, internet, 0, 0, libp2p.ResourceManager(manager)), newHost(t, internet, 1, 0), make(script)
			ps, err := New(t.Context(), h, source, Options{Logger: quiet})
			must(t, err)
			subscribe(t, joinOurs(t, neighbour, nil), topic)
			var conns []network.Conn
			for nth := range 8 {
				caller := newHost(t, internet, 2, nth)
				must(t, caller.Connect(t.Context(), *host.InfoFromHost(h)))
				time.Sleep(time.Second)
				if caller.SetStreamHandler(pubsub.GossipSubDefaultProtocols[0], func(network.Stream) {}); !answer {
					caller.Network().SetStreamHandler(func(network.Stream) {})
				}
				conns = append(conns, caller.Network().Conns()[0])
			}
			for _, conn := range conns {
				s, err := conn.NewStream(t.Context())
				must(t, err)
				_ = multistream.SelectProtoOrFail(pubsub.GossipSubID_v11, s) // the host may have no room for it
			}
			time.Sleep(time.Second)
			source <- hoodOf(t, neighbour)
			if time.Sleep(3 * time.Second); len(ps.ListPeers(topic)) != 1 {
				t.Errorf("callers answer: %t; the host has no session with its neighbour", answer)
			}
		})
	}
}

// stingyConn is a peer that allows no streams. It counts the attempts under way.
type stingyConn struct {
	network.Conn
	waiting *atomic.Int32
}

func (c stingyConn) NewStream(ctx context.Context) (network.Stream, error) {
	c.waiting.Add(1)
	defer c.waiting.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCallersThatAllowNoStreamHoldFewPlacesAndNotForLong(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		turns, conn, began := newCallerStreams(), stingyConn{waiting: new(atomic.Int32)}, time.Now()
		var callers sync.WaitGroup
		for range 2000 {
			callers.Go(func() { _, _ = turns.open(t.Context(), conn) })
		}
		time.Sleep(time.Millisecond)
		held := conn.waiting.Load()
		if callers.Wait(); int(held) > rcmgr.DefaultLimits.TransientBaseLimit.StreamsOutbound/4 || time.Since(began) >= openTime {
			t.Errorf("they held %d places, and the last caller's turn came after %v", held, time.Since(began))
		}
	})
}
