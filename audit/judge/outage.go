package judge

import (
	"slices"
	"strings"

	"github.com/tessellate/peersample/audit/record"
)

// servesThroughLoss allows no refusal, of a round or a poll, while up to 24% of the network is lost.
func (r *run) servesThroughLoss() *Verdict {
	v := newVerdict("serves through a loss")
	for _, n := range r.nodes {
		for _, loss := range n.conditions[record.Outage] {
			for _, e := range n.requests(loss) {
				if v.Checked++; len(peersOf(e)) == 0 {
					v.fail(n, e.T, "refused %.1f s into the loss: %s", e.T-loss.from, e.Call.Answer.Message)
				}
			}
		}
	}
	return v
}

// requests gives the node's rounds, polls and refusals in a span.
func (n *node) requests(s span) []*record.Event {
	return slices.DeleteFunc(slices.Clone(n.eventsFrom(s.from)), func(e *record.Event) bool {
		return !s.has(e.T) || e.Kind != record.Round && e.Kind != record.Refusal && e.Kind != record.Poll
	})
}

// refusesSlowCallers leaves a node the 30 s in which it is to notice a loss. The caller states its pace of one round a second.
func (r *run) refusesSlowCallers() *Verdict {
	const noticedAfter = 30
	v := newVerdict("refuses a slow caller in a loss")
	r.each(record.Seldom, func(n *node, e *record.Event) {
		loss, lost := find(n.conditions[record.Outage], e.T)
		if !lost || e.T < loss.from+noticedAfter {
			return
		}
		if v.Checked++; !strings.Contains(e.Call.Answer.Message, "too slow") {
			v.fail(n, e.T, "does not call it too slow %.1f s into the loss", e.T-loss.from)
		}
	})
	return v
}

// everyForm checks that the other verdicts cover each form of proof, and forged ones.
func (r *run) everyForm() *Verdict {
	v := newVerdict("every form of proof was tried")
	rates := map[string]float64{}
	r.each(record.Carried, func(_ *node, e *record.Event) { rates[e.Reason] = e.Rate })
	for _, form := range record.Forms {
		v.notef("%.1f a second: %s", rates[form], form)
		if v.Checked++; rates[form] == 0 {
			v.fail(r.nodes[0], r.end, "the link carried no %s", form)
		}
	}
	return v
}
