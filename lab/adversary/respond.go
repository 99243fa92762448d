package adversary

import (
	"encoding/binary"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// Respond handles a packet that the victim sent to one of the attackers'
// identities. Victim is the packet's source as seen from outside any NAT.
// Fakes answer at once, never say that they are busy, and ask for no cookie.
func (g *Agent) Respond(now time.Duration, fake, victim prefix.Host, packet []byte, out Outbox) {
	p := &g.incoming
	if g.army.network.Parse(packet, p) != nil {
		return
	}
	if g.timing.see(p); g.hides(fake) || g.sulks(now, fake) {
		return
	}
	reply := &g.reply
	*reply = wire.Packet{Nonce: p.Nonce, Cookie: fake.Lo ^ victim.Lo | 1, Host: g.observed(now, victim)}
	switch p.Kind {
	case wire.Ping:
		reply.Kind = wire.Cookie
		out.Send(fake, victim, g.encode(reply), max(g.baitDelay(now, fake), g.witnessLag(now, p)))
	case wire.Challenge:
		if g.ignores(now, fake, p) {
			return
		}
		g.answer(now, fake, victim, p, reply, out)
		if g.natted {
			g.askCookie(fake, victim, out) // the challenge has opened the NAT for this fake
		}
		g.trade(now, fake, victim, p, out)
	case wire.Pull:
		g.gossip(now, fake, victim, p, reply, out)
	case wire.Fetch:
		g.givePiece(now, fake, victim, p, out)
	case wire.Cookie:
		if p.Nonce[0] == purposeCookie {
			g.enlist(fake, victim, p.Cookie, out)
		}
	case wire.Answer:
		g.relay(fake, victim, p, out)
	case wire.Peers, wire.Push:
	}
}

// observed returns what fakes claim the victim's address to be. They all tell
// the same lie, to outvote the truth, and it is an address of their own, for
// which they would like the victim's signature.
func (g *Agent) observed(now time.Duration, victim prefix.Host) prefix.Host {
	if !g.uses(now, scenario.WrongAddress) {
		return victim
	}
	return g.decoy
}

// signer returns a fake's present key.
func (g *Agent) signer(now time.Duration, fake prefix.Host) sign.Signer {
	return g.army.scheme.Signer(g.keySeed(now, fake))
}

func (g *Agent) keySeed(now time.Duration, fake prefix.Host) (seed [32]byte) {
	// Deriving the key each time costs less than keeping 200,000 of them.
	binary.LittleEndian.PutUint64(seed[0:], fake.Hi)
	binary.LittleEndian.PutUint64(seed[8:], fake.Lo)
	binary.LittleEndian.PutUint64(seed[16:], uint64(g.epoch(now, fake))<<16|uint64(fake.Port))
	binary.LittleEndian.PutUint64(seed[24:], g.army.plan.Scenario.Seed)
	return seed
}

// answer completes a handshake with the fake's own key.
func (g *Agent) answer(now time.Duration, fake, victim prefix.Host, challenge, reply *wire.Packet, out Outbox) {
	signer := g.signer(now, fake)
	reply.Kind, reply.Key = wire.Answer, signer.Key()
	if g.isBait(fake) {
		reply.Flags = wire.NotServing
	}
	reply.Flags |= g.fileFlags(now) | wire.Seals
	g.prove(now, fake, signer, challenge, reply)
	g.show(now, fake)
	var delay time.Duration
	if g.uses(now, scenario.Replay) {
		delay = g.cheat(fake, victim, reply, out)
	}
	out.Send(fake, victim, g.encode(reply), max(delay, g.dawdle(now), g.lurk(now)))
}

// dawdle returns how long to hold an answer back: until the next beat, unless the challenge would be given up by then.
func (g *Agent) dawdle(now time.Duration) time.Duration {
	const beat = 5 * time.Second
	if wait := beat - now%beat; wait <= longestHold && g.uses(now, scenario.Dawdle) {
		return wait
	}
	return 0
}

// gossip answers a pull.
func (g *Agent) gossip(now time.Duration, fake, victim prefix.Host, pull, reply *wire.Packet, out Outbox) {
	var (
		// A list may name more than fits.
		hosts [wire.MaxPacked * 3 / 2]prefix.Host
		tips  [wire.MaxPacket]byte
	)
	list := wire.Packet{Kind: wire.Peers, Nonce: reply.Nonce, Cookie: reply.Cookie}
	var named []prefix.Host
	g.packs = pull.Flags&wire.Long != 0
	// A quarter of the long lists are those of the attack's tactics.
	tours := g.packs && pull.Flags&wire.Crawl != 0 && g.attacking(now) && !g.random.oneIn(4)
	replies := true
	switch {
	case g.singledOut && g.attacking(now) && g.army.attack.Pumps():
		named = g.pumpList(now, fake, hosts[:0])
	case pull.Flags&wire.Crawl != 0 && g.uses(now, scenario.Shortlist):
		named = g.shortlist(now, fake, pull.Flags, hosts[:0])
	case tours && pull.Flags&wire.Sector != 0 && wire.Sectors(g.army.plan.Floors.At(now)) > 1:
		named, replies = g.sectorList(now, fake, hosts[:0])
	case tours:
		named = g.tourList(now, hosts[:0])
	default:
		named = g.list(now, pull.Flags&wire.Crawl != 0, hosts[:0])
	}
	list.Tips, _ = wire.AppendList(tips[:0], named, wire.TipRoom, g.packs)
	g.packs = false
	if g.stalls && g.attacking(now) {
		list.Flags |= wire.CatchingUp
	}
	if replies {
		out.Send(fake, victim, g.encode(&list), 0)
	}
}
