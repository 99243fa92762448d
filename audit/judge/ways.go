package judge

import (
	"maps"
	"math"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// Among 1,000 nodes, 20 independent rounds meet 333 peers, and each pair of places that
// share a draw costs two thirds of one. So this many such pairs in 20 rounds cost 2%.
const mostSharedPairs = 10

// independentPolls counts how many more peers the pairs among 20 polls in a row share than chance gives.
// That is known exactly while all nodes are up, so it judges from 60 s until the first freeze.
func (r *run) independentPolls() *Verdict {
	v := newVerdict("independent polls")
	calm := span{recoveryTime, r.end}
	for _, n := range r.nodes {
		for _, p := range n.pauses {
			calm.to = min(calm.to, p.from)
		}
	}
	chance := streak * (streak - 1) / 2 * roundSize * roundSize / float64(len(r.nodes)-1)
	excess := map[string][]float64{}
	for _, n := range r.nodes {
		type caller struct{ way, name string }
		polls := map[caller][]*record.Event{}
		n.each(record.Poll, func(e *record.Event) {
			if c := (caller{e.Reason, e.ID}); calm.has(e.T) && len(e.Call.Answer.Votes) > 0 {
				if polls[c] = append(polls[c], e); len(polls[c]) == streak {
					excess[c.way], polls[c] = append(excess[c.way], sharedPairs(polls[c])-chance), nil
				}
			}
		})
	}
	for _, way := range slices.Sorted(maps.Keys(excess)) {
		v.Checked += len(excess[way])
		var sum, squares float64
		for _, x := range excess[way] {
			sum, squares = sum+x, squares+x*x
		}
		count := float64(len(excess[way]))
		mean := sum / count
		v.notef("%s: %+.1f pairs, with a standard error of %.1f", way, mean, math.Sqrt((squares/count-mean*mean)/count))
		if mean > mostSharedPairs {
			v.fail(r.nodes[0], calm.from, "over all nodes, 20 polls share %.1f pairs more than chance: %s", mean, way)
		}
	}
	return v
}

func sharedPairs(polls []*record.Event) (pairs float64) {
	met := map[string]float64{}
	for _, e := range polls {
		for _, vote := range e.Call.Answer.Votes {
			pairs += met[vote.Peer.Address]
			met[vote.Peer.Address]++
		}
	}
	return pairs
}

// queriesChange checks that no poll of a schedule asks a query which was replaced before its turn.
func (r *run) queriesChange() *Verdict {
	v := newVerdict("a schedule's query changes")
	for _, n := range r.nodes {
		last, replaced := "", map[string]float64{}
		for _, e := range n.events {
			switch {
			case e.Kind == record.Ask:
				replaced[last], last = e.T, e.Query
			case e.Kind != record.Poll || last == "" || len(e.Call.Answer.Votes) == 0:
			default:
				v.Checked++
				if at, ok := replaced[e.Query]; ok && at < e.Call.Asked {
					v.fail(n, e.T, "asked %q, which was replaced %.2f s before", e.Query, e.Call.Asked-at)
				} else if !ok && e.Query != last {
					replaced[e.Query] = e.T // the one that it opened with
				}
			}
		}
	}
	return v
}
