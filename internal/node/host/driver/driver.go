// Package driver runs a core on a real transport and clock, since the core has neither.
//
// One lock guards the core. The loop (loop.go) feeds it packets and time, and everyone else
// gets at it through Do. The same lock and loop serve the core of polls (polls.go).
package driver

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/loud"
	"github.com/tessellate/peersample/internal/node/host/term"
	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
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

// Driver owns a core, its transport and the goroutines that work for it. It is safe for concurrent use.
type Driver struct {
	// Replay is zero, but for its Entropy and Scheme, unless the transport gives one.
	Replay
	// Now reads the steady clock, which never leaps.
	Now func() core.Instant
	// Wakeups counts the loop's steps. TransportErrors counts failed reads, packets that
	// could not be sent, and queues that could not be opened.
	Wakeups, TransportErrors atomic.Uint64
	// Terms saves nothing, unless it is replaced before Run.
	Terms *term.Book
	// Loud is for functions that Do runs.
	Loud loud.Table

	transport Transport
	// network is the name of the core's.
	network string
	aligner aligner
	// knocks is false on a custom Transport, whose addresses may mean nothing to the kernel.
	knocks bool
	// newSleeper makes a timer that suits the clock.
	newSleeper func() (clock.Sleeper, error)

	// done ends with Close, which then waits for workers.
	done    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	// mu guards what follows. It is never held across a system call that can
	// wait, or a log line, and the loop holds it for one batch of packets at most.
	mu sync.Mutex
	// turnstile keeps new callers from mu while the loop waits for it.
	turnstile sync.RWMutex
	// callers counts the goroutines that wait for mu, other than the loop.
	callers atomic.Int32
	core    *core.Core
	// uplink is the rate that the operator has stated, in bytes a second, or zero.
	uplink float64
	// polls is nil until they are used.
	polls          *polls
	pauses         pauses
	now, lastStep  core.Instant
	dealt          []*core.Peer
	unnamedSamples uint64
	// ready is closed while the core serves, and replaced when it stops.
	ready   chan struct{}
	serving bool
	closed  bool
}

// Open binds listen, unless it is given a transport. If now is nil, it uses the system's clock.
// The driver then owns the transport, which it closes also if Open fails.
func Open(transport Transport, listen netip.AddrPort, now func() core.Instant) (_ *Driver, err error) {
	d := &Driver{Terms: term.NewBook(term.None, nil), Now: now, transport: transport, ready: make(chan struct{}), Replay: replayOf(transport)}
	if transport == nil {
		// One byte more than any valid packet lets the core see an oversized one.
		socket, err := udp.Listen(listen, wire.MaxPacket+1)
		if err != nil {
			return nil, err
		}
		d.transport, d.knocks = socket, true
	}
	d.newSleeper = func() (clock.Sleeper, error) { return clock.NewGoSleeper(), nil }
	if now == nil {
		d.Now, d.newSleeper, d.aligner.follows = clock.Now, clock.NewSleeper, runtime.GOMAXPROCS(0) == 1
	}
	if err, d.aligner.sleeper = seal.Check(), d.Sleeper; err == nil && d.Sleeper == nil {
		d.aligner.sleeper, err = d.newSleeper()
	}
	if err != nil {
		return nil, errors.Join(err, d.transport.Close())
	}
	d.done, d.stop = context.WithCancel(d.Turns.In(context.Background()))
	context.AfterFunc(d.done, d.aligner.sleeper.Stop)
	d.now = d.Now()
	d.pauses.init()
	return d, nil
}

// LocalAddr returns the bound address.
func (d *Driver) LocalAddr() netip.AddrPort { return d.transport.LocalAddr() }

// NewCore makes the core, and must come before Do.
func (d *Driver) NewCore(config core.Config) {
	config.Port, config.OnePort, config.Entropy = d.LocalAddr().Port(), !d.knocks, d.Entropy()
	if d.knocks {
		config.Knock = d.knock
	}
	config.Paused = func() { d.pauses.signAt = d.now }
	d.core, d.lastStep, d.network = core.New(config, d.now), d.now, config.Network
}

// Run starts the loop. It calls stepped at the end of each step, as Do would.
func (d *Driver) Run(stepped func(c *core.Core, now core.Instant)) {
	// Names are being looked up already, and those goroutines move the time that the loop begins from.
	d.Do(func(*core.Core, core.Instant) { d.Go(newLoop(d, stepped).run) })
}

// Go runs work that may block, until its ctx ends with Close, which waits for it. It may be
// called before Close, or from a function that Do runs while Closed is false.
func (d *Driver) Go(work func(ctx context.Context)) {
	awaitTurn := d.Turns.Take()
	d.workers.Go(func() { awaitTurn(); work(d.done) })
}

// Do runs a quick function on the core, ahead of the loop's next packet. No two run at
// once, so they can also guard state that must change together with the core's.
func (d *Driver) Do(use func(c *core.Core, now core.Instant)) {
	now := d.lock()
	defer d.mu.Unlock()
	use(d.core, now)
}

// Closed reports whether Close has begun. Only functions that Do runs may call it.
func (d *Driver) Closed() bool { return d.closed }

// LastStep returns when the loop last ran. Only functions that Do runs may call it.
func (d *Driver) LastStep() core.Instant { return d.lastStep }

// Done is closed by Close.
func (d *Driver) Done() <-chan struct{} { return d.done.Done() }

// Close stops all goroutines and closes the transport. Do still works. Call it once.
func (d *Driver) Close() error {
	d.Do(func(*core.Core, core.Instant) { d.closed = true })
	d.stop()
	d.workers.Wait()
	return d.transport.Close()
}

// Await waits for an event, unless ctx ends or the driver is closed.
func (d *Driver) Await(ctx context.Context, event <-chan struct{}) error {
	defer d.Turns.Take()()
	if err := ctx.Err(); err != nil { // a select would choose at random
		return err
	}
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-d.done.Done():
		return ErrClosed
	}
}

// NewSleeper returns a function that waits for a time, unless ctx ends or the driver is
// closed. It is for one goroutine, which must then call release.
func (d *Driver) NewSleeper(ctx context.Context) (sleep func(time.Duration) error, release func(), err error) {
	sleeper, err := d.newSleeper()
	if err != nil {
		return nil, nil, err
	}
	stop := sync.OnceFunc(sleeper.Stop)
	forgetCaller, forgetDriver := context.AfterFunc(ctx, stop), context.AfterFunc(d.done, stop)
	sleep = func(span time.Duration) error {
		awaitTurn := d.Turns.Take()
		slept := span <= 0 || sleeper.Sleep(span)
		// Before the turn, a deadline of this very instant may or may not have come.
		if awaitTurn(); !slept {
			return cmp.Or(ctx.Err(), ErrClosed)
		}
		return ctx.Err()
	}
	return sleep, func() { forgetCaller(); forgetDriver(); stop() }, nil
}

// lock takes mu, ahead of the loop's next packet, and returns the time.
func (d *Driver) lock() core.Instant {
	d.turnstile.RLock()
	defer d.turnstile.RUnlock()
	if !d.mu.TryLock() {
		d.callers.Add(1)
		d.mu.Lock()
		d.callers.Add(-1)
	}
	d.lookAtDate(d.advanceTo(d.Now()))
	return d.now
}

// advanceTo keeps the core's time from running backwards when two goroutines
// read the clock in one order and take mu in the other.
func (d *Driver) advanceTo(now core.Instant) core.Instant {
	d.now = max(d.now, now)
	return d.now
}
