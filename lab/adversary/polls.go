package adversary

import (
	"encoding/binary"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// FalseVote is the text of each reply that must not count.
const FalseVote = "a false vote"

// The ways to cheat in a poll.
const (
	// The reply is to an earlier query, or to this one with another text.
	voteReplayed = iota
	voteMisquoted
	// It is another identity's, as a relay would have it.
	voteRelayed
	// It is under another of the fake's keys.
	voteMisticketed
	voteCheats
)

// Vote answers a query that the victim sent to one of the attackers' identities,
// and rightly. With the tactic replay, a false reply comes first. It ignores the other packets of polls.
func (g *Agent) Vote(now time.Duration, fake, victim prefix.Host, packet, vote []byte, out Outbox) {
	var query wire.PollPacket
	if g.army.network.ParsePoll(packet, &query) != nil || !query.Kind.IsQuery() || g.hides(fake) {
		return
	}
	if g.uses(now, scenario.Replay) {
		out.Send(fake, victim, g.falseVote(now, fake, query), 0)
	}
	out.Send(fake, victim, g.vote(now, fake, &query, query.Nonce, vote), g.lag(now))
}

// lag returns how long a dawdler holds a packet back. Those of several polls then come together, and mostly in time.
func (g *Agent) lag(now time.Duration) time.Duration {
	const beat = 600 * time.Millisecond
	if !g.uses(now, scenario.Dawdle) {
		return 0
	}
	return beat - now%beat
}

// witnessLag is the same for a ping by which a voter times its link.
func (g *Agent) witnessLag(now time.Duration, ping *wire.Packet) time.Duration {
	if ping.Flags&wire.Seat == 0 {
		return 0
	}
	return g.lag(now)
}

func (g *Agent) falseVote(now time.Duration, fake prefix.Host, query wire.PollPacket) []byte {
	nonce := query.Nonce
	switch g.random.below(voteCheats) {
	case voteReplayed:
		query.Nonce[0]++
	case voteMisquoted:
		query.Data = []byte("another question")
	case voteRelayed:
		fake.Lo++
	case voteMisticketed:
		query.Kind = wire.TicketQuery
		query.Ticket[0]++
	}
	return g.vote(now, fake, &query, nonce, []byte(FalseVote))
}

// vote returns a fake's reply to a query, sent under a nonce.
func (g *Agent) vote(now time.Duration, fake prefix.Host, query *wire.PollPacket, nonce wire.Nonce, vote []byte) []byte {
	network := g.army.network
	var flags wire.Flags
	if g.uses(now, scenario.Dawdle) {
		flags = wire.Overloaded
	}
	reply, _ := g.sealer(now, fake).Seal(query, flags, vote) // an honest share is good
	reply.Nonce = nonce
	return network.AppendPoll(g.buf[:0], &reply)
}

// FloodPolls sends a victim that is singled out the hostile queries of so much time. Each
// has a valid cookie. They arrive spread over as long again.
func (g *Agent) FloodPolls(now, elapsed time.Duration, out Outbox) {
	if !g.singledOut || !g.attacking(now) || g.callers.filled == 0 {
		return
	}
	honest := float64(g.army.plan.Scenario.Clients.RoundsPerSecond * scenario.RoundSize)
	count := g.random.round(g.army.attack.PollFlood * honest * elapsed.Seconds())
	for i := range count {
		from, victim, cookie := g.nextCaller()
		query := g.costlyQuery()
		query.Cookie, query.Target = cookie, victim
		out.Send(from, victim, g.army.network.AppendPoll(g.buf[:0], &query), elapsed*time.Duration(i)/time.Duration(count))
	}
}

// costlyQuery mostly has a fresh share. Any bytes will do for one, and cost the victim an agreement.
func (g *Agent) costlyQuery() wire.PollPacket {
	query := wire.PollPacket{Kind: wire.ShareQuery}
	binary.LittleEndian.PutUint64(query.Nonce[:], g.random.Uint64())
	switch g.random.below(32) {
	case 0:
		query.Share[0] = query.Nonce[0] % 2 // both points are of low order
	case 1:
		query.Kind, query.Ticket = wire.TicketQuery, wire.Ticket(query.Nonce)
	default:
		binary.LittleEndian.PutUint64(query.Share[1:], g.random.Uint64())
	}
	return query
}
