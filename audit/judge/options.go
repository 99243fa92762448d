package judge

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// A probe is compared with the plain answers within this time of it.
	probeMargin = 1.0
	// The stated reach is an estimate.
	reachTolerance = 0.15
	// A draw takes seconds to fail, so no node can know of a change sooner.
	reachLag = 5
)

type options struct {
	Count, MinDistinct int
	AllowPartial       bool
}

// eachProbe visits each probe with the plain answers around it. A round's reason is empty.
func (r *run) eachProbe(visit func(n *node, e *record.Event, asked options, around []*record.Event)) {
	r.each(record.Probe, func(n *node, e *record.Event) {
		var asked options
		_ = json.Unmarshal(e.Call.Request, &asked) // a probe with no options is judged by no check
		visit(n, e, asked, n.around(e))
	})
}

// around gives the plain answers near a call, or none unless they lie on both sides and show one state.
func (n *node) around(e *record.Event) []*record.Event {
	around := n.answers(span{e.Call.Asked - probeMargin, e.T + probeMargin})
	if len(around) == 0 || around[0].T >= e.Call.Asked || !askedAfter(around, e.T) ||
		slices.ContainsFunc(around, func(a *record.Event) bool { return a.Reason != around[0].Reason }) {
		return nil
	}
	knownReason := e.Kind != record.Probe || slices.Contains([]string{"", "too_few_peers", "catching_up", "cut_off"}, e.Reason)
	if knownReason && n.atItsFloor(e.T) && n.changedUnseen(e, around) {
		return nil
	}
	return around
}

// atItsFloor reports whether the node has so nearly its required prefixes that it may serve or refuse.
func (n *node) atItsFloor(t float64) bool {
	return int(t) < len(n.seconds) && n.seconds[int(t)].mayRefuse() && !n.seconds[int(t)].mustRefuse()
}

// changedUnseen reports whether the node began to serve, or to refuse, just before the first
// plain answer after a call. The answers agree, so the state between them was too short for any
// to show. A node that is exactly at its floor can serve for a single step.
func (n *node) changedUnseen(e *record.Event, around []*record.Event) bool {
	next := around[slices.IndexFunc(around, func(a *record.Event) bool { return a.Call.Asked > e.T })]
	for _, status := range n.eventsFrom(next.T) {
		if status.Kind != record.Status {
			continue
		}
		age, err := time.ParseDuration(status.Call.Answer.StateAge)
		// The daemon read its clock between the status's call and its reply.
		return err == nil && status.T-age.Seconds() >= e.Call.Asked && status.Call.Asked-age.Seconds() <= next.T
	}
	return false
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

// justWoke reports whether a call was made before the node could have run since a freeze that counts as a hang.
func (n *node) justWoke(e *record.Event) bool {
	// The hang began at the loop's last step, up to a rest before the freeze.
	const hangTime, rest, wakeTime = 10, 0.75, 0.25
	return slices.ContainsFunc(n.pauses, func(p span) bool { return p.to-p.from+rest >= hangTime && p.to <= e.T && e.Call.Asked < p.to+wakeTime })
}

// health checks /readyz and the status against the plain answers, and that /healthz is 200 unless the node has hung.
func (r *run) health() *Verdict {
	v := newVerdict("readyz, healthz and status")
	r.each(record.Health, func(n *node, e *record.Event) {
		want := http.StatusOK
		if e.Reason == "/healthz" && n.justWoke(e) && e.Call.Status == http.StatusServiceUnavailable {
			return
		}
		if e.Reason == "/readyz" {
			around := n.around(e)
			if around == nil {
				return
			}
			if around[0].Kind == record.Refusal {
				want = http.StatusServiceUnavailable
			}
		}
		if v.Checked++; e.Call.Status != want {
			v.fail(n, e.T, "%s gave %d, not %d", e.Reason, e.Call.Status, want)
		}
	})
	r.each(record.Status, func(n *node, e *record.Event) {
		if around := n.around(e); around != nil && e.Call.Answer.Serving != (around[0].Kind == record.Round) {
			v.fail(n, e.T, "its status says serving %t, unlike its answers", e.Call.Answer.Serving)
		}
	})
	return v
}

// statedReach compares the reach in rounds with the truth of the last few seconds, or of the last 60
// if it has moved by the tolerance in them. A partial round is judged once its process has run for so long.
func (r *run) statedReach() *Verdict {
	v := newVerdict("stated reach")
	worst := 0.0
	for _, n := range r.nodes {
		running := n.running()
		for _, e := range n.events {
			if len(e.Peers) == 0 || e.Call == nil || e.Kind == record.Neighbours {
				continue
			}
			if up, ok := find(running, e.T); !ok || e.Call.Answer.Partial && e.T < up.from+recoveryTime {
				continue
			}
			now := int(e.T)
			low, high := reachRange(n.seconds[max(0, now-int(recoveryTime)) : now+1])
			if high-low < reachTolerance {
				low, high = reachRange(n.seconds[max(0, now-reachLag) : now+1])
			}
			low *= n.unhindered(e.T)
			v.Checked++
			stated := e.Call.Answer.Reach
			miss := max(low-stated, stated-high)
			if worst = max(worst, miss); miss > reachTolerance {
				v.fail(n, e.T, "stated a reach of %.2f, where it was %.2f to %.2f", stated, low, high)
			}
		}
	}
	v.notef("off by %.2f at worst", worst)
	return v
}

// unhindered returns the share of its peers that a node could lately reach through its modem, at three tries for each.
func (n *node) unhindered(t float64) float64 {
	for i, s := range n.conditions[record.Congested] {
		if s.from <= t && t < s.to+reachLag {
			return 1 - n.dropped[i]*n.dropped[i]*n.dropped[i]
		}
	}
	return 1
}

func reachRange(seconds []second) (low, high float64) {
	low = forever
	for _, s := range seconds {
		low, high = min(low, s.reach(s.mostUsual)), max(high, s.reach(s.leastUsual))
	}
	return low, high
}
