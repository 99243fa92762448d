// Package peersample gives each node of an open network random peers that an
// attacker cannot bias by flooding it or by minting identities.
//
// Samples are fair between address prefixes (IPv4 /16, IPv6 /32): attackers in
// a tenth of the live prefixes get about a tenth of the samples. Every peer
// returned has signed a challenge from this node in the last 30 seconds. A node
// that cannot be fair, because it is new or cut off, refuses rather than guess.
//
// [Start] a node, [Node.WaitReady], and call [Node.Sample] for each round.
// [Node.Status] explains a refusal.
//
// Sockets, clocks, disks and goroutines live in this package. The protocol is a
// state machine below it that has none of them.
package peersample

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/clock"
	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/sign"
	"github.com/tessellate/peersample/internal/udp"
	"github.com/tessellate/peersample/internal/wire"
)

// Node is a running member of a network. Its methods are safe for concurrent use.
type Node struct {
	id          ID
	network     string
	rules       prefix.Rules
	minPrefixes int
	log         *slog.Logger
	clock       func() time.Duration
	pacer       pacer
	wallClock   func() time.Time
	transport   Transport
	disk        *disk
	started     core.Instant
	listen      netip.AddrPort
	// families are those at the start.
	families          prefix.Family
	followsInterfaces bool

	// done ends with Close, which then waits for workers.
	done    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	close   func() error
	// changed wakes the goroutine that logs.
	changed signal

	wakeups, transportErrors atomic.Uint64

	// mu guards what follows. It is never held across a system call that can
	// wait, or a log line, and the loop holds it for one packet at a time.
	mu sync.Mutex
	// callers counts the goroutines that wait for mu, other than the loop.
	callers     atomic.Int32
	core        *core.Core
	now         core.Instant
	drawn       []*core.Peer
	exporter    exporter
	seeds       []seed
	seedVersion int
	newSeeds    signal
	lastStep    atomic.Int64
	// ready is closed while the node serves, and replaced when it stops.
	ready   chan struct{}
	serving bool
	closed  bool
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
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	n := &Node{
		network:     config.Network,
		minPrefixes: config.MinPrefixes,
		log:         cmp.Or(config.Logger, slog.Default()),
		clock:       config.Clock,
		wallClock:   config.WallClock,
		transport:   config.Transport,
		newSeeds:    newSignal(),
		changed:     newSignal(),
		ready:       make(chan struct{}),
	}
	if err := cmp.Or(ctx.Err(), config.Validate()); err != nil {
		return nil, errors.Join(err, n.release())
	}
	if err := n.open(&config); err != nil {
		return nil, errors.Join(err, n.release())
	}
	n.done, n.stop = context.WithCancel(context.Background())
	context.AfterFunc(n.done, n.pacer.sleeper.Stop)
	n.close = sync.OnceValue(n.shutDown)
	n.log.Info("started", "id", n.id.String(), "network", n.network, "listen", n.listen)

	n.workers.Go(newLoop(n).run)
	n.workers.Go(n.logChanges)
	n.workers.Go(n.saveWhenDue)
	if n.followsInterfaces {
		n.workers.Go(n.followInterfaces)
	}
	n.workers.Go(func() { n.resolveSeeds(cmp.Or[Resolver](config.Resolver, net.DefaultResolver)) })
	return n, nil
}

// open gathers what the core needs, from a config that is known to be valid.
func (n *Node) open(config *Config) (err error) {
	if n.rules, err = config.rules(); err != nil {
		return err
	}
	n.exporter = newExporter(&n.rules)
	if n.disk, err = openDisk(config.StateDir, n.log); err != nil {
		return err
	}
	if n.transport == nil {
		addr, _ := config.listenAddr()
		// One byte more than any valid packet lets the core see an oversized one.
		socket, err := udp.Listen(addr, wire.MaxPacket+1)
		if err != nil {
			return err
		}
		n.transport = socket
	}
	n.listen = n.transport.LocalAddr()
	n.families, n.followsInterfaces = families(n.listen.Addr(), config)
	if n.clock != nil {
		n.pacer.sleeper = clock.NewGoSleeper()
	} else {
		n.clock = clock.Now
		if n.pacer.sleeper, err = clock.NewSleeper(); err != nil {
			return err
		}
		n.pacer.follows = runtime.GOMAXPROCS(0) == 1
	}
	n.seeds, _ = parseSeeds(config.Seeds)
	floors, _ := config.floors().complete(config.Private)
	c := core.Config{
		Network:         config.Network,
		Scheme:          sign.Ed25519{},
		Signer:          sign.Ed25519{}.Signer(n.disk.key),
		Rules:           n.rules,
		Families:        n.families,
		ServicePort:     config.ServicePort,
		ServiceKey:      slices.Clone(config.ServiceKey),
		MinPrefixes:     floors.All,
		MinPrefixesIPv4: floors.IPv4,
		MinPrefixesIPv6: floors.IPv6,
		MinReach:        config.MinReach,
		DrawsPerSecond:  config.DrawsPerSecond,
		Seeds:           seedHosts(n.seeds),
		SeedsPending:    slices.ContainsFunc(n.seeds, seed.isName),
	}
	c.Advertise, _ = config.advertiseAddr()
	c.Saved, c.Downtime = n.disk.recall(n.network, n.wallClock())
	_, _ = rand.Read(c.Entropy[:]) // documented never to fail

	n.id = ID(c.Signer.Key())
	n.started = n.clock()
	n.now = n.started
	n.lastStep.Store(int64(n.now))
	n.core = core.New(c, n.now)
	if config.NotServing {
		n.core.SetServing(false, 0)
	}
	return nil
}

// Close stops the node, saves its memory and unlocks the state directory. A
// failure to save is logged, not returned. Later calls return the same result.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.enter()
	n.closed = true
	n.mu.Unlock()
	n.stop()
	n.workers.Wait()
	n.save()
	return n.release()
}

func (n *Node) release() (err error) {
	if n.transport != nil {
		err = n.transport.Close()
	}
	if n.disk != nil {
		err = errors.Join(err, n.disk.close())
	}
	return err
}

// WaitReady returns nil once the node serves. If ctx ends first, the error wraps
// both ctx's error and the refusal. A ready node refuses again if it is cut off.
func (n *Node) WaitReady(ctx context.Context) error {
	now := n.enter()
	n.noteServing(now)
	ready, serving, closed := n.ready, n.serving, n.closed
	n.mu.Unlock()
	switch {
	case closed:
		return ErrClosed
	case serving:
		return nil
	}
	select {
	case <-ready:
		return nil
	case <-n.done.Done():
		return ErrClosed
	case <-ctx.Done():
		if refusal := n.Status().Refusal; refusal != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), refusal)
		}
		return nil
	}
}

// noteServing keeps n.ready in step with the core. The caller holds mu.
func (n *Node) noteServing(now core.Instant) {
	if n.core.Serving(now) == n.serving {
		return
	}
	if n.serving = !n.serving; n.serving {
		close(n.ready)
		n.disk.worthy.Store(true)
	} else {
		n.ready = make(chan struct{})
	}
	n.changed.raise()
}

// SetServing says whether other nodes may return this one to their clients. A
// seed, or an application that is syncing, should say no; the node still gossips
// and samples. After a positive expiry the setting becomes the opposite. So
// SetServing(true, 10*time.Second) is a lease: unless it is renewed, the node leaves
// others' samples.
func (n *Node) SetServing(serving bool, expiry time.Duration) {
	now := n.enter()
	defer n.mu.Unlock()
	var until core.Instant
	if expiry > 0 && now+expiry > now {
		until = now + expiry
	}
	n.core.SetServing(serving, until)
	n.changed.raise()
}

// ResetReach accepts the network that the node now reaches as the usual one,
// which ends ErrCutOff unless MinPrefixes forbids it. Call it only if the network
// has truly shrunk: inside a split it hands attackers a larger share.
func (n *Node) ResetReach() {
	n.core.ResetReach(n.enter())
	n.mu.Unlock()
	n.disk.due.raise()
	n.log.Info("usual reach reset")
}

// ID returns the node's public key.
func (n *Node) ID() ID { return n.id }

// enter takes mu, ahead of the loop's next packet, and returns the time.
func (n *Node) enter() core.Instant {
	if !n.mu.TryLock() {
		n.callers.Add(1)
		n.mu.Lock()
		n.callers.Add(-1)
	}
	return n.advanceTo(n.clock())
}

// advanceTo keeps the core's time from running backwards when two goroutines
// read the clock in one order and take mu in the other.
func (n *Node) advanceTo(now core.Instant) core.Instant {
	n.now = max(n.now, now)
	return n.now
}

// signal wakes one goroutine. Raising it never blocks.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports whether the signal was raised before ctx ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
