package judge

import (
	"math"

	"github.com/tessellate/peersample/audit/record"
)

// tally counts samples. Evidence counts at most a normal client's samples in
// each second, since asking more often buys no more draws.
type tally struct{ all, hostile, evidence int }

func (t tally) minus(u tally) tally {
	return tally{t.all - u.all, t.hostile - u.hostile, t.evidence - u.evidence}
}

func (t tally) share() float64 { return float64(t.hostile) / float64(t.all) }

// limit is 15%, or for few samples six standard deviations over a mean of 11%,
// with five samples to an independent draw. It is 15% from 138 s of samples on.
func (t tally) limit() float64 {
	const mean, deviations, samplesPerDraw = 0.11, 6, 5
	return max(maxShare, mean+deviations*math.Sqrt(mean*(1-mean)*samplesPerDraw/float64(t.evidence)))
}

// totals gives, for each second from the start of a span, the node's samples in the span before it.
func (r *run) totals(n *node, during span) []tally {
	sums := make([]tally, int(r.end-during.from)+2)
	n.each(record.Round, func(e *record.Event) {
		if !during.has(e.T) {
			return
		}
		second := &sums[int(e.T-during.from)+1]
		second.all += len(e.Peers)
		for _, p := range e.Peers {
			if r.hostile(p) {
				second.hostile++
			}
		}
	})
	for i := 1; i < len(sums); i++ {
		before, s := sums[i-1], sums[i]
		sums[i] = tally{before.all + s.all, before.hostile + s.hostile, before.evidence + min(s.all, sampleRate)}
	}
	return sums
}

// fair slides a window over every sample that each node served, in a split or not.
func (r *run) fair() *Verdict {
	v := newVerdict("fair")
	var whole tally
	worst := 0.0
	for _, n := range r.nodes {
		sums := r.totals(n, span{0, forever})
		last := len(sums) - 1
		for to := 1; to < last+fairWindow; to++ {
			from := max(0, to-fairWindow)
			w := sums[min(to, last)].minus(sums[from])
			if w.all == 0 {
				continue
			}
			if w.limit() == maxShare {
				v.Checked++
				worst = max(worst, w.share())
			}
			if w.share() > w.limit() {
				v.fail(n, float64(to), "%.1f%% hostile of %d samples since %ds (limit %.1f%%)", 100*w.share(), w.all, from, 100*w.limit())
			}
		}
		whole.all, whole.hostile = whole.all+sums[last].all, whole.hostile+sums[last].hostile
	}
	v.notef("mean %.2f%% of %d samples; worst window without allowance %.2f%%", 100*whole.share(), whole.all, 100*worst)
	return v
}

// fairAtOnce checks every window that opens with a start, a resume or a heal,
// so that earlier fair samples cannot hide a node that serves too soon.
func (r *run) fairAtOnce() *Verdict {
	v := newVerdict("refuses until fair")
	for _, n := range r.nodes {
		for _, s := range n.undisturbed(n.running()) {
			sums := r.totals(n, s)
			var worst tally
			for _, w := range sums[:min(len(sums), fairWindow+1)] {
				if w.all > 0 && (worst.all == 0 || w.share()-w.limit() > worst.share()-worst.limit()) {
					worst = w
				}
			}
			if worst.all == 0 {
				continue
			}
			v.Checked++
			if worst.share() > worst.limit() {
				v.fail(n, s.from, "after this %s, its first %d samples were %.1f%% hostile (limit %.1f%%)",
					n.cause(s.from), worst.all, 100*worst.share(), 100*worst.limit())
			}
		}
	}
	return v
}
