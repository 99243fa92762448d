//go:build linux

package world

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// gossipRoom is what a node sends to a caller that can read a packed list.
const gossipRoom = wire.TipRoom - wire.MaxPacket/2

const (
	// spareHosts of other sectors lead the list of a sector. A network of under leastSectors has none.
	spareHosts, leastSectors = 8, 4
	// A node names a host for so long after it has heard from it: one of its view, and one of its sector.
	seatedFor, keptFor = 26 * time.Second, 2 * time.Minute
)

// honestList answers a pull as a node that knows every prefix does.
func (w *world) honestList(at prefix.Host, pull *wire.Packet) wire.Tips {
	w.ration(at, pull)
	packed, room := pull.Flags&wire.Long != 0, wire.TipRoom
	if packed && pull.Flags&wire.Crawl == 0 {
		room = gossipRoom
	}
	hosts := pick(wire.MostHosts(room), w.reachedHost)
	if pull.Flags&wire.Sector != 0 && w.sectors() >= leastSectors {
		hosts = slices.Insert(hosts, spareHosts, w.sectorOf(at)...)
	}
	tips, _ := wire.AppendList(nil, hosts, room, packed)
	return tips
}

// wholeList is one that a node gives a prefix only once in ten minutes.
type wholeList struct {
	from   prefix.Host
	sector bool
}

// ration turns a pull for a crawl into one for gossip, if the daemon has lately had that list.
func (w *world) ration(at prefix.Host, pull *wire.Packet) {
	if pull.Flags&wire.Crawl == 0 {
		return
	}
	list := wholeList{at, pull.Flags&wire.Sector != 0 && w.sectors() >= leastSectors}
	if last, given := w.given[list]; given && w.now-last < 10*time.Minute {
		pull.Flags &^= wire.Crawl | wire.Sector
		return
	}
	w.given[list] = w.now
}

func (w *world) sectors() int { return wire.Sectors(core.RightFloor(w.Prefixes)) }

// sectorOf returns a host in each prefix of the sector that a host keeps.
func (w *world) sectorOf(keeper prefix.Host) (hosts []prefix.Host) {
	rules, sectors := &prefix.Rules{Bits4: loopbackBits}, w.sectors()
	if w.Layout.Public {
		rules.Bits4 = prefix.DefaultBits4
	}
	own := wire.SectorOf(rules, keeper, sectors)
	for p := range w.Prefixes {
		if h := w.Host(p, 0); wire.SectorOf(rules, h, sectors) == own && !w.isCut(h) {
			hosts = append(hosts, w.hostIn(p, keptFor))
		}
	}
	return hosts
}

// isCut reports whether a host is on the other side of the cut.
func (w *world) isCut(h prefix.Host) bool {
	return w.Cut.Load() && prefixOf(h)%2 == 0 // no attacker's is even
}

func (w *world) reachedHost() prefix.Host {
	for {
		if h := w.hostIn(w.random.IntN(w.Prefixes), seatedFor); !w.isCut(h) {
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
