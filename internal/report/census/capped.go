package census

import (
	"net/netip"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/quota"
)

// The cap on an AS falls with the floor, and the count with the cap.

// provider is what an AS counts for, and in which prefixes it was drawn.
type provider struct {
	counted  float64
	draws    int
	prefixes map[prefix.Key]bool
}

type providers map[uint32]*provider

func providersOf(r *Report, rules *prefix.Rules) providers {
	all := providers{}
	for _, s := range r.Sightings {
		host := prefix.From(netip.AddrPortFrom(s.Addr, 1))
		as := rules.ASOf(host)
		if as == 0 {
			continue
		}
		if all[as] == nil {
			all[as] = &provider{prefixes: map[prefix.Key]bool{}}
		}
		all[as].draws += s.Draws
		all[as].counted += s.Prefixes
		all[as].prefixes[rules.Of(host)] = true
	}
	return all
}

// excess returns how much of the count is over a floor's cap. Providers with more prefixes than that are summed before
// the cap is taken off, so that the luck of their draws evens out.
func (all providers) excess(floor int) (over float64) {
	limit := quota.Cap(float64(floor))
	for _, p := range all {
		// Where draws seldom repeat a prefix, they have not found them all.
		if sparse := p.draws < 3*len(p.prefixes); float64(len(p.prefixes)) > limit || sparse && p.counted > limit {
			over += p.counted - limit
		}
	}
	return max(over, 0)
}

// LeftUnder returns the share of a census's count that would be left under a lower floor, at a node with these rules.
// It is zero if the census has too few draws to tell.
func LeftUnder(r *Report, rules *prefix.Rules, floor int) float64 {
	if !r.firm() {
		return 0
	}
	return 1 - providersOf(r, rules).excess(floor)/float64(max(r.LivePrefixes, 1))
}

// underItsOwnCap lowers a floor until it is right for the count that its own cap gives.
func (r *Report) underItsOwnCap(rules *prefix.Rules, floor int) int {
	all := providersOf(r, rules)
	for {
		right := core.RightFloor(r.LivePrefixes - round(all.excess(floor)))
		if right >= floor {
			return floor
		}
		floor = right
	}
}
