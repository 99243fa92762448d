package check

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/voting"
)

// Print writes the verdicts, the main figures, the failures and the conclusion, for people.
func (s *Summary) Print(w io.Writer) {
	fmt.Fprintf(w, "%s: %d nodes, %d fake identities, %.0fs, %d samples\n\n", s.Scenario, s.Nodes, s.FakeIdentities, s.Seconds, s.Samples)
	for _, v := range s.Verdicts {
		outcome := string(v.Outcome)
		if v.Outcome == Broken || v.Outcome == Halted {
			outcome = strings.ToUpper(outcome)
		}
		fmt.Fprintf(w, "  %-12s %-11s %s\n", v.Promise, outcome, v.Detail)
	}
	fmt.Fprintf(w, "\n  flood delivered %.0fx; %.2f%% of samples had left; %.2f packets and %.0f bytes sent a sample\n",
		s.FloodRatio, 100*s.DeadSampleShare, s.Cost.PacketsPerSample, s.Cost.BytesPerSample)
	if s.CPUPerSample != nil {
		fmt.Fprintf(w, "  %.0f us of CPU a sample; largest node %.1f MiB\n", *s.CPUPerSample, *s.MaxRSSMiB)
	}
	s.printStarts(w)
	for _, side := range s.Splits {
		fmt.Fprintf(w, "  %s\n", side)
	}
	if s.Borne != nil {
		fmt.Fprintf(w, "  in the losses that must be borne: %s\n", s.Borne)
	}
	if s.SentInLoss != nil {
		fmt.Fprintf(w, "  packets a second in a lasting loss (median, 99%%, most): %s\n", s.SentInLoss)
	}
	for _, halt := range s.Halts {
		fmt.Fprintf(w, "  the network was halted in %.0fs..%.0fs\n", halt[0], halt[1])
	}
	voting.Print(w, s.Voting)
	measure.PrintHosts(w, s.HostRows)
	measure.PrintSound(w, s.HostRows, s.failuresByHost())
	for _, note := range s.Notes {
		fmt.Fprintf(w, "  note: %s\n", note)
	}
	if s.ExitStatus() == 1 {
		fmt.Fprintln(w)
		for _, v := range s.Verdicts {
			for _, line := range v.Lines() {
				fmt.Fprintln(w, line)
			}
		}
		fmt.Fprintf(w, "replay: %s\n", s.Replay)
	}
	fmt.Fprintf(w, "\n%s\n", s.Conclusion())
}

// printStarts gives the seconds to serve, from when the floor could be met. The verdict's slowest start includes that wait.
func (s *Summary) printStarts(w io.Writer) {
	var kinds []string
	for _, r := range s.Recoveries {
		if a := r.AfterFloor; a.Count > 0 {
			kinds = append(kinds, fmt.Sprintf("%s %.1f, %.1f, %.1f", r.Cause, a.P50, a.P99, a.Max))
		}
	}
	if len(kinds) > 0 {
		fmt.Fprintf(w, "  seconds to serve, once a node may (median, 99%%, slowest): %s\n", strings.Join(kinds, "; "))
	}
}

func (s *Summary) failuresByHost() map[string]map[int]int {
	failures := map[string]map[int]int{}
	for _, v := range s.Verdicts {
		for _, k := range v.Kinds {
			failures[k.Kind] = k.ByHost
		}
	}
	return failures
}

// Conclusion says in plain words what became of the run.
func (s *Summary) Conclusion() string {
	with := func(o Outcome) (promises []string) {
		for _, v := range s.Verdicts {
			if v.Outcome == o {
				promises = append(promises, v.Promise)
			}
		}
		return promises
	}
	shares := fmt.Sprintf("Attackers held %.1f%% of the prefixes and got %.1f%% of the samples.", 100*s.HostileShare, 100*s.MeanShare)
	switch {
	case len(with(Broken)) > 0:
		return "A promise broke: " + strings.Join(with(Broken), ", ") + "."
	case len(with(Halted)) > 0:
		return "The network halted: most nodes were refusing to serve when the run ended, so the steady promise was not kept."
	case !s.Complete:
		return "The run is incomplete, so no promise is known to have held."
	case s.Outside:
		return "Outside the promise, which covers attackers in 10% of the prefixes. " + shares
	case s.PromisesHeld:
		return "Every promise held. " + shares
	}
	return fmt.Sprintf("No promise broke. %s\nIt takes a longer run to judge %s in full: try --duration %.0fm.",
		shares, strings.Join(with(NotJudged), " and "), max(fullRun.Minutes(), s.Seconds/60+MaxUnseen.Minutes()))
}

// PrintMeasures writes the figures that are published and not judged.
func (s *Summary) PrintMeasures(w io.Writer) {
	fmt.Fprintf(w, "floor %d", s.Floor)
	if s.FloorMet != nil {
		fmt.Fprintf(w, ", first met at %.1fs", *s.FloorMet)
	}
	fmt.Fprintf(w, "; nodes went from serving to refusing %d times\n", s.Interruptions)
	if r := s.Reach; r != nil {
		fmt.Fprintf(w, "reach: worst gap %.3f (%s stated %.2f for %.2f at %.0fs); %.3f%% of rounds over 10 points out\n",
			r.WorstGap, r.Node, r.Stated, r.True, r.At, 100*r.Off)
	}
	if margins := slices.DeleteFunc(slices.Clone(s.OverTime), func(m Moment) bool { return m.Margin == nil }); len(margins) > 0 {
		least := slices.MinFunc(margins, func(a, b Moment) int { return cmp.Compare(*a.Margin, *b.Margin) })
		fmt.Fprintf(w, "margin of full windows: least %.1f standard deviations, at %.0fs; %.1f at the last\n", *least.Margin, least.Seconds, *margins[len(margins)-1].Margin)
	}
	for _, r := range s.Recoveries {
		fmt.Fprintf(w, "%-13s %d times, serving after %.1fs (median), %.1fs (p99), %.1fs (slowest)\n", r.Cause+":", r.Serving.Count, r.Serving.P50, r.Serving.P99, r.Serving.Max)
		if a := r.AfterFloor; a != r.Serving {
			fmt.Fprintf(w, "  from when the floor could be met: %.1fs (median), %.1fs (p99), %.1fs (slowest)\n", a.P50, a.P99, a.Max)
		}
		if i := slices.IndexFunc(s.Starts, func(c measure.StartCost) bool { return c.Cause == r.Cause }); i >= 0 {
			c := &s.Starts[i]
			fmt.Fprintf(w, "  first 10s %.2f±%.2f%% hostile (worst %.1f%%); until serving %v\n  first 30s %v; flows %.0f (median), %.0f (most)\n",
				100*c.Share, 100*c.ShareError, 100*c.WorstShare, c.ToServe, c.Early, c.Flows.P50, c.Flows.Max)
		}
	}
	if len(s.FirstSeconds) > 0 {
		fmt.Fprintf(w, "each second of later starts, hostile (variance over binomial): %v\n", s.FirstSeconds)
	}
	if c := s.Steady; c != nil {
		fmt.Fprintf(w, "steady 30s: %v; flows %.0f (mean), %d (most)\n", c.Load, c.MeanFlows, c.MaxFlows)
	}
	if c := s.BusiestSeed; c != nil {
		fmt.Fprintf(w, "busiest seed, each second at %.0fs: %v\n", c.At, c.Load)
	}
	fmt.Fprintf(w, "toward one third party: %.0f bytes a second; %.1f challenges a node and second\n", s.Cost.WorstThirdParty, s.Cost.Challenges)
	if e := s.Evenness; e != nil && e.SlowToFast != nil {
		fmt.Fprintf(w, "slow prefixes are drawn %.3f times as often as fast ones\n", *e.SlowToFast)
	}
	if e := s.Evenness; e != nil && e.Neighbours != nil {
		fmt.Fprintf(w, "neighbours of attackers get %.2f of their due (p10 %.2f)\n", e.Neighbours.Mean, e.Neighbours.P10)
	}
	if i := s.Independence; i != nil {
		fmt.Fprintf(w, "rounds (and independent draws)\n  all:          %v\n  first minute: %v\n  first 10s:    %v\n", i.All, i.Early, i.First)
	}
}
