// Package node runs a core on a real host. The socket, the clocks, the disk and
// the goroutines all live here, since the core has none of them.
//
// One mutex guards the core. The loop (loop.go) feeds it packets and time; the other
// goroutines do what may block: names, routes, the router, the disk and the log.
// Polls have a core and a mutex of their own (polldriver.go).
package node

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/names"
	"github.com/tessellate/peersample/internal/host/udp"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/spread"
	"github.com/tessellate/peersample/internal/protocol/wire"
	"github.com/tessellate/peersample/internal/report/census"
)

// ErrClosed is returned after Close.
var ErrClosed = errors.New("the node is closed")

// Transport is documented in the root package.
type Transport interface {
	ReadBatch(packets []udp.Packet) (int, error)
	WriteBatch(packets []udp.Packet) (int, error)
	LocalAddr() netip.AddrPort
	Close() error
}

// Config is the root package's, parsed and found valid.
type Config struct {
	Network  string
	Listen   netip.AddrPort
	Seeds    []names.Target
	StateDir string
	// Rules are those without the AS map.
	Rules              prefix.Rules
	ASMap, CensusASMap string

	Advertise   names.Target
	PortMapping bool
	ServicePort uint16
	ServiceKey  []byte
	NotServing  bool

	Floors core.Floors
	// File is the local network file. It is empty, not nil, if there is none.
	File             *netfile.File
	IgnorePublishers bool
	MinReach         float64
	DrawsPerSecond   int

	Logger    *slog.Logger
	Resolver  names.Resolver
	Transport Transport
	Clock     func() time.Duration
	WallClock func() time.Time
}

// Node is a running core. Its methods are safe for concurrent use.
type Node struct {
	// config has its defaults filled in, and does not change after Start.
	config  Config
	log     *slog.Logger
	id      sign.Key
	pacer   pacer
	disk    *disk
	started core.Instant
	// newSleeper makes a timer that suits the clock.
	newSleeper func() (clock.Sleeper, error)

	// done ends with Close, which then waits for workers.
	done    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	close   func() error
	// changed wakes the goroutine that logs.
	changed signal

	wakeups, transportErrors atomic.Uint64

	// polls is nil until they are used. They take transportUse to get at the transport
	// between two steps of the loop.
	polls        atomic.Pointer[pollDriver]
	transportUse sync.Mutex

	// settings orders changes to grouping, which take too long to hold mu.
	settings sync.Mutex
	grouping grouping

	// mu guards what follows. It is never held across a system call that can
	// wait, or a log line, and the loop holds it for one packet at a time.
	mu sync.Mutex
	// callers counts the goroutines that wait for mu, other than the loop.
	callers       atomic.Int32
	core          *core.Core
	census        *census.Recorder
	now, lastStep core.Instant
	floors        core.Floors
	dealt         []*core.Peer
	file          networkFile
	seeds         seedList
	address       address
	knocks        knocks
	history       history
	// ready is closed while the node serves, and replaced when it stops.
	ready   chan struct{}
	serving bool
	closed  bool
}

// Start opens the state directory and the socket, and starts to join. If it fails,
// it closes config.Transport.
func Start(config Config) (*Node, error) {
	config.Resolver = cmp.Or[names.Resolver](config.Resolver, net.DefaultResolver)
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	n := &Node{
		config:  config,
		log:     cmp.Or(config.Logger, slog.Default()),
		floors:  config.Floors,
		changed: newSignal(),
		ready:   make(chan struct{}),
	}
	if err := n.open(); err != nil {
		return nil, errors.Join(err, n.release())
	}
	n.done, n.stop = context.WithCancel(context.Background())
	context.AfterFunc(n.done, n.pacer.sleeper.Stop)
	n.close = sync.OnceValue(n.shutDown)
	n.log.Info("started", "id", n.hexID(), "network", config.Network, "listen", n.config.Listen)

	fileChanged := n.openFile()
	families, followsRoutes := startFamilies(n.config.Listen.Addr(), &config)
	n.core = core.New(n.coreConfig(families), n.started)
	if fileChanged {
		n.core.ResetReach(n.started)
	}
	if config.NotServing {
		n.core.SetServing(false, 0)
	}
	n.SetSeeds(config.Seeds)
	n.workers.Go(newLoop(n).run)
	n.workers.Go(n.logChanges)
	n.workers.Go(n.saveWhenDue)
	n.workers.Go(n.knockWhenAsked)
	n.workers.Go(n.followFile)
	if followsRoutes {
		n.workers.Go(func() { n.followRoutes(families) })
	}
	if config.Advertise.Name != "" {
		n.workers.Go(n.followOwnName)
	}
	if config.PortMapping {
		n.workers.Go(n.mapPorts)
	}
	return n, nil
}

// open does all that can fail.
func (n *Node) open() (err error) {
	c := &n.config
	n.grouping, err = newGrouping(c)
	if err != nil {
		return err
	}
	n.disk, err = openDisk(c.StateDir, n.log)
	if err != nil {
		return err
	}
	if c.Transport == nil {
		// One byte more than any valid packet lets the core see an oversized one.
		socket, err := udp.Listen(c.Listen, wire.MaxPacket+1)
		if err != nil {
			return err
		}
		c.Transport, n.knocks = socket, make(knocks, maxKnocks)
	}
	c.Listen = c.Transport.LocalAddr()
	n.newSleeper = func() (clock.Sleeper, error) { return clock.NewGoSleeper(), nil }
	if c.Clock == nil {
		c.Clock, n.newSleeper, n.pacer.follows = clock.Now, clock.NewSleeper, runtime.GOMAXPROCS(0) == 1
	}
	n.pacer.sleeper, err = n.newSleeper()
	if err != nil {
		return err
	}
	n.id = sign.Ed25519{}.Signer(n.disk.key).Key()
	n.started = c.Clock()
	n.now, n.lastStep = n.started, n.started
	n.census = census.New(n.grouping.rules, n.grouping.lookup(), newSecret())
	n.address.advertised = c.Advertise.Host
	return nil
}

func (n *Node) coreConfig(families prefix.Family) core.Config {
	c := core.Config{
		Network:         n.config.Network,
		Scheme:          sign.Ed25519{},
		Signer:          sign.Ed25519{}.Signer(n.disk.key),
		Entropy:         newEntropy(),
		Rules:           n.grouping.rules,
		Families:        families,
		Port:            n.config.Listen.Port(),
		Knock:           n.knocks.add,
		Advertise:       n.address.advertised,
		ServicePort:     n.config.ServicePort,
		ServiceKey:      n.config.ServiceKey,
		MinPrefixes:     n.floors.All,
		MinPrefixesIPv4: n.floors.IPv4,
		MinPrefixesIPv6: n.floors.IPv6,
		Observer:        n.census,
		Files:           spread.Config{Chain: n.file.chain, Ignore: n.file.Ignores, Read: n.census.Read},
		MinReach:        n.config.MinReach,
		DrawsPerSecond:  n.config.DrawsPerSecond,
	}
	n.seeds.replace(n.file.seeds())
	c.Seeds, c.SeedsPending = n.seeds.choose()
	c.Saved, c.Downtime = n.disk.recall(c.Network, n.config.WallClock())
	return c
}

// Close stops the node, saves its memory and unlocks the state directory.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.enter()
	n.closed = true
	n.mu.Unlock()
	n.stop()
	n.workers.Wait()
	err := n.closePolls()
	n.save()
	return errors.Join(err, n.release())
}

func (n *Node) release() (err error) {
	if n.config.Transport != nil {
		err = n.config.Transport.Close()
	}
	if n.disk != nil {
		err = errors.Join(err, n.disk.close())
	}
	return err
}

// ID returns the node's public key.
func (n *Node) ID() sign.Key { return n.id }

func (n *Node) hexID() string { return hex.EncodeToString(n.id[:]) }

// Now reads the node's monotonic clock.
func (n *Node) Now() core.Instant { return n.config.Clock() }

// Wall reads the node's wall clock.
func (n *Node) Wall() time.Time { return n.config.WallClock() }

// NewSleeper returns a function that waits for a time, unless ctx ends or the node is
// closed. It is for one goroutine, which must then call release.
func (n *Node) NewSleeper(ctx context.Context) (sleep func(time.Duration) error, release func(), err error) {
	sleeper, err := n.newSleeper()
	if err != nil {
		return nil, nil, err
	}
	stop := sync.OnceFunc(sleeper.Stop)
	forgetCaller, forgetNode := context.AfterFunc(ctx, stop), context.AfterFunc(n.done, stop)
	sleep = func(d time.Duration) error {
		if d > 0 && !sleeper.Sleep(d) {
			return cmp.Or(ctx.Err(), ErrClosed)
		}
		return ctx.Err()
	}
	return sleep, func() { forgetCaller(); forgetNode(); stop() }, nil
}

// enter takes mu, ahead of the loop's next packet, and returns the time.
func (n *Node) enter() core.Instant {
	if !n.mu.TryLock() {
		n.callers.Add(1)
		n.mu.Lock()
		n.callers.Add(-1)
	}
	return n.advanceTo(n.Now())
}

// advanceTo keeps the core's time from running backwards when two goroutines
// read the clock in one order and take mu in the other.
func (n *Node) advanceTo(now core.Instant) core.Instant {
	n.now = max(n.now, now)
	return n.now
}
