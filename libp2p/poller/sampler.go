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
	daemon := attached{c, hex.EncodeToString([]byte(h.ID())), strings.Join(flags, " ")}
	for {
		err := daemon.check(ctx)
		switch {
		case errors.Is(err, peersample.ErrClosed), errors.Is(err, fs.ErrPermission), errors.Is(err, errNotPublished):
			return nil, err
		case err == nil:
			return newPoller(h, daemon, options)
		}
		select {
		case <-time.After(peersample.DefaultInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

var errNotPublished = errors.New("the daemon does not publish this host")

// attached is a daemon, with the service key that it should publish and the flags that make it.
type attached struct {
	*client.Client
	key, flags string
}

func (a attached) check(ctx context.Context) error {
	status, err := a.Status(ctx)
	if err == nil && (status.GetServicePort() == 0 || status.GetServiceKey() != a.key) {
		return fmt.Errorf("%w: start it with %s", errNotPublished, a.flags)
	}
	return err
}

// SetServing withdraws a daemon that has restarted with other flags, since no peer could get its vote.
func (a attached) SetServing(ctx context.Context, serving bool, expiry time.Duration) error {
	if !serving {
		return a.Client.SetServing(ctx, false, expiry)
	}
	if err := a.check(ctx); errors.Is(err, errNotPublished) {
		return errors.Join(err, a.Client.SetServing(ctx, false, 0))
	}
	return a.Client.SetServing(ctx, true, expiry)
}

func (attached) close() error { return nil }
