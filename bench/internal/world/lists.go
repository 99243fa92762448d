//go:build linux

package world

import (
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// gossipRoom is what a node sends to a caller that can read a packed list.
const gossipRoom = wire.TipRoom - wire.MaxPacket/2

// honestList answers a pull as a node that knows every prefix does.
func (w *world) honestList(pull *wire.Packet) wire.Tips {
	packed, room := pull.Flags&wire.Long != 0, wire.TipRoom
	if packed && pull.Flags&wire.Crawl == 0 {
		room = gossipRoom
	}
	tips, _ := wire.AppendList(nil, pick(wire.MaxPacked, w.reachedHost), room, packed)
	return tips
}

// isCut reports whether a host is on the other side of the cut.
func (w *world) isCut(h prefix.Host) bool {
	return w.Cut.Load() && prefixOf(h)/10%2 == 1 && !isHostile(prefixOf(h))
}

func (w *world) reachedHost() prefix.Host {
	for {
		if h := w.anyHost(); !w.isCut(h) {
			return h
		}
	}
}

// list returns a full plain list.
func list(host func() prefix.Host) wire.Tips { return wire.AppendTips(nil, pick(wire.MaxTips, host)) }

func pick(count int, host func() prefix.Host) []prefix.Host {
	hosts := make([]prefix.Host, count)
	for i := range hosts {
		hosts[i] = host()
	}
	return hosts
}
