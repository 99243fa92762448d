package backing

import (
	"net/netip"
	"slices"

	"github.com/tessellate/peersample"
)

// A census shows a draw some seconds late. So for settlePolls a new one may be from before the split.
const settlePolls = 40

// Recall takes the sightings of the node's census: first as the program starts, and then every few seconds.
//
// A program that starts in a split has never heard the other side, but a daemon that was up has drawn it.
// So each host of the first census is missed until it votes or is drawn again. Those whose node has no
// application therefore hold a choice back only briefly. More than a roll holds are ignored.
func (r *Roll) Recall(sightings []peersample.Sighting) {
	if r.recalled == nil {
		r.recalled, r.settled = map[netip.Addr]int{}, r.polls+settlePolls
		if len(sightings) <= MaxRoll {
			for _, s := range sightings {
				r.recalled[s.Addr] = s.Draws
			}
		}
	}
	draws := make(map[netip.Addr]int, len(sightings))
	for _, s := range sightings {
		draws[s.Addr] = s.Draws
	}
	for addr, before := range r.recalled {
		if r.recalled[addr] = draws[addr]; draws[addr] > before && r.polls > r.settled {
			delete(r.recalled, addr)
		}
	}
}

// Recalled returns how many hosts of the first census are still missed.
func (r *Roll) Recalled() int { return len(r.recalled) }

// sighting returns an address as a census has it.
func sighting(ip netip.Addr) netip.Addr {
	return netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked().Addr()
}

// recalledBeside returns how many of those that are still missed share a range with some hosts.
func (r *Roll) recalledBeside(hosts []Host) (count int) {
	for addr := range r.recalled {
		if slices.ContainsFunc(hosts, func(h Host) bool { return h.Range.Contains(addr) }) {
			count++
		}
	}
	return count
}
