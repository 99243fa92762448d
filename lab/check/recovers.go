package check

import (
	"fmt"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

// Recovery describes the starts, resumes or heals of one kind.
type Recovery struct {
	Cause string `json:"cause"`
	// Serving is the seconds until the node served for good, and AfterFloor the part of
	// them in which the floor could be met. FirstSampled runs from where that part
	// begins until another node's client received it.
	Serving      measure.Spread `json:"serving_seconds"`
	AfterFloor   measure.Spread `json:"serving_after_floor_seconds"`
	FirstSampled measure.Spread `json:"first_sampled_seconds"`
	// SampledInMinute is the share that were sampled within 60 s, of those that
	// lasted as long.
	SampledInMinute *float64 `json:"sampled_within_60_seconds"`
	// Unfinished counts those cut short, within the grace, before the node served.
	Unfinished int `json:"unfinished"`
}

func (s *Summary) judgeRecovers(r *run) Verdict {
	v := verdict{run: r, promise: "recovery"}
	var serving, afterFloor [startKinds][]float64
	var unfinished [startKinds]int
	var slowest Stint
	for _, row := range r.rows {
		s.Relapses += row.Life.Relapses
		if b := row.Life.Overdue; b.Count > 0 {
			v.fail("served while cut off", row.Node, moment(b.First), float64(b.Count),
				"served %d rounds in a deep cut that it had time to notice, first at %s", b.Count, stamp(b.First))
		}
		if b := row.Life.Misnamed; b.Count > 0 {
			v.fail("wrong reason", row.Node, moment(b.First), float64(b.Count), "refused %d rounds in a deep cut without saying cut_off, first at %s",
				b.Count, stamp(b.First))
		}
		for _, stint := range row.Life.Stints {
			took, verb := stint.Serving, "served only"
			if took < 0 {
				if took, verb = stint.To-stint.From, "still did not serve"; took <= stint.allowed() {
					unfinished[stint.Cause]++
					continue
				}
			}
			began, whole := stint.From-stint.Waited, (stint.Waited + took).Seconds()
			serving[stint.Cause] = append(serving[stint.Cause], whole)
			afterFloor[stint.Cause] = append(afterFloor[stint.Cause], took.Seconds())
			if whole > s.MaxRecoverySeconds {
				s.MaxRecoverySeconds, slowest = whole, stint
			}
			if took > stint.allowed() {
				v.fail("slow to recover", row.Node, Span{began, stint.From + took}, (took - stint.allowed()).Seconds(), "%s %.1fs after its %s at %s (%s)",
					verb, whole, stint.Cause.phrase(), stamp(began), stint.limit())
			}
		}
	}
	waits := s.judgeStarved(r, &v)
	for cause := range startKinds {
		if len(serving[cause])+unfinished[cause] > 0 {
			s.Recoveries = append(s.Recoveries, Recovery{
				Cause: cause.String(), Serving: measure.SpreadOf(serving[cause]), AfterFloor: measure.SpreadOf(afterFloor[cause]), Unfinished: unfinished[cause],
				FirstSampled: measure.SpreadOf(waits.first[cause]), SampledInMinute: measure.Optional(waits.quick[cause], waits.lasted[cause]),
			})
		}
	}
	detail := fmt.Sprintf("slowest start %.1fs (%s); ", s.MaxRecoverySeconds, slowest.limit())
	starved := fmt.Sprintf("%d nodes starved", s.StarvedNodes)
	if s.StarvedNodes > 0 {
		starved += fmt.Sprintf(" (%d of them due %d samples by /24 or evenly)", s.StarvedThoughOwed, owedDue)
	}
	switch {
	case !waits.judged:
		return v.close(false, detail+fmt.Sprintf("longest wait to be sampled %.0fs, in a run too short to pass the limit of 120s", s.LongestUnseenSeconds))
	case r.endsTooSoon():
		return v.close(false, detail+starved+", but the run ends within 2 minutes of a split")
	}
	return v.close(true, detail+fmt.Sprintf("%s, longest wait %.0fs (limit 120s)", starved, s.LongestUnseenSeconds))
}

// limit says for people how long after the node's own start it had to serve.
func (s *Stint) limit() string {
	if whole := s.Waited + s.allowed(); whole > Grace {
		return fmt.Sprintf("limit %.1fs, 60s after the floor could be met", whole.Seconds())
	}
	return "limit 60s"
}

// endsTooSoon reports whether the first heal leaves no time to judge its aftermath.
func (r *run) endsTooSoon() bool {
	first := Forever
	for i := range r.world.Nodes {
		for _, e := range r.world.Nodes[i].Exposures {
			if e.Cut && !e.Launch && e.To < r.world.Duration {
				first = min(first, e.To)
			}
		}
	}
	return first != Forever && first+MaxUnseen > r.end
}

// SplitSide is what the nodes on one side of a fault's splits did meanwhile.
type SplitSide struct {
	Split string `json:"split"`
	// Cut is false for the large side of a small split.
	Cut     bool `json:"cut_off"`
	Nodes   int  `json:"nodes"`
	Refused int  `json:"nodes_that_refused"`
	// Served is the share of their rounds. It and Refused take in the 20 s after each split.
	Served float64 `json:"served_share"`
	// RefusedAfter is the seconds from the split to the refusal, of those that had served.
	RefusedAfter measure.Spread `json:"refused_after_seconds"`
	Samples      uint64         `json:"samples"`
	// Share is the hostile share of those samples, and WorstShare that of the
	// worst node with at least five seconds of them.
	Share      float64 `json:"hostile_share"`
	WorstShare float64 `json:"worst_node_share"`
}

func (r *run) splitSides() (sides []SplitSide) {
	const enough = 5 * MinRate
	for split, name := range r.world.Splits {
		for _, cut := range []bool{true, false} {
			side := SplitSide{Split: name, Cut: cut}
			var after []float64
			var hostile, served, refused uint64
			for _, row := range r.rows {
				for _, got := range row.Life.Splits {
					if got.Split != split || got.Cut != cut {
						continue
					}
					side.Nodes++
					if served, refused = served+got.Served, refused+got.Refused; got.Refused > 0 {
						side.Refused++
					}
					side.Samples, hostile = side.Samples+got.Samples, hostile+got.Hostile
					if got.Samples >= enough {
						side.WorstShare = max(side.WorstShare, measure.Ratio(got.Hostile, got.Samples))
					}
					if got.RefusedAfter >= 0 {
						after = append(after, got.RefusedAfter.Round(time.Millisecond).Seconds())
					}
				}
			}
			side.Served, side.RefusedAfter, side.Share = measure.Ratio(served, served+refused), measure.SpreadOf(after), measure.Ratio(hostile, side.Samples)
			if side.Nodes > 0 {
				sides = append(sides, side)
			}
		}
	}
	return sides
}

// Side names the side for people.
func (s SplitSide) Side() string {
	if s.Cut {
		return "cut off"
	}
	return "large side"
}

func (s SplitSide) String() string {
	given := "no sample was given"
	if s.Samples > 0 {
		given = fmt.Sprintf("%d samples were given, %.1f%% hostile", s.Samples, 100*s.Share)
	}
	return fmt.Sprintf("%s, %s: %d of %d nodes refused (%d stopped), %.1f%% of the rounds were served until %v after its end; while it lasted, %s",
		s.Split, s.Side(), s.Refused, s.Nodes, s.RefusedAfter.Count, 100*s.Served, aftermath, given)
}
