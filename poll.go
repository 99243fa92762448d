package peersample

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The limits of a poll.
const (
	// MaxPollBytes is the longest query, and the longest reply. Each fits one datagram.
	MaxPollBytes = wire.MaxPollData
	// DefaultPollTimeout is 700 ms. That has room to ask a peer twice if it replies in half of it, as one on the far side of the world does
	// whose application is quick. A lost packet or a restart then costs no vote, unless either end stalls, sheds queries, or suspects that its
	// link is full. A new mapping in a router costs one poll its far peers.
	DefaultPollTimeout = fresh.DefaultPollTimeout
	// MinPollTimeout and MaxPollTimeout bound PollRequest.Timeout. A peer stays verified
	// for the longest timeout.
	MinPollTimeout = time.Millisecond
	MaxPollTimeout = poll.MaxTimeout
)

// Why a peer has given no vote.
var (
	// ErrNoReply: nothing came in time. The peer may be gone or slow, or may not use polls.
	ErrNoReply = poll.ErrNoReply
	// ErrDeclined: the peer has said that its application has no reply.
	ErrDeclined = poll.ErrDeclined
	// ErrBadReply: only replies with a wrong seal or signature came.
	ErrBadReply = poll.ErrBadReply
	// ErrNotAwaited: the poll's quorum was reached, or out of reach, before the vote came.
	ErrNotAwaited = poll.ErrNotAwaited
)

// ErrTooManyPolls refuses a poll while the rounds of a node's open polls have 8,192 peers together.
// A query that is given up keeps its place for a round trip. A daemon shares the places among processes.
var ErrTooManyPolls = poll.ErrBusy

// ErrOverloaded refuses a poll at once, while the node or many of its peers are short of CPU. Its clients then share
// a lower rate of polls evenly, so that those which are made still get their votes. Ask again at your next interval.
var ErrOverloaded = poll.ErrOverloaded

// PollCounters count the node's own polls (Polls, OverloadedPolls, Votes, MissingVotes, UnawaitedVotes, RepeatedQueries,
// BadReplies), others' queries (Replies, ShedQueries, UnprovenQueries), and the packets of
// both (Dropped, ReceivedBytes, SentBytes).
type PollCounters = poll.Counters

// PollDurations is a histogram of how long the node's polls were open: their Count, their Sum,
// and from Buckets() how many took at most so many seconds.
type PollDurations = poll.Durations

// Voter is what a consensus protocol needs. A *Node is one, and so are its Clients and the client of a daemon.
type Voter interface {
	QuerySource
	// Poll asks the peers of one round.
	Poll(ctx context.Context, request PollRequest) (PollResult, error)
	// Polls makes a poll at once and then at each interval.
	Polls(ctx context.Context, schedule PollSchedule) iter.Seq2[PollEvent, error]
	// SetReply sets what the node answers to all queries, for a time.
	SetReply(ctx context.Context, reply []byte, expiry time.Duration) error
}

var (
	_ Voter = (*Node)(nil)
	_ Voter = (*Client)(nil)
)

// VoteStreamer is a [Voter] for engines that count votes as they come. A *Node is one, and so are its Clients and the client of a daemon.
type VoteStreamer interface {
	Voter
	// Votes makes one poll, and yields its peers, each vote, and its result.
	Votes(ctx context.Context, request PollRequest) iter.Seq2[PollEvent, error]
}

var (
	_ VoteStreamer = (*Node)(nil)
	_ VoteStreamer = (*Client)(nil)
)

// PollRequest asks for a round, and for a vote from each of its peers.
type PollRequest struct {
	Request
	// Query is the question: up to MaxPollBytes, which only applications read.
	Query []byte
	// Timeout is how long to wait for replies. A node that is late in sending its queries waits as much longer. The default is DefaultPollTimeout.
	Timeout time.Duration
	// Quorum, unless zero, ends the poll as soon as so many votes have equal replies, or no longer can. It must be over
	// half of Count, so ending early never changes whether it is met. A peer that the round repeats counts in each of its places.
	Quorum int
}

// Validate reports why no node would serve the request.
func (r PollRequest) Validate() error {
	if r.Timeout != 0 && (r.Timeout < MinPollTimeout || r.Timeout > MaxPollTimeout) {
		return fmt.Errorf("%w: timeout is %v, and must be from %v to %v", ErrInvalidRequest, r.Timeout, MinPollTimeout, MaxPollTimeout)
	}
	return cmp.Or(checkPollSize("query", r.Query), r.Request.Validate(), r.checkQuorum())
}

func (r PollRequest) checkQuorum() error {
	if least := r.Count/2 + 1; r.Quorum != 0 && (r.Quorum < least || r.Quorum > r.Count) {
		return fmt.Errorf("%w: quorum is %d, and must be from %d to %d, which is over half of the count", ErrInvalidRequest, r.Quorum, least, r.Count)
	}
	return nil
}

func checkPollSize(what string, data []byte) error {
	if len(data) > MaxPollBytes {
		return fmt.Errorf("%w: the %s has %d bytes, and the limit is %d", ErrInvalidRequest, what, len(data), MaxPollBytes)
	}
	return nil
}

// Vote is what one peer of a round has replied.
type Vote struct {
	Peer Peer
	// Reply is what the owner of the peer's ID has replied to this very query, unless Err is set.
	// The node has checked that, but has no proof that would convince anyone else.
	Reply []byte
	// Err is ErrNoReply, ErrDeclined, ErrBadReply or ErrNotAwaited if the vote is missing.
	Err error
}

// PollResult is the answer to a PollRequest.
type PollResult struct {
	// Query and Quorum are those of the request. With a quorum, the replies are the
	// quickest and no fair sample: only what Agreed returns is the same as if the poll had waited.
	Query  []byte
	Quorum int
	// Votes has one for each peer of the round, in its order, missing votes included.
	// A peer that the round repeats is asked once, and its vote stands in each of its places.
	Votes []Vote
	// Distinct, TooSoon, Reach and Partial are those of the [Round].
	Distinct int
	TooSoon  int
	Reach    float64
	Partial  bool
	// AskedAt is when the round was drawn and its peers were asked.
	AskedAt time.Time
}

// Agreed returns the reply that has reached the poll's quorum, if one has.
func (r PollResult) Agreed() (reply []byte, ok bool) {
	if r.Quorum == 0 {
		return nil, false
	}
	var tally poll.Tally
	for i := range r.Votes {
		if vote := &r.Votes[i]; vote.Err == nil {
			tally.Add(vote.Reply, 1)
		}
	}
	if tally.Votes < r.Quorum {
		return nil, false
	}
	return tally.Leader, true
}

// Expired reports whether the peer of any vote has.
func (r PollResult) Expired(now time.Time) bool {
	return slices.ContainsFunc(r.Votes, func(v Vote) bool { return v.Peer.Expired(now) })
}

// Round returns the round that was asked.
func (r PollResult) Round() Round {
	peers := make([]Peer, len(r.Votes))
	for i := range r.Votes {
		peers[i] = r.Votes[i].Peer
	}
	return Round{Peers: peers, Distinct: r.Distinct, TooSoon: r.TooSoon, Reach: r.Reach, Partial: r.Partial, DrawnAt: r.AskedAt}
}

// Poll draws a round and puts the query to its peers. It returns as soon as all have replied or
// the request's Quorum is decided, or at the timeout. It is refused when Sample would be, and with ErrExpired if the process
// stands still until a second after the timeout. Its rounds are independent of each other, whatever Sample and Polls
// are asked. All its callers count as one user of the node: give any other a [Client].
// To limit the wait, set the request's Timeout: a call that ctx ends gives no votes, and costs the node more draws.
//
// Compare a tally with the size of the round, never with the number of replies:
// attackers always reply, so they gain from every honest vote that is left out.
func (n *Node) Poll(ctx context.Context, request PollRequest) (PollResult, error) {
	return n.own.Poll(ctx, request)
}

// Poll is [Node.Poll] for this client.
func (c *Client) Poll(ctx context.Context, request PollRequest) (PollResult, error) {
	return c.pollNow(ctx, request, nil)
}

// Votes is [Node.Poll] for a caller that counts for itself. The first event has the round, in Asked. Then each
// vote comes in Arrived, once for each place that its peer has. So does a missing one, as soon as it is known to be,
// unless that is for ErrNotAwaited. The last event is the result. Any error of Poll's ends the sequence in its place.
//
// To stop by a rule of your own, leave the loop or cancel ctx. That costs nothing once you have had a vote, so if you
// drop the poll undecided, say so in the next request's Missed. Attackers' votes come first: stop only on a count
// that the others cannot overturn, and use the outcomes of polls that overlap in the order of their starts.
//
// Votes and Poll are one user of the node.
func (n *Node) Votes(ctx context.Context, request PollRequest) iter.Seq2[PollEvent, error] {
	return n.own.Votes(ctx, request)
}

// Votes is [Node.Votes] for this client.
func (c *Client) Votes(ctx context.Context, request PollRequest) iter.Seq2[PollEvent, error] {
	return func(yield func(PollEvent, error) bool) {
		result, err := c.pollNow(ctx, request, func(event PollEvent) bool { return yield(event, nil) })
		if !errors.Is(err, errStopped) {
			yield(PollEvent{PollResult: result}, err)
		}
	}
}

// errStopped says that the reader of Votes has left its loop.
var errStopped = errors.New("stopped")

// pollNow makes one poll. Unless show is nil, it gets the round and each vote, until it returns false.
func (c *Client) pollNow(ctx context.Context, request PollRequest, show func(PollEvent) bool) (result PollResult, err error) {
	if err := cmp.Or(request.Validate(), ctx.Err(), c.node.driver.AwaitVerdict(ctx)); err != nil {
		return PollResult{}, err
	}
	n, changed, eager := c.node, clock.NewSignal(), show != nil
	sign, began := n.driver.LastSign(), n.driver.Now()
	p, err := c.startPoll(c.caller(&c.polls), c.node.config.WallClock(), nil, request, poll.Request{Eager: eager, Urgent: eager || request.Quorum > 0, Changed: changed.Raise})
	if err != nil {
		return PollResult{}, err
	}
	voted := false
	defer func() {
		p.end(err == nil || voted && (errors.Is(err, errStopped) || errors.Is(err, context.Canceled)))
		if err == nil {
			result = p.result
		}
	}()
	// handOver is the one check that everything passes on its way to the caller.
	handOver := func(event PollEvent) error {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case n.driver.Now() > fresh.PollEnd(began, request.Timeout) || n.driver.LastSign() != sign || event.Expired(n.config.WallClock()):
			return ErrExpired
		}
		if voted = voted || event.Arrived != nil; event.Votes == nil && !show(event) {
			return errStopped
		}
		return nil
	}

	if eager {
		err = handOver(PollEvent{Asked: new(p.result.Round())})
	}
	var arrived []Vote
	for err == nil {
		switch {
		case len(arrived) > 0:
			err, arrived = handOver(PollEvent{Arrived: &arrived[0]}), arrived[1:]
		case p.done:
			if err = handOver(PollEvent{PollResult: p.result}); err == nil {
				return p.result, nil
			}
		default:
			err = n.driver.Await(ctx, changed)
			p.collect(func(vote Vote) {
				if eager && !errors.Is(vote.Err, ErrNotAwaited) {
					arrived = append(arrived, vote)
				}
			})
		}
	}
	return PollResult{}, err
}

// openPoll is a poll with as much of its result as has been collected.
type openPoll struct {
	running *driver.Poll
	result  PollResult
	done    bool
}

// startPoll completes asked, which says how the caller is to hear of the poll. Wall has just been read, and dates it.
// The result overwrites buffer, if that has the capacity.
func (c *Client) startPoll(user *driver.User, wall time.Time, buffer []Vote, request PollRequest, asked poll.Request) (*openPoll, error) {
	asked.Query, asked.Quorum = bytes.Clone(request.Query), request.Quorum
	asked.Timeout = cmp.Or(request.Timeout, DefaultPollTimeout)
	asked.Owner.Client = c
	n, p := c.node, new(openPoll)
	var err error
	p.running, err = n.driver.StartPoll(request.by(user), asked, func(dealt core.Round, now core.Instant) {
		p.result = PollResult{
			Query: asked.Query, Quorum: asked.Quorum, Votes: slices.Grow(buffer[:0], len(dealt.Peers))[:len(dealt.Peers)],
			Distinct: dealt.Distinct, TooSoon: dealt.TooSoon, Reach: dealt.Reach, Partial: dealt.Partial, AskedAt: wall,
		}
		for i, peer := range dealt.Peers {
			p.result.Votes[i] = Vote{Peer: n.describe(peer, wall, now, 0)}
		}
	})
	return p, err
}

// end cancels the poll unless it is done. Used says whether its caller has had an outcome to act on,
// however many votes were in by then. If not, the round is missed.
func (p *openPoll) end(used bool) { p.running.End(used) }

// collect fills in the votes that have been settled since the last call, and passes each to arrived, unless that is nil.
func (p *openPoll) collect(arrived func(Vote)) {
	votes := p.result.Votes
	p.done = p.running.Collect(func(position int, reply []byte, err error) {
		// A large round repeats its peers in order.
		for i := position; i < len(votes); i += p.result.Distinct {
			votes[i].Reply, votes[i].Err = reply, err
			if arrived != nil {
				arrived(votes[i])
			}
		}
	})
}
