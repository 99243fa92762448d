// Package poll puts a small question to verified peers, and answers theirs, in one
// round trip. It is a layer on top of the sampler, and has no say in who is drawn.
//
// An attacker wants a vote counted that its peer did not give, honest votes lost, or
// the node to send much to a third party. So a reply counts only if the owner
// of the key that the sampler verified has sealed it, for the query and its secret nonce. And a
// query is looked at, cheapest check first, only if its cookie proves its source and
// that source is within its quota.
//
// A Core reads no clock, does no I/O, and is not safe for concurrent use.
package poll

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// MaxTimeout is the longest that a poll waits. A peer that has just been dealt
	// stays verified for so long.
	MaxTimeout = 3 * time.Second
	// GatherTime is how long the packets of polls may wait to be read. Waking for each would
	// cost half as much again as all other work together. Eight of them fit in the usual time between polls.
	GatherTime = 31 * time.Millisecond
	// UrgentGatherTime takes its place while a caller waits to act on the deciding vote. The node then
	// also answers sooner, which is when it matters: a network's nodes vote on a block at the same time.
	UrgentGatherTime = 4 * time.Millisecond
	// Never is what Advance returns when nothing is due.
	Never = time.Duration(math.MaxInt64)
)

// Source is what the sampler knows of the sender of a query.
type Source struct {
	// Admitted says that the node may write to that address, and Proven that the
	// cookie shows that the sender receives packets there.
	Admitted, Proven bool
	// Misaddressed says that the query's target is known to be another's address.
	Misaddressed bool
	// Cookie is the one to give a sender that is not proven.
	Cookie uint64
	Prefix prefix.Key
}

// Sampler is what polls borrow from the node's sampler.
type Sampler interface {
	// Vet judges a query that came from one address and arrived at a local one.
	Vet(from, local prefix.Host, query *wire.PollPacket) Source
	// KeepCookie replaces the cookie that later rounds have for a peer.
	KeepCookie(peer prefix.Host, cookie uint64)
}

// Outbox takes the packets that a core sends.
type Outbox interface {
	// Send must copy the packet. From is the local address that was contacted, or zero.
	Send(from, to prefix.Host, packet []byte)
}

// Config is who the node is, and what its core is connected to.
type Config struct {
	Network string
	Sealer  *seal.Responder
	// Random gives the nonces and shares, and must be secret.
	Random  *rand.Rand
	Sampler Sampler
	Outbox  Outbox
	// Witnesses picks so many of the peers that the sampler has lately drawn, or none if there are too few.
	// They gauge the uplink, and set the quotas.
	Witnesses func(count int) []prefix.Host
	// Ping sends one through the Outbox, and calls answered with its round trip. It waits for a few seconds, or for patience if that is longer.
	Ping func(now time.Duration, to prefix.Host, patience time.Duration, answered func(took time.Duration))
	// Sent returns what the sampler has sent so far, pings included. Without it the node never holds back for its uplink.
	Sent func() (packets, bytes uint64)
}

// Counters count events since the first use of polls.
type Counters struct {
	Polls           uint64 `json:"polls" help:"The node's own polls."`
	OverloadedPolls uint64 `json:"poll_overloaded" help:"Polls refused because the node or its peers were short of CPU."`
	Votes           uint64 `json:"poll_votes" help:"Peers that replied to the node's polls."`
	MissingVotes    uint64 `json:"poll_missing_votes" help:"Peers that declined the node's polls, or gave no valid reply in time."`
	UnawaitedVotes  uint64 `json:"poll_unawaited_votes" help:"Votes that were still to come when a poll was decided or given up."`
	RepeatedQueries uint64 `json:"poll_repeated_queries" help:"Queries sent again, after silence or with a new cookie."`
	BadReplies      uint64 `json:"poll_bad_replies" help:"Replies with a wrong seal or signature."`
	Replies         uint64 `json:"poll_replies" help:"Replies made for other nodes."`
	ShedQueries     uint64 `json:"poll_shed_queries" help:"Queries left unanswered because of a flood, a slow application, a lack of CPU or a full uplink."`
	UnprovenQueries uint64 `json:"poll_unproven_queries" help:"Queries without a valid cookie, which were given one."`
	Dropped         uint64 `json:"poll_dropped_packets" help:"Packets of polls that were malformed, misaddressed, late or not asked for."`
	ReceivedBytes   uint64 `json:"poll_received_bytes" help:"UDP payload of polls received."`
	SentBytes       uint64 `json:"poll_sent_bytes" help:"UDP payload of polls sent."`
}

// Core is a node's end of all polls: its own, and those of others. Its large tables lie apart, so that a step finds the rest in one page.
type Core struct {
	Counters  Counters
	Durations Durations

	config  Config
	network *wire.Network

	caller
	responder
	steps  lateness
	ration ration
	strain strain

	// Scratch space.
	incoming wire.PollPacket
	buffer   []byte
}

// New returns a core with no open poll and no reply to give.
func New(config Config, now time.Duration) *Core {
	random := config.Random
	hash := keyed.New(random)
	c := &Core{
		config:  config,
		network: wire.NewNetwork(config.Network),
		steps:   newLateness(now),
		ration:  newRation(now),
		strain:  newStrain(now),
		caller:  caller{asked: new(unsettled)},
		responder: responder{
			quota: newQuota(now, hash), uplink: newUplink(now, hash), repeats: repeats{hash: keyed.New(random), cells: new([repeatCells]sighting)},
			application: newApplication(now, random.Uint64()), standingUntil: now,
		},
	}
	c.opener = seal.NewCaller(c.network)
	return c
}

// Late reports whether the last step was.
func (c *Core) Late() bool { return c.steps.late }

// Receive handles a packet that arrived at the local address. Call Advance after a batch of them.
func (c *Core) Receive(now time.Duration, from, local prefix.Host, packet []byte) {
	c.steps.noteReading(now)
	c.Counters.ReceivedBytes += uint64(len(packet))
	p := &c.incoming
	err := c.network.ParsePoll(packet, p)
	switch {
	case err != nil:
		c.Counters.Dropped++
	case p.Kind.IsQuery():
		c.onQuery(now, from, local, p)
	default:
		c.onResponse(now, from, p)
	}
}

func (c *Core) send(local, to prefix.Host, p *wire.PollPacket) {
	c.buffer = c.network.AppendPoll(c.buffer[:0], p)
	c.Counters.SentBytes += uint64(len(c.buffer))
	c.uplink.noteSent(len(c.buffer), p.Kind.IsVote())
	if !p.Kind.IsVote() || c.spares(to, p.Nonce) || !c.uplink.gathering.gather(local, to, c.buffer) {
		c.config.Outbox.Send(local, to, c.buffer)
	}
}
