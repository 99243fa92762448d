package poller

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/host"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

// sampler is an embedded node, or a daemon.
type sampler interface {
	peersample.Streamer
	SetServing(ctx context.Context, serving bool, expiry time.Duration) error
	SetStandby(ctx context.Context, standby bool, expiry time.Duration) error
	close() error
}

// Start embeds a node that publishes h, and closes it with the poller. The node's
// ServiceKey is h's peer ID. Its ServicePort is h's QUIC port, unless config gives
// another that is forwarded to it.
func Start(ctx context.Context, h host.Host, config peersample.Config, options Options) (*Poller, error) {
	port, key, err := Service(h)
	if err != nil {
		return nil, err
	}
	if config.ServicePort == 0 {
		config.ServicePort = port
	}
	options.NotServing = options.NotServing || config.NotServing || config.Standby
	config.ServiceKey, config.NotServing = key, true // until the host answers polls
	node, err := peersample.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	p, err := newPoller(h, embedded{node}, options)
	if err != nil {
		return nil, errors.Join(err, node.Close())
	}
	return p, nil
}

// Node returns the node that Start embedded, for its status and floors, or else nil.
func (p *Poller) Node() *peersample.Node {
	e, _ := p.sampler.(embedded)
	return e.Node
}

type embedded struct{ *peersample.Node }

func (e embedded) SetServing(_ context.Context, serving bool, expiry time.Duration) error {
	e.Node.SetServing(serving, expiry)
	return nil
}

func (e embedded) SetStandby(_ context.Context, standby bool, expiry time.Duration) error {
	e.Node.SetStandby(standby, expiry)
	return nil
}

func (e embedded) close() error { return e.Close() }

// Attach waits for a daemon to answer, until ctx ends, and takes its rounds from
// it. The daemon must have been started with DaemonFlags. The caller closes c
// after the poller.
func Attach(ctx context.Context, h host.Host, c *client.Client, options Options) (*Poller, error) {
	flags, err := DaemonFlags(h)
	if err != nil {
		return nil, err
	}
	for {
		status, err := c.Status(ctx)
		switch {
		case errors.Is(err, peersample.ErrClosed), errors.Is(err, fs.ErrPermission):
			return nil, err
		case err == nil && (status.GetServicePort() == 0 || status.GetServiceKey() != hex.EncodeToString([]byte(h.ID()))):
			return nil, fmt.Errorf("the daemon does not publish this host: start it with %s", strings.Join(flags, " "))
		case err == nil:
			return newPoller(h, attached{c}, options)
		}
		select {
		case <-time.After(peersample.DefaultInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

type attached struct{ *client.Client }

func (attached) close() error { return nil }
