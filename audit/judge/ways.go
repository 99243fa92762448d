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

// control is how the rounds of a plain stream are named among the ways of polling.
const control = "a stream of rounds"

// independentPolls counts the peers that the pairs among 20 polls in a row share.
// Chance is known exactly while all nodes are up, so it judges from 60 s until the first freeze.
func (r *run) independentPolls() *Verdict {
	v := newVerdict("independent polls")
	calm := span{recoveryTime, r.end}
	for _, n := range r.nodes {
		for _, p := range n.pauses {
			calm.to = min(calm.to, p.from)
		}
	}
	shared := map[string][]float64{}
	for _, n := range r.nodes {
		type caller struct{ way, name string }
		met := map[caller][]string{}
		for _, e := range n.events {
			c := caller{e.Reason, e.ID}
			switch {
			case !calm.has(e.T):
			case e.Kind == record.Round && e.Call.Stream:
				c.way = control
				met[c] = append(met[c], e.Peers...)
			case e.Kind == record.Poll:
				for _, vote := range e.Call.Answer.Votes {
					met[c] = append(met[c], vote.Peer.Address)
				}
			}
			if len(met[c]) >= streak*roundSize {
				shared[c.way], met[c] = append(shared[c.way], sharedPairs(met[c])), nil
			}
		}
	}
	chance := streak * (streak - 1) / 2 * roundSize * roundSize / float64(len(r.nodes)-1)
	for _, way := range slices.Sorted(maps.Keys(shared)) {
		v.Checked += len(shared[way])
		mean, standardError := meanAndError(shared[way])
		v.notef("%s: %+.1f pairs over the %.0f of chance, with a standard error of %.1f", way, mean-chance, chance, standardError)
		if mean > chance+mostSharedPairs {
			v.fail(r.nodes[0], calm.from, "over all nodes, 20 polls share %.1f pairs more than chance: %s", mean-chance, way)
		}
	}
	return v
}

func sharedPairs(peers []string) (pairs float64) {
	met := map[string]float64{}
	for _, p := range peers {
		pairs += met[p]
		met[p]++
	}
	return pairs
}

func meanAndError(values []float64) (mean, standardError float64) {
	var sum, squares float64
	for _, x := range values {
		sum, squares = sum+x, squares+x*x
	}
	count := float64(len(values))
	mean = sum / count
	return mean, math.Sqrt((squares/count - mean*mean) / count)
}

// queriesChange checks that no poll of a schedule asks a query which was replaced before its turn.
func (r *run) queriesChange() *Verdict {
	v := newVerdict("a schedule's query changes")
	for _, n := range r.nodes {
		last, replaced, set := "", map[string]float64{}, map[string]bool{}
		n.each(record.Ask, func(e *record.Event) { set[e.Query] = true }) // a poll can end before the call that set its query
		for _, e := range n.events {
			switch {
			case e.Kind == record.Ask:
				replaced[last], last = e.T, e.Query
			case e.Kind != record.Poll || last == "" || len(e.Call.Answer.Votes) == 0:
			default:
				v.Checked++
				if at, ok := replaced[e.Query]; ok && at < e.Call.Asked {
					v.fail(n, e.T, "asked %q, which was replaced %.2f s before", e.Query, e.Call.Asked-at)
				} else if !ok && !set[e.Query] {
					replaced[e.Query] = e.T // the one that it opened with
				}
			}
		}
	}
	return v
}
