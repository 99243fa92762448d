package gossip

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"iter"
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

// daemon is the part of a client that ownNode needs.
type daemon interface {
	Status(context.Context) (*pb.StatusResponse, error)
	SetServing(ctx context.Context, serving bool, expiry time.Duration) error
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
	// seen is when the daemon was last met. Only one that has started since is offered anew, so that a Leave stands.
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

// Neighbours is the source's. It meets the daemon at the start of each stream, since one that restarts ends its streams.
func (n *ownNode) Neighbours(ctx context.Context, request peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
	return func(yield func(peersample.Neighbourhood, error) bool) {
		met := false
		for hood, err := range n.source.Neighbours(ctx, request) {
			if err == nil && !met {
				if met, err = true, n.meet(ctx); err != nil {
					hood = peersample.Neighbourhood{}
				}
			}
			if errors.Is(err, peersample.ErrClosed) {
				<-ctx.Done() // gossip goes on with its last neighbours
			}
			if !yield(hood, err) || err != nil {
				return
			}
		}
	}
}

// meet learns a daemon's ID, and puts it into others' samples. With poller.DaemonFlags it
// starts outside them, where it counts as lost, and enough of those halt a network.
func (n *ownNode) meet(ctx context.Context) error {
	if n.daemon == nil {
		return nil
	}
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
	if !leased.Is(n.host) && status.GetServiceKey() == hex.EncodeToString([]byte(n.host.ID())) && status.GetUptime().AsDuration() < now.Sub(n.seen) {
		if err := n.daemon.SetServing(ctx, true, 0); err != nil {
			return err
		}
	}
	n.seen = now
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
