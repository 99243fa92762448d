package check

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

const (
	// paceSeconds is the window of the sample rate.
	paceSeconds = 10
	// edgeJitter is how far a round may be pushed over the window's edge.
	edgeJitter = 250 * time.Millisecond
)

func (n *Node) rate() int { return cmp.Or(n.Rate, MinRate) }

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
	// asked is the client's samples a second.
	asked   int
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
		*p = pace{asked: p.asked, lowest: p.lowest, serving: true, from: second(t) + 1, open: second(t)}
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
	overEdge := max(RoundSize, p.asked/int(time.Second/edgeJitter))
	if due := p.asked * (to - from); samples < due && samples+overEdge >= due {
		samples = due
	}
	if rate := float64(samples) / float64(to-from); p.lowest.To == 0 || rate < p.lowest.Rate {
		p.lowest = Pace{rate, from, to}
	}
}

func (s *Summary) judgeSteady(r *run) Verdict {
	v := verdict{run: r, promise: "steady"}
	lowest, need := math.Inf(1), 0
	for _, row := range r.rows {
		s.Interruptions += row.Life.Interruptions
		if p := row.Life.Pace; p.To > 0 {
			asked := r.world.Nodes[row.Node].rate()
			if p.Rate < lowest {
				lowest, need = p.Rate, asked
			}
			if p.Rate < float64(asked) {
				v.fail("slow", row.Node, wholeSeconds(p.From, p.To), -p.Rate, "served %.2f samples a second in %ds..%ds (need %d)", p.Rate, p.From, p.To, asked)
			}
		}
		if b := row.Life.Unexcused; b.Count > 0 {
			s.UnexcusedRefusals += b.Count
			v.fail("refused", row.Node, moment(b.First), float64(b.Count), "refused %d rounds with no fault to excuse it, first at %s (%s)",
				b.Count, stamp(b.First), row.Life.Reason)
		}
		for _, rule := range []struct {
			Breach
			kind, what string
		}{
			{row.Repeats.Needless, "repeated", "rounds that repeated a prefix although its view held more"},
			{row.Repeats.Narrow, "narrow", "rounds of fewer than 8 distinct prefixes"},
			{row.Repeats.Self, "self", "samples of itself"},
		} {
			if rule.Count > 0 {
				v.fail(rule.kind, row.Node, moment(rule.First), float64(rule.Count), "returned %d %s, first at %s", rule.Count, rule.what, stamp(rule.First))
			}
		}
	}
	judgeEach(r, &v)
	s.judgeBorne(r, &v)
	s.judgeSent(r, &v)
	if halted, ok := s.findHalts(r); ok {
		out := v.close(false, fmt.Sprintf("the network halted at %.0fs, and was still not serving at the end", halted))
		if out.Outcome != Broken {
			out.Outcome = Halted
		}
		return out
	}
	if math.IsInf(lowest, 1) {
		return v.close(false, "no node served for 10s")
	}
	s.MinSamplesPerSecond = lowest
	return v.close(true, fmt.Sprintf("slowest node %.1f samples a second (need %d), %d refusals outside faults", lowest, need, s.UnexcusedRefusals))
}

// findHalts lists the times at which most requests were refused, apart from a
// start that took no longer than it may. It returns when the last began, if that one never ended.
func (s *Summary) findHalts(r *run) (since float64, halted bool) {
	started, from := false, 0.0
	for _, m := range s.OverTime {
		last := len(s.Halts) - 1
		halted = m.Served != nil && *m.Served < 0.5 && (started || m.Seconds > (r.world.Launched+Grace).Seconds())
		switch {
		case !halted:
			started = started || m.Served != nil && *m.Served >= 0.5
		case last >= 0 && s.Halts[last][1] == from:
			s.Halts[last][1] = m.Seconds
		case started:
			since, s.Halts = from, append(s.Halts, [2]float64{from, m.Seconds})
		default:
			s.Halts = [][2]float64{{0, m.Seconds}}
		}
		from = m.Seconds
	}
	return since, halted
}
