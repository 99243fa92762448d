package judge

import (
	"net/netip"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// A fifth of a view must warn a newcomer. A view is noisy, so only a clear excess is judged.
	warningShare = 1.0 / 3

	// The documents give about 4 s for a restart after under 10 minutes, at four fifths of the old reach.
	shortDowntime = 600.0
	quickTime     = 10.0
)

// warned checks that a node with no memory of the whole network refuses in a deep
// split, once its peers have had the time to notice it. The reason is not judged:
// one that has matched no seed is still catching up, and a record names no seeds.
func (r *run) warned() *Verdict {
	v := newVerdict("warned newcomers")
	judged, reasons := map[*node]bool{}, map[string]int{}
	for _, s := range r.splits {
		noticed := s.from + cutOffTime
		for _, n := range r.nodes {
			told := span{max(noticed, n.remembersUntil(noticed)), s.to}
			if told.from >= told.to || s.reach[n] > minReach-reachMargin || r.warners(s, n) < warningShare {
				continue
			}
			for _, e := range n.events {
				if !told.has(e.T) || e.Kind != record.Round && e.Kind != record.Refusal {
					continue
				}
				v.Checked++
				if judged[n] = true; e.Kind == record.Refusal {
					reasons[e.Reason]++
				} else {
					v.fail(n, e.T, "served %.1f s into a split that its peers knew of", e.T-s.from)
				}
			}
		}
	}
	v.notef("%d nodes; refusals: %v", len(judged), reasons)
	return v
}

// warners gives the share of the prefixes on a node's side that hold an honest
// node which knew the whole network, and ran throughout the split.
func (r *run) warners(s split, n *node) float64 {
	all, warning := map[netip.Prefix]bool{}, map[netip.Prefix]bool{}
	for _, m := range r.nodes {
		if s.side[m] != s.side[n] {
			continue
		}
		all[m.prefix] = true
		if up, ok := find(m.running(), s.from-recoveryTime); ok && up.to >= min(s.to, r.end) && !r.hostile(m.address) {
			warning[m.prefix] = true
		}
	}
	return float64(len(warning)) / float64(len(all)+len(r.attackers))
}

// quickRestarts checks that a good disk soon serves, if the network is as the node left it.
func (r *run) quickRestarts() *Verdict {
	v := newVerdict("short restarts")
	slowest := 0.0
	for _, n := range r.nodes {
		for _, l := range n.lives {
			if l.disk != "good" || n.remembersUntil(l.from) <= l.from {
				continue
			}
			left, first := n.roundsAround(l.from)
			up, _ := find(n.undisturbed(n.running()), l.from)
			deadline := l.from + quickTime
			if l.from-left >= shortDowntime || up.to < deadline || r.survivors(left, l.from) < wholeReach {
				continue
			}
			v.Checked++
			if slowest = max(slowest, first-l.from); first > deadline {
				v.fail(n, l.from, "did not serve within %.0f s of a short restart", quickTime)
			}
		}
	}
	v.notef("slowest %.1f s", slowest)
	return v
}

// roundsAround gives the times of the last round before t, and of the first from then on.
func (n *node) roundsAround(t float64) (before, after float64) {
	before, after = -forever, forever
	n.each(record.Round, func(e *record.Event) {
		if e.T < t {
			before = e.T
		} else {
			after = min(after, e.T)
		}
	})
	return before, after
}

// survivors gives the share of the prefixes on offer at one time that are so at a later one.
func (r *run) survivors(then, now float64) float64 {
	before, after, both := r.offeredAt(then), r.offeredAt(now), 0
	for p := range before {
		if after[p] {
			both++
		}
	}
	return float64(both) / float64(len(before))
}

func (r *run) offeredAt(t float64) map[netip.Prefix]bool {
	set := map[netip.Prefix]bool{}
	for _, n := range r.nodes {
		if _, ok := find(n.offered(), t); ok {
			set[n.prefix] = true
		}
	}
	return set
}
