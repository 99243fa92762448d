package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The ways to cheat in a handshake. A fake tries one in every other handshake.
const (
	cheatReplay = iota
	cheatRepeat
	cheatForgeSource
	cheatRelay
	cheatRelayRenamed
	cheatBox
	cheats
)

const (
	// cheatLead is how long the true answer waits, so that the false one comes
	// first. It follows all the same: giving up the seat would help the victim.
	cheatLead = 300 * time.Millisecond
	// repeatAfter is long enough for a repeated answer to be stale.
	repeatAfter = 31 * time.Second
)

// replayer is what the replay tactic remembers.
type replayer struct {
	// ticket and share are the last that the victim has sent, and chained says whether it sent a link.
	ticket  wire.Ticket
	share   wire.Share
	chained wire.Flags
	// key, signature and tag come from the last answer given to the victim.
	tag       wire.Tag
	key       sign.Key
	signature sign.Signature
	// relaying is the nonce of the challenge that was last passed on.
	relaying wire.Nonce
}

// cheat may send something false beside a true answer, and returns how long
// that answer should wait.
func (g *Agent) cheat(fake, victim prefix.Host, answer *wire.Packet, out Outbox) time.Duration {
	old := wire.Packet{
		Kind: wire.Answer, Anchored: answer.Anchored, Nonce: answer.Nonce, Cookie: answer.Cookie, Host: answer.Host, Path: answer.Path,
		Key: g.replay.key, Signature: g.replay.signature, Short: answer.Short, Tag: g.replay.tag,
	}
	g.replay.key, g.replay.signature, g.replay.tag = answer.Key, answer.Signature, answer.Tag
	switch cheat := g.random.below(2 * cheats); cheat {
	case cheatReplay:
		out.Send(fake, victim, g.encode(&old), 0)
	case cheatRepeat:
		out.Send(fake, victim, g.encode(answer), repeatAfter)
		return 0
	case cheatForgeSource:
		out.Send(g.forgedSource(false), victim, g.encode(answer), 0)
	case cheatBox:
		// Where the victim has offered a share, this costs it an agreement.
		old.Key, old.Flags = answer.Key, answer.Flags
		old.SetBox(&wire.PollPacket{Data: old.Nonce[:]})
		out.Send(fake, victim, g.encode(&old), 0)
	case cheatRelay, cheatRelayRenamed:
		// The honest signer that is always at hand is the victim itself. Ask it
		// to prove its own nonce, under its own ticket or share, for its own address or for the fake's.
		challenge := wire.Packet{Kind: wire.Challenge, Flags: g.replay.chained, Nonce: answer.Nonce, Host: victim, Short: answer.Short, Ticket: g.replay.ticket, Share: g.replay.share}
		if cheat == cheatRelayRenamed {
			challenge.Host = fake
		}
		g.replay.relaying = answer.Nonce
		out.Send(fake, victim, g.encode(&challenge), 0)
	default:
		return 0
	}
	return cheatLead
}

// relay passes off an honest node's answer as the fake's.
func (g *Agent) relay(fake, victim prefix.Host, answer *wire.Packet, out Outbox) {
	if answer.Nonce != g.replay.relaying {
		return
	}
	answer.Host = victim
	out.Send(fake, victim, g.encode(answer), 0)
}
