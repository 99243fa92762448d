package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check/voting"
	"github.com/tessellate/peersample/lab/snowball"
)

// votingHorizon is how long a node must stay after a question is put for its time to
// finality to count. Choosing them by the plan keeps the slow ones in the figures.
const votingHorizon = 30 * time.Second

// Vote notes one place in the round of a poll whose result the node's client got at t.
func (r *Recorder) Vote(v *voting.Tally, t time.Duration, peer prefix.Host, counted bool) {
	index := r.judge.directory.lookUp(peer)
	w := r.judge.world
	counts := &v.Counts[w.condition(r.index, moment(t))]
	counts.Vote(index == hostile, index != hostile && w.Nodes[index-1].NoClient, counted)
	if voter := int(index) - 1; index != hostile && w.owesVote(voter, t) && w.runsThrough(r.index, moment(t)) {
		counts.Got.Vote(r.index, counted)
		counts.Gave.Vote(voter, counted)
	}
}

// Poll notes that the node's client got a poll's result at t, so long after the poll was to begin.
func (r *Recorder) Poll(v *voting.Tally, t, took time.Duration) {
	v.Counts[r.judge.world.condition(r.index, moment(t))].Polls.Add(took)
}

// FalseVote notes that the node has counted a reply that its peer did not give to that query, in the way that it had offered.
func (r *Recorder) FalseVote(t time.Duration) { r.verified.FalseVotes.note(t) }

// owesVote reports whether a node runs at t, with an application and on a good link.
func (w *World) owesVote(node int, t time.Duration) bool {
	return !w.Nodes[node].NoClient && !w.Nodes[node].Slow && w.runsThrough(node, moment(t))
}

// runsThrough reports whether a node has had its time to start before a span, and is to stay until its end.
func (w *World) runsThrough(node int, span Span) bool {
	return slices.ContainsFunc(w.Nodes[node].Up, func(up Span) bool {
		return up.From+Grace <= span.From && span.To <= min(up.To, w.Duration)
	})
}

// Decide notes that the node's client has finalised a colour at t.
func (r *Recorder) Decide(v *voting.Tally, t time.Duration, question int, colour snowball.Colour) {
	v.Decide(r.index, t, question, colour)
	put := time.Duration(question) * v.Every
	if condition, timed := r.judge.world.timesQuestion(r.index, put); timed {
		v.Counts[condition].Time(question, t-put)
	}
}

// timesQuestion reports whether a node's time to finality counts.
func (w *World) timesQuestion(node int, put time.Duration) (condition voting.Condition, timed bool) {
	open := Span{put, put + votingHorizon}
	return w.condition(node, open), w.runsThrough(node, open)
}

// condition goes by kills at the start of the span, and by a cut in any part of it or
// within a horizon before, since nodes refuse for a while after a heal.
func (w *World) condition(node int, when Span) voting.Condition {
	n := &w.Nodes[node]
	cut := func(e Exposure) bool {
		return e.Cut && !e.Launch && e.From <= when.To && when.From < e.To+votingHorizon
	}
	switch {
	case n.Slow:
		return voting.PoorLink
	case slices.ContainsFunc(n.Exposures, cut):
		return voting.Splitting
	case anyHolds(w.Outages, when.From):
		return voting.Killing
	}
	return voting.Usual
}

// addVoting judges the agreement of a run whose clients voted, and sums up their polls.
func (s *Summary) addVoting(r *run) {
	all := voting.New(0)
	for _, p := range r.parts {
		if p.Voting != nil {
			all.Add(p.Voting)
		}
	}
	if all.Every <= 0 {
		return
	}
	s.Verdicts = append(s.Verdicts, r.judgeAgreement(all))
	agreed, contested := r.countTimed(all.Every)
	s.Voting = all.Rows(agreed, contested, r.name)
}

// countTimed returns how many decisions the plan expects of the nodes that were judged.
func (r *run) countTimed(every time.Duration) (agreed, contested [voting.Conditions]uint64) {
	for i, row := range r.rows {
		if i > 0 && row.Node == r.rows[i-1].Node {
			continue
		}
		for question := range int(r.end / every) {
			condition, timed := r.world.timesQuestion(row.Node, time.Duration(question)*every)
			switch {
			case !timed:
			case voting.Contested(question):
				contested[condition]++
			default:
				agreed[condition]++
			}
		}
	}
	return agreed, contested
}

func (r *run) judgeAgreement(v *voting.Tally) Verdict {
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
