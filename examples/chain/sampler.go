package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/examples/chain/snowman"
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
	id       peersample.ID
	required int
	offered  bool
	// port and key, in hex, are the service that the node publishes.
	port    uint16
	key     string
	network snowman.Network
}

// seedAddresses groups the addresses of seeds by name, as snowman.Network has them.
func seedAddresses(seeds []peersample.SeedStatus) [][]netip.Addr {
	named := map[string][]netip.Addr{}
	for _, seed := range seeds {
		named[seed.Seed] = append(named[seed.Seed], seed.Addr.Addr())
	}
	for _, seed := range seeds {
		if seed.State == peersample.SeedSelf {
			named[seed.Seed] = nil
		}
	}
	return slices.Collect(maps.Values(named))
}

// watch keeps the facts up to date. A daemon can come back as another node, or with other flags,
// and no call need fail meanwhile. Peers would then throw away each of this validator's votes.
func (v *validator) watch(ctx context.Context) error {
	key := v.store.Key.Public().(ed25519.PublicKey)
	for known := (peersample.ID{}); ; {
		node, err := v.sampler.describe(ctx)
		if err != nil {
			return samplerError{err}
		}
		if node.port == 0 || node.key != hex.EncodeToString(key) {
			return fmt.Errorf("the daemon does not publish this validator, so its votes would be void: %s", daemonAdvice(v.local.Port(), key))
		}
		v.node.Store(&node)
		leaving := v.leaving.Load()
		if undone := leaving && node.offered; undone || node.id != known {
			// This undoes the Leave of an earlier run, and repeats that of this one.
			if err := v.sampler.SetServing(ctx, !leaving, 0); err != nil {
				return samplerError{err}
			}
			known = node.id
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
	return fmt.Sprintf("start the daemon with --service-port %d --service-key %x", port, key)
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

func (e embedded) SetServing(_ context.Context, serving bool, expiry time.Duration) error {
	e.Node.SetServing(serving, expiry)
	return nil
}

func (e embedded) describe(context.Context) (facts, error) {
	status := e.Status()
	network := snowman.Network{Live: status.LivePrefixes, Seeds: seedAddresses(status.Seeds)}
	return facts{status.ID, status.RequiredPrefixes, status.Offered, status.ServicePort, hex.EncodeToString(status.ServiceKey.Bytes()), network}, nil
}

type daemon struct{ *client.Client }

func (d daemon) describe(ctx context.Context) (facts, error) {
	status, err := d.Status(ctx)
	if err != nil {
		return facts{}, err
	}
	var seeds []peersample.SeedStatus
	for _, seed := range status.GetSeeds() {
		addr, _ := netip.ParseAddrPort(seed.GetAddress()) // a name that has not resolved has none, and so never votes
		seeds = append(seeds, peersample.SeedStatus{Seed: seed.GetName(), Addr: addr, State: peersample.SeedState(seed.GetState())})
	}
	network := snowman.Network{Live: int(status.GetLivePrefixes()), Seeds: seedAddresses(seeds)}
	id, err := peersample.ParseID(status.GetId())
	return facts{id, int(status.GetRequiredPrefixes()), status.GetOffered(), uint16(status.GetServicePort()), status.GetServiceKey(), network}, err
}
