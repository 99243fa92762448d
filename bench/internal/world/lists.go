//go:build linux

package world

import (
	"net/netip"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// gossipRoom is what a node sends to a caller that can read a packed list.
const gossipRoom = wire.TipRoom - wire.MaxPacket/2

// sortIntoBuckets notes which prefixes each part of a memory holds.
func (w *world) sortIntoBuckets() {
	for p := range w.Prefixes {
		bucket := wire.Bucket(netip.PrefixFrom(w.host(p, 0).AddrPort().Addr(), prefixBits).Masked())
		w.buckets[bucket] = append(w.buckets[bucket], p)
	}
}

// honestList answers a pull as a node that knows every prefix does.
func (w *world) honestList(pull *wire.Packet) (wire.Tips, wire.Flags) {
	packed, room := pull.Flags&wire.Long != 0, wire.TipRoom
	if pull.Slice.Count == 0 {
		if packed && pull.Flags&wire.Crawl == 0 {
			room = gossipRoom
		}
		tips, _ := wire.AppendList(nil, pick(wire.MaxPacked, w.anyHost), room, packed)
		return tips, 0
	}
	var hosts []prefix.Host
	for i := 0; i < pull.Slice.Width() && len(hosts) <= wire.MaxPacked; i++ {
		for _, p := range w.buckets[pull.Slice.First+uint8(i)] {
			hosts = append(hosts, w.hostIn(p))
		}
	}
	tips, sent := wire.AppendList(nil, hosts, room, packed)
	if sent < len(hosts) {
		return tips, wire.Sliced | wire.More
	}
	return tips, wire.Sliced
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
