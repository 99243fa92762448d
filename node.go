// Package peersample gives each node of an open network random peers that an
// attacker cannot bias by flooding it or by minting identities.
//
// Samples are fair between address prefixes (IPv4 /16, IPv6 /28): attackers in
// a tenth of the live prefixes get about a tenth of the samples. Every peer
// returned has proved its address and key to this node in the last 30 seconds.
// A node serves only while it has shown that enough prefixes answer, and otherwise
// refuses. Fairness rests on that floor, Config.MinPrefixes, being about four
// fifths of the network; docs/threat-model.md has the other assumptions.
//
// [Start] a node, [Node.WaitReady], and call [Node.Sample] for each round. An
// application that must dial its peers first uses [WhenDue] instead.
// [Node.Status] explains a refusal.
package peersample

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/host/address"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/host/seeds"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/enforce"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
	"github.com/tessellate/peersample/internal/node/report/advice"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// reviewEvery is how often changes that need no haste are looked for.
const reviewEvery = 5 * time.Second

// Node is a running member of a network. Its methods are safe for concurrent use.
type Node struct {
	// config has its defaults filled in, and does not change after Start. Nor do given, which is as
	// the caller had it, and rules, which are good only for Private and the prefix lengths.
	config, given Config
	rules         prefix.Rules
	id            ID
	log           *slog.Logger
	started       core.Instant

	driver *driver.Driver
	disk   *store.Saver
	close  func() error
	// own is the user that the node's own methods stand for.
	own *Client
	// changed wakes the goroutine that logs.
	changed clock.Signal

	// policy holds what is in force.
	policy *enforce.Enforcer

	// Only functions that the driver's Do runs may use what follows.
	census     *census.Recorder
	seeds      *seeds.Follower
	address    address.Proposer
	serviceKey ServiceKey
	history    advice.History
	nextReview core.Instant
	wasServing bool
}

var (
	_ Sampler  = (*Node)(nil)
	_ Streamer = (*Node)(nil)
	_ Sampler  = (*Client)(nil)
)

// Start opens the state directory, binds the socket and starts to join the
// network. It does not wait for any peer or name. The node runs until Close;
// ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Node, error) {
	config.ServiceKey = slices.Clone(config.ServiceKey)
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	given := config
	local, err := config.local()
	listen, advertise, addressErr := config.addresses()
	n := &Node{config: config, given: given, rules: local.Rules, log: cmp.Or(config.Logger, slog.Default()), changed: clock.NewSignal()}
	n.own = n.NewClient()
	var saved store.State
	if err = cmp.Or(ctx.Err(), errors.Join(err, addressErr)); err == nil {
		saved, err = n.openFiles(&local)
	}
	if err != nil {
		if config.Transport != nil {
			err = errors.Join(err, config.Transport.Close())
		}
		return nil, err
	}
	n.driver, err = driver.Open(config.Transport, listen, config.Clock)
	if err != nil {
		return nil, errors.Join(err, n.disk.Close())
	}
	n.driver.Terms = n.disk.Terms()
	n.run(local, advertise, saved.Memory, saved.Files.Signed)
	return n, nil
}

// openFiles reads the AS maps, opens the state directory, and returns what that holds.
func (n *Node) openFiles(local *policy.Local) (saved store.State, err error) {
	if err = n.config.maps().Read(local)(n.config.WallClock()); err == nil {
		n.disk, err = store.NewSaver(n.config.StateDir, n.log, n.state)
	}
	if err != nil {
		return saved, err
	}
	memory, files, err := n.disk.Recall(n.config.Network)
	if err != nil {
		return saved, errors.Join(err, n.disk.Close())
	}
	if err := local.File.CheckInstall(files.Signed); err != nil {
		return saved, errors.Join(fmt.Errorf("network file: %w", err), n.disk.Close())
	}
	return store.State{Memory: memory, Files: &files}, nil
}

// run makes the core and starts the node's goroutines.
func (n *Node) run(local policy.Local, advertise names.Target, saved store.Memory, kept [][]byte) {
	c, d := &n.config, n.driver
	c.Resolver = cmp.Or[Resolver](c.Resolver, net.DefaultResolver)
	d.WatchDate(c.WallClock)
	censusSecret := keyed.Fresh()
	if d.Secrets != nil {
		n.disk.Key, censusSecret = d.Secrets(), d.Secrets()
	}
	d.Loud.Secret.Seed(sha256.Sum256(censusSecret[:]))
	signer := d.Scheme.Signer(n.disk.Key)
	n.id, n.started, n.close = ID(signer.Key()), d.Now(), sync.OnceValue(n.shutDown)
	n.nextReview = n.started + reviewEvery
	n.log.Info("started", "id", n.id.String(), "network", c.Network, "listen", d.LocalAddr())

	if saved.Usual.Unit = cmp.Or(saved.Usual.Unit, local.UntaggedAs()); saved.Usual.Largest() > 0 {
		local.LastTag = cmp.Or(local.LastTag, saved.Usual.Unit)
	}
	p := enforce.New(local, kept, c.WallClock)
	n.policy = p
	n.census = census.New(p.Rules, p.Lookup(), keyed.New(rand.NewChaCha8(censusSecret)))
	n.seeds = seeds.New(d, c.Resolver, n.log, p.Seeds)
	p.Host = enforce.Host{Driver: d, Disk: n.disk, Seeder: n.seeds, Log: n.log, Count: n.count, Regrouped: func() { n.census.Regroup(p.Rules, p.Lookup()) }}
	n.serviceKey = ServiceKey{string(c.ServiceKey)}
	n.address = address.Proposer{Driver: d, Log: n.log, ServicePort: c.ServicePort, Remap: clock.NewSignal(), Proposals: address.Proposals{Advertised: advertise.Host}}
	families, followsRoutes := address.Families(d.LocalAddr().Addr(), c.Transport != nil, c.Private)
	d.NewCore(core.Config{
		Network: c.Network, Scheme: d.Scheme, Signer: signer, KeySeed: n.disk.Key,
		Rules: p.Rules, Families: families, Advertise: advertise.Host,
		ServicePort: c.ServicePort, ServiceKey: c.ServiceKey,
		MinPrefixes: p.Floors.All, WallClock: c.WallClock(),
		MinReach: c.MinReach, DrawsPerSecond: c.DrawsPerSecond,
		Seeds:    n.seeds.First(),
		Observer: n.census,
		Files:    spread.Config{Chain: p.Chain, Ignore: c.IgnorePublishers, Read: n.census.Read},
		Saved:    core.Snapshot{Hosts: saved.Hosts.Unpack(), Usual: saved.Usual, Met: saved.Met},
		Downtime: max(0, c.WallClock().Sub(saved.SavedAt)),
	})
	d.Do(func(machine *core.Core, now core.Instant) {
		p.Apply(machine, now, &p.InForce)
		machine.SetStandby(c.Standby, 0)
		machine.SetNetworkVotes(c.Votes)
		if c.NotServing {
			machine.SetServing(false, 0)
		}
		n.seeds.Set(machine, now, p.Seeds)
	})

	_ = n.SetUplink(c.Uplink) // local has checked it

	d.Run(n.stepped)
	d.Go(n.logChanges)
	d.Go(n.disk.Run)
	d.Go(p.Run)
	if followsRoutes {
		d.Go(func(ctx context.Context) { n.address.FollowRoutes(ctx, families) })
	}
	if advertise.Name != "" {
		d.Go(func(ctx context.Context) { n.address.FollowName(ctx, c.Resolver, advertise) })
	}
	if c.PortMapping {
		// A few bytes of the key are enough to tell the nodes of one home apart.
		d.Go(func(ctx context.Context) { n.address.MapPorts(ctx, hex.EncodeToString(n.id[:4])) })
	}
}

// stepped ends each step of the driver's loop.
func (n *Node) stepped(c *core.Core, now core.Instant) {
	serving := n.driver.Serving()
	n.policy.Watch()
	n.census.Watch(now, c.Status)
	n.disk.Watch(now, serving, c.Usual())
	if serving != n.wasServing {
		n.wasServing = serving
		n.changed.Raise()
	}
	if now < n.nextReview {
		return
	}
	n.nextReview = now + reviewEvery
	c.SetWallClock(n.config.WallClock())
	status := c.Status(now)
	polling, _ := n.driver.PollStatus()
	n.history.Note(now, advice.Counts{Counters: status.Counters, Polling: polling, TransportErrors: n.driver.TransportErrors.Load()})
	if !serving {
		n.seeds.TryOthers(c, now, status.Seeds)
	}
	n.changed.Raise()
}

// state copies what is to be saved.
func (n *Node) state(withHosts bool) (s store.State) {
	m := &s.Memory
	n.driver.Do(func(c *core.Core, _ core.Instant) {
		s.Files = n.policy.Kept()
		kept, hosts, most := c.Keep()
		if m.Usual, m.Met = kept.Usual, kept.Met; !withHosts {
			return
		}
		m.Hosts = store.NewHosts(most)
		for host := range hosts {
			m.Hosts = m.Hosts.Append(host)
		}
	})
	m.Network, m.SavedAt = n.config.Network, n.config.WallClock()
	return s
}

func (n *Node) logChanges(ctx context.Context) {
	log := advice.NewLog(n.log, n.id.String())
	for n.changed.Wait(ctx) {
		var facts *advice.Facts
		n.driver.Do(func(c *core.Core, now core.Instant) { facts = n.facts(c, now, census.Window/2) })
		if !facts.Closed {
			log.Note(facts)
		}
	}
}

// Close stops the node, saves its memory and unlocks the state directory. A
// failure to save is logged, not returned. Later calls return the same result.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	// It may have begun to serve since its last step.
	n.driver.Do(func(c *core.Core, now core.Instant) { n.disk.Watch(now, c.Serving(now), c.Usual()) })
	err := n.driver.Close()
	n.disk.Save(context.Background())
	return errors.Join(err, n.disk.Close())
}

// WaitReady returns nil once the node serves. If ctx ends first, the error wraps
// both ctx's error and the refusal. A ready node refuses again if it is cut off.
func (n *Node) WaitReady(ctx context.Context) error { return n.driver.WaitReady(ctx) }

// ID returns the node's public key.
func (n *Node) ID() ID { return n.id }
