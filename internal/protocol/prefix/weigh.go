package prefix

import (
	"iter"
	"math"
)

// Weigh returns how many prefixes some hosts make under these rules, so that a count can be
// converted from one unit to another. A capped AS weighs the buckets that its ranges fill
// on average. So the result does not depend on the rules' secret, which is new at each start.
func (r *Rules) Weigh(hosts iter.Seq[Host]) float64 {
	type part struct {
		of Key
		as uint32
	}
	seen, spans := map[part]struct{}{}, map[uint32]int{}
	for h := range hosts {
		p := part{r.byLength(h), r.Of(h).AS()}
		if _, repeated := seen[p]; !repeated {
			seen[p] = struct{}{}
			spans[p.as]++
		}
	}
	var weight float64
	for as, span := range spans {
		if as == 0 {
			weight += float64(span)
		} else {
			buckets := float64(r.buckets(as))
			weight += buckets * (1 - math.Pow(1-1/buckets, float64(span)))
		}
	}
	return weight
}
