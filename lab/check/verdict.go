package check

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Outcome is what became of a promise.
type Outcome string

// The outcomes.
const (
	Held      Outcome = "held"
	Broken    Outcome = "broken"
	NotJudged Outcome = "not judged"
)

// Verdict is the judgement of one promise.
type Verdict struct {
	// Promise is "fairness", "verified", "steady" or "recovery".
	Promise string  `json:"promise"`
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
	// Counts says how often each kind of failure was found, and Failures
	// describes the worst few of each kind.
	Counts   map[string]int `json:"failure_counts,omitempty"`
	Failures []string       `json:"failures,omitempty"`
}

// shownFailures is how many failures of one kind are described.
const shownFailures = 3

// verdict collects the failures of a promise.
type verdict struct {
	promise  string
	failures []failure
}

type failure struct {
	kind     string
	severity float64
	text     string
}

func (v *verdict) fail(kind string, severity float64, format string, args ...any) {
	v.failures = append(v.failures, failure{kind, severity, fmt.Sprintf(format, args...)})
}

// close gives the verdict. A failure breaks a promise however short the run.
func (v *verdict) close(judged bool, detail string) Verdict {
	out := Verdict{Promise: v.promise, Outcome: NotJudged, Detail: detail}
	if len(v.failures) == 0 {
		if judged {
			out.Outcome = Held
		}
		return out
	}
	out.Outcome, out.Counts = Broken, map[string]int{}
	slices.SortStableFunc(v.failures, func(a, b failure) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(b.severity, a.severity))
	})
	for i, f := range v.failures {
		n := out.Counts[f.kind] + 1
		out.Counts[f.kind] = n
		if last := i+1 == len(v.failures) || v.failures[i+1].kind != f.kind; n <= shownFailures {
			out.Failures = append(out.Failures, fmt.Sprintf("FAIL %s: %s", v.promise, f.text))
		} else if last {
			out.Failures = append(out.Failures, fmt.Sprintf("FAIL %s: and %d more (%s)", v.promise, n-shownFailures, f.kind))
		}
	}
	return out
}

// ExitStatus is 1 if a promise broke, or else 2 if the run is incomplete, or else 0.
func (s *Summary) ExitStatus() int {
	switch {
	case slices.ContainsFunc(s.Verdicts, func(v Verdict) bool { return v.Outcome == Broken }):
		return 1
	case !s.Complete:
		return 2
	}
	return 0
}

// Print writes the verdicts, the main figures and the failures, for people.
func (s *Summary) Print(w io.Writer) {
	fmt.Fprintf(w, "%s: %d nodes, %d fake identities, %.0fs, %d samples\n\n", s.Scenario, s.Nodes, s.FakeIdentities, s.Seconds, s.Samples)
	for _, v := range s.Verdicts {
		outcome := string(v.Outcome)
		if v.Outcome == Broken {
			outcome = strings.ToUpper(outcome)
		}
		fmt.Fprintf(w, "  %-9s %-11s %s\n", v.Promise, outcome, v.Detail)
	}
	fmt.Fprintf(w, "\n  flood delivered %.0fx; %.2f%% of samples had left; %.2f packets and %.0f bytes sent a sample\n",
		s.FloodRatio, 100*s.DeadSampleShare, s.Cost.PacketsPerSample, s.Cost.BytesPerSample)
	if s.CPUPerSample != nil {
		fmt.Fprintf(w, "  %.0f us of CPU a sample; largest node %.1f MiB\n", *s.CPUPerSample, *s.MaxRSSMiB)
	}
	for _, side := range s.Splits {
		fmt.Fprintf(w, "  %s, %s: %d of %d nodes refused, %.1f%% hostile meanwhile\n",
			side.Split, side.Side(), side.Refused, side.Nodes, 100*side.Share)
	}
	s.printHosts(w)
	for _, note := range s.Notes {
		fmt.Fprintf(w, "  note: %s\n", note)
	}
	if s.ExitStatus() != 1 {
		return
	}
	fmt.Fprintln(w)
	for _, v := range s.Verdicts {
		for _, line := range v.Failures {
			fmt.Fprintln(w, line)
		}
	}
	fmt.Fprintf(w, "replay: %s\n", s.Replay)
}
