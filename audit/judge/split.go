package judge

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// A side that keeps wholeReach of the network is excused from nothing.
const wholeReach = 7.0 / 8

type split struct {
	span
	reach map[*node]float64
}

func (r *run) findSplits(changes []*record.Event) error {
	for i := 0; i < len(changes); i += 2 {
		s := split{span: span{changes[i].T, forever}}
		if i+1 < len(changes) {
			s.to = changes[i+1].T
		}
		if changes[i].Kind != record.Split || i+1 < len(changes) && changes[i+1].Kind != record.Heal {
			return errors.New("splits must not overlap, and each heal must follow its split")
		}
		s.reach = r.reach(s.span)
		for n, reach := range s.reach {
			if reach < wholeReach {
				n.cuts = append(n.cuts, s.span)
			}
		}
		r.splits = append(r.splits, s)
	}
	return nil
}

// reach gives each node's share of the prefixes that were live before a split.
// A trace does not name the sides, so they are the groups that handshakes still
// join. Where no handshakes are recorded, the split is a freeze of one side.
func (r *run) reach(s span) map[*node]float64 {
	leader := map[*node]*node{}
	side := func(n *node) *node {
		for leader[n] != nil {
			n = leader[n]
		}
		return n
	}
	join := func(a, b *node) {
		if a, b = side(a), side(b); a != b {
			leader[a] = b
		}
	}
	recorded := false
	r.each(record.Handshake, func(n *node, e *record.Event) {
		recorded = true
		if peer := r.byAddress[e.Peer]; peer != nil && e.Sent > s.from+1 && e.T < s.to-1 {
			join(n, peer)
		}
	})
	if !recorded {
		for _, n := range r.nodes {
			join(n, r.nodes[0])
		}
	}
	live := func(t float64, on func(*node) bool) float64 {
		set := map[netip.Prefix]bool{}
		for _, n := range r.nodes {
			if _, ok := find(n.running(), t); ok && on(n) {
				set[n.prefix] = true
			}
		}
		for _, a := range r.attackers {
			set[r.prefix(netip.AddrPortFrom(a.Addr(), 1).String())] = true
		}
		return float64(len(set))
	}
	before := live(s.from-1, func(*node) bool { return true })
	reach := map[*node]float64{}
	for _, n := range r.nodes {
		reach[n] = live((s.from+min(s.to, r.end))/2, func(m *node) bool { return side(m) == side(n) }) / before
	}
	return reach
}

// cutOff checks that every node refuses in a split that hides 32% of the network,
// which no draws make up for. A process that starts inside it may serve no round at all.
func (r *run) cutOff() *Verdict {
	v := newVerdict("cut off")
	slowest, reasons := 0.0, map[string]int{}
	for _, s := range r.splits {
		for _, n := range r.nodes {
			notice := forever
			for _, cut := range deepCuts {
				if s.reach[n] <= cut.reach {
					notice = cut.notice
				}
			}
			if notice == forever {
				continue
			}
			for _, e := range n.answers(s.span) {
				if e.Kind == record.Round {
					slowest = max(slowest, e.T-s.from)
				}
				if e.T < s.from+notice && !slices.ContainsFunc(n.lives, func(l *life) bool { return l.has(e.T) && l.from > s.from }) {
					continue
				}
				if v.Checked++; e.Kind == record.Refusal {
					reasons[e.Reason]++
				} else {
					v.fail(n, e.T, "served %.1f s into a split that left it %.0f%% of the prefixes", e.T-s.from, 100*s.reach[n])
				}
			}
		}
	}
	v.notef("last round %.1f s into a split; refusals: %v", slowest, reasons)
	return v
}
