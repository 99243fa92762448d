package backing

import "slices"

// regroup moves a host's entry if it now counts for another prefix, as after a change of the AS map.
// Else it would count for both. Those of its range go along, since they may be cut off and not vote.
func (r *Roll) regroup(h Host) {
	same := func(old Host) bool { return old.IP == h.IP && old.Range.Contains(h.IP) }
	if slices.ContainsFunc(r.hosts[h.Holder()], same) {
		return
	}
	for prefix, hosts := range r.hosts {
		i := slices.IndexFunc(hosts, same)
		if i < 0 {
			continue
		}
		was := hosts[i]
		var moved []Host
		r.strike(prefix, func(old Host) bool {
			goes := old == was || !was.guessed && old.Range == was.Range
			if goes {
				old.Range, old.AS, old.guessed = h.Range, h.AS, true
				moved = append(moved, old)
			}
			return goes
		})
		r.hosts[h.Holder()] = append(moved, r.hosts[h.Holder()]...)
		r.size += len(moved)
		return
	}
}
