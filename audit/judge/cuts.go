package judge

import "github.com/tessellate/peersample/audit/record"

// acrossCuts checks that a peer leaves a node's rounds within 30 s of their last packet.
// It also notes what the nodes in each depth of cut served.
func (r *run) acrossCuts() *Verdict {
	v := newVerdict("no peer across a cut")
	r.each(record.Round, func(n *node, e *record.Event) {
		if len(n.severed) > 0 {
			v.Checked++
		}
		for _, p := range e.Peers {
			cut, severed := find(n.severed[p], e.T)
			if severed && e.T-cut.from > maxAge {
				v.fail(n, e.T, "returned %s %.1f s after it was cut off from it", p, e.T-cut.from)
			}
		}
	})
	r.noteDepths(v)
	return v
}

func (r *run) noteDepths(v *Verdict) {
	type depth struct {
		tally
		nodes, rounds, answers int
	}
	depths := make([]depth, len(r.byAddress)+1)
	for _, n := range r.nodes {
		var during span
		for _, spans := range n.severed {
			during = spans[0]
		}
		d := &depths[len(n.severed)]
		d.nodes++
		for _, e := range n.answers(during) {
			d.answers++
			d.all += len(e.Peers)
			if e.Kind == record.Round {
				d.rounds++
			}
			for _, p := range e.Peers {
				if r.hostile(p) {
					d.hostile++
				}
			}
		}
	}
	for hidden, d := range depths {
		if d.answers > 0 {
			v.notef("%d hidden from %d nodes: %.0f%% of requests served, %.1f%% hostile", hidden, d.nodes, 100*float64(d.rounds)/float64(d.answers), 100*d.share())
		}
	}
}
