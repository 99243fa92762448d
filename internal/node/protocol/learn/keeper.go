package learn

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// Each prefix of the sector is pinged once in roundTime, and its host named for keptTime after it has answered.
	// Both are by the keeper's own clock.
	roundTime = 2 * time.Minute
	keptTime  = roundTime + 30*time.Second
	// That clock runs at full speed for hasteTime after each change in the sector, and otherwise calmTimes
	// slower. So a list names about as few dead hosts at any churn, up to that at which the pings keep their full rate.
	hasteTime, calmTimes = 8 * time.Second, 8
	// A round has a turn for each cell that the memory can have.
	turns = 1 << 16
	// keptRoom is twice a sector's share of the floor. What fills it is no fair sample of a larger sector.
	keptRoom = 512
	// newestRoom finds last a search for two seconds.
	newestRoom = 2 * searchRate
)

// keeper holds a live host in each prefix of the node's own sector.
//
// A node may name only hosts that it has heard from, and lists of random ones overlap: it takes three
// times the network to cover it. So each node makes a point of hearing from one sector, which fits
// in one list. A node with no address of its own keeps none, and nor does one in a small network.
//
// Where hosts seldom leave, it pings them seldom. Attackers who fall silent only bring it to its full rate.
type keeper struct {
	// own is which of so many sectors the node keeps. Both are zero if it keeps none.
	own, sectors int
	// kept is in the order of the prefixes.
	kept []keptHost
	// newest are the hosts of the last few prefixes that came, unless they have been pulled for that.
	newest []prefix.Host
	growth growth
	// clock runs at full speed for haste more.
	clock, haste time.Duration
}

type keptHost struct {
	key   prefix.Key
	host  prefix.Host
	heard time.Duration
	// told says that the prefix is counted in the keeper's growth.
	told bool
}

// followSector takes up another sector if the node's address or its requirement has changed.
func (l *Learner) followSector() {
	var own, sectors int
	if address, count := l.self.Address(), len(l.sectors); !address.IsZero() && count > 1 {
		own, sectors = l.sectorOf(address), count
	}
	k := &l.keeper
	if own == k.own && sectors == k.sectors {
		return
	}
	k.own, k.sectors, k.newest, k.growth = own, sectors, nil, growth{}
	k.kept = slices.DeleteFunc(k.kept, func(e keptHost) bool { return !l.inOwnSector(e.host) })
	// A node that serves is in no hurry, and its requirement may waver.
	if !l.need.Serving {
		l.pingOwnSector(0, turns)
	}
}

func (l *Learner) inOwnSector(host prefix.Host) bool {
	k := &l.keeper
	return k.sectors > 0 && wire.SectorOf(&l.x.Rules, host, k.sectors) == k.own
}

// keep notes a host that has just been heard from.
func (l *Learner) keep(key prefix.Key, host prefix.Host) {
	if !l.inOwnSector(host) {
		return
	}
	k, entry := &l.keeper, keptHost{key: key, host: host, heard: l.keeper.clock}
	at, found := k.find(key)
	switch {
	case found:
		k.kept[at].host, k.kept[at].heard = host, entry.heard
	case len(k.kept) < keptRoom:
		k.kept = slices.Insert(k.kept, at, entry)
		k.noteChanges(1)
		k.newest = append(k.newest[max(len(k.newest)-newestRoom+1, 0):], host)
	}
}

func (k *keeper) find(key prefix.Key) (at int, found bool) {
	return slices.BinarySearchFunc(k.kept, key, func(e keptHost, key prefix.Key) int { return cmp.Compare(e.key, key) })
}

// wantsHost reports whether to confirm one more host of a known prefix. A node that
// serves needs only one live host in each, which the round renews.
func (l *Learner) wantsHost(key prefix.Key, host prefix.Host) bool {
	if !l.inOwnSector(host) {
		return false
	}
	_, kept := l.keeper.find(key)
	return !kept || !l.need.Serving
}

// confirm pings a host that the memory has on hearsay, if it is in the node's sector.
// It has passed an audit, so liars can aim no more of these pings than of the draws.
func (l *Learner) confirm(host prefix.Host) {
	if l.inOwnSector(host) && len(l.keeper.kept) < keptRoom && l.isPulled() {
		l.pingFor(host, exchange.Twice, func(peer *exchange.Contact, says wire.Flags) {
			if peer != nil {
				l.keeper.noteSaid(l.x.Rules.Of(host), says)
				return
			}
			// Liars name dead hosts so that their prefixes seem known. In a launch only keepers can find that out, and the live ones are then news to them.
			if l.keeper.noteChanges(1); !l.hasServed {
				l.memory.Forget(l.x.Rules.Of(host), host, true)
			}
		})
	}
}

// Missed notes a draw that no host has answered.
func (l *Learner) Missed(host prefix.Host) {
	if l.inOwnSector(host) {
		l.keeper.noteChanges(1)
	}
}

// noteChanges hastens the round, for so many hosts that have come or gone.
func (k *keeper) noteChanges(count int) {
	k.haste = min(k.haste+time.Duration(count)*hasteTime, roundTime)
}

// isPulled reports whether others may ask the node for its sector. If not, its pings would only fill its router's table.
func (l *Learner) isPulled() bool {
	_, outcome := l.self.Outcome()
	return outcome != presence.Unconfirmed
}

// renewSector does a second's part of the round.
func (l *Learner) renewSector() {
	k, from := &l.keeper, l.keeper.clock
	// A node that does not serve pings nobody, and so learns nothing of who has left.
	if k.clock += time.Second; k.haste == 0 && l.need.Serving {
		k.clock = from + time.Second/calmTimes
	}
	k.haste = max(k.haste-time.Second, 0)
	before := len(k.kept)
	k.kept = slices.DeleteFunc(k.kept, func(e keptHost) bool { return k.clock-e.heard >= keptTime })
	k.noteChanges(before - len(k.kept))
	if l.need.Serving && k.sectors > 0 {
		const turnTime = roundTime / turns
		l.pingOwnSector(int64(from/turnTime), int64(k.clock/turnTime))
	}
}

// pingOwnSector confirms a random host of each prefix that has one of some turns. The memory has
// the prefixes of one list side by side, so the turns are scattered, or a round's pings would all come at once.
func (l *Learner) pingOwnSector(from, to int64) {
	for turn := from; turn < to; turn++ {
		if cell := int(bits.Reverse16(uint16(turn))); cell < l.memory.Cells() {
			if host, ok := l.hostIn(memory.Cell(cell)); ok {
				l.confirm(host)
			}
		}
	}
}

// hostIn returns a random host of a cell, if it has any.
func (l *Learner) hostIn(cell memory.Cell) (prefix.Host, bool) {
	var places [memory.Places]prefix.Host
	_, hosts := l.memory.Hosts(cell, places[:0])
	if len(hosts) == 0 {
		return prefix.Host{}, false
	}
	return hosts[l.x.Random.IntN(len(hosts))], true
}

// keepsSector reports whether the node has a sector to name.
func (k *keeper) keepsSector() bool { return len(k.kept) > 0 && len(k.kept) < keptRoom }

// insertKept inserts the sector's hosts from a random one on, since a list may not hold them all.
func (l *Learner) insertKept(hosts []prefix.Host, at int) []prefix.Host {
	kept := l.keeper.kept
	hosts = slices.Grow(hosts, len(kept))[:len(hosts)+len(kept)]
	copy(hosts[at+len(kept):], hosts[at:])
	start := l.x.Random.IntN(len(kept))
	for i := range kept {
		hosts[at+i] = kept[(start+i)%len(kept)].host
	}
	return hosts
}
