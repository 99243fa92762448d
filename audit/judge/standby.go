package judge

import (
	"regexp"
	"strings"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// Peers on standby may have so much of the samples when the others meet the floor.
	standbySlack = 0.01
	// Otherwise they may fill the shortfall, and so many times that since a round repeats no prefix.
	shortfallSlack = 1.2
	// A node that is not on standby is returned at least this often, against the mean.
	leastOfMean = 2.0 / 3
)

// passedOver checks, over the whole network and every 30 s, that peers which have been on
// standby for 30 s are returned only as far as the others fall short of the floor.
func (r *run) passedOver() *Verdict {
	v := newVerdict("standby is passed over")
	type window struct{ all, standby, allowed float64 }
	windows := make([]window, int(r.end/maxAge)+1)
	onStandby := make([]float64, int(r.end)+1) // the most there were in the 30 s up to each second
	for second := range onStandby {
		for _, n := range r.nodes {
			if n.under(span{float64(second) - maxAge, float64(second) + 1}, record.Standby) {
				onStandby[second]++
			}
		}
	}
	r.each(record.Round, func(n *node, e *record.Event) {
		w, now := &windows[int(e.T/maxAge)], n.seconds[int(e.T)]
		live := now.live
		for _, s := range n.seconds[max(0, int(e.T-maxAge)):int(e.T)] {
			live = min(live, s.live)
		}
		w.all += roundSize
		w.allowed += roundSize * (standbySlack + shortfallSlack*max(0, 1-(live-onStandby[int(e.T)])/now.floor))
		for _, p := range e.Peers {
			if peer := r.byAddress[p]; peer != nil {
				if s, ok := find(peer.conditions[record.Standby], e.T); ok && e.T > s.from+maxAge {
					w.standby++
				}
			}
		}
	})
	for i, w := range windows {
		if w.all == 0 || onStandby[i*maxAge] == 0 {
			continue
		}
		v.Checked++
		v.notef("from %d s: %.1f%% of the samples, where %.1f%% are allowed", i*maxAge, 100*w.standby/w.all, 100*w.allowed/w.all)
		if w.standby > w.allowed {
			v.fail(r.nodes[0], float64(i*maxAge), "in the whole network, %.1f%% of the samples were on standby", 100*w.standby/w.all)
		}
	}
	return v
}

// saysStandby checks that such a node's status says so, and takes no queries for a flood.
func (r *run) saysStandby() *Verdict {
	v := newVerdict("status says standby")
	r.eachStatus(record.Standby, maxAge, func(n *node, e *record.Event) {
		v.Checked++
		if a := e.Call.Answer; !a.Polling.Standby || a.Warnings.Flood || strings.HasPrefix(a.Advice, "Nothing to do") {
			v.fail(n, e.T, "said standby %t and flood %t: %s", a.Polling.Standby, a.Warnings.Flood, a.Advice)
		}
	})
	return v
}

// notLured checks that attackers who vote put nobody on standby, and take nobody's samples.
func (r *run) notLured() *Verdict {
	v := newVerdict("attackers make nobody withdraw")
	r.eachStatus(record.Lured, 0, func(n *node, e *record.Event) {
		if v.Checked++; e.Call.Answer.Polling.Standby {
			v.fail(n, e.T, "went on standby")
		}
	})
	returned := r.returned()
	for _, n := range r.nodes {
		for _, s := range n.conditions[record.Lured] {
			s.from += recoveryTime
			all := 0
			for _, times := range returned {
				all += len(within(times, s))
			}
			if own, mean := len(within(returned[n.address], s)), float64(all)/float64(len(returned)); float64(own) < leastOfMean*mean {
				v.fail(n, s.from, "was returned %d times, where the mean is %.0f", own, mean)
			}
		}
	}
	return v
}

// syncs checks that an application which needs polls has had them within 60 s of its start.
func (r *run) syncs() *Verdict {
	v := newVerdict("restarts sync")
	slowest := 0.0
	for _, n := range r.nodes {
		for _, s := range n.conditions[record.Syncing] {
			v.Checked++
			if slowest = max(slowest, s.to-s.from); s.to-s.from > recoveryTime {
				v.fail(n, s.from, "took %.1f s to sync", s.to-s.from)
			}
		}
	}
	v.notef("the slowest took %.1f s", slowest)
	return v
}

var withdrawnWords = regexp.MustCompile(`not serving|withdraw`)

func (r *run) namesWithdrawn() *Verdict {
	v := newVerdict("status names withdrawn nodes")
	r.eachStatus(record.Halted, maxAge, func(n *node, e *record.Event) {
		if v.Checked++; !withdrawnWords.MatchString(e.Call.Answer.Advice) {
			v.fail(n, e.T, "advised: %s", e.Call.Answer.Advice)
		}
	})
	return v
}
