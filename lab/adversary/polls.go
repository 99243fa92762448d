package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// Vote answers a query that the victim sent to one of the attackers' identities, at once
// and rightly signed. It ignores the other packets of polls.
func (g *Agent) Vote(now time.Duration, fake, victim prefix.Host, packet, vote []byte, out Outbox) {
	network := g.army.network
	var query wire.PollPacket
	if wire.KindOf(packet) != wire.Query || network.ParsePoll(packet, &query) != nil || g.hides(fake) {
		return
	}
	reply := wire.PollPacket{Kind: wire.Reply, Nonce: query.Nonce, Data: vote}
	reply.Signature = g.signer(now, fake).Sign(network.AppendReplyTranscript(g.buf[:0], &query, &reply))
	out.Send(fake, victim, network.AppendPoll(g.buf[:0], &reply), 0)
}

// FloodPolls sends a victim that is singled out the hostile queries of so much time. Each
// has a valid cookie, and so asks for a signature. They arrive spread over as long again.
func (g *Agent) FloodPolls(now, elapsed time.Duration, out Outbox) {
	if !g.singledOut || !g.attacking(now) || g.callers.filled == 0 {
		return
	}
	honest := float64(g.army.plan.Scenario.Clients.RoundsPerSecond * scenario.RoundSize)
	count := g.random.round(g.army.attack.PollFlood * honest * elapsed.Seconds())
	for i := range count {
		from, victim, cookie := g.nextCaller()
		query := wire.PollPacket{Kind: wire.Query, Cookie: cookie, Nonce: g.nonce(purposeNoise), Target: victim}
		out.Send(from, victim, g.army.network.AppendPoll(g.buf[:0], &query), elapsed*time.Duration(i)/time.Duration(count))
	}
}
