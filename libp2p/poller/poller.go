// Package poller polls sampled peers through a go-libp2p host.
//
// Attackers connect fastest, so a client that dials when a poll begins counts too
// many of their votes. A [Poller] learns each round a second early, dials its
// peers meanwhile over QUIC, and yields the round when it is due. A peer that is
// not connected by then is a missing vote, and is never replaced.
//
// The host's peer ID is the node's service key, and its QUIC port the service
// port. [Start] embeds a node, and [Attach] uses a daemon. Make the host with [Limits].
// A host on a wildcard is made to listen in every address family that its node has.
//
// # Being sampled
//
// A poller holds a lease on its node, so a node whose application has died goes on standby.
// While you sync, [Options.NotServing] and [Poller.SetServing] keep it there.
//
// Before its first poller attaches and after its last has closed, a node is not serving, and so counts as lost
// to the network. Package gossip ends that for a daemon, so attach the poller first unless the network has "votes".
// To leave without costing others a vote, call the node's or the client's Leave before [Poller.Close].
//
// Pollers may share a daemon. But a process that takes a daemon over from another must call
// the client's SetServing(true) once the other has closed.
//
// # Limits on connections
//
// A poller refuses a host with libp2p's default limits, which silently drop honest votes. [Limits] and [LimitsWith]
// allow an address 128 connections, and share out the limits on inbound connections and streams. Once one of those
// is half used, a /24 or /16 (in IPv6 a /48 or /28) gets more only while it holds little of it. [Limits] also keeps
// two places of each kind for each of 1,500 prefixes, for which a host under attack needs up to 500 MiB more.
//
// A node does best with about 450 connections each way. Under lower limits it closes and dials
// more often, and a full host turns callers away.
//
// # On the wire
//
// A poll is one stream: the query, and in reply a byte of flags and the vote. Flag 1 asks the caller to hang up.
// To speak a protocol of your own, open a stream on the Conn of each [Peer] whose Err is nil. That leads to
// the verified address, whereas the host's NewStream may choose a connection that a liar relays.
package poller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/internal/leased"
)

// Defaults and limits.
const (
	DefaultCount = 20
	// DefaultAhead allows a dial over a path of 300 ms to lose a packet.
	DefaultAhead = time.Second
	// DefaultWait is two intervals, so polls overlap.
	DefaultWait = 500 * time.Millisecond
	// MaxMessage is the most bytes in a query or a vote.
	MaxMessage = 64 << 10
)

// Options describe the polls. Protocol and Answer are required.
type Options struct {
	// Protocol names the application's polls, such as "/snowball/1". If pollers of a host share it, the newest answers.
	Protocol protocol.ID
	// Answer returns this node's vote on another's query, or nil for none. It is
	// called from many goroutines.
	Answer func(from peer.ID, query []byte) []byte
	// Stream asks for the rounds. Its Count and Ahead default to DefaultCount and DefaultAhead.
	Stream peersample.StreamRequest
	// Wait is how long a poll waits for votes. The default is DefaultWait.
	Wait time.Duration
	// ForwardedPort is the service port, if that is not the host's but is forwarded to it.
	ForwardedPort uint16
	// NotServing starts the poller as after SetServing(false).
	NotServing bool
	// Logger is told when the lease fails, and when the host's limits cost votes
	// or dials. The default is slog.Default.
	Logger *slog.Logger
}

func (o Options) withDefaults() (Options, error) {
	o.Stream.Count, o.Stream.Ahead = cmp.Or(o.Stream.Count, DefaultCount), cmp.Or(o.Stream.Ahead, DefaultAhead)
	o.Wait, o.Logger = cmp.Or(o.Wait, DefaultWait), cmp.Or(o.Logger, slog.Default())
	switch {
	case o.Protocol == "" || o.Answer == nil:
		return o, errors.New("a poller needs a Protocol and an Answer: other nodes will poll this one")
	case o.Wait < 0:
		return o, fmt.Errorf("wait is %v, and must not be negative", o.Wait)
	}
	return o, o.Stream.Validate()
}

// Poller keeps a host connected to the peers of coming rounds, answers other
// nodes' polls, and holds the serving lease. It is safe for concurrent use.
type Poller struct {
	host    host.Host
	options Options
	sampler sampler
	room    *room
	pool    *pool
	lease   *lease
	// now is time.Now, by which polls are timed.
	now func() time.Time

	// open ends with Close, which then waits for workers.
	open    context.Context
	workers sync.WaitGroup
	close   func() error
}

func newPoller(h host.Host, s sampler, options Options) (*Poller, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	if err := checkAddressLimits(h); err != nil {
		return nil, err
	}
	p := &Poller{host: h, options: options, sampler: s, now: time.Now}
	p.room, err = measureRoom(h, options.Stream.Count, options.Logger)
	if err != nil {
		return nil, err
	}
	p.pool, err = newPool(h, p.room.outbound, options.Wait)
	if err != nil {
		return nil, err
	}
	if err := leased.Mark(h); err != nil {
		return nil, err
	}
	p.lease = newLease(h, s, !options.NotServing, options.Logger)
	handlers.enter(p)

	open, stop := context.WithCancel(context.Background())
	p.open = open
	p.workers.Go(func() { p.pool.run(open) })
	p.workers.Go(func() { p.lease.hold(open) })
	p.close = sync.OnceValue(func() error {
		stop()
		p.workers.Wait()
		handlers.remove(p)
		return s.close()
	})
	return p, nil
}

// Close takes the node out of others' samples, unless another poller of this process uses it. It closes
// the connections that the poller opened and the node that Start embedded. The host keeps running.
func (p *Poller) Close() error { return p.close() }

// SetServing says whether the application can vote. Say no during a sync: the node is then on
// standby, so others sample it only if they need it to meet their floor. Rounds go on either way.
func (p *Poller) SetServing(serving bool) { p.lease.set(serving) }

// Round is one interval: peers to poll now, or the reason for none.
type Round struct {
	// Number counts intervals from 1, and again after a daemon restarts.
	Number uint64
	DueAt  time.Time
	Peers  []Peer
	// TooSoon is as in a peersample.Round.
	TooSoon int
	// Partial marks a round from a node that is cut off; see peersample.Request.
	Partial bool
	// Refusal is the sampler's refusal, or why the daemon could not be asked.
	// Such a round has no peers, and so no votes.
	Refusal error
}

// Peer is a sampled peer, and its connection.
type Peer struct {
	Sample peersample.Peer
	// ID is empty if the peer publishes no host.
	ID peer.ID
	// Err says why the peer was not connected when the round was due, or is nil.
	Err error
	// Conn leads to the verified address, if Err is nil. The host's other connections to the ID
	// may pass through a liar.
	Conn network.Conn

	link *link
}

// Rounds yields each round when it is due. Polls outlast the interval, so run each
// in a goroutine. A daemon that stops or stalls gives refusals until it is back. An error
// ends the sequence, as when ctx ends or the poller is closed.
func (p *Poller) Rounds(ctx context.Context) iter.Seq2[Round, error] {
	return func(yield func(Round, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(p.open, func() { cancel(peersample.ErrClosed) })()
		for {
			for event, err := range p.whenDue(ctx) {
				if ctx.Err() != nil || errors.Is(err, peersample.ErrClosed) || errors.Is(err, peersample.ErrInvalidRequest) {
					yield(Round{}, cmp.Or(context.Cause(ctx), err))
					return
				}
				round := Round{Number: event.Number, DueAt: event.DueAt, TooSoon: event.TooSoon, Partial: event.Partial, Refusal: cmp.Or(err, event.Refusal)}
				round.Peers = p.pool.lookUp(event.Peers)
				if !yield(round, nil) {
					return
				}
			}
			select {
			case <-time.After(peersample.DefaultInterval):
			case <-ctx.Done():
			}
		}
	}
}

// maxSilence is how late a round may be before the sampler counts as stalled.
const maxSilence = 2 * time.Second

var errStalled = errors.New("the sampler has stalled: it sends neither rounds nor refusals")

// whenDue is one stream of rounds, which also ends if the sampler falls silent. A daemon that
// is paused keeps its connections open.
func (p *Poller) whenDue(ctx context.Context) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		limit := p.options.Stream.Ahead + cmp.Or(p.options.Stream.Interval, peersample.DefaultInterval) + maxSilence
		silence := time.AfterFunc(limit, func() { cancel(errStalled) })
		defer silence.Stop()
		for event, err := range peersample.WhenDue(ctx, p.sampler, p.options.Stream, p.pool.expect) {
			silence.Stop() // the caller's time is not the sampler's
			if err != nil && errors.Is(context.Cause(ctx), errStalled) {
				err = errStalled
			}
			if !yield(event, err) {
				return
			}
			silence.Reset(limit)
		}
	}
}
