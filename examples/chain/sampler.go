package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/server"
)

// sampler is an embedded node, or the client of a daemon.
type sampler interface {
	peersample.Voter
	SetStandby(ctx context.Context, standby bool, expiry time.Duration) error
	Leave(ctx context.Context) error
	Close() error
	// join undoes an earlier Leave, and returns the node's ID.
	join(ctx context.Context) (peersample.ID, error)
}

// startSampler publishes the port for blocks as the service port, and the validator's key as the service key.
func startSampler(ctx context.Context, o options, key []byte, log *slog.Logger) (sampler, error) {
	if o.daemon != "" {
		fmt.Printf("start the daemon with --service-port %d --service-key %x\n", o.listen.Port(), key)
		c, err := client.New(o.daemon)
		return daemon{c}, err
	}
	network, err := os.ReadFile(o.networkFile)
	if err != nil {
		return nil, err
	}
	node, err := peersample.Start(ctx, peersample.Config{
		NetworkFile: network,
		Listen:      o.listen.String(),
		StateDir:    filepath.Join(o.state, "sampler"),
		ServicePort: o.listen.Port(),
		ServiceKey:  key,
		Standby:     true, // until a poll has shown that the chain is current
		Logger:      log,
	})
	if err != nil {
		return nil, err
	}
	// With this, operators use status, census and publish as they would on a daemon.
	api, err := server.Start(node, server.Config{API: "unix:" + filepath.Join(o.state, "api.sock"), Metrics: o.metrics, Logger: log})
	if err != nil {
		return nil, errors.Join(err, node.Close())
	}
	return embedded{node, api}, nil
}

type embedded struct {
	*peersample.Node
	api *server.Server
}

func (e embedded) Close() error {
	e.api.Close()
	return e.Node.Close()
}

func (e embedded) SetStandby(_ context.Context, standby bool, expiry time.Duration) error {
	e.Node.SetStandby(standby, expiry)
	return nil
}

func (e embedded) join(context.Context) (peersample.ID, error) { return e.ID(), nil }

type daemon struct{ *client.Client }

func (d daemon) join(ctx context.Context) (peersample.ID, error) {
	status, err := d.Status(ctx)
	if err != nil {
		return peersample.ID{}, err
	}
	if err := d.SetServing(ctx, true, 0); err != nil {
		return peersample.ID{}, err
	}
	return peersample.ParseID(status.GetId())
}
