package poll

import (
	"errors"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// maxPlaces bounds the rounds of all open polls. It is
	// enough for rounds of 20 at the shortest interval and the longest timeout.
	maxPlaces = 8192
	// maxRetries is how many new cookies a peer may hand out for one query: one for
	// its restart, and one for a new mapping in the caller's router.
	maxRetries = 2
	// maxBadReplies bounds the replies that are checked in vain for one query. Only
	// the peer, or someone who sees its packets, knows the nonce that such a reply needs.
	maxBadReplies = 4
)

// ErrBusy is returned by Start while too many polls are open.
var ErrBusy = errors.New("too_many_polls: the rounds of all open polls may have 8,192 peers together, and fewer if polls end before their replies can come")

// Why a peer has given no vote.
var (
	ErrNoReply    = errors.New("no_reply")
	ErrDeclined   = errors.New("declined")
	ErrBadReply   = errors.New("bad_reply")
	ErrNotAwaited = errors.New("not_awaited")
)

// Peer is one that the sampler has just dealt.
type Peer struct {
	Host prefix.Host
	Key  sign.Key
	// Cookie proves the node's address to the peer.
	Cookie uint64
	// If Session has zeros, the poll agrees one and leaves it there.
	Session *seal.Session
}

// Request describes a poll.
type Request struct {
	// Peers are the distinct ones of a round with so many Places. Start copies them.
	Peers  []Peer
	Places int
	// Query has up to wire.MaxPollData bytes, and must not change.
	Query   []byte
	Timeout time.Duration
	Owner   Owner
	// Quorum ends the poll once so many places have equal replies, or no longer can. It is zero, or over half of Places.
	Quorum int
	// Urgent has the node read its packets every UrgentGatherTime while the poll is open.
	Urgent bool
	// Eager has Changed called for each vote.
	Eager bool
	// Changed is called when the poll is done or, if it is eager, has settled more
	// ballots. It must not call the core.
	Changed func()
}

// Poll is a question to several peers.
type Poll struct {
	// Ballots has one for each peer, in order.
	Ballots []Ballot
	// Settled has the positions of the ballots whose outcome is final, as they became so.
	Settled []int

	request Request
	cohort  *cohort
	// began is when the peers were first asked.
	began     time.Duration
	departure departure
	// due is when the silent peers are next thought of, or else given up, and repeats how often they have been asked again.
	due     time.Duration
	repeats int
	// share is for the peers that have no session yet. It is zero until one needs it, and once the poll has ended.
	share seal.Share
	// reported is the length of Settled at the last call of Changed.
	reported int
	// replies is room for those that are still to come.
	replies []byte
	// counted is how many places the settled ballots have. With a quorum, tally has their replies.
	counted int
	tally   Tally
}

// Done reports whether every ballot is settled.
func (p *Poll) Done() bool { return len(p.Settled) == len(p.Ballots) }

// keep copies a reply. A poll's replies are mostly alike, so the first makes room for many.
func (p *Poll) keep(reply []byte) []byte {
	if p.replies == nil || len(p.replies) < len(reply) {
		p.replies = make([]byte, max(len(reply), min(len(reply)*(len(p.Ballots)-len(p.Settled)), wire.MaxPollData)))
	}
	kept := p.replies[:len(reply):len(reply)]
	p.replies = p.replies[copy(kept, reply):]
	return kept
}

// Ballot is one peer's part in a poll.
type Ballot struct {
	// Once the ballot is settled, Reply is the peer's vote unless Err is set.
	Reply []byte
	Err   error

	poll     *Poll
	position int
	peer     Peer
	kind     wire.Kind
	nonce    wire.Nonce
	// next follows it in a chain of the unsettled.
	next *Ballot
	// session opens the reply, once agreed is set.
	session             seal.Session
	agreed, settled     bool
	retries, badReplies int
}

// caller holds the node's own polls.
type caller struct {
	// open has those that are not done.
	open []*Poll
	// asked has the ballots that are not settled.
	asked *unsettled
	// spare has the room of a poll that has been released.
	spare []Ballot
	// places counts those of the open polls and of the lapses, which are the soonest first.
	places   int
	lapses   []lapse
	tail     tail
	burstCut bool
	opener   *seal.Caller
}

// HasRoom returns ErrBusy or ErrOverloaded unless the poll could start. It need not have its peers yet.
func (c *Core) HasRoom(now time.Duration, r Request) error {
	if !c.fits(now, r.Places) {
		c.strain.openPolls = now + bottleneckTime
		return ErrBusy
	}
	return c.withinRation(now, r.Owner)
}

// Start sends a poll's queries. Call Advance next.
func (c *Core) Start(now time.Duration, request Request) (*Poll, error) {
	if err := c.HasRoom(now, request); err != nil {
		return nil, err
	}
	count := len(request.Peers)
	p := &Poll{Ballots: slices.Grow(c.spare, count)[:count], Settled: make([]int, 0, count), request: request, began: now, due: now + request.patience()}
	p.request.Peers, c.spare = nil, nil
	for i, peer := range request.Peers {
		b := &p.Ballots[i]
		*b = Ballot{poll: p, position: i, peer: peer}
		c.prepare(b)
		c.asked.add(b)
		c.ask(b)
	}
	c.open = append(c.open, p)
	c.places += request.Places
	c.spendRation(now, p)
	c.Counters.Polls++
	return p, nil
}

// Cancel forgets a poll. One that is done has been forgotten already, whether or not anyone has read it.
func (c *Core) Cancel(now time.Duration, p *Poll) {
	at := slices.Index(c.open, p)
	if at < 0 {
		return
	}
	c.open = slices.Delete(c.open, at, at+1)
	c.endEarly(now, p)
	for i := range p.Ballots {
		c.asked.remove(&p.Ballots[i])
	}
}

// Release lets the next poll have the room of one that is done or cancelled, whose ballots are then gone.
func (c *Core) Release(p *Poll) { c.spare, p.Ballots = p.Ballots[:0], nil }

// Awaited appends the peers whose votes must get past a full socket: up to so many distinct ones, from the oldest polls first.
func (c *Core) Awaited(hosts []prefix.Host, most int) []prefix.Host {
	named := map[prefix.Host]bool{}
	for _, p := range c.open {
		for i := range p.Ballots {
			if b := &p.Ballots[i]; !b.settled && len(named) < most && !named[b.peer.Host] {
				hosts, named[b.peer.Host] = append(hosts, b.peer.Host), true
			}
		}
	}
	return hosts
}

func (c *Core) ask(b *Ballot) { c.send(prefix.Host{}, b.peer.Host, new(b.query())) }

// onResponse handles a vote or a Retry. One that fits no open ballot changes nothing. When it is
// read does not matter: it may have waited in the socket while the node stood still.
func (c *Core) onResponse(now time.Duration, from prefix.Host, p *wire.PollPacket) {
	c.tail.hear(p.Nonce)
	b := c.asked.find(p.Nonce)
	switch {
	case b == nil || from != b.peer.Host:
		c.Counters.Dropped++
	case p.Kind.IsVote():
		c.onVote(b, p)
	case b.retries < maxRetries:
		b.retries++
		b.peer.Cookie = p.Cookie
		c.config.Sampler.KeepCookie(from, p.Cookie)
		c.Counters.RepeatedQueries++
		c.ask(b)
	default:
		c.Counters.Dropped++
	}
}

// onVote settles a ballot with its first valid reply.
func (c *Core) onVote(b *Ballot, reply *wire.PollPacket) {
	flags, data, valid := c.check(b, reply)
	if !valid {
		c.noteBadReply(b)
		return
	}
	c.ration.hear(b.peer.Host, flags&wire.Overloaded != 0)
	if flags&wire.Declined != 0 {
		c.settle(b, nil, ErrDeclined)
	} else {
		c.settle(b, b.poll.keep(data), nil)
	}
}

// noteBadReply leaves the ballot open, since the real peer may still reply.
func (c *Core) noteBadReply(b *Ballot) {
	c.Counters.BadReplies++
	b.badReplies++
	if b.badReplies == maxBadReplies {
		c.settle(b, nil, ErrBadReply)
	}
}

func (c *Core) settle(b *Ballot, reply []byte, err error) {
	b.Reply, b.Err, b.settled = reply, err, true
	b.poll.Settled = append(b.poll.Settled, b.position)
	c.asked.remove(b)
	b.poll.count(b)
	if errors.Is(err, ErrNotAwaited) {
		return
	}
	if c.weigh(b, err == nil || errors.Is(err, ErrDeclined)); err == nil {
		c.Counters.Votes++
	} else {
		c.Counters.MissingVotes++
	}
}

// Advance does what is due, and returns when it is next needed.
func (c *Core) Advance(now time.Duration) (next time.Duration) {
	for _, p := range c.open {
		c.advancePoll(now, p)
	}
	c.burstCut = c.tail.lost(c.steps.readUntil(now))
	c.watchUplink(now)
	c.reviewRation(now)
	c.open = slices.DeleteFunc(c.open, (*Poll).Done)
	next = c.uplink.gathering.due()
	for _, p := range c.open {
		next = min(next, p.due)
		if p.request.Urgent {
			next = min(next, now+UrgentGatherTime)
		}
	}
	return next
}

func (c *Core) advancePoll(now time.Duration, p *Poll) {
	p.depart(now, queued)
	switch c.uplink.notePrompt(now, p); {
	case p.Done():
		c.endEarly(now, p)
	case p.decidable():
		c.endEarly(now, p)
		c.settleRest(p, ErrNotAwaited)
	case c.steps.readUntil(now) >= p.deadline():
		c.ended(now, p)
		c.settleRest(p, ErrNoReply)
	case now >= p.deadline():
		p.due = p.deadline() // the next step reads the last votes
	case now >= p.due:
		c.repeat(now, p)
	}
	if len(p.Settled) > p.reported && (p.request.Eager || p.Done()) {
		p.reported = len(p.Settled)
		p.request.Changed()
	}
}

func (p *Poll) deadline() time.Duration { return p.began + p.request.Timeout }

// endEarly follows a poll that has not lasted until its timeout.
func (c *Core) endEarly(now time.Duration, p *Poll) {
	c.ended(now, p)
	c.Counters.UnawaitedVotes += uint64(len(p.Ballots) - len(p.Settled))
}

// settleRest gives a reason to the ballots that are still open.
func (c *Core) settleRest(p *Poll, why error) {
	for i := range p.Ballots {
		b := &p.Ballots[i]
		switch {
		case b.settled:
		case b.badReplies > 0 && errors.Is(why, ErrNoReply):
			c.settle(b, nil, ErrBadReply)
		default:
			c.settle(b, nil, why)
		}
	}
}
