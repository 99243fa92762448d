package judge

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

const (
	rateWindow = 10.0
	// A client asks for a round this often.
	pollInterval = float64(roundSize) / sampleRate
	// A round may fall just outside either edge of a window.
	rateSlack = 2 * roundSize
	// A starved node's share of the time is a mean, and no window holds it exactly.
	starvedSlack = 0.1
	// With so many live prefixes, a view holds a whole round of them.
	amplePrefixes = 20
)

// obliged gives the times at which the node must serve.
func (n *node) obliged() []span {
	var spans []span
	for _, s := range n.undisturbed(n.running()) {
		if s.from+recoveryTime < s.to {
			spans = append(spans, span{s.from + recoveryTime, s.to})
		}
	}
	return spans
}

// rounds checks each round by itself. The view is not in the record, but in a
// network of well over 20 prefixes a settled node has no reason to repeat one.
func (r *run) rounds() *Verdict {
	v := newVerdict("rounds")
	repeating := 0
	uses := map[netip.Prefix]int{}
	for _, n := range r.nodes {
		obliged := n.obliged()
		n.each(record.Round, func(e *record.Event) {
			v.Checked++
			clear(uses)
			for _, p := range e.Peers {
				uses[r.prefix(p)]++
			}
			counts := slices.Sorted(maps.Values(uses))
			_, settled := find(obliged, e.T)
			settled = settled && !n.overloaded(e.T) // it may draw more slowly, and hold fewer
			settled = settled && (n.seconds == nil || n.seconds[int(e.T)].live >= amplePrefixes)
			if len(uses) < len(e.Peers) {
				repeating++
			}
			switch {
			case len(e.Peers) != roundSize:
				v.fail(n, e.T, "returned %d peers", len(e.Peers))
			case slices.Contains(e.Peers, n.address):
				v.fail(n, e.T, "returned itself")
			case len(uses) < minDistinct:
				v.fail(n, e.T, "served from %d prefixes", len(uses))
			case counts[len(counts)-1] > counts[0]+1, settled && len(uses) < roundSize:
				v.fail(n, e.T, "repeated prefixes too soon: uses %v", counts)
			}
		})
	}
	v.notef("%d rounds repeated a prefix", repeating)
	return v
}

func (r *run) refusals() *Verdict {
	v := newVerdict("refusal reasons")
	reasons := map[string]int{}
	r.each(record.Refusal, func(n *node, e *record.Event) {
		v.Checked++
		reasons[e.Reason]++
		if !slices.Contains([]string{"too_few_peers", "catching_up", "cut_off"}, e.Reason) {
			v.fail(n, e.T, "refused with %q", e.Reason)
		}
	})
	v.notef("%v", reasons)
	return v
}

// serving allows no refusal from 60 s after a disturbance, and measures how long recovery took.
func (r *run) serving() *Verdict {
	v := newVerdict("recovers and keeps serving")
	took := map[string][]float64{}
	for _, n := range r.nodes {
		for _, s := range n.undisturbed(n.running()) {
			since := forever // when its unbroken service began
			for _, e := range n.events {
				settled := e.T >= s.from+recoveryTime
				if !s.has(e.T) || e.Kind != record.Round && e.Kind != record.Refusal {
					continue
				}
				if settled {
					v.Checked++
				}
				switch {
				case e.Kind == record.Round:
					since = min(since, e.T)
				case settled:
					v.fail(n, e.T, "refused with %s, %.1f s after a %s", e.Reason, e.T-s.from, n.cause(s.from))
				default:
					since = forever
				}
			}
			if s.to-s.from > recoveryTime || since < forever {
				took[n.cause(s.from)] = append(took[n.cause(s.from)], since-s.from)
			}
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(took)) {
		times := slices.Sorted(slices.Values(took[cause]))
		v.notef("%s (%d): serving after %.1f s at the median, %.1f s at worst", cause, len(times), times[len(times)/2], times[len(times)-1])
	}
	return v
}

// rate counts the samples that calls, not streams, brought in every 10 s of obliged time.
func (r *run) rate() *Verdict {
	v := newVerdict("80 samples a second")
	lowest, highest := forever, 0.0
	for _, n := range r.nodes {
		var times []float64
		n.each(record.Round, func(e *record.Event) {
			if e.Call == nil || !e.Call.Stream {
				times = append(times, e.T)
			}
		})
		for _, s := range n.obliged() {
			for from := s.from; from+rateWindow <= s.to; from++ {
				first, _ := slices.BinarySearch(times, from)
				last, _ := slices.BinarySearch(times, from+rateWindow)
				got := float64((last - first) * roundSize)
				v.Checked++
				lowest, highest = min(lowest, got/rateWindow), max(highest, got/rateWindow)
				due := sampleRate*rateWindow - rateSlack
				window := span{from, from + rateWindow}
				if frozen := n.frozenFor(window); frozen > 0 {
					due = min(due, sampleRate*(rateWindow-frozen-starvedSlack), roundSize*n.surePolls(window))
				}
				if got < due {
					v.fail(n, from, "%.0f samples a second in the next 10 s", got/rateWindow)
				}
			}
		}
	}
	v.notef("from %.0f to %.0f a second", lowest, highest)
	return v
}
