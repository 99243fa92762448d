package judge

import (
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// keepsPace counts a name's rounds in every 10 s of obliged time, less a quarter of a second for each edge.
func (r *run) keepsPace() *Verdict {
	v := newVerdict("a name gets its pace")
	lowest := forever
	r.each(record.Begin, func(n *node, paced *record.Event) {
		if paced.Reason != record.Paced {
			return
		}
		times := n.namedCalls()
		for _, s := range n.obliged() {
			// A poll that is open at the end of a span may be lost with its daemon.
			for from := s.from; from+rateWindow+1 <= s.to; from++ {
				got := float64(len(within(times, span{from, from + rateWindow})))
				lowest = min(lowest, got/rateWindow)
				if v.Checked++; got < paced.Rate*(rateWindow-2*pollInterval) {
					v.fail(n, from, "%.1f rounds a second in the next 10 s, of %.0f", got/rateWindow, paced.Rate)
				}
			}
		}
	})
	v.notef("at least %.1f rounds a second", lowest)
	return v
}

// quorums checks that a poll agrees on just the reply that has its quorum, and ends early only if no further vote could change that.
func (r *run) quorums() *Verdict {
	v := newVerdict("quorums are right")
	met := 0
	r.each(record.Poll, func(n *node, e *record.Event) {
		a := e.Call.Answer
		if e.Quorum == 0 || len(a.Votes) == 0 {
			return
		}
		counts, most, open, reached := map[string]int{}, 0, 0, ""
		for _, vote := range a.Votes {
			switch reply := string(vote.Reply); vote.Error {
			case notAwaited:
				open++
			case "":
				if counts[reply]++; counts[reply] == e.Quorum {
					reached, met = reply, met+1
				}
				most = max(most, counts[reply])
			}
		}
		switch v.Checked++; {
		case string(a.Agreed) != reached:
			v.fail(n, e.T, "agreed on %q, with the votes %v", a.Agreed, counts)
		case most < e.Quorum && most+open >= e.Quorum:
			v.fail(n, e.T, "ended undecided, with the votes %v and %d not awaited", counts, open)
		}
	})
	v.notef("%d met their quorum", met)
	return v
}

// namedCalls gives the sorted times at which a name asked for the rounds that it got.
func (n *node) namedCalls() (times []float64) {
	for _, e := range n.events {
		if e.ID != "" && len(peersOf(e)) > 0 {
			times = append(times, e.Call.Asked)
		}
	}
	slices.Sort(times)
	return times
}
