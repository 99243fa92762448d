package judge

import (
	"math"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// A serving node finds its neighbours in findTime, and gives each slot a new order once in orderTime.
const findTime, orderTime = 15.0, 64 * 60.0

// hood is a report of neighbours, and the time for which it stood: until the next, a freeze or the end of the process.
type hood struct {
	span
	*record.Event
	// before is the same process's previous report, or an empty one.
	before *record.Event
}

func (n *node) hoods() (hoods []hood) {
	before := new(record.Event)
	for _, e := range n.events {
		if len(hoods) > 0 && slices.Contains([]string{record.Neighbours, record.Pause, record.Down}, e.Kind) {
			hoods[len(hoods)-1].to = min(hoods[len(hoods)-1].to, e.T)
		}
		switch e.Kind {
		case record.Up:
			before = new(record.Event)
		case record.Resume: // it has a moment to replace the old one
			if before.Call != nil {
				hoods = append(hoods, hood{span{e.T + probeMargin, n.lives[len(n.lives)-1].to}, before, before})
			}
		case record.Neighbours:
			up, _ := find(n.running(), e.T)
			hoods, before = append(hoods, hood{span{e.T, max(e.T, up.to)}, e, before}), e
		}
	}
	return slices.DeleteFunc(hoods, func(h hood) bool { return h.to < h.from })
}

func (h hood) removed() []string {
	return slices.DeleteFunc(slices.Clone(h.before.Peers), func(p string) bool { return slices.Contains(h.Peers, p) })
}

// inReach gives the times at which a peer could answer the node.
func (r *run) inReach(n *node, address string) (spans []span) {
	if peer := r.byAddress[address]; peer != nil {
		spans = peer.offered()
	}
	for _, cut := range n.severed[address] {
		spans = without(spans, cut)
	}
	return spans
}

// verifiedNeighbours holds a report without a refusal to the rules of a round, for as long as it stands.
func (r *run) verifiedNeighbours() *Verdict {
	v := newVerdict("neighbours are verified")
	longest := 0.0
	for _, n := range r.nodes {
		for _, h := range n.hoods() {
			if len(h.Peers) > record.Slots || r.distinct(h.Peers) < len(h.Peers) || slices.Contains(h.Peers, n.address) {
				v.fail(n, h.T, "has too many neighbours, one twice, or itself: %v", h.Peers)
			}
			if h.Reason != "" {
				continue
			}
			for _, p := range h.Call.Answer.Peers {
				gone, expires := absence(r.inReach(n, p.Address), h.to), h.T+secondsTo(p.ExpiresAt, h.Event)
				address, key := record.Service(p.Address)
				longest = max(longest, gone)
				switch v.Checked++; {
				case gone > maxAge:
					v.fail(n, h.to, "kept %s for %.1f s after it left", p.Address, gone)
				case expires < h.to-clockSlack:
					v.fail(n, expires, "let %s expire, %.1f s before its next report", p.Address, h.to-expires)
				case expires > h.T-absence(r.inReach(n, p.Address), h.T)+maxAge+clockSlack:
					v.fail(n, h.T, "says that %s is good for over 30 s after it can have answered", p.Address)
				case !r.byAddress[p.Address].answersTo(p.ID, h.to), p.ServiceAddress != address, p.ServiceKey != key:
					v.fail(n, h.to, "wrong details in %+v", p)
				}
			}
		}
	}
	v.notef("one that had left was kept for up to %.1f s", longest)
	return v
}

// spells gives the times from the first to the last of each run of rounds, or of refusals.
func (n *node) spells(kind string) (spells []span) {
	for _, up := range n.running() {
		open := false
		for _, e := range n.answers(up) {
			if e.Kind == kind && !open {
				spells = append(spells, span{from: e.T})
			}
			if open = e.Kind == kind; open {
				spells[len(spells)-1].to = e.T
			}
		}
	}
	return spells
}

// neighboursFollowService wants a refusal while the node refuses, and otherwise all
// its slots filled, from 15 s after it began to serve or last dropped a neighbour.
func (r *run) neighboursFollowService() *Verdict {
	v := newVerdict("neighbours follow the service")
	slowest := 0.0
	for _, n := range r.nodes {
		serving, refusing, dropped := n.spells(record.Round), n.spells(record.Refusal), 0.0
		for _, h := range n.hoods() {
			if v.Checked++; len(h.removed()) > 0 {
				dropped = h.from
			}
			for _, s := range refusing {
				if unsaid := min(s.to, h.to) - max(s.from, h.from); h.Reason == "" && unsaid > probeMargin {
					v.fail(n, max(s.from, h.from), "refused rounds for %.1f s, and its neighbours had no refusal", unsaid)
				}
			}
			for _, s := range serving {
				if h.from >= s.to || h.Reason == "" && len(h.Peers) == record.Slots {
					continue
				}
				took := min(s.to, h.to) - max(s.from, dropped)
				if slowest = max(slowest, took); took > findTime {
					v.fail(n, min(s.to, h.to), "had %d neighbours and the refusal %q after %.1f s", len(h.Peers), h.Reason, took)
				}
			}
		}
	}
	v.notef("the slots were full within %.1f s", slowest)
	return v
}

// neighboursLast allows no change while the node refuses rounds. Otherwise a neighbour that has been in reach for 60 s
// can lose its slot to a prefix that has lately come, or by a new order. Those of the last kind get twice their mean, and four standard deviations.
func (r *run) neighboursLast() *Verdict {
	v := newVerdict("neighbours last")
	var unexplained, orders float64
	for _, n := range r.nodes {
		for _, s := range n.spells(record.Round) {
			orders += (s.to - s.from) * record.Slots / orderTime
		}
		refusing := inner(n.spells(record.Refusal))
		for _, h := range n.hoods() {
			present := func(p string) float64 {
				if s, ok := find(r.inReach(n, p), h.T); ok {
					return h.T - s.from
				}
				return 0
			}
			added := slices.DeleteFunc(slices.Clone(h.Peers), func(p string) bool { return slices.Contains(h.before.Peers, p) })
			_, refuses := find(refusing, h.T)
			if v.Checked++; refuses && len(added)+len(h.removed()) > 0 {
				v.fail(n, h.T, "added %v and removed %v during a refusal", added, h.removed())
			}
			displaced := slices.ContainsFunc(added, func(p string) bool { return present(p) < maxUnseen })
			for _, p := range h.removed() {
				if !displaced && present(p) > recoveryTime {
					unexplained++
				}
			}
		}
	}
	v.notef("%.0f live neighbours were dropped for no newcomer, where new orders explain %.1f", unexplained, orders)
	if unexplained > 2*orders+4*math.Sqrt(orders) {
		v.fail(r.nodes[0], r.end, "over all nodes, %.0f live neighbours were dropped without cause", unexplained)
	}
	return v
}

// fairNeighbours weighs each report without a refusal by the time for which it stood. The promise is a mean, so it takes all nodes together.
func (r *run) fairNeighbours() *Verdict {
	v := newVerdict("neighbours are fair")
	var all, hostile float64
	for _, n := range r.nodes {
		for _, h := range n.hoods() {
			if h.Reason != "" {
				continue
			}
			for _, p := range h.Peers {
				v.Checked++
				if all += h.to - h.from; r.hostile(p) {
					hostile += h.to - h.from
				}
			}
		}
	}
	v.notef("%.1f%% hostile", 100*hostile/all)
	if hostile > maxShare*all {
		v.fail(r.nodes[0], r.end, "over all nodes, %.1f%% of the neighbours were hostile", 100*hostile/all)
	}
	return v
}
