package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// The draws may take jumpTime to follow a user that begins to ask.
const jumpTime = 20.0

// user is the rounds that one process gave to its stream or to a name, in the order in which they were asked for.
type user struct {
	*node
	way    string
	rounds []*record.Event
}

func (r *run) statedUsers() (users []user) {
	for _, n := range r.nodes {
		for _, l := range n.lives {
			byWay := map[string][]*record.Event{}
			for _, e := range n.events {
				switch {
				case !l.has(e.T) || len(peersOf(e)) == 0:
				case e.Call.Stream:
					byWay[control] = append(byWay[control], e)
				case e.ID != "":
					byWay[e.ID] = append(byWay[e.ID], e)
				}
			}
			for _, way := range slices.Sorted(maps.Keys(byWay)) {
				slices.SortStableFunc(byWay[way], func(a, b *record.Event) int { return cmp.Compare(a.Call.Asked, b.Call.Asked) })
				users = append(users, user{n, way, byWay[way]})
			}
		}
	}
	return users
}

func peersOf(e *record.Event) (peers []string) {
	switch e.Kind {
	case record.Round:
		return e.Peers
	case record.Poll:
		for _, vote := range e.Call.Answer.Votes {
			peers = append(peers, vote.Peer.Address)
		}
	}
	return peers
}

// nothingTooSoon checks that the draws keep up with every stated user. A node that has refused begins afresh.
func (r *run) nothingTooSoon() *Verdict {
	v := newVerdict("no seat comes too soon")
	latest := 0.0
	for _, u := range r.statedUsers() {
		refusing := u.spells(record.Refusal)
		for _, e := range u.rounds {
			since := e.T - u.rounds[0].T
			for _, s := range refusing {
				if s.to <= e.T {
					since = min(since, e.T-s.to)
				}
			}
			if e.Call.Answer.TooSoon > 0 {
				latest = max(latest, since)
			}
			if since < jumpTime {
				continue
			}
			if v.Checked++; e.Call.Answer.TooSoon > 0 {
				v.fail(u.node, e.T, "gave %d seats too soon, %.1f s after its first round: %s", e.Call.Answer.TooSoon, since, u.way)
			}
		}
	}
	v.notef("the last came %.1f s after its user's first round", latest)
	return v
}

// independentUsers counts the peers that the pairs among 20 rounds in a row share, from each user's first on.
// While peers die and return, no formula gives chance. So it is what those rounds share with other nodes' unnamed
// ones of that time. One node's luck is a third of the limit, so each way is judged over all nodes.
func (r *run) independentUsers() *Verdict {
	v := newVerdict("independent rounds under kills")
	excess := map[string][]float64{}
	for _, u := range r.statedUsers() {
		for rounds := range slices.Chunk(u.rounds, streak) {
			var own []string
			for _, e := range rounds {
				own = append(own, peersOf(e)...)
			}
			others := r.unnamedElsewhere(u.node, span{rounds[0].T - 1, rounds[len(rounds)-1].T + 1})
			if len(rounds) == streak && len(others) > 0 {
				across := sharedPairs(slices.Concat(own, others)) - sharedPairs(own) - sharedPairs(others)
				chance := across / float64(len(others)) * roundSize * (streak - 1) / 2
				excess[u.way] = append(excess[u.way], sharedPairs(own)-chance)
			}
		}
	}
	for _, way := range slices.Sorted(maps.Keys(excess)) {
		v.Checked += len(excess[way])
		mean, _ := meanAndError(excess[way]) // the error is too low, since a user's streaks share seats
		v.notef("%s: %+.1f pairs over chance in %d streaks", way, mean, len(excess[way]))
		if mean > mostSharedPairs {
			v.fail(r.nodes[0], 0, "over all nodes, 20 rounds share %.1f pairs more than chance: %s", mean, way)
		}
	}
	return v
}

// unnamedElsewhere returns some hundreds of the peers that the nodes after one gave to unnamed callers, but for that node itself.
func (r *run) unnamedElsewhere(n *node, during span) (peers []string) {
	const enough = 40 * roundSize
	at := slices.Index(r.nodes, n)
	for k := 1; k < len(r.nodes) && len(peers) < enough; k++ {
		for _, e := range r.nodes[(at+k)%len(r.nodes)].answers(during) {
			if !e.Call.Stream && e.ID == "" {
				peers = append(peers, e.Peers...)
			}
		}
	}
	return slices.DeleteFunc(peers, func(p string) bool { return p == n.address })
}
