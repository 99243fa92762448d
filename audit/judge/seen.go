package judge

import (
	"maps"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// seen checks that no node goes 2 minutes without being returned to another node's client.
func (r *run) seen() *Verdict {
	v := newVerdict("everybody sampled")
	returned := r.returned()
	longest := 0.0
	for _, address := range slices.Sorted(maps.Keys(r.byAddress)) {
		n, times := r.byAddress[address], returned[address]
		owed := n.undisturbed(n.offered())
		for _, s := range n.conditions[record.Standby] {
			owed = without(owed, s)
		}
		for _, s := range owed {
			if s.to-s.from > maxUnseen {
				v.Checked++
			}
			first, _ := slices.BinarySearch(times, s.from)
			last, _ := slices.BinarySearch(times, s.to)
			previous := s.from
			for _, t := range slices.Concat(times[first:last], []float64{s.to}) {
				longest = max(longest, t-previous)
				if t-previous > maxUnseen {
					v.fail(n, previous, "nobody returned it for the next %.0f s at %s", t-previous, address)
				}
				previous = t
			}
		}
	}
	v.notef("longest unseen %.1f s", longest)
	return v
}
