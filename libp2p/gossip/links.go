package gossip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/internal/dial"
)

// retryEvery paces the dials to one neighbour, and the calls to a daemon that is away.
const retryEvery = 2 * time.Second

// links keeps a host connected to its neighbours.
type links struct {
	swarm    dial.Swarm
	manager  connmgr.ConnManager
	sessions *sessions
	own      *ownNode
}

// neighbour is a node, and the host that it publishes.
type neighbour struct {
	dial.Target
	node peersample.ID
}

// follow holds a link to each of the source's neighbours, until ctx ends.
func (l *links) follow(ctx context.Context, source peersample.NeighbourSource, request peersample.NeighboursRequest, log *slog.Logger) {
	var held map[neighbour]context.CancelFunc
	var trouble error
	for ok := true; ok; ok = !errors.Is(trouble, peersample.ErrClosed) && pause(ctx) {
		met := false // a daemon that restarts ends the stream
		for hood, err := range source.Neighbours(ctx, request) {
			if err == nil && !met {
				if met = l.own.meet(ctx) == nil; !met {
					break
				}
			}
			err = cmp.Or(err, hood.Refusal)
			if err != nil && trouble == nil && len(held) > 0 && ctx.Err() == nil {
				log.Warn("gossip keeps its last neighbours, and attackers' share of them has no bound", "error", err)
			}
			// A daemon that has restarted has none at first.
			if trouble = err; len(hood.Peers) > 0 {
				held = l.replace(ctx, held, hood.Peers)
			}
		}
	}
}

func (l *links) replace(ctx context.Context, old map[neighbour]context.CancelFunc, peers []peersample.Peer) map[neighbour]context.CancelFunc {
	held := map[neighbour]context.CancelFunc{}
	for i := range peers {
		published, err := dial.TargetOf(&peers[i])
		if err != nil {
			continue
		}
		target := neighbour{published, peers[i].ID}
		if held[target] = old[target]; held[target] == nil {
			var term context.Context
			term, held[target] = context.WithCancel(ctx)
			go func() {
				// Gossipsub protects the peer until it has pruned it. If this host is that peer's neighbour, it dials again.
				if opened := l.hold(term, target); opened != nil && pause(ctx) && !l.manager.IsProtected(target.ID, "") {
					_ = opened.Close() // QUIC sends one packet, and does not wait for the peer
				}
			}()
		}
	}
	for target, release := range old {
		if held[target] == nil {
			release()
		}
	}
	return held
}

// hold keeps a connection to a target until ctx ends. It returns the last that it has opened, if any.
func (l *links) hold(ctx context.Context, target neighbour) (opened network.Conn) {
	for ok := true; ok; ok = pause(ctx) {
		verified, dialled, err := dial.Connect(ctx, l.swarm, target.Target)
		if opened = cmp.Or(dialled, opened); err == nil {
			l.use(ctx, verified, target.node)
		}
	}
	return opened
}

// use keeps a session on a connection to a neighbour's verified address, for as long as both last.
func (l *links) use(ctx context.Context, conn network.Conn, node peersample.ID) {
	defer dial.CloseSide(conn)
	belongs, sure := belongsTo(ctx, conn, node)
	if !belongs {
		return
	}
	id, tag := conn.RemotePeer(), fmt.Sprintf("peersample-neighbour-%p", &conn) // several links may lead to one ID
	l.manager.Protect(id, tag)
	defer l.manager.Unprotect(id, tag)
	defer l.sessions.trust(conn)()
	for ok, asked := true, time.Now(); ok && belongs && !conn.IsClosed() && !dial.Banned(conn); ok = wait(ctx, retryEvery/4) {
		l.sessions.call(conn)
		if !sure && time.Since(asked) >= openTime {
			belongs, sure = belongsTo(ctx, conn, node)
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
