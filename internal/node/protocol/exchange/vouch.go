package exchange

import (
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Vouches reports whether a packet is a request whose cookie proves its source, or else has the form of a reply. It serves nothing.
func (x *Exchange) Vouches(from prefix.Host, packet []byte) (proven, isReply bool) {
	if wire.KindOf(packet).IsPoll() {
		var p wire.PollPacket
		parsed := x.network.ParsePoll(packet, &p) == nil
		return parsed && p.Kind.IsQuery() && x.Proves(p.Cookie, from), parsed && !p.Kind.IsQuery()
	}
	var p wire.Packet
	parsed := x.network.Parse(packet, &p) == nil
	return parsed && !p.Kind.IsReply() && x.Proves(p.Cookie, from), parsed && p.Kind.IsReply()
}
