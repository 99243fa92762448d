package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Outcome is what became of a promise.
type Outcome string

// The outcomes.
const (
	Held      Outcome = "held"
	Broken    Outcome = "broken"
	NotJudged Outcome = "not judged"
	// Outside: nothing broke, but attackers held more than the promise covers.
	Outside Outcome = "outside the promise"
	// Halted: no node did wrong, but the network was not serving when the run ended.
	// Its clients got no samples, so the run fails.
	Halted Outcome = "halted"
)

// Verdict is the judgement of one promise.
type Verdict struct {
	// Promise is "fairness", "verified", "steady", "recovery", "independence" or "agreement".
	Promise string  `json:"promise"`
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
	// Kinds sums up each kind of failure. Failures lists them, the worst of each
	// kind first, up to listedFailures of it.
	Kinds    []FailureKind `json:"failure_kinds,omitempty"`
	Failures []Failure     `json:"failures,omitempty"`
}

const (
	listedFailures = 10_000
	// shownFailures is how many failures of one kind are printed.
	shownFailures = 3
	// shownHosts is how many of their hosts are named.
	shownHosts = 3
)

// Failure is one node's breach of a promise. That of a whole run names no node.
type Failure struct {
	Kind string `json:"kind"`
	Node string `json:"node"`
	// Host is where it ran, in a run on many hosts.
	Host *int `json:"host,omitempty"`
	// From and To are the seconds that it covers. Both are the time of the first
	// for a breach that is counted in rounds or samples.
	From float64 `json:"from_seconds"`
	To   float64 `json:"to_seconds"`
	Text string  `json:"text"`
	// Due is what a starved node would have got in 2 minutes of its wait if its prefix
	// were shared by /24, and EvenDue if it were shared evenly among its hosts.
	Due     *float64 `json:"due_samples,omitempty"`
	EvenDue *float64 `json:"even_due_samples,omitempty"`

	severity float64
}

// FailureKind says how often, when and where one kind of failure was found.
type FailureKind struct {
	Kind  string  `json:"kind"`
	Count int     `json:"count"`
	From  float64 `json:"from_seconds"`
	To    float64 `json:"to_seconds"`
	// ByHost counts them on each host that had any, in a run on many hosts.
	ByHost map[int]int `json:"by_host,omitempty"`
}

// verdict collects the failures of a promise.
type verdict struct {
	run      *run
	promise  string
	failures []Failure
}

// fail adds a failure, whose text follows the node's name. The result is good until the next call.
func (v *verdict) fail(kind string, node int, when Span, severity float64, format string, args ...any) *Failure {
	f := Failure{
		Kind: kind, Node: v.run.world.Nodes[node].Host.String(), From: when.From.Seconds(), To: when.To.Seconds(),
		Text: v.run.name(node) + " " + fmt.Sprintf(format, args...), severity: severity,
	}
	if host, ok := v.run.hostOf[node]; ok {
		f.Host = &host
	}
	v.failures = append(v.failures, f)
	return &v.failures[len(v.failures)-1]
}

// close gives the verdict. A failure breaks a promise however short the run.
func (v *verdict) close(judged bool, detail string) Verdict {
	out := Verdict{Promise: v.promise, Outcome: NotJudged, Detail: detail}
	if len(v.failures) > 0 {
		out.Outcome = Broken
	} else if judged {
		out.Outcome = Held
	}
	slices.SortStableFunc(v.failures, func(a, b Failure) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(b.severity, a.severity))
	})
	for i, f := range v.failures {
		if i == 0 || f.Kind != v.failures[i-1].Kind {
			out.Kinds = append(out.Kinds, FailureKind{Kind: f.Kind, From: f.From, ByHost: map[int]int{}})
		}
		k := &out.Kinds[len(out.Kinds)-1]
		if k.From, k.To = min(k.From, f.From), max(k.To, f.To); f.Host != nil {
			k.ByHost[*f.Host]++
		}
		if k.Count++; k.Count <= listedFailures {
			out.Failures = append(out.Failures, f)
		}
	}
	return out
}

// Lines describes the worst few failures of each kind, and when and where the rest were.
func (v Verdict) Lines() (lines []string) {
	for _, k := range v.Kinds {
		first := slices.IndexFunc(v.Failures, func(f Failure) bool { return f.Kind == k.Kind })
		for _, f := range v.Failures[first:][:min(k.Count, shownFailures)] {
			lines = append(lines, fmt.Sprintf("FAIL %s: %s", v.Promise, f.Text))
		}
		if k.Count > shownFailures {
			lines = append(lines, fmt.Sprintf("FAIL %s: and %d more (%s), all in %.0fs..%.0fs%s", v.Promise, k.Count-shownFailures, k.Kind, k.From, k.To, k.where()))
		}
	}
	return lines
}

func (k *FailureKind) where() string {
	if len(k.ByHost) == 0 {
		return ""
	}
	hosts := slices.SortedFunc(maps.Keys(k.ByHost), func(a, b int) int { return cmp.Or(k.ByHost[b]-k.ByHost[a], a-b) })
	text := fmt.Sprintf(", on %d hosts", len(hosts))
	for _, host := range hosts[:min(len(hosts), shownHosts)] {
		text += fmt.Sprintf("; %d on host %d", k.ByHost[host], host)
	}
	return text
}

// ExitStatus is 1 if a promise broke or the network ended halted, or else 2 if the run is incomplete, or else 0.
func (s *Summary) ExitStatus() int {
	switch {
	case slices.ContainsFunc(s.Verdicts, func(v Verdict) bool { return v.Outcome == Broken || v.Outcome == Halted }):
		return 1
	case !s.Complete:
		return 2
	}
	return 0
}
