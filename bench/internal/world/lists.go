//go:build linux

package world

import (
	"slices"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// gossipRoom is what a node sends to a caller that can read a packed list.
const gossipRoom = wire.TipRoom - wire.MaxPacket/2

// spareHosts of other sectors lead the list of a sector.
const spareHosts = 8

// honestList answers a pull as a node that knows every prefix does.
func (w *world) honestList(at prefix.Host, pull *wire.Packet) wire.Tips {
	packed, room := pull.Flags&wire.Long != 0, wire.TipRoom
	if packed && pull.Flags&wire.Crawl == 0 {
		room = gossipRoom
	}
	hosts := pick(wire.MaxPacked, w.reachedHost)
	if pull.Flags&wire.Sector != 0 {
		hosts = slices.Insert(hosts, spareHosts, w.sectorOf(at)...)
	}
	tips, _ := wire.AppendList(nil, hosts, room, packed)
	return tips
}

// sectorOf returns a host in each prefix of the sector that a host keeps.
func (w *world) sectorOf(keeper prefix.Host) (hosts []prefix.Host) {
	rules, sectors := &prefix.Rules{Bits4: loopbackBits}, wire.Sectors(core.RightFloor(w.Prefixes))
	if w.Layout.Public {
		rules.Bits4 = prefix.DefaultBits4
	}
	own := wire.SectorOf(rules, keeper, sectors)
	for p := range w.Prefixes {
		if h := w.Host(p, 0); wire.SectorOf(rules, h, sectors) == own && !w.isCut(h) {
			hosts = append(hosts, w.hostIn(p))
		}
	}
	return hosts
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
