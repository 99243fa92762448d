package prefix

import (
	"iter"
	"math"
)

// Weigh returns how many prefixes some hosts make under these rules, so that a count can be
// converted from one unit to another. A capped AS weighs the buckets that its ranges fill
// on average. So the result does not depend on the rules' secret, which is new at each start.
func (r *Rules) Weigh(hosts iter.Seq[Host]) float64 {
	plain := *r
	plain.AS = nil
	seen, spans := map[Key]struct{}{}, map[uint32]int{}
	for h := range hosts {
		key := plain.Of(h)
		if _, repeated := seen[key]; !repeated {
			seen[key] = struct{}{}
			spans[r.Of(h).AS()]++
		}
	}
	var weight float64
	buckets := float64(max(1, r.Buckets))
	for as, span := range spans {
		if as == 0 {
			weight += float64(span)
		} else {
			weight += buckets * (1 - math.Pow(1-1/buckets, float64(span)))
		}
	}
	return weight
}
