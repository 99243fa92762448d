package exchange

import (
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Fate is what has become of a packet: it was taken, or dropped for a cause.
type Fate uint8

// The fates.
const (
	Taken Fate = iota
	Malformed
	OtherNetwork
	// Inadmissible is a packet from a source that the network does not admit, or for another address.
	Inadmissible
	Unrequested
	BadCookie
	Shed
)

// Server handles a request that has been admitted. The packet is good until it returns.
type Server interface {
	Serve(from, local prefix.Host, p *wire.Packet) Fate
}

// Receive is the one way in for a packet. It matches a reply to its request, passes an
// admitted request to the server, and counts what is dropped.
func (x *Exchange) Receive(from, local prefix.Host, packet []byte, server Server) {
	c := &x.Counters
	c.Received++
	c.ReceivedBytes += uint64(len(packet))
	switch x.route(from, local, packet, server) {
	case Taken:
	case Malformed:
		c.Malformed++
	case OtherNetwork:
		c.OtherNetwork++
	case Inadmissible:
		c.Inadmissible++
	case Unrequested:
		c.Unrequested++
	case BadCookie:
		c.BadCookie++
	case Shed:
		c.Shed++
	}
}

func (x *Exchange) route(from, local prefix.Host, packet []byte, server Server) Fate {
	p := &x.incoming
	if wire.KindOf(packet).IsPoll() {
		return x.ignorePoll(packet)
	}
	if err := x.network.Parse(packet, p); err != nil {
		return unreadable(err)
	}
	if !x.Rules.Admits(from) {
		if from.Scope() == prefix.Private {
			x.Counters.PrivateAddresses++
			x.Counters.PrivateCallers++
		}
		return Inadmissible
	}
	if p.Kind.IsReply() {
		return x.OnReply(from, local, p)
	}
	// A caller in a family that the node does not call is never remembered. It is still answered,
	// since a node with a wrong clock may count that family for a while.
	if !x.Admits(from) {
		p.Flags &^= wire.Announce
	}
	if fate := x.admit(from, local, p); fate != Taken {
		return fate
	}
	return server.Serve(from, local, p)
}

// ignorePoll is for a node that does not use polls. Honest voters ask it all the same, so a query is no sign of a flood.
func (x *Exchange) ignorePoll(packet []byte) Fate {
	var p wire.PollPacket
	if err := x.network.ParsePoll(packet, &p); err != nil {
		return unreadable(err)
	}
	if !p.Kind.IsQuery() {
		return Unrequested
	}
	return Taken
}

func unreadable(err error) Fate {
	if err == wire.ErrOtherNetwork { //nolint:errorlint // parsing wraps nothing, and this is the flood's path
		return OtherNetwork
	}
	return Malformed
}

// admit decides whether a request is served. A source that may be forged gets no list, nor a
// signature from a busy node, but a cookie to retry with. Other replies are no larger than their requests, and cheap.
func (x *Exchange) admit(from, local prefix.Host, p *wire.Packet) Fate {
	switch p.Kind {
	case wire.Push:
		x.Counters.Pushes++
		if !x.Proves(p.Cookie, from) {
			return BadCookie
		}
	case wire.Pull:
		x.Counters.Pulls++
		return x.demandCookie(from, local, p)
	case wire.Challenge:
		anyone, ifProven := true, true
		if x.Link != nil {
			anyone, ifProven = x.Link.RoomToAnswer(x.now, from, x.Rules.Of(from), x.Proves(p.Cookie, from))
		}
		if anyone && x.challenges.AdmitAnyone(x.now) {
			return Taken
		}
		if !ifProven || x.demandCookie(from, local, p) != Taken || !x.challenges.AdmitProven(x.now, uint64(x.Rules.Of(from)), from.Subnet()) {
			return Shed
		}
	default:
	}
	return Taken
}

func (x *Exchange) demandCookie(from, local prefix.Host, p *wire.Packet) Fate {
	if x.Proves(p.Cookie, from) {
		return Taken
	}
	x.SendCookie(from, local, p, 0)
	return Shed
}
