package core

import (
	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Receive handles a packet that arrived at the local address.
func (c *Core) Receive(now Instant, from, local prefix.Host, packet []byte, out Outbox) {
	c.x.Begin(now, out)
	c.noteAskers()
	c.x.Receive(from, local, packet, server{c})
}

// server handles the requests that the exchange has admitted.
type server struct{ *Core }

func (c server) Serve(from, local prefix.Host, p *wire.Packet) exchange.Fate {
	switch p.Kind {
	case wire.Ping:
		if !c.learn.CalledSelf(from, p.Nonce) {
			c.self.NoteArrival(from, local, p)
			c.learn.Knocked(from, local, p)
			c.x.SendCookie(from, local, p, c.self.PingFlags()|c.learn.PingFlags(from))
		}
	case wire.Challenge:
		// Signing for another address would let a relay there pass as this node.
		if !c.self.Owns(p.Host, local) {
			c.disowned++
			return exchange.Inadmissible
		}
		c.onChallenge(from, local, p)
	case wire.Pull:
		c.onPull(from, local, p)
	case wire.Push:
		c.onPush(from, p)
	case wire.Fetch:
		c.spread.OnFetch(from, local, p)
	default:
		return exchange.Malformed
	}
	return exchange.Taken
}

func (c *Core) onChallenge(from, local prefix.Host, p *wire.Packet) {
	c.self.NoteArrival(from, local, p)
	c.self.NoteChallenge(p.Host)
	flags := c.self.AnswerFlags() | c.spread.AnswerFlags(p.Edition) | wire.Seals
	if c.learn.Wants(from, p.Flags) {
		flags |= wire.Wanted
	}
	if c.gate.Warns(p.Flags&wire.Braced != 0) {
		flags |= wire.Warning
	}
	c.x.Answer(from, local, p, flags)
	if p.Flags&wire.Seat != 0 {
		c.self.NoteSeating(from)
	}
}

func (c *Core) onPull(from, local prefix.Host, p *wire.Packet) {
	flags := c.self.ListFlags()
	if !c.serving || c.learn.Learning() {
		flags |= wire.CatchingUp
	}
	reply := wire.Packet{Kind: wire.Peers, Flags: flags, Nonce: p.Nonce}
	reply.Tips = c.learn.List(from, p.Flags)
	c.x.Send(local, from, &reply)
	if p.Flags&wire.Announce != 0 {
		c.learn.Announced(exchange.Contact{Host: from}, p.Flags)
	}
}

func (c *Core) onPush(from prefix.Host, p *wire.Packet) {
	if p.Flags&wire.Announce != 0 {
		c.learn.Pushed(from, p.Flags)
	}
	if p.Flags&wire.Check != 0 {
		c.self.Introduce(from)
	}
	if p.Flags&wire.Knocks != 0 {
		c.self.Knock(from, p.Host)
	}
	// The ration is not spent on a ping that would not be sent.
	if p.Flags&wire.Introduce != 0 && c.learn.Heeds(from, p.Host) && c.self.MayVisit(from, p.Host) {
		c.learn.Introduced(from, p.Host, wire.Receipt(p.Cookie))
	}
}
