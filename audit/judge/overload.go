package judge

import (
	"fmt"
	"math"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// A starved node is frozen and woken once in this time.
const starvedCycle = 1.0

type overload struct {
	span
	share     float64 // of the time, for which the node runs
	name      string
	oversized bool
}

// overloaded includes the time that a node has to recover afterwards.
func (n *node) overloaded(t float64) bool {
	return slices.ContainsFunc(n.overloads, func(o overload) bool { return o.from <= t && t < o.to+recoveryTime })
}

// frozenFor gives the time in a span for which starvation kept the node from running.
func (n *node) frozenFor(s span) float64 {
	frozen := 0.0
	for _, o := range n.overloads {
		frozen += (1 - o.share) * max(0, min(s.to, o.to)-max(s.from, o.from))
	}
	return frozen
}

// surePolls gives how many polls reach the node in a span, wherever in the second its client's
// ticks fall. Samples come in whole rounds, so no node can owe more than these.
func (n *node) surePolls(s span) float64 {
	running := []span{s}
	for _, o := range n.overloads {
		for turn := o.from; o.share < 1 && turn < min(o.to, s.to); turn += starvedCycle {
			running = without(running, span{turn + o.share*starvedCycle, min(turn+starvedCycle, o.to)})
		}
	}
	polls := 0.0
	for _, run := range running {
		polls += math.Floor((run.to - run.from) / pollInterval)
		if run.from > s.from {
			polls++ // one has waited through the freeze
		}
	}
	return polls
}

// servesOverloaded allows no refusal under overload, from 60 s after the node's start.
func (r *run) servesOverloaded() *Verdict {
	v := newVerdict("serves under overload")
	for _, n := range r.nodes {
		for _, o := range n.overloads {
			up, _ := find(n.running(), o.from)
			judged := n.answers(span{max(o.from, up.from+recoveryTime), o.to})
			refusals := map[string]int{}
			for _, e := range judged {
				v.Checked++
				if e.Kind == record.Refusal {
					refusals[e.Reason]++
					v.fail(n, e.T, "(%s) refused %.1f s into it: %s", o.name, e.T-o.from, e.Call.Answer.Message)
				}
			}
			_, first := n.roundsAround(up.from)
			note := fmt.Sprintf("%s (%s): first served after %.1f s; of %d answers, refused %v", n.address, o.name, first-up.from, len(judged), refusals)
			n.each(record.Relief, func(e *record.Event) {
				if e.T == o.to {
					note += "; " + e.Reason
				}
			})
			v.notef("%s", note)
		}
	}
	return v
}

// looksAlive compares how often an overloaded node is returned with the mean of the
// others, in each minute. If every honest node kept under two thirds, attackers in
// 10% of the prefixes would have about 15% of the samples.
func (r *run) looksAlive() *Verdict {
	const window, step, leastShare = 60.0, 10.0, 2.0 / 3
	v := newVerdict("overloaded nodes look alive")
	returned := r.returned()
	for _, n := range r.nodes {
		for _, o := range n.overloads {
			up, _ := find(n.running(), o.from)
			lowest := forever
			// A newcomer has 2 minutes to be seen at all.
			from := o.from
			if o.from-up.from < recoveryTime {
				from = up.from + maxUnseen
			}
			for ; from+window <= min(o.to, up.to); from += step {
				w, sum, quiet := span{from, from + window}, 0, 0
				for _, m := range r.nodes {
					if s, ok := find(m.offered(), from); ok && s.to >= w.to && len(m.overloads) == 0 {
						sum, quiet = sum+len(within(returned[m.address], w)), quiet+1
					}
				}
				if sum == 0 {
					continue
				}
				v.Checked++
				share := float64(len(within(returned[n.address], w))*quiet) / float64(sum)
				if lowest = min(lowest, share); share < leastShare {
					v.fail(n, from, "(%s) was returned %.0f%% as often as a quiet node in the next minute", o.name, 100*share)
				}
			}
			v.notef("%s (%s): at worst %.0f%%", n.address, o.name, 100*lowest)
		}
	}
	return v
}

// validJunk checks the flood itself: a daemon that finds it malformed drops it at the first, cheapest test.
func (r *run) validJunk() *Verdict {
	v := newVerdict("the junk is valid")
	for _, n := range r.nodes {
		if len(n.overloads) == 0 || n.overloads[0].oversized {
			continue
		}
		n.each(record.Status, func(e *record.Event) {
			v.Checked++
			for _, name := range []string{"dropped_malformed", "dropped_other_network", "dropped_inadmissible"} {
				if count := e.Call.Answer.Counters[name]; count != "0" {
					v.fail(n, e.T, "counts %q as %s", count, name)
				}
			}
		})
	}
	return v
}

// hogs checks the memory of a daemon whose API is misused. Its other clients are judged as any.
func (r *run) hogs() *Verdict {
	const mostMiB = 100
	v := newVerdict("bounded API clients")
	r.each(record.Hog, func(n *node, e *record.Event) {
		v.Checked++
		v.notef("%s held %.0f MiB at most", n.address, e.MiB)
		if e.MiB == 0 || e.MiB > mostMiB {
			v.fail(n, e.T, "held %.0f MiB", e.MiB)
		}
	})
	return v
}
