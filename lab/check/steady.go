package check

import (
	"fmt"
	"math"
	"time"
)

// paceSeconds is the window of the sample rate.
const paceSeconds = 10

// Pace is a node's lowest rate of samples while it served.
type Pace struct {
	Rate float64
	// From and To are seconds. To is zero if the node never served long enough.
	From, To int
}

// pace measures stretches of serving, from a round to the next refusal or stop.
// It judges every paceSeconds whole seconds, and the whole stretch, so that a
// small lasting shortfall shows too.
type pace struct {
	lowest  Pace
	serving bool
	// from is the stretch's first whole second, and open the one being filled.
	from, open    int
	window, total int
	filling       int
	ring          [paceSeconds]int
}

func (p *pace) add(t time.Duration, samples int) {
	if !p.serving {
		*p = pace{lowest: p.lowest, serving: true, from: second(t) + 1, open: second(t)}
	}
	p.slideTo(second(t))
	p.filling += samples
}

func (p *pace) slideTo(sec int) {
	for ; p.open < sec; p.open, p.filling = p.open+1, 0 {
		if p.open < p.from {
			continue
		}
		slot := &p.ring[p.open%paceSeconds]
		p.window, p.total = p.window+p.filling-*slot, p.total+p.filling
		*slot = p.filling
		p.judge(p.window, max(p.from, p.open+1-paceSeconds), p.open+1)
	}
}

func (p *pace) end(t time.Duration) {
	if p.serving {
		p.slideTo(second(t))
		p.judge(p.total, p.from, p.open)
		p.serving = false
	}
}

func (p *pace) judge(samples, from, to int) {
	if to-from < paceSeconds {
		return
	}
	// Jitter can push one round over the window's edge.
	if due := MinRate * (to - from); samples < due && samples+RoundSize >= due {
		samples = due
	}
	if rate := float64(samples) / float64(to-from); p.lowest.To == 0 || rate < p.lowest.Rate {
		p.lowest = Pace{rate, from, to}
	}
}

func (s *Summary) judgeSteady(r *run) Verdict {
	v := verdict{promise: "steady"}
	lowest := math.Inf(1)
	for _, row := range r.rows {
		name := func() string { return r.name(row.Node) }
		if p := row.Life.Pace; p.To > 0 {
			if lowest = min(lowest, p.Rate); p.Rate < MinRate {
				v.fail("slow", -p.Rate, "%s served %.2f samples a second in %ds..%ds (need 80)", name(), p.Rate, p.From, p.To)
			}
		}
		if b := row.Life.Unexcused; b.Count > 0 {
			s.UnexcusedRefusals += b.Count
			v.fail("refused", float64(b.Count), "%s refused %d rounds with no fault to excuse it, first at %s (%s)",
				name(), b.Count, stamp(b.First), row.Life.Reason)
		}
		for _, rule := range []struct {
			Breach
			kind, what string
		}{
			{row.Repeats.Needless, "repeated", "rounds that repeated a prefix or key although its view held more"},
			{row.Repeats.Narrow, "narrow", "rounds of fewer than 8 distinct peers"},
			{row.Repeats.Self, "self", "samples of itself"},
		} {
			if rule.Count > 0 {
				v.fail(rule.kind, float64(rule.Count), "%s returned %d %s, first at %s", name(), rule.Count, rule.what, stamp(rule.First))
			}
		}
	}
	if math.IsInf(lowest, 1) {
		return v.close(false, "no node served for 10s")
	}
	s.MinSamplesPerSecond = lowest
	return v.close(true, fmt.Sprintf("slowest node %.1f samples a second (need 80), %d refusals outside faults", lowest, s.UnexcusedRefusals))
}
