package gossip

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
)

// daemon is the part of a client that an offer needs.
type daemon interface {
	Status(context.Context) (*pb.StatusResponse, error)
	SetServing(ctx context.Context, serving bool, expiry time.Duration) error
}

var _ daemon = (*client.Client)(nil)

// offer puts a daemon that publishes the host into others' samples. With poller.DaemonFlags it
// starts outside them, where it counts as lost, and enough of those halt a network.
type offer struct {
	daemon daemon
	host   peer.ID
	// made is when that last held. Only a daemon that has started since is offered anew, so that a Leave stands.
	made time.Time
}

func offerOf(source peersample.NeighbourSource, host peer.ID) *offer {
	d, _ := source.(daemon) // an embedded node starts as its Config says
	return &offer{daemon: d, host: host}
}

func (o *offer) renew(ctx context.Context) error {
	if o.daemon == nil {
		return nil
	}
	status, err := o.daemon.Status(ctx)
	seen := time.Now()
	if err == nil && status.GetServiceKey() == hex.EncodeToString([]byte(o.host)) && status.GetUptime().AsDuration() < seen.Sub(o.made) {
		err = o.daemon.SetServing(ctx, true, 0)
	}
	if err == nil {
		o.made = seen
	}
	return err
}
