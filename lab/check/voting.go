package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/snowball"
)

// votingHorizon is how long a node must stay after a question is put for its time to
// finality to count. Choosing them by the plan keeps the slow ones in the figures.
const votingHorizon = 30 * time.Second

// The conditions under which votes are counted apart. The last that applies counts.
const (
	usual = iota
	killing
	splitting
	poorLink
	conditions
)

var conditionNames = [conditions]string{"usual", "nodes killed", "split and heal", "own link poor"}

// Contested reports whether the honest nodes begin a question with different colours.
func Contested(question int) bool { return question%2 == 1 }

// Voting is what one host's clients got from their polls, and what they decided.
// Question q is put at q times Every. It is not safe for concurrent use.
type Voting struct {
	Every  time.Duration
	Counts [conditions]VoteCounts
	// Decisions has, by question, who decided each colour.
	Decisions map[int][snowball.Colours]Deciders
}

// VoteCounts are the places in polls' rounds, and those of them that gave a vote in time.
type VoteCounts struct {
	Sampled, HostileSampled uint64
	Counted, HostileCounted uint64
	// Agreed and Contested are the times to finality of the two kinds of question.
	Agreed, Contested Latencies
}

// Deciders counts the nodes that decided one colour, and names one of them.
type Deciders struct {
	Count, Node int
	At          time.Duration
}

func (d Deciders) plus(other Deciders) Deciders {
	if d.Count == 0 {
		return other
	}
	d.Count += other.Count
	return d
}

// NewVoting returns an empty record.
func NewVoting(every time.Duration) *Voting {
	return &Voting{Every: every, Decisions: map[int][snowball.Colours]Deciders{}}
}

// Clone returns a copy that later events leave alone.
func (v *Voting) Clone() *Voting {
	clone := *v
	clone.Decisions = maps.Clone(v.Decisions)
	return &clone
}

// Vote notes one place in the round of a poll whose result a node's client got at t.
func (v *Voting) Vote(r *Recorder, t time.Duration, hostile, counted bool) {
	c := &v.Counts[r.judge.world.condition(r.index, moment(t))]
	c.Sampled++
	if hostile {
		c.HostileSampled++
	}
	if counted {
		c.Counted++
	}
	if counted && hostile {
		c.HostileCounted++
	}
}

// Decide notes that a node's client has finalised a colour at t.
func (v *Voting) Decide(r *Recorder, t time.Duration, question int, colour snowball.Colour) {
	deciders := v.Decisions[question]
	deciders[colour] = deciders[colour].plus(Deciders{Count: 1, Node: r.index, At: t})
	v.Decisions[question] = deciders

	put := time.Duration(question) * v.Every
	condition, timed := r.judge.world.timesQuestion(r.index, put)
	switch {
	case !timed:
	case Contested(question):
		v.Counts[condition].Contested.add(t - put)
	default:
		v.Counts[condition].Agreed.add(t - put)
	}
}

// timesQuestion reports whether a node's time to finality counts: it has had its time
// to start when the question is put, and is to stay for the horizon.
func (w *World) timesQuestion(node int, put time.Duration) (condition int, timed bool) {
	open := Span{put, put + votingHorizon}
	timed = slices.ContainsFunc(w.Nodes[node].Up, func(up Span) bool {
		return up.From+Grace <= open.From && open.To <= min(up.To, w.Duration)
	})
	return w.condition(node, open), timed
}

// condition goes by kills at the start of the span, and by a cut in any part of it or
// within a horizon before, since nodes refuse for a while after a heal.
func (w *World) condition(node int, when Span) int {
	n := &w.Nodes[node]
	cut := func(e Exposure) bool {
		return e.Cut && !e.Launch && e.From <= when.To && when.From < e.To+votingHorizon
	}
	switch {
	case n.Slow:
		return poorLink
	case slices.ContainsFunc(n.Exposures, cut):
		return splitting
	case anyHolds(w.Outages, when.From):
		return killing
	}
	return usual
}

// VotingRow sums up the polls under one condition. Shares run from 0 to 1.
type VotingRow struct {
	Condition      string   `json:"condition"`
	InTime         float64  `json:"votes_in_time"`
	HostileSampled float64  `json:"hostile_sampled"`
	HostileCounted float64  `json:"hostile_counted"`
	Agreed         Finality `json:"finality_agreed"`
	Contested      Finality `json:"finality_contested"`
}

// Finality has the times from a question to a node's decision, rounded up by at most an
// eighth. A quantile is nil if it falls among those that stayed undecided.
type Finality struct {
	Count     uint64   `json:"count"`
	Undecided uint64   `json:"undecided"`
	P50       *float64 `json:"p50_ms"`
	P99       *float64 `json:"p99_ms"`
}

func finalityOf(decided *Latencies, count uint64) Finality {
	var total uint64
	for _, n := range decided {
		total += n
	}
	ofAll := func(q float64) *float64 { return decided.quantile(q * ratio(count, total)) }
	return Finality{Count: count, Undecided: count - min(count, total), P50: ofAll(0.5), P99: ofAll(0.99)}
}

func (f Finality) String() string {
	if f.Count == 0 {
		return "-"
	}
	seconds := func(ms *float64) string {
		if ms == nil {
			return "never"
		}
		return fmt.Sprintf("%.1fs", *ms/1000)
	}
	return fmt.Sprintf("%s, %s (%d of %d undecided)", seconds(f.P50), seconds(f.P99), f.Undecided, f.Count)
}

func (v *Voting) add(other *Voting) {
	v.Every = other.Every
	for question, theirs := range other.Decisions {
		ours := v.Decisions[question]
		for colour := range ours {
			ours[colour] = ours[colour].plus(theirs[colour])
		}
		v.Decisions[question] = ours
	}
	for i := range v.Counts {
		c, o := &v.Counts[i], &other.Counts[i]
		c.Sampled += o.Sampled
		c.HostileSampled += o.HostileSampled
		c.Counted += o.Counted
		c.HostileCounted += o.HostileCounted
		for k := range c.Agreed {
			c.Agreed[k] += o.Agreed[k]
			c.Contested[k] += o.Contested[k]
		}
	}
}

// addVoting judges the agreement of a run whose clients voted, and sums up their polls.
func (s *Summary) addVoting(r *run) {
	all := NewVoting(0)
	for _, p := range r.parts {
		if p.Voting != nil {
			all.add(p.Voting)
		}
	}
	if all.Every <= 0 {
		return
	}
	s.Verdicts = append(s.Verdicts, all.judgeAgreement(r))
	agreed, contested := all.countTimed(r)
	for i := range all.Counts {
		c := &all.Counts[i]
		if c.Sampled == 0 {
			continue
		}
		s.Voting = append(s.Voting, VotingRow{
			Condition: conditionNames[i], InTime: ratio(c.Counted, c.Sampled),
			HostileSampled: ratio(c.HostileSampled, c.Sampled), HostileCounted: ratio(c.HostileCounted, c.Counted),
			Agreed: finalityOf(&c.Agreed, agreed[i]), Contested: finalityOf(&c.Contested, contested[i]),
		})
	}
}

// countTimed returns how many decisions the plan expects of the nodes that were judged.
func (v *Voting) countTimed(r *run) (agreed, contested [conditions]uint64) {
	for i, row := range r.rows {
		if i > 0 && row.Node == r.rows[i-1].Node {
			continue
		}
		for question := range int(r.end / v.Every) {
			condition, timed := r.world.timesQuestion(row.Node, time.Duration(question)*v.Every)
			switch {
			case !timed:
			case Contested(question):
				contested[condition]++
			default:
				agreed[condition]++
			}
		}
	}
	return agreed, contested
}

func (v *Voting) judgeAgreement(r *run) Verdict {
	out := verdict{run: r, promise: "agreement"}
	decisions, compared := 0, 0
	for _, question := range slices.Sorted(maps.Keys(v.Decisions)) {
		red, blue := v.Decisions[question][snowball.Red], v.Decisions[question][snowball.Blue]
		decisions += red.Count + blue.Count
		if red.Count+blue.Count > 1 {
			compared++
		}
		if red.Count > 0 && blue.Count > 0 {
			out.fail("conflict", red.Node, moment(red.At), float64(min(red.Count, blue.Count)),
				"finalised red on question %d at %s, and %s blue at %s (%d nodes against %d)",
				question, stamp(red.At), r.name(blue.Node), stamp(blue.At), red.Count, blue.Count)
		}
	}
	return out.close(compared > 0, fmt.Sprintf("%d decisions on %d questions, %d with both colours", decisions, len(v.Decisions), len(out.failures)))
}

func (s *Summary) printVoting(w io.Writer) {
	for _, row := range s.Voting {
		fmt.Fprintf(w, "  polls, %s: %.2f%% of votes in time; hostile %.2f%% of those sampled, %.2f%% of those counted\n",
			row.Condition, 100*row.InTime, 100*row.HostileSampled, 100*row.HostileCounted)
		fmt.Fprintf(w, "    finality (median, p99): all agree %v; contested %v\n", row.Agreed, row.Contested)
	}
}
