package gossip

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/libp2p/internal/leased"
)

// nodeProtocol has a host send the 32 bytes of its own node's ID.
const nodeProtocol protocol.ID = "/peersample/node/1"

// meetEvery bounds how long a daemon that has restarted stays out of others' samples.
const meetEvery = time.Second

// daemon is the part of a client that ownNode needs.
type daemon interface {
	Status(context.Context) (*pb.StatusResponse, error)
	SetServing(ctx context.Context, serving bool, expiry time.Duration) error
	HasLeft() bool
}

type embedded interface{ ID() peersample.ID }

var (
	_ daemon   = (*client.Client)(nil)
	_ embedded = (*peersample.Node)(nil)
)

// ownNode is the node that publishes the host.
type ownNode struct {
	source peersample.NeighbourSource
	host   host.Host
	id     atomic.Pointer[peersample.ID]
	// daemon is nil for any other source.
	daemon daemon
	// seen is no later than the daemon was last met while it published the host. Only one that has started since is offered anew, so that a Leave stands.
	seen time.Time
}

// ownNodeOf has h name its node to anyone who asks, if the source can tell.
func ownNodeOf(source peersample.NeighbourSource, h host.Host) *ownNode {
	n := &ownNode{source: source, host: h}
	switch source := source.(type) {
	case daemon:
		n.daemon = source
	case embedded:
		n.id.Store(new(source.ID()))
	default:
		return n
	}
	h.SetStreamHandler(nodeProtocol, func(s network.Stream) {
		if id := n.id.Load(); id != nil {
			_ = s.SetDeadline(time.Now().Add(openTime))
			_, _ = s.Write(id[:]) // a caller that gets less asks again
		}
		_ = s.Close()
	})
	return n
}

// Neighbours is the source's, but does not end when that is closed: gossip goes on with its last neighbours.
func (n *ownNode) Neighbours(ctx context.Context, request peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
	return func(yield func(peersample.Neighbourhood, error) bool) {
		for hood, err := range n.source.Neighbours(ctx, request) {
			if errors.Is(err, peersample.ErrClosed) {
				<-ctx.Done()
			}
			if !yield(hood, err) || err != nil {
				return
			}
		}
	}
}

// watch meets the daemon again and again, until ctx ends or its client is closed. A restart need not make any call fail.
func (n *ownNode) watch(ctx context.Context, log *slog.Logger) {
	for failing, ok := false, n.daemon != nil; ok; ok = wait(ctx, meetEvery) {
		call, cancel := context.WithTimeout(ctx, openTime)
		err := n.meet(call)
		if cancel(); errors.Is(err, peersample.ErrClosed) {
			return
		}
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("the daemon may not be offering this host to others", "error", err)
		}
		failing = err != nil
	}
}

// meet learns a daemon's ID, and puts it into others' samples. With poller.DaemonFlags it
// starts outside them, where it counts as lost, and enough of those halt a network.
func (n *ownNode) meet(ctx context.Context) error {
	asked := time.Now()
	status, err := n.daemon.Status(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	id, err := peersample.ParseID(status.GetId())
	if err != nil {
		return err
	}
	n.id.Store(&id)
	switch key := hex.EncodeToString([]byte(n.host.ID())); {
	case leased.Is(n.host):
	case status.GetServiceKey() != key:
		n.seen = time.Time{} // a reload can give it the key
		return fmt.Errorf("the daemon does not publish this host: set its service-key to %s", key)
	case status.GetUptime().AsDuration() <= now.Sub(n.seen):
		if err := n.daemon.SetServing(ctx, !n.daemon.HasLeft(), 0); err != nil {
			return err
		}
	}
	n.seen = asked
	return nil
}

// belongsTo reports whether a connection's host owns to a node, or has no node that it could name.
// That is not sure, since it may yet start its gossip. Any node can publish any host and relay to it, but can't change what the host says.
func belongsTo(ctx context.Context, conn network.Conn, node peersample.ID) (belongs, sure bool) {
	ctx, cancel := context.WithTimeout(ctx, openTime)
	defer cancel()
	s, err := conn.NewStream(ctx)
	if err != nil {
		return false, false
	}
	resetAtEnd(ctx, s)
	if err := multistream.SelectProtoOrFail(nodeProtocol, s); err != nil {
		return errors.Is(err, multistream.ErrNotSupported[protocol.ID]{}), false
	}
	var named peersample.ID
	_, err = io.ReadFull(s, named[:])
	return err == nil && named == node, true
}
