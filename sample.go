package peersample

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// Sampler is what an application needs. A *Node is one, and so is the client
// of a daemon, with the same errors.
type Sampler interface {
	// WaitReady returns once samples are served, or when ctx ends.
	WaitReady(ctx context.Context) error
	// Sample returns count peers, or refuses.
	Sample(count int) ([]Peer, error)
	// SampleRound is Sample with options and a fuller answer.
	SampleRound(request Request) (Round, error)
}

// The reasons for a refusal, to be tested with errors.Is. Each is temporary.
var (
	// ErrTooFewPeers: fewer than MinPeers prefixes are verified, or fewer than
	// Request.MinDistinct.
	ErrTooFewPeers = core.ErrTooFewPeers
	// ErrCatchingUp: the node does not yet know enough of the network to be fair.
	ErrCatchingUp = core.ErrCatchingUp
	// ErrCutOff: the node reaches too few of its usual or required prefixes.
	ErrCutOff = core.ErrCutOff
)

// ErrExpired refuses a round or a poll that has grown too old before it could be handed over.
// A pause of the process, or a date that is set forward, causes it now and then.
var ErrExpired = errors.New("expired: the round was too old when it arrived")

// Errors that trying again does not cure.
var (
	// ErrInvalidRequest is wrapped by the errors of Request.Validate.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrClosed is returned after Close.
	ErrClosed = driver.ErrClosed
)

// Refusal is the error of a refused round. Its Reason is ErrTooFewPeers,
// ErrCatchingUp or ErrCutOff, and its Have and Need count prefixes.
type Refusal = core.Refusal

// Request asks for a round.
type Request struct {
	// Count is the number of peers, from 1 to MaxCount.
	Count int
	// AllowPartial accepts samples from a node that is cut off. They are
	// verified, but attackers may hold more than their share.
	AllowPartial bool
	// MinDistinct refuses, with ErrTooFewPeers, a round that would have fewer
	// distinct prefixes. Set it to Count to forbid repeats, though one ID may hold two prefixes.
	MinDistinct int
	// Pace is how many samples a second the caller takes, rounded up. Zero stands for 80. A slower caller should state it: under
	// its floor a node then refuses, with ErrCutOff, if so few samples could pass 15% by chance. The pace of a
	// stream or a schedule is its Count in each Interval, unless this is less.
	Pace int
	// Missed is how many rounds of the same method the caller has dropped unused, since it last said so.
	// Its later rounds are independent only if the node knows. A stream or a schedule counts it once, as it
	// starts. Leave out polls that a context has ended, and whatever a schedule, [WhenDue] or a daemon's client drops.
	Missed int
	// Open is how many earlier rounds of the same method the caller holds or awaits, and may yet drop. Peers rest as if those will
	// be dropped, so that this round stays independent if they are. In a stream or a schedule it holds for every round.
	// Leave out polls that are under way, and whatever [WhenDue] or a daemon's client holds.
	Open int
}

// Validate reports why no node would serve the request.
func (r Request) Validate() error {
	if r.Count < 1 || r.Count > MaxCount {
		return fmt.Errorf("%w: count is %d, and must be from 1 to %d", ErrInvalidRequest, r.Count, MaxCount)
	}
	if r.MinDistinct < 0 || r.MinDistinct > r.Count {
		return fmt.Errorf("%w: minDistinct is %d, and must be from 0 to the count, %d", ErrInvalidRequest, r.MinDistinct, r.Count)
	}
	if min(r.Pace, r.Missed, r.Open) < 0 {
		return fmt.Errorf("%w: pace is %d, missed is %d and open is %d, and none may be negative", ErrInvalidRequest, r.Pace, r.Missed, r.Open)
	}
	return nil
}

// Round is the answer to a Request.
type Round struct {
	// Peers belongs to the caller. No prefix comes twice until all that the node
	// holds verified have come once.
	Peers []Peer
	// Distinct is the number of different prefixes in Peers.
	Distinct int
	// TooSoon is how many of those may repeat the caller's last 19 rounds other than by chance.
	// It is zero unless demand has just jumped or is beyond what the node draws.
	TooSoon int
	// Reach is the live prefixes that the node reaches, as a share of 1.25 times the floor,
	// or of its usual ones if they are more and no fresh confirmation sets them aside.
	Reach float64
	// Partial says that the node is cut off; see Request.AllowPartial.
	Partial bool
	// DrawnAt is when the round was drawn. Its peers' Age is as of then.
	DrawnAt time.Time
	// DueAt is when a round of a stream is to be used. It is zero in other rounds.
	DueAt time.Time
}

// Expired reports whether any peer has. What is left of such a round is not a fair sample.
func (r Round) Expired(now time.Time) bool {
	return slices.ContainsFunc(r.Peers, func(p Peer) bool { return p.Expired(now) })
}

// Sample returns count verified peers, drawn fairly among prefixes. It never
// waits for the network: a node that cannot be fair refuses with ErrTooFewPeers,
// ErrCatchingUp or ErrCutOff.
func (n *Node) Sample(count int) ([]Peer, error) {
	round, err := n.SampleRound(Request{Count: count})
	return round.Peers, err
}

// SampleRound is Sample with options and a fuller answer.
func (n *Node) SampleRound(request Request) (Round, error) {
	return n.SampleInto(nil, request)
}

// SampleInto is SampleRound, but overwrites buffer if it has the capacity, and
// then allocates nothing. Pass the Peers of a round that is no longer needed.
func (n *Node) SampleInto(buffer []Peer, request Request) (Round, error) {
	return n.own.SampleInto(buffer, request)
}

// Sample is [Node.Sample] for this client.
func (c *Client) Sample(count int) ([]Peer, error) {
	round, err := c.SampleRound(Request{Count: count})
	return round.Peers, err
}

// SampleRound is [Node.SampleRound] for this client.
func (c *Client) SampleRound(request Request) (Round, error) { return c.SampleInto(nil, request) }

// SampleInto is [Node.SampleInto] for this client.
func (c *Client) SampleInto(buffer []Peer, request Request) (Round, error) {
	return c.node.deal(c.caller(&c.samples), buffer, request, 0)
}

// deal returns a round that is due at most ahead from now.
func (n *Node) deal(user *driver.User, buffer []Peer, request Request, ahead time.Duration) (Round, error) {
	if err := request.Validate(); err != nil {
		return Round{}, err
	}
	if cap(buffer) < request.Count {
		buffer = make([]Peer, request.Count)
	}
	peers := buffer[:request.Count]
	// The wall clock is read first, so that a pause can only shorten an expiry.
	wall := n.config.WallClock()
	var round Round
	err := n.driver.Deal(request.by(user), func(dealt core.Round, now core.Instant) {
		for i, p := range dealt.Peers[:dealt.Distinct] {
			peers[i] = n.describe(p, wall, now, ahead)
		}
		for filled := dealt.Distinct; filled < len(peers); {
			filled += copy(peers[filled:], peers[:filled]) // a large round repeats its peers in order
		}
		round = Round{Peers: peers, Distinct: dealt.Distinct, TooSoon: dealt.TooSoon, Reach: dealt.Reach, Partial: dealt.Partial, DrawnAt: wall}
	})
	return round, err
}

func (r Request) by(user *driver.User) driver.Request {
	return driver.Request{
		Request: core.Request{Count: r.Count, AllowPartial: r.AllowPartial, MinDistinct: r.MinDistinct, Pace: r.Pace},
		User:    user, Missed: r.Missed, Open: r.Open,
	}
}

// describe returns a peer that was dealt at now, which is wall on the wall clock, for a round that is due ahead of then.
func (n *Node) describe(p *core.Peer, wall time.Time, now core.Instant, ahead time.Duration) Peer {
	age := now - p.Challenged + n.driver.Uncounted(p.Challenged)
	return Peer{
		ID:          ID(p.Key),
		Addr:        p.Host.AddrPort(),
		Prefix:      Prefix{Range: n.rules.Range(p.Host), AS: p.AS},
		Age:         age,
		ExpiresAt:   wall.Add(core.Validity - age),
		KeepUntil:   wall.Add(max(0, p.Until-now) + ahead + fresh.VotingTime),
		ServicePort: p.ServicePort,
		ServiceKey:  ServiceKey{p.ServiceKey},
	}
}
