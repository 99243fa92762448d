package gossip

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/internal/dial"
)

// retryEvery paces the dials to one neighbour.
const retryEvery = 2 * time.Second

// links keeps a host connected to its neighbours.
type links struct {
	swarm    dial.Swarm
	manager  connmgr.ConnManager
	sessions *sessions
}

// neighbour is a node, and the host that it publishes.
type neighbour struct {
	dial.Target
	node   peersample.ID
	prefix netip.Prefix
}

// dial holds a link to a neighbour until its term ends.
func (l *links) dial(ctx, term context.Context, p peersample.Peer) {
	published, err := dial.TargetOf(&p)
	if err != nil {
		return
	}
	if opened := l.hold(term, neighbour{published, p.ID, p.Prefix.Range}); opened != nil {
		go func() {
			// Gossipsub protects the peer until it has pruned it. If this host is that peer's neighbour, it dials again.
			if pause(ctx) && !l.manager.IsProtected(published.ID, "") {
				_ = opened.Close() // QUIC sends one packet, and does not wait for the peer
			}
		}()
	}
}

// hold keeps a connection to a target until ctx ends. It returns the last that it has opened, if any.
func (l *links) hold(ctx context.Context, target neighbour) (opened network.Conn) {
	for ok := true; ok; ok = pause(ctx) {
		verified, dialled, err := dial.Connect(ctx, l.swarm, target.Target)
		if opened = cmp.Or(dialled, opened); err == nil {
			l.use(ctx, verified, target)
		}
	}
	return opened
}

// use keeps a session on a connection to a neighbour's verified address, for as long as both last.
func (l *links) use(ctx context.Context, conn network.Conn, target neighbour) {
	defer dial.CloseSide(conn)
	belongs, sure := belongsTo(ctx, conn, target.node)
	if !belongs {
		return
	}
	id, tag := conn.RemotePeer(), fmt.Sprintf("peersample-neighbour-%p", &conn) // several links may lead to one ID
	l.manager.Protect(id, tag)
	defer l.manager.Unprotect(id, tag)
	defer l.sessions.trust(conn, target.prefix)()
	for ok, asked := true, time.Now(); ok && belongs && !conn.IsClosed() && !dial.Banned(conn); ok = wait(ctx, retryEvery/4) {
		l.sessions.call(conn)
		if !sure && time.Since(asked) >= openTime {
			belongs, sure = belongsTo(ctx, conn, target.node)
			asked = time.Now()
		}
	}
	if current := l.sessions.with(id); !belongs && current != nil && current.conn == conn {
		current.end()
	}
}

func pause(ctx context.Context) bool { return wait(ctx, retryEvery) }

// wait reports whether ctx has lasted so long.
func wait(ctx context.Context, long time.Duration) bool {
	select {
	case <-time.After(long):
		return true
	case <-ctx.Done():
		return false
	}
}
