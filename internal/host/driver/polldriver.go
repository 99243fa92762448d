package driver

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/udp"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/poll"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// sharedPause is the loop's longest sleep while it reads the packets of polls too.
// It adds about as much to each round trip.
const sharedPause = 5 * time.Millisecond

// prompter is a transport that can give the packets of polls a queue of their own.
type prompter interface {
	Prompt(first, last byte) (udp.Prompt, error)
}

// pollDriver connects the core of polls to the transport and the clock. It exists from
// the first use of polls. It runs beside the loop, since a vote cannot wait for a step.
type pollDriver struct {
	sampler *Driver
	// strays has the packets of polls that the loop has read, and queue has all others.
	// They are one if the transport is no prompter.
	strays  *udp.Mailbox
	queue   udp.Prompt
	readers sync.WaitGroup
	// queriesWait wakes a caller of TakeQueries.
	queriesWait clock.Signal

	// mu guards what follows. It is taken before any mutex of the node.
	mu   sync.Mutex
	core *poll.Core
	out  outbox
	// timer runs the core at due.
	timer  *time.Timer
	due    core.Instant
	closed bool
}

// openPolls returns the driver, which it starts at the first call.
func (d *Driver) openPolls() (*pollDriver, error) {
	if pd := d.polls.Load(); pd != nil && d.done.Err() == nil {
		return pd, nil
	}
	d.transportUse.Lock()
	defer d.transportUse.Unlock()
	if d.done.Err() != nil {
		return nil, ErrClosed
	}
	if pd := d.polls.Load(); pd != nil {
		return pd, nil
	}
	pd := newPollDriver(d)
	if transport, ok := d.transport.(prompter); ok {
		queue, err := transport.Prompt(byte(wire.Query), byte(wire.Retry))
		if err != nil {
			pd.timer.Stop()
			return nil, fmt.Errorf("open a queue for polls: %w", err)
		}
		pd.queue = queue
		pd.readers.Go(func() { pd.read(queue) })
	}
	pd.readers.Go(func() { pd.read(pd.strays) })
	d.polls.Store(pd)
	if pd.sharesQueue() {
		d.pacer.sleeper.Wake() // to shorten its pause
	}
	return pd, nil
}

func newPollDriver(d *Driver) *pollDriver {
	pd := &pollDriver{sampler: d, strays: udp.NewMailbox(d.writeBetweenSteps), queriesWait: clock.NewSignal(), due: poll.Never}
	pd.queue = pd.strays
	config := poll.Config{
		Entropy: NewEntropy(),
		Network: d.identity.Network,
		Scheme:  d.identity.Scheme,
		Signer:  d.identity.Signer,
		Sampler: lender{d},
		Outbox:  &pd.out,
	}
	pd.core = poll.New(config, d.Now())
	pd.timer = time.AfterFunc(poll.Never, func() {
		pd.run(func(core.Instant) { pd.due = poll.Never })
	})
	return pd
}

func (d *Driver) writeBetweenSteps(packets []udp.Packet) (int, error) {
	d.transportUse.Lock()
	defer d.transportUse.Unlock()
	return d.transport.WriteBatch(packets)
}

// closePolls comes after the loop has ended, and before the transport is closed.
func (d *Driver) closePolls() (err error) {
	// A driver that is being opened holds transportUse, and no later one is opened.
	d.transportUse.Lock()
	pd := d.polls.Load()
	d.transportUse.Unlock()
	if pd == nil {
		return nil
	}
	pd.mu.Lock()
	pd.closed = true
	pd.timer.Stop()
	pd.mu.Unlock()
	if !pd.sharesQueue() {
		err = pd.queue.Close()
	}
	err = errors.Join(err, pd.strays.Close())
	pd.readers.Wait()
	return err
}

func (pd *pollDriver) sharesQueue() bool { return pd.queue == udp.Prompt(pd.strays) }

// divertToPolls takes a packet that the loop has read, if it is for polls and they are in use.
func (d *Driver) divertToPolls(p *udp.Packet) (taken bool) {
	if !wire.KindOf(p.Data).IsPoll() {
		return false
	}
	pd := d.polls.Load()
	if pd == nil {
		return false
	}
	kept := pd.strays.Put(*p)
	if !kept {
		d.TransportErrors.Add(1)
	}
	return true
}

// pauseForPolls shortens a pause of the loop, if polls depend on its reading.
func (d *Driver) pauseForPolls(pause time.Duration) time.Duration {
	if pd := d.polls.Load(); pd != nil && pd.sharesQueue() {
		return min(pause, sharedPause)
	}
	return pause
}

func (pd *pollDriver) read(queue udp.Prompt) {
	packets := make([]udp.Packet, batchSize)
	for {
		count, err := queue.WaitBatch(packets)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		pd.run(func(now core.Instant) {
			for _, p := range packets[:count] {
				pd.core.Receive(now, prefix.From(p.Remote), prefix.From(p.Local), p.Data)
			}
		})
		if err != nil {
			pd.sampler.TransportErrors.Add(1)
			time.Sleep(shortestSleep) // or a queue that keeps failing would take a core
		}
	}
}

// run calls the core through use, and then does all that the core wants done.
func (pd *pollDriver) run(use func(now core.Instant)) {
	pd.mu.Lock()
	defer pd.mu.Unlock()
	now := pd.sampler.Now()
	use(now)
	if pd.closed {
		pd.out = outbox{}
		return
	}
	// A timer that fires early does no harm, so it is only ever brought forward.
	next := pd.core.Advance(now)
	if next < pd.due {
		pd.due = next
		pd.timer.Reset(next - now)
	}
	if pd.core.Waiting() {
		pd.queriesWait.Raise()
	}
	pd.sampler.send(&pd.out, pd.queue)
}

// noteAnswering keeps the node in others' samples for as long as it will answer them. The caller holds mu.
func (pd *pollDriver) noteAnswering() {
	pd.sampler.lock()
	defer pd.sampler.mu.Unlock()
	pd.sampler.core.SetAnswering(pd.core.AnswersUntil())
}

// lender is the sampler as polls see it.
type lender struct{ *Driver }

func (d lender) Vet(from, local prefix.Host, query *wire.PollPacket) poll.Source {
	now := d.lock()
	defer d.mu.Unlock()
	return d.core.Vet(now, from, local, query)
}

func (d lender) KeepCookie(peer prefix.Host, cookie uint64) {
	d.lock()
	defer d.mu.Unlock()
	d.core.KeepCookie(peer, cookie)
}
