package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

// A loss of up to 28% must be borne: nodes that are asked for enough draw more, and serve on.
// Each is judged. One that has a poor link or is shunned reaches less than the plan says, so it counts only in the sum.
const (
	// A node needs just over 74% of the network, and must serve with borneShare. It counts neither its own prefix nor those
	// that have come within knownAfter, which with churn are another point.
	borneShare, knownAfter = 0.71, 20 * time.Second
	// borneRounds is the share of the rounds that must be served.
	borneRounds = 0.95
)

// borne reports whether the side's nodes must mostly serve.
func (s *stretch) borne() bool {
	least := borneShare*s.required()/floorShare + 1
	return float64(s.known) >= least
}

// bear adds a stretch of a cut to the times that must be borne, if it is shallow enough. After a
// deeper loss those begin once the nodes have had their time to serve again.
func (s *side) bear(at *stretch, cut Span) {
	last := len(s.borne) - 1
	switch {
	case !at.borne():
	case last >= 0 && s.borne[last].To == at.From:
		s.borne[last].To = at.To
	case at.From == cut.From:
		s.borne = append(s.borne, at.Span)
	default:
		s.borne = append(s.borne, Span{at.From + Grace, at.To})
	}
}

// Bearing is what one process did in a loss that it had to bear.
type Bearing struct {
	// Span runs from its first request to its last.
	Span
	// Asked and Served count its rounds, once it has served or, if it started before the loss, should have.
	Asked, Served int
	// Started is set if it started in the loss. Waited is then how long it ran before it first served, or ran in all.
	Started bool
	Waited  time.Duration
}

// bear notes a request.
func (l *life) bear(t time.Duration, served bool) {
	i := slices.IndexFunc(l.borne, func(s Span) bool { return s.holds(t) })
	if i < 0 || !l.running || l.pace.asked < MinRate {
		return
	}
	if n := len(l.Bearings); n == 0 || l.Bearings[n-1].From < max(l.borne[i].From, l.since) {
		l.Bearings = append(l.Bearings, Bearing{Span: moment(t), Started: l.since >= l.borne[i].From})
	}
	b := &l.Bearings[len(l.Bearings)-1]
	if b.To = t; b.Started && !l.hasServed {
		b.Waited = t - l.since
	} else if l.hasServed || t-l.since > Grace {
		if b.Asked++; served {
			b.Served++
		}
	}
}

// Borne sums up the losses that had to be borne.
type Borne struct {
	// Served is the share of the rounds. Of so many Nodes, Short served under 95% of their own.
	Served float64 `json:"served_share"`
	Nodes  int     `json:"nodes"`
	Short  int     `json:"nodes_under_95_percent"`
	// Starts has the seconds to the first round, of the nodes that started meanwhile and served or ran for 60 s. Late took longer.
	Starts measure.Spread `json:"start_seconds"`
	Late   int            `json:"starts_over_60_seconds"`
}

func (s *Summary) judgeBorne(r *run, v *verdict) {
	var sum Borne
	var asked, served int
	var starts []float64
	for _, row := range r.rows {
		sound := !r.world.Nodes[row.Node].Slow && !r.world.Nodes[row.Node].Shunned
		for _, b := range row.Life.Bearings {
			if asked, served = asked+b.Asked, served+b.Served; b.Asked > 0 {
				sum.Nodes++
			}
			if float64(b.Served) < borneRounds*float64(b.Asked) {
				if sum.Short++; sound {
					v.fail("short in a loss", row.Node, b.Span, float64(b.Asked-b.Served), "served %d of %d rounds in a loss that must be borne (need %.0f%%)", b.Served, b.Asked, 100*borneRounds)
				}
			}
			if b.Waited > Grace {
				if sum.Late++; sound {
					v.fail("late in a loss", row.Node, b.Span, b.Waited.Seconds(), "had not served %.0fs after its start in a loss that must be borne", b.Waited.Seconds())
				}
			}
			if b.Started && (b.Waited > Grace || b.Waited < b.To-b.From) {
				starts = append(starts, b.Waited.Seconds())
			}
		}
	}
	if asked == 0 {
		return
	}
	sum.Served, sum.Starts, s.Borne = measure.Ratio(served, asked), measure.SpreadOf(starts), &sum
	if sum.Served < borneRounds {
		text := fmt.Sprintf("%.1f%% of the rounds were served in a loss that must be borne (need %.0f%%)", 100*sum.Served, 100*borneRounds)
		v.failures = append(v.failures, Failure{Kind: "not borne", To: r.end.Seconds(), Text: text})
	}
}

func (b *Borne) String() string {
	text := fmt.Sprintf("%.2f%% of the rounds served; %d of %d nodes under 95%%", 100*b.Served, b.Short, b.Nodes)
	if b.Starts.Count > 0 {
		text += fmt.Sprintf("; %d starts took a median of %.0fs, and %d over 60s", b.Starts.Count, b.Starts.P50, b.Late)
	}
	return text
}
