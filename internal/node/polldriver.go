package node

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/host/udp"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/poll"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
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
	node *Node
	// strays has the packets of polls that the loop has read, and queue has all others.
	// They are one if the transport is no prompter.
	strays  *udp.Mailbox
	queue   udp.Prompt
	readers sync.WaitGroup
	// queriesWait wakes a caller of TakeQueries.
	queriesWait signal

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
func (n *Node) openPolls() (*pollDriver, error) {
	if d := n.polls.Load(); d != nil && n.done.Err() == nil {
		return d, nil
	}
	n.transportUse.Lock()
	defer n.transportUse.Unlock()
	if n.done.Err() != nil {
		return nil, ErrClosed
	}
	if d := n.polls.Load(); d != nil {
		return d, nil
	}
	d := newPollDriver(n)
	if transport, ok := n.config.Transport.(prompter); ok {
		queue, err := transport.Prompt(byte(wire.Query), byte(wire.Retry))
		if err != nil {
			d.timer.Stop()
			return nil, fmt.Errorf("open a queue for polls: %w", err)
		}
		d.queue = queue
		d.readers.Go(func() { d.read(queue) })
	}
	d.readers.Go(func() { d.read(d.strays) })
	n.polls.Store(d)
	if d.sharesQueue() {
		n.pacer.sleeper.Wake() // to shorten its pause
	}
	return d, nil
}

func newPollDriver(n *Node) *pollDriver {
	d := &pollDriver{node: n, strays: udp.NewMailbox(n.writeBetweenSteps), queriesWait: newSignal(), due: poll.Never}
	d.queue = d.strays
	config := poll.Config{
		Entropy: newEntropy(),
		Network: n.config.Network,
		Scheme:  sign.Ed25519{},
		Signer:  sign.Ed25519{}.Signer(n.disk.key),
		Sampler: lender{n},
		Outbox:  &d.out,
	}
	d.core = poll.New(config, n.Now())
	d.timer = time.AfterFunc(poll.Never, func() {
		d.run(func(core.Instant) { d.due = poll.Never })
	})
	return d
}

func (n *Node) writeBetweenSteps(packets []udp.Packet) (int, error) {
	n.transportUse.Lock()
	defer n.transportUse.Unlock()
	return n.config.Transport.WriteBatch(packets)
}

// closePolls comes after the loop has ended, and before the transport is closed.
func (n *Node) closePolls() (err error) {
	// A driver that is being opened holds transportUse, and no later one is opened.
	n.transportUse.Lock()
	d := n.polls.Load()
	n.transportUse.Unlock()
	if d == nil {
		return nil
	}
	d.mu.Lock()
	d.closed = true
	d.timer.Stop()
	d.mu.Unlock()
	if !d.sharesQueue() {
		err = d.queue.Close()
	}
	err = errors.Join(err, d.strays.Close())
	d.readers.Wait()
	return err
}

func (d *pollDriver) sharesQueue() bool { return d.queue == udp.Prompt(d.strays) }

// divertToPolls takes a packet that the loop has read, if it is for polls and they are in use.
func (n *Node) divertToPolls(p *udp.Packet) (taken bool) {
	if !wire.KindOf(p.Data).IsPoll() {
		return false
	}
	d := n.polls.Load()
	if d == nil {
		return false
	}
	kept := d.strays.Put(*p)
	if !kept {
		n.transportErrors.Add(1)
	}
	return true
}

// pauseForPolls shortens a pause of the loop, if polls depend on its reading.
func (n *Node) pauseForPolls(pause time.Duration) time.Duration {
	if d := n.polls.Load(); d != nil && d.sharesQueue() {
		return min(pause, sharedPause)
	}
	return pause
}

func (d *pollDriver) read(queue udp.Prompt) {
	packets := make([]udp.Packet, batchSize)
	for {
		count, err := queue.WaitBatch(packets)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		d.run(func(now core.Instant) {
			for _, p := range packets[:count] {
				d.core.Receive(now, prefix.From(p.Remote), prefix.From(p.Local), p.Data)
			}
		})
		if err != nil {
			d.node.transportErrors.Add(1)
			time.Sleep(shortestSleep) // or a queue that keeps failing would take a core
		}
	}
}

// run calls the core through use, and then does all that the core wants done.
func (d *pollDriver) run(use func(now core.Instant)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.node.Now()
	use(now)
	if d.closed {
		d.out = outbox{}
		return
	}
	// A timer that fires early does no harm, so it is only ever brought forward.
	next := d.core.Advance(now)
	if next < d.due {
		d.due = next
		d.timer.Reset(next - now)
	}
	if d.core.Waiting() {
		d.queriesWait.raise()
	}
	d.node.send(&d.out, d.queue)
}

// noteAnswering keeps the node in others' samples for as long as it will answer them. The caller holds mu.
func (d *pollDriver) noteAnswering() {
	now := d.node.enter()
	defer d.node.mu.Unlock()
	d.node.core.SetAnswering(now, d.core.AnswersUntil())
}

// lender is the sampler as polls see it.
type lender struct{ *Node }

func (n lender) Vet(from, local prefix.Host, query *wire.PollPacket) poll.Source {
	now := n.enter()
	defer n.mu.Unlock()
	return n.core.Vet(now, from, local, query)
}

func (n lender) KeepCookie(peer prefix.Host, cookie uint64) {
	n.enter()
	defer n.mu.Unlock()
	n.core.KeepCookie(peer, cookie)
}
