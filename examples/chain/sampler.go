package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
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
	SetServing(ctx context.Context, serving bool, expiry time.Duration) error
	describe(ctx context.Context) (facts, error)
}

// facts are what the validator needs of its node's status.
type facts struct {
	offered bool
	// port and key, in hex, are the service that the node publishes.
	port uint16
	key  string
}

// watch checks the node every second. A daemon can come back with other flags, or offered after a
// Leave, and no call need fail meanwhile.
func (v *validator) watch(ctx context.Context) error {
	key := v.key.Public().(ed25519.PublicKey)
	for first := true; ; first = false {
		node, err := v.sampler.describe(ctx)
		if err != nil {
			return samplerError{err}
		}
		if node.port == 0 || node.key != hex.EncodeToString(key) {
			return fmt.Errorf("the daemon does not publish this validator, so nobody could fetch its blocks: %s", daemonAdvice(v.local.Port(), key))
		}
		leaving := v.leaving.Load()
		if undone := leaving && node.offered; undone || first {
			// This undoes the Leave of an earlier run, and repeats that of this one.
			if err := v.sampler.SetServing(ctx, !leaving, 0); err != nil {
				return samplerError{err}
			}
			if undone {
				select {
				case v.undone <- struct{}{}:
				default: // leave has yet to see the last time
				}
			}
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func daemonAdvice(port uint16, key []byte) string {
	return fmt.Sprintf("start the daemon with --service-port %d --service-key %x --votes", port, key)
}

// startSampler publishes the port for blocks as the service port, and the validator's key as the service key.
func startSampler(ctx context.Context, o options, key []byte, log *slog.Logger) (sampler, error) {
	if o.daemon != "" {
		fmt.Println(daemonAdvice(o.listen.Port(), key))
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
		Votes:       true,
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

func (e embedded) SetServing(_ context.Context, serving bool, expiry time.Duration) error {
	e.Node.SetServing(serving, expiry)
	return nil
}

func (e embedded) describe(context.Context) (facts, error) {
	status := e.Status()
	return facts{status.Offered, status.ServicePort, hex.EncodeToString(status.ServiceKey.Bytes())}, nil
}

type daemon struct{ *client.Client }

func (d daemon) describe(ctx context.Context) (facts, error) {
	status, err := d.Status(ctx)
	if err != nil {
		return facts{}, err
	}
	return facts{status.GetOffered(), uint16(status.GetServicePort()), status.GetServiceKey()}, nil
}
