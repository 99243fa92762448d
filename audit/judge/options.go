package judge

import (
	"encoding/json"
	"math"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// A probe is compared with the plain answers within this time of it.
	probeMargin = 1.0
	// The stated reach is an estimate.
	reachTolerance = 0.15
)

type options struct {
	Count, MinDistinct int
	AllowPartial       bool
}

// eachProbe visits each probe with the plain answers around it, or with none
// unless they lie on both sides and agree. A round's reason is empty.
func (r *run) eachProbe(visit func(n *node, e *record.Event, asked options, around []*record.Event)) {
	r.each(record.Probe, func(n *node, e *record.Event) {
		var asked options
		_ = json.Unmarshal(e.Call.Request, &asked) // a probe with no options is judged by no check
		around := n.answers(span{e.Call.Asked - probeMargin, e.T + probeMargin})
		if len(around) == 0 || around[0].T >= e.Call.Asked || !askedAfter(around, e.T) ||
			slices.ContainsFunc(around, func(a *record.Event) bool { return a.Reason != around[0].Reason }) {
			around = nil
		}
		visit(n, e, asked, around)
	})
}

func askedAfter(answers []*record.Event, t float64) bool {
	return slices.ContainsFunc(answers, func(a *record.Event) bool { return a.Call.Asked > t })
}

func (r *run) distinct(peers []string) int {
	set := map[netip.Prefix]bool{}
	for _, p := range peers {
		set[r.prefix(p)] = true
	}
	return len(set)
}

// allowPartial checks that the option lifts cut_off, marks the round, and changes nothing else.
func (r *run) allowPartial() *Verdict {
	v := newVerdict("allowPartial")
	offered, partial := r.offered(), 0
	r.eachProbe(func(n *node, e *record.Event, asked options, around []*record.Event) {
		if !asked.AllowPartial {
			return
		}
		v.Checked++
		served, marked := len(e.Peers) > 0, e.Call.Answer.Partial
		if marked {
			partial++
		}
		switch {
		case served && (len(e.Peers) != asked.Count || r.distinct(e.Peers) < minDistinct):
			v.fail(n, e.T, "gave %d peers in %d prefixes", len(e.Peers), r.distinct(e.Peers))
		case slices.ContainsFunc(e.Peers, func(p string) bool { return absence(offered[p], e.T) > maxAge && !r.hostile(p) }):
			v.fail(n, e.T, "gave a peer that left over 30 s ago")
		case around == nil:
		case around[0].Reason == "cut_off":
			// Under 8 verified prefixes it refuses whatever is asked.
			if served && !marked || !served && e.Reason != "too_few_peers" {
				v.fail(n, e.T, "while cut off, gave no round marked partial: %q", e.Call.Answer.Message)
			}
		case e.Reason != around[0].Reason || marked:
			v.fail(n, e.T, "gave reason %q and partial %t, where plain calls gave %q", e.Reason, marked, around[0].Reason)
		}
	})
	v.notef("%d rounds were partial", partial)
	return v
}

// minDistinct checks that the option refuses the rounds that fall short of it, and no others.
func (r *run) minDistinct() *Verdict {
	v := newVerdict("minDistinct")
	r.eachProbe(func(n *node, e *record.Event, asked options, around []*record.Event) {
		if asked.MinDistinct == 0 {
			return
		}
		v.Checked++
		served := len(e.Peers) > 0
		switch {
		case served && r.distinct(e.Peers) < asked.MinDistinct:
			v.fail(n, e.T, "gave %d prefixes, where %d were asked for", r.distinct(e.Peers), asked.MinDistinct)
		case around == nil:
		case around[0].Kind == record.Refusal:
			if served {
				v.fail(n, e.T, "served, where plain calls gave %s", around[0].Reason)
			}
		case !served && e.Reason != "too_few_peers":
			v.fail(n, e.T, "refused with %s, not too_few_peers", e.Reason)
		case !served && !slices.ContainsFunc(around, func(a *record.Event) bool { return r.distinct(a.Peers) < asked.MinDistinct }):
			v.fail(n, e.T, "refused, though plain rounds had %d prefixes", asked.MinDistinct)
		}
	})
	return v
}

// statedReach compares the reach in rounds, partial ones too, with the truth. It judges a
// process that has run for 60 s, in which the truth moved by less than the tolerance.
func (r *run) statedReach() *Verdict {
	v := newVerdict("stated reach")
	worst, zeros := 0.0, 0
	for _, n := range r.nodes {
		running := n.running()
		_, first := n.roundsAround(0)
		for _, e := range n.events {
			if len(e.Peers) == 0 || e.Call == nil {
				continue
			}
			stated, second := e.Call.Answer.Reach, int(e.T)
			if _, warned := find(n.bars[warnedOff], e.T); warned {
				v.Checked++
				if zeros++; stated != 0 {
					v.fail(n, e.T, "stated a reach of %.2f while it refused on its peers' word", stated)
				}
				continue
			}
			// A node that has never served has no usual size.
			up, ok := find(running, e.T)
			if !ok || e.T < up.from+recoveryTime || e.T < first {
				continue
			}
			past := n.reach[second-int(recoveryTime) : second+1]
			if slices.Max(past)-slices.Min(past) >= reachTolerance {
				continue
			}
			v.Checked++
			miss := math.Abs(stated - n.reach[second])
			if worst = max(worst, miss); miss > reachTolerance {
				v.fail(n, e.T, "stated a reach of %.2f, where it was %.2f", stated, n.reach[second])
			}
		}
	}
	v.notef("off by %.2f at worst; %d rounds of warned nodes", worst, zeros)
	return v
}
