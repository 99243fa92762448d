package judge

import (
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// So much of what a handler or the API can take must get through an overload.
	minThrough = 0.8
	// A link that carries the steady load recovers from any congestion in this time.
	linkRecovery = 30
	// So many of the votes must then cross it, each way and in every window of that length.
	minLinkShare = 0.9
	// The API takes so many polls at a time.
	openPolls = 256
	// A daemon stays under so many MiB, whatever its clients do.
	crowdMiB = 100
	// A stream that nobody reads has filled its socket in this time.
	stallTime = 15
)

// linksRecover checks that a node on a slow or policed link serves, asks and answers, from 30 s after any congestion.
func (r *run) linksRecover() *Verdict {
	v := newVerdict("links recover")
	type way struct {
		node *node
		name string
	}
	due, arrived := map[way][]float64{}, map[way][]float64{}
	r.eachDueVote(func(n, peer *node, e *record.Event, vote record.Vote) {
		for w, other := range map[way]*node{{n, "asked for"}: peer, {peer, "gave"}: n} {
			if len(other.conditions) == 0 && len(w.node.conditions) > 0 {
				due[w] = append(due[w], e.T)
				if vote.Error == "" {
					arrived[w] = append(arrived[w], e.T)
				}
			}
		}
	})
	for _, n := range r.nodes {
		var calm []span
		for _, s := range n.running() {
			calm = append(calm, span{s.from + recoveryTime, s.to})
		}
		for _, s := range n.conditions[record.Congested] {
			calm = without(calm, span{s.from, s.to + linkRecovery})
		}
		for _, name := range []string{"asked for", "gave"} {
			w := way{n, name}
			slices.Sort(due[w])
			slices.Sort(arrived[w])
			if len(n.conditions[record.Shaped]) > 0 {
				v.notef("%s: %.1f%% of the votes that it %s, in its worst window", n.address, 100*v.worstWindow(n, calm, due[w], arrived[w]), name)
			} else if len(n.conditions[record.Thin]) > 0 {
				v.notef("%s, whose link is too thin: %d of the %d votes that it %s", n.address, len(arrived[w]), len(due[w]), name)
			}
		}
	}
	return v
}

func (v *Verdict) worstWindow(n *node, calm []span, due, arrived []float64) float64 {
	worst := 1.0
	for _, s := range calm {
		for from := s.from; from+linkRecovery <= s.to; from++ {
			v.Checked++
			window := span{from, from + linkRecovery}
			share := float64(len(within(arrived, window))) / float64(max(1, len(within(due, window))))
			if worst = min(worst, share); share < minLinkShare {
				v.fail(n, from, "only %.1f%% of the votes crossed its link in the next 30 s", 100*share)
			}
			if slices.ContainsFunc(n.answers(window), func(e *record.Event) bool { return e.Kind == record.Refusal }) {
				v.fail(n, from, "refused in the next 30 s")
			}
		}
	}
	return worst
}

// eachStatus visits a node's statuses under a condition, from some time after that began or the node last started.
func (r *run) eachStatus(condition string, after float64, visit func(*node, *record.Event)) {
	r.each(record.Status, func(n *node, e *record.Event) {
		s, holds := find(n.conditions[condition], e.T)
		up, _ := find(n.running(), e.T)
		if holds && e.Call.Asked >= max(s.from, up.from)+after {
			visit(n, e)
		}
	})
}

// bottlenecks checks that most of a strained node's statuses name the cause.
func (r *run) bottlenecks(condition, name string) *Verdict {
	v := newVerdict("status names the bottleneck")
	all, named := map[*node]int{}, map[*node]int{}
	r.eachStatus(condition, maxAge, func(n *node, e *record.Event) {
		v.Checked++
		if all[n]++; e.Call.Answer.Polling.Bottleneck == name {
			named[n]++
		}
	})
	for _, n := range r.nodes {
		if all[n] > 0 {
			v.notef("%s said %s in %d of %d", n.address, name, named[n], all[n])
		}
		if 2*named[n] < all[n] {
			v.fail(n, r.end, "seldom said %s", name)
		}
	}
	return v
}

// slowHandlers compares the votes that callers got from an application with what it could answer.
func (r *run) slowHandlers() *Verdict {
	v := newVerdict("a slow handler gets through")
	asked, got := map[*node]float64{}, map[*node]float64{}
	r.each(record.Poll, func(_ *node, e *record.Event) {
		for _, vote := range e.Call.Answer.Votes {
			if peer := r.byAddress[vote.Peer.Address]; peer != nil && peer.under(span{e.T, e.T}, record.Slow) {
				if asked[peer]++; vote.Error == "" {
					got[peer]++
				}
			}
		}
	})
	r.each(record.Begin, func(n *node, e *record.Event) {
		if s, slow := find(n.conditions[record.Slow], e.T); slow && e.Reason == record.Slow {
			v.Checked++
			could := e.Rate * (s.to - s.from)
			v.notef("%s was asked %.1f times what it could answer, and %.0f%% of that got through", n.address, asked[n]/could, 100*got[n]/could)
			if got[n] < minThrough*could {
				v.fail(n, e.T, "only %.0f%% of what it could answer got through", 100*got[n]/could)
			}
		}
	})
	return v
}

// crowds compares the votes that too many callers get with the most that fewer got.
func (r *run) crowds() *Verdict {
	v := newVerdict("a crowded API gets through")
	most := 0.0
	r.each(record.Crowd, func(n *node, e *record.Event) {
		v.notef("%d callers: %.0f votes a second, %.0f MiB, %s", e.Callers, e.Rate, e.MiB, e.Reason)
		if e.Callers <= openPolls {
			most = max(most, e.Rate)
			return
		}
		v.Checked++
		if e.Rate == 0 || e.Rate < minThrough*most {
			v.fail(n, e.T, "%d callers got %.0f votes a second, where fewer got %.0f", e.Callers, e.Rate, most)
		}
		if e.MiB > crowdMiB {
			v.fail(n, e.T, "grew to %.0f MiB", e.MiB)
		}
	})
	return v
}

// unreadStreams checks that a node's own voter gets all of its polls beside streams that have stalled.
func (r *run) unreadStreams() *Verdict {
	v := newVerdict("unread polls lock nobody out")
	for _, n := range r.nodes {
		for _, s := range n.conditions[record.Unread] {
			v.Checked++
			s.from += stallTime
			results := 0.0
			n.each(record.Poll, func(e *record.Event) {
				if s.has(e.T) && len(e.Call.Answer.Votes) > 0 {
					results++
				}
			})
			// Polls that were open at either edge may fall outside.
			if due := (s.to - s.from) / pollInterval; results < due-4 {
				v.fail(n, s.from, "got %.0f results of %.0f", results, due)
			}
		}
	}
	return v
}
