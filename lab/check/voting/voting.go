// Package voting counts the votes and decisions of a run whose clients vote.
package voting

import (
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/snowball"
)

// Condition is one under which votes are counted apart.
type Condition int

// The last that applies counts.
const (
	Usual Condition = iota
	Killing
	Splitting
	PoorLink
	Conditions
)

var conditionNames = [Conditions]string{"usual", "nodes killed", "split and heal", "own link poor"}

func (c Condition) String() string { return conditionNames[c] }

// Contested reports whether the honest nodes begin a question with different colours.
func Contested(question int) bool { return question%2 == 1 }

// Tally is what one host's clients got from their polls, and what they decided.
// Question q is put at q times Every. It is not safe for concurrent use.
type Tally struct {
	Every  time.Duration
	Counts [Conditions]Counts
	// Decisions has, by question, who decided each colour.
	Decisions map[int][snowball.Colours]Deciders
}

// Counts are the places in polls' rounds, and those of them that gave a vote in time.
type Counts struct {
	Sampled, HostileSampled uint64
	Counted, HostileCounted uint64
	// NoClientSampled counts the places that went to daemons without an application.
	NoClientSampled uint64
	// Polls has the times from when a poll was to begin until its result came.
	Polls measure.Latencies
	// Agreed and Contested are the times to finality of the two kinds of question.
	Agreed, Contested measure.Latencies
	// Got and Gave have the votes between honest nodes that both should be voting, by who asked and by who was asked.
	Got, Gave Worst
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

// New returns an empty record.
func New(every time.Duration) *Tally {
	return &Tally{Every: every, Decisions: map[int][snowball.Colours]Deciders{}}
}

// Clone returns a copy that later events leave alone.
func (v *Tally) Clone() *Tally {
	clone := *v
	clone.Decisions = maps.Clone(v.Decisions)
	for i := range clone.Counts {
		c := &clone.Counts[i]
		c.Got, c.Gave = Worst{Found: c.Got.find()}, Worst{Found: c.Gave.find()}
	}
	return &clone
}

// Vote notes one place in the round of a poll.
func (c *Counts) Vote(hostile, noClient, counted bool) {
	c.Sampled++
	if noClient {
		c.NoClientSampled++
	}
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
func (v *Tally) Decide(node int, t time.Duration, question int, colour snowball.Colour) {
	deciders := v.Decisions[question]
	deciders[colour] = deciders[colour].plus(Deciders{Count: 1, Node: node, At: t})
	v.Decisions[question] = deciders
}

// Time notes how long a decision took.
func (c *Counts) Time(question int, took time.Duration) {
	if Contested(question) {
		c.Contested.Add(took)
	} else {
		c.Agreed.Add(took)
	}
}

// Row sums up the polls under one condition. Shares run from 0 to 1.
type Row struct {
	Condition       string   `json:"condition"`
	InTime          float64  `json:"votes_in_time"`
	HostileSampled  float64  `json:"hostile_sampled"`
	HostileCounted  float64  `json:"hostile_counted"`
	NoClientSampled float64  `json:"no_application_sampled"`
	PollP99         *float64 `json:"poll_p99_ms,omitempty"`
	PollP999        *float64 `json:"poll_p999_ms,omitempty"`
	Agreed          Finality `json:"finality_agreed"`
	Contested       Finality `json:"finality_contested"`
	// LeastGot and LeastGiven are those of the worst nodes, as in Counts.
	LeastGot   *NodeShare `json:"least_got,omitempty"`
	LeastGiven *NodeShare `json:"least_given,omitempty"`
}

// Finality has the times from a question to a node's decision, rounded up by at most an
// eighth. A quantile is nil if it falls among those that stayed undecided.
type Finality struct {
	Count     uint64   `json:"count"`
	Undecided uint64   `json:"undecided"`
	P50       *float64 `json:"p50_ms"`
	P99       *float64 `json:"p99_ms"`
}

func finalityOf(decided *measure.Latencies, count uint64) Finality {
	var total uint64
	for _, n := range decided {
		total += n
	}
	ofAll := func(q float64) *float64 { return decided.Quantile(q * measure.Ratio(count, total)) }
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

// Add adds the tally of another host.
func (v *Tally) Add(other *Tally) {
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
		c.NoClientSampled += o.NoClientSampled
		c.Counted += o.Counted
		c.HostileCounted += o.HostileCounted
		c.Got.add(&o.Got)
		c.Gave.add(&o.Gave)
		for k := range c.Agreed {
			c.Polls[k] += o.Polls[k]
			c.Agreed[k] += o.Agreed[k]
			c.Contested[k] += o.Contested[k]
		}
	}
}

// Rows sums up each condition, given how many decisions of either kind were expected under it.
func (v *Tally) Rows(agreed, contested [Conditions]uint64, name func(node int) string) (rows []Row) {
	for i := range v.Counts {
		c := &v.Counts[i]
		if c.Sampled == 0 {
			continue
		}
		rows = append(rows, Row{
			Condition: conditionNames[i], InTime: measure.Ratio(c.Counted, c.Sampled),
			HostileSampled: measure.Ratio(c.HostileSampled, c.Sampled), HostileCounted: measure.Ratio(c.HostileCounted, c.Counted),
			NoClientSampled: measure.Ratio(c.NoClientSampled, c.Sampled),
			Agreed:          finalityOf(&c.Agreed, agreed[i]), Contested: finalityOf(&c.Contested, contested[i]),
			PollP99: c.Polls.Quantile(0.99), PollP999: c.Polls.Quantile(0.999),
			LeastGot: c.Got.named(name), LeastGiven: c.Gave.named(name),
		})
	}
	return rows
}

// Print writes rows for people.
func Print(w io.Writer, rows []Row) {
	for _, row := range rows {
		fmt.Fprintf(w, "  polls, %s: %.2f%% of votes in time; hostile %.2f%% of those sampled, %.2f%% of those counted\n",
			row.Condition, 100*row.InTime, 100*row.HostileSampled, 100*row.HostileCounted)
		if row.LeastGot != nil {
			fmt.Fprintf(w, "    among running honest nodes, the worst got %v, and the worst gave %v\n", row.LeastGot, row.LeastGiven)
		}
		if row.NoClientSampled > 0 {
			fmt.Fprintf(w, "    %.2f%% of those sampled had no application\n", 100*row.NoClientSampled)
		}
		fmt.Fprintf(w, "    finality (median, p99): all agree %v; contested %v\n", row.Agreed, row.Contested)
	}
}
