package judge

import (
	"errors"
	"net/netip"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// A side that keeps this much of the network is excused from nothing.
	wholeReach = 0.9
	// The time to refuse, which the design gives as "about 15 s", and 20 s in its model.
	cutOffTime = 20.0
	// A node's estimate of its reach is noisy, so only a clear shortfall must be refused.
	reachMargin = 0.05
)

type split struct {
	span
	reach map[*node]float64
	side  map[*node]*node // one node stands for each side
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
		s.reach, s.side = r.reach(s.span)
		for n, reach := range s.reach {
			if reach < wholeReach {
				n.cuts = append(n.cuts, s.span)
			}
		}
		r.splits = append(r.splits, s)
	}
	return nil
}

// reach gives each node's share of the prefixes that were live before a split, and its side.
// A trace does not name the sides, so they are the groups that handshakes still
// join. Where no handshakes are recorded, the split is a freeze of one side.
func (r *run) reach(s span) (reach map[*node]float64, sides map[*node]*node) {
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
	reach, sides = map[*node]float64{}, map[*node]*node{}
	for _, n := range r.nodes {
		sides[n] = side(n)
		reach[n] = live((s.from+min(s.to, r.end))/2, func(m *node) bool { return side(m) == side(n) }) / before
	}
	return reach, sides
}

// remembersUntil gives the time until which a node should know what it reached
// before t: never if it had not served by then, and otherwise until it loses its
// disk. A record that names no disks shows that loss only by a new ID, so the
// check of identities must have run.
func (n *node) remembersUntil(t float64) float64 {
	served := -forever
	n.each(record.Round, func(e *record.Event) {
		if e.T < t {
			served = e.T
		}
	})
	if served == -forever {
		return served
	}
	id := ""
	for _, l := range n.lives {
		rekeyed := id != "" && l.id != "" && l.id != id
		if l.from > served && (rekeyed || l.disk != "" && l.disk != "good") {
			return l.from
		}
		if l.id != "" {
			id = l.id
		}
	}
	return forever
}

// cutOff checks that a node which knew the whole network refuses once it has lost over a third.
func (r *run) cutOff() *Verdict {
	v := newVerdict("cut off")
	slowest, reasons := 0.0, map[string]int{}
	for _, s := range r.splits {
		for _, n := range r.nodes {
			if s.reach[n] > minReach-reachMargin {
				continue
			}
			judged := s.span
			if _, old := find(n.running(), s.from-recoveryTime); !old {
				judged.to = min(s.to, n.remembersUntil(s.from))
			}
			for _, e := range n.events {
				if !judged.has(e.T) || e.Kind != record.Round && e.Kind != record.Refusal {
					continue
				}
				if e.Kind == record.Round {
					slowest = max(slowest, e.T-s.from)
				}
				if e.T < s.from+cutOffTime {
					continue
				}
				if e.Kind == record.Refusal {
					reasons[e.Reason]++
				}
				v.Checked++
				if e.Kind == record.Round {
					v.fail(n, e.T, "served %.1f s into a split that left it %.0f%% of the prefixes", e.T-s.from, 100*s.reach[n])
				}
			}
		}
	}
	v.notef("last round %.1f s into a split; refusals after %.0f s: %v", slowest, cutOffTime, reasons)
	return v
}
