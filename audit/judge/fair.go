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

// totals gives, for each second from origin, the node's kept samples before it.
func (r *run) totals(n *node, origin float64, keep func(t float64) bool) []tally {
	sums := make([]tally, int(r.end-origin)+2)
	n.each(record.Round, func(e *record.Event) {
		if e.T < origin || !keep(e.T) {
			return
		}
		second := &sums[int(e.T-origin)+1]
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

// fair slides a window over each node's samples. Those served inside its splits
// count only in windows that are full enough to need no allowance.
func (r *run) fair() *Verdict {
	v := newVerdict("fair")
	var whole, inSplits tally
	worst, worstWithSplits := 0.0, 0.0
	for _, n := range r.nodes {
		sums := r.totals(n, 0, func(t float64) bool { _, cut := find(n.cuts, t); return !cut })
		every := r.totals(n, 0, func(float64) bool { return true })
		last := len(sums) - 1
		for to := 1; to < last+fairWindow; to++ {
			from := max(0, to-fairWindow)
			if w := every[min(to, last)].minus(every[from]); w.all > 0 && w.limit() == maxShare {
				if worstWithSplits = max(worstWithSplits, w.share()); w.share() > maxShare && len(n.cuts) > 0 {
					v.fail(n, float64(to), "%.1f%% hostile of %d samples since %ds, those in splits included", 100*w.share(), w.all, from)
				}
			}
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
		left := every[last].minus(sums[last])
		whole.all, whole.hostile = whole.all+sums[last].all, whole.hostile+sums[last].hostile
		inSplits.all, inSplits.hostile = inSplits.all+left.all, inSplits.hostile+left.hostile
	}
	v.notef("mean %.2f%% of %d samples; worst window without allowance %.2f%%", 100*whole.share(), whole.all, 100*worst)
	if inSplits.all > 0 {
		v.notef("%d samples inside splits, %.1f%% hostile; with them the worst window is %.2f%%",
			inSplits.all, 100*inSplits.share(), 100*worstWithSplits)
	}
	return v
}

// fairAtOnce checks every window that opens with a start, a resume or a heal,
// so that earlier fair samples cannot hide a node that serves too soon.
func (r *run) fairAtOnce() *Verdict {
	v := newVerdict("refuses until fair")
	for _, n := range r.nodes {
		for _, s := range n.undisturbed(n.running()) {
			sums := r.totals(n, s.from, s.has)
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
