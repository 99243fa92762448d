package census

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"strconv"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// MaxHolders is the length of a report's lists.
const MaxHolders = 20

// Holder is an AS or an address block. Each error is that of a 95% interval.
type Holder struct {
	// ASN is zero for a block.
	ASN   uint32       `json:"asn,omitzero"`
	Block netip.Prefix `json:"block,omitzero"`
	// Prefixes estimates its live prefixes. One that it shares counts in part.
	Prefixes      int `json:"prefixes"`
	PrefixesError int `json:"prefixesError"`
	// Share is its part of the recent samples, from 0 to 1.
	Share      float64 `json:"share"`
	ShareError float64 `json:"shareError"`
	// Appeared estimates how many of its prefixes were unknown 10 minutes ago, and NewPrefixes an hour ago.
	Appeared    int `json:"appeared"`
	NewPrefixes int `json:"newPrefixes"`
	// Hosts is how many have answered the draws. In a large network it has more.
	Hosts int `json:"hosts"`
	// UncappedPrefixes is how many have answered, and so the least that it would count for without a cap. KnownPrefixes is
	// how many of an AS's the node has heard of, dead or alive. It is zero unless the node's map caps ASes.
	UncappedPrefixes int `json:"uncappedPrefixes"`
	KnownPrefixes    int `json:"knownPrefixes"`
}

func (h Holder) String() string {
	if h.ASN != 0 {
		return "AS" + strconv.FormatUint(uint64(h.ASN), 10)
	}
	return h.Block.String()
}

// ByAS returns the largest ASes among the report's sightings. Unmapped addresses are left out.
func (r *Report) ByAS(lookup Lookup) []Holder {
	return top(r.holders(func(addr netip.Addr) holderID { return holderID(lookup(addr)) }, nil), byDraws)
}

// listHolders fills the lists. The lookup may be nil. Known has the prefixes that the node has heard of in each AS.
func (r *Report) listHolders(rules *prefix.Rules, lookup Lookup, known map[uint32]float64) {
	if lookup == nil {
		lookup = func(netip.Addr) uint32 { return 0 }
	}
	room := r.roomInBlocks(rules)
	all := r.holders(func(addr netip.Addr) holderID { return holderOf(addr, lookup(addr)) }, room)
	for i, h := range all {
		if h.ASN != 0 {
			all[i].KnownPrefixes = round(known[h.ASN])
		}
	}
	r.TopBlocks = top(r.holders(blockOf, room), byDraws)
	r.TopAS = top(slices.DeleteFunc(slices.Clone(all), func(h Holder) bool { return h.ASN == 0 }), byDraws)
	r.MostHosts = top(slices.DeleteFunc(slices.Clone(all), countsInFull), func(h Holder) float64 { return float64(h.Hosts) })
	r.Newest = top(slices.DeleteFunc(all, func(h Holder) bool { return h.NewPrefixes == 0 }), func(h Holder) float64 { return float64(h.NewPrefixes) })
}

// ApplyMap lists the holders by another map than the node's, and raises the signal for a large AS.
func (r *Report) ApplyMap(lookup Lookup) {
	rules, _ := CountedBy(r)
	known := map[uint32]float64{}
	for _, h := range slices.Concat(r.TopAS, r.MostHosts, r.Newest) {
		known[h.ASN] = float64(h.KnownPrefixes)
	}
	r.listHolders(&rules, lookup, known)
	if len(r.TopAS) > 0 && r.IsLarge(r.TopAS[0]) {
		r.Signals.LargeHolder, r.Signals.Holder, r.Signals.HolderShare = true, r.TopAS[0].String(), r.TopAS[0].Share
	}
}

// IsLarge reports whether one of the report's holders is large enough to be signalled.
func (r *Report) IsLarge(h Holder) bool {
	return (h.ASN != 0 || !isPrivate(h.Block.Addr())) && isLarge(h.Prefixes, h.Share, r.Draws)
}

func blockOf(addr netip.Addr) holderID { return holderOf(addr, 0) }

// roomInBlocks returns the most prefixes that fit in each block.
func (r *Report) roomInBlocks(rules *prefix.Rules) map[holderID]float64 {
	room := map[holderID]float64{}
	for _, s := range r.Sightings {
		id := blockOf(s.Addr)
		fit := math.Ldexp(1, max(rules.Range(hostAt(s.Addr)).Bits()-id.describe().Block.Bits(), 0))
		room[id] = max(room[id], fit)
	}
	return room
}

// holders describes all, in no order. Room has the most prefixes that fit in each, where that is known.
func (r *Report) holders(holder func(netip.Addr) holderID, room map[holderID]float64) []Holder {
	tallies := r.tally(holder)
	delete(tallies, 0)
	holders := make([]Holder, 0, len(tallies))
	for id, t := range tallies {
		h := id.describe()
		h.Prefixes, h.PrefixesError = r.estimate(t, cmp.Or(room[id], math.Inf(1)))
		h.Share = float64(t.draws) / float64(r.Draws)
		h.ShareError = z95 * standardError(h.Share, r.Draws)
		h.Appeared, h.NewPrefixes = min(round(t.appeared), h.Prefixes), min(round(t.inHour), h.Prefixes)
		h.Hosts, h.UncappedPrefixes = t.hosts, max(round(t.answered), 1)
		holders = append(holders, h)
	}
	return holders
}

// countsInFull reports whether a holder has shown only one host in each prefix, and no more prefixes than it counts for.
func countsInFull(h Holder) bool {
	return h.Hosts <= h.UncappedPrefixes && h.KnownPrefixes <= h.Prefixes+h.PrefixesError
}

func byDraws(h Holder) float64 { return h.Share }

// top sorts holders in place, and returns those with the highest figures.
func top(holders []Holder, figure func(Holder) float64) []Holder {
	slices.SortFunc(holders, func(a, b Holder) int {
		return cmp.Or(cmp.Compare(figure(b), figure(a)), cmp.Compare(a.ASN, b.ASN), a.Block.Addr().Compare(b.Block.Addr()))
	})
	return slices.Clone(holders[:min(len(holders), MaxHolders)])
}

// tally sums sightings. Answered counts the prefixes that were drawn.
type tally struct {
	draws, hosts                         int
	prefixes, answered, appeared, inHour float64
}

func (r *Report) tally(holder func(netip.Addr) holderID) map[holderID]tally {
	tallies := map[holderID]tally{}
	for _, s := range r.Sightings {
		id := holder(s.Addr)
		t := tallies[id]
		t.draws += s.Draws
		t.prefixes += s.Prefixes
		t.appeared += s.Appeared
		t.hosts += s.Hosts
		t.answered += s.OfPrefix
		t.inHour += s.New
		tallies[id] = t
	}
	return tallies
}

// estimate returns a tally's prefixes and their error, which includes its part of the total's.
// Neither goes beyond what is certain: a holder that was drawn has a prefix, and none has more than its room.
func (r *Report) estimate(t tally, room float64) (prefixes, margin int) {
	if t.prefixes == 0 {
		return 0, 0
	}
	part, drawing := t.prefixes/float64(r.LivePrefixes), 0.0
	if !canCount(r.LivePrefixes, r.Draws) || len(r.DrawnASes) > 0 {
		drawing = z95 * standardError(part, r.Draws) * float64(r.LivePrefixes)
	}
	likeliest := min(max(t.prefixes, 1), room)
	furthest := max(likeliest-1, room-likeliest)
	return round(likeliest), round(min(math.Hypot(drawing, part*float64(r.LiveError)), furthest))
}

// A holderID is an AS number, or a kind of block above the block's leading bits.
// The kinds lie among the AS numbers for private use, which no map can hold.
type holderID uint32

// A public block holds 256 default prefixes. Private space has no holder, so its blocks are narrower.
var blockKinds = [...]struct {
	is4, private bool
	bits         int
}{{true, false, 8}, {false, false, 20}, {true, true, 16}, {false, true, 24}}

const (
	blockShift = 24
	firstKind  = 256 - len(blockKinds)
)

func isPrivate(addr netip.Addr) bool { return hostAt(addr).Scope() == prefix.Private }

func hostAt(addr netip.Addr) prefix.Host { return prefix.From(netip.AddrPortFrom(addr, 1)) }

func holderOf(addr netip.Addr, as uint32) holderID {
	if as != 0 {
		return holderID(as)
	}
	host, private := hostAt(addr), isPrivate(addr)
	kind := 0
	for blockKinds[kind].is4 != host.Is4() || blockKinds[kind].private != private {
		kind++
	}
	leading := host.Hi
	if host.Is4() {
		leading = host.Lo << 32
	}
	return holderID(firstKind+kind)<<blockShift | holderID(leading>>(64-blockKinds[kind].bits))
}

func (id holderID) describe() Holder {
	index := int(id>>blockShift) - firstKind
	if index < 0 {
		return Holder{ASN: uint32(id)}
	}
	kind := blockKinds[index]
	host := prefix.Host{Hi: uint64(id) << (64 - kind.bits)}
	if kind.is4 {
		host = prefix.V4(uint32(host.Hi>>32), 0)
	}
	return Holder{Block: netip.PrefixFrom(host.Addr(), kind.bits)}
}
