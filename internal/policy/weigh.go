package policy

import (
	"iter"
	"math"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Weigh returns how many prefixes some hosts make under these rules, so that a count can be
// converted from one unit to another. A capped AS weighs the buckets that its ranges fill
// on average. So the result does not depend on the rules' secret, which is new at each start.
func Weigh(rules prefix.Rules, hosts iter.Seq[prefix.Host]) float64 {
	plain := rules
	plain.AS = nil
	seen, spans := map[prefix.Key]struct{}{}, map[uint32]int{}
	for h := range hosts {
		key := plain.Of(h)
		if _, repeated := seen[key]; !repeated {
			seen[key] = struct{}{}
			spans[rules.Of(h).AS()]++
		}
	}
	var weight float64
	buckets := float64(max(1, rules.Buckets))
	for as, span := range spans {
		if as == 0 {
			weight += float64(span)
		} else {
			weight += buckets * (1 - math.Pow(1-1/buckets, float64(span)))
		}
	}
	return weight
}
