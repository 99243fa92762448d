package poller

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
	// describe fails with errNotPublished if the node's service is not the host.
	describe(ctx context.Context) (facts, error)
	close() error
}

// facts are what the lease needs of a node's status.
type facts struct {
	id       peersample.ID
	uptime   time.Duration
	families peersample.Families
	// left says that the application has called the daemon's Leave.
	left bool
}

// Start embeds a node that publishes h, and closes it with the poller. The node's
// ServiceKey is h's peer ID. Its ServicePort is h's QUIC port, unless config gives
// another that is forwarded to it.
func Start(ctx context.Context, h host.Host, config peersample.Config, options Options) (*Poller, error) {
	port, key, err := Service(h)
	if err != nil {
		return nil, err
	}
	config.ServicePort = cmp.Or(config.ServicePort, options.ForwardedPort, port)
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

func (e embedded) describe(context.Context) (facts, error) {
	status := e.Status()
	return facts{status.ID, status.Uptime, status.Families, false}, nil
}

func (e embedded) close() error { return e.Close() }

// Attach waits for a daemon to answer, until ctx ends, and takes its rounds from
// it. The daemon must have been started with DaemonFlags. The caller closes c
// after the poller.
func Attach(ctx context.Context, h host.Host, c *client.Client, options Options) (*Poller, error) {
	port, key, err := Service(h)
	if err != nil {
		return nil, err
	}
	daemon := attached{c, cmp.Or(options.ForwardedPort, port), key}
	for {
		_, err := daemon.describe(ctx)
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

// attached is a daemon, with the service that it should publish.
type attached struct {
	*client.Client
	port uint16
	key  []byte
}

func (a attached) describe(ctx context.Context) (facts, error) {
	status, err := a.Status(ctx)
	if err != nil {
		return facts{}, err
	}
	if status.GetServicePort() != uint32(a.port) || status.GetServiceKey() != hex.EncodeToString(a.key) {
		return facts{}, fmt.Errorf("%w: start it with %s", errNotPublished, strings.Join(daemonFlags(a.port, a.key), " "))
	}
	families := status.GetFamilies()
	id, err := peersample.ParseID(status.GetId())
	return facts{id, status.GetUptime().AsDuration(), peersample.Families{IPv4: slices.Contains(families, "ipv4"), IPv6: slices.Contains(families, "ipv6")}, a.HasLeft()}, err
}

func (attached) close() error { return nil }
