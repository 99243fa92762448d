package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

// What is promised in a loss.
const (
	// borneLoss is the deepest through which every node serves.
	borneLoss = 0.24
	// borneRounds of the rounds must be served, and briefRounds of the network's in every briefSeconds.
	borneRounds               = 0.95
	briefRounds, briefSeconds = 0.9, 5
	// lossSlack keeps a loss judged while a few of the survivors restart.
	lossSlack = 0.003
	// The depths are stated at usualChurn. Beyond it, prefixes count as lost until they have been there for knownAfter.
	usualChurn, knownAfter = 0.03, 20 * time.Second
	// A node does not count its own prefix, which is more than lossSlack of a network under tinyNetwork.
	tinyNetwork = 300
	// In a loss of any depth a node sends at most mostRequests a second, over leastStrain or more.
	mostRequests, leastStrain = 200.0, 2 * time.Minute
)

// comebackFor returns how soon a network serves again after a loss that it can't bear. A single node has the Grace.
func comebackFor(prefixes int) time.Duration {
	if prefixes <= 2000 {
		return 30 * time.Second
	}
	return 45 * time.Second
}

// lost returns the share of the network that the side's nodes must do without, if so many of its prefixes go silent too.
func (s *stretch) lost(silent int, churn float64) float64 {
	// A floor is rounded up, which must not deepen the loss.
	network := max(float64(s.floor-1), cmp.Or(s.minReach, backstop)*float64(max(s.usual, s.most))) / floorShare
	if network < tinyNetwork {
		silent++
	}
	return 1 - float64(s.reach-silent)/network + max(0, churn-usualChurn)*knownAfter.Minutes()
}

// duty has the times in which a node is cut off, or just healed, and yet must serve: as one of the network, and by itself.
type duty struct{ network, each []Span }

// findDuty works that out for those of a side's nodes toward which so many hostile prefixes may be silent.
func (s *side) findDuty(silent int) duty {
	return duty{s.bearable(silent, comebackFor(s.plan.Size)), s.bearable(silent, Grace)}
}

// bearable returns the parts of the side's cuts, and of the Grace after each, in which no more than
// borneLoss is lost. After a deeper loss they begin once the nodes have had their time to serve again.
func (s *side) bearable(silent int, comeback time.Duration) (spans []Span) {
	var owed time.Duration
	for _, at := range s.stretches {
		if at.lost(silent, s.plan.Scenario.Churn) > borneLoss+lossSlack {
			owed = at.To + comeback
			continue
		}
		for _, e := range s.exposures {
			part := Span{max(at.From, owed, e.From), min(at.To, e.To+Grace)}
			switch last := len(spans) - 1; {
			case !e.Cut || e.Launch || part.From >= part.To:
			case last >= 0 && spans[last].To >= part.From:
				spans[last].To = max(spans[last].To, part.To)
			default:
				spans = append(spans, part)
			}
		}
	}
	return spans
}

// Bearing is what one process did in a loss that it had to bear.
type Bearing struct {
	// Span runs from its first request to its last.
	Span
	// Asked and Served count its rounds, once it has served or has had the Grace to.
	Asked, Served int
	// Started is set if it started in the loss. Waited is then how long it ran before it first served, or ran in all.
	Started bool
	Waited  time.Duration
}

// bear notes a request, and reports whether it is one of those that the network owes.
func (l *life) bear(t time.Duration, served bool) bool {
	l.Alone, _ = l.addBearing(l.Alone, l.each, t, served)
	var owed bool
	l.Bearings, owed = l.addBearing(l.Bearings, l.borne, t, served)
	return owed
}

func (l *life) addBearing(all []Bearing, spans []Span, t time.Duration, served bool) (_ []Bearing, owed bool) {
	i := slices.IndexFunc(spans, func(s Span) bool { return s.holds(t) })
	if i < 0 || !l.running || l.pace.asked < MinRate {
		return all, false
	}
	if n := len(all); n == 0 || all[n-1].From < max(spans[i].From, l.since) {
		all = append(all, Bearing{Span: moment(t), Started: l.since >= spans[i].From})
	}
	b := &all[len(all)-1]
	if b.To = t; b.Started && !l.hasServed {
		b.Waited = t - l.since
	}
	if owed = l.hasServed || t-l.since > Grace; owed {
		if b.Asked++; served {
			b.Served++
		}
	}
	return all, owed
}

// Strain is what a node sent while it was cut off, after the first Grace of the cut and of its own life.
type Strain struct {
	Requests, Packets uint64
	Time              time.Duration
}

// strain notes the traffic since the last call.
func (l *life) strain(t time.Duration, sent measure.Traffic) {
	from := l.lastSent
	l.lastSent = t
	if l.running && from >= l.since+Grace && slices.ContainsFunc(l.active, func(e *Exposure) bool { return e.Cut && !e.Launch && from >= e.From+Grace }) {
		l.Strain = Strain{l.Strain.Requests + sent.Requests, l.Strain.Packets + sent.PacketsOut, l.Strain.Time + t - from}
	}
}

// Sent has the nodes' packets a second in a lasting cut: their own Requests, and All, which has their replies to peers and to the flood too.
type Sent struct {
	Requests measure.Spread `json:"requests"`
	All      measure.Spread `json:"all_packets"`
}

func (s *Summary) judgeSent(r *run, v *verdict) {
	var requests, all []float64
	for _, row := range r.rows {
		if got := row.Life.Strain; got.Time >= leastStrain {
			rate := float64(got.Requests) / got.Time.Seconds()
			if requests, all = append(requests, rate), append(all, float64(got.Packets)/got.Time.Seconds()); rate > mostRequests {
				v.fail("loud in a loss", row.Node, Span{To: r.end}, rate, "sent %.0f requests a second over %s of a loss (limit %.0f)", rate, stamp(got.Time), mostRequests)
			}
		}
	}
	if len(requests) > 0 {
		s.SentInLoss = &Sent{measure.SpreadOf(requests), measure.SpreadOf(all)}
	}
}

func (s *Sent) String() string {
	return fmt.Sprintf("requests %.0f, %.0f, %.0f; with replies %.0f, %.0f, %.0f", s.Requests.P50, s.Requests.P99, s.Requests.Max, s.All.P50, s.All.P99, s.All.Max)
}

// Borne sums up the losses that the network had to bear.
type Borne struct {
	// Served is the share of the rounds, and Least that of the network's worst 5 s.
	Served float64 `json:"served_share"`
	Least  float64 `json:"least_served_share_in_5_seconds"`
	// Of so many Nodes, Short served under 95% of their own.
	Nodes int `json:"nodes"`
	Short int `json:"nodes_under_95_percent"`
	// Starts has the seconds to the first round, of the nodes that started meanwhile and served or ran for 60 s. Late took longer.
	Starts measure.Spread `json:"start_seconds"`
	Late   int            `json:"starts_over_60_seconds"`
}

func (b *Bearing) short() bool { return float64(b.Served) < borneRounds*float64(b.Asked) }

// judgeEach holds single nodes to their duty. One on a poor link reaches less than the plan says, so it counts only in the network's.
func judgeEach(r *run, v *verdict) {
	for _, row := range r.rows {
		for _, b := range row.Life.Alone {
			switch {
			case r.world.Nodes[row.Node].Slow:
			case b.Waited > Grace:
				v.fail("late in a loss", row.Node, b.Span, b.Waited.Seconds(), "had not served %.0fs after its start in a loss that must be borne", b.Waited.Seconds())
			case b.short():
				v.fail("short in a loss", row.Node, b.Span, float64(b.Asked-b.Served), "served %d of %d rounds in a loss that must be borne (need %.0f%%)", b.Served, b.Asked, 100*borneRounds)
			}
		}
	}
}

func (s *Summary) judgeBorne(r *run, v *verdict) {
	var sum Borne
	var asked, served int
	var starts []float64
	for _, row := range r.rows {
		for _, b := range row.Life.Bearings {
			if asked, served = asked+b.Asked, served+b.Served; b.Asked > 0 {
				sum.Nodes++
			}
			if b.short() {
				sum.Short++
			}
			if b.Waited > Grace {
				sum.Late++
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
	var from int
	if sum.Least, from = worstMoment(r.totals.Seconds); sum.Least < briefRounds {
		to := from + briefSeconds
		text := fmt.Sprintf("%.1f%% of the network's rounds were served in %ds..%ds, in a loss that must be borne (need %.0f%%)", 100*sum.Least, from, to, 100*briefRounds)
		v.failures = append(v.failures, Failure{Kind: "dip in a loss", From: float64(from), To: float64(to), Text: text})
	}
}

// worstMoment returns the least share that was served in any briefSeconds, and when those begin.
func worstMoment(seconds []Second) (least float64, from int) {
	least = 1
	for i := 0; i+briefSeconds <= len(seconds); i++ {
		var served, missed uint64
		for _, s := range seconds[i : i+briefSeconds] {
			served, missed = served+s.Served, missed+s.Missed
		}
		if share := measure.Ratio(served, served+missed); missed > 0 && share < least {
			least, from = share, i
		}
	}
	return least, from
}

func (b *Borne) String() string {
	text := fmt.Sprintf("%.2f%% of the rounds served, and %.1f%% in the worst 5s; %d of %d nodes under 95%%", 100*b.Served, math.Floor(1000*b.Least)/10, b.Short, b.Nodes)
	if b.Starts.Count > 0 {
		text += fmt.Sprintf("; %d starts took a median of %.0fs, and %d over 60s", b.Starts.Count, b.Starts.P50, b.Late)
	}
	return text
}
