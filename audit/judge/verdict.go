package judge

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/tessellate/peersample/audit/record"
)

const maxExamples = 12

// Verdict is the result of one check.
type Verdict struct {
	Name              string
	Checked, Failures int
	// Notes are measurements. Examples are the first failures of some nodes.
	Notes, Examples []string

	failed      map[*node]bool
	first, last float64
}

// Run judges a record. The checks that need replies or named disks apply if it holds
// API calls, and those that need handshakes if it does not. A trial has a list of its own.
func Run(events []record.Event, attackers []netip.Prefix) ([]*Verdict, error) {
	r, err := newRun(events, attackers)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Trial }); i >= 0 {
		return r.trial(events[i].Reason)
	}
	verdicts := []*Verdict{
		r.fair(), r.fairAtOnce(), r.departed(), r.identities(), r.rounds(),
		r.refusals(), r.serving(), r.rate(), r.cutOff(), r.seen(),
	}
	if slices.ContainsFunc(events, func(e record.Event) bool { return e.Call != nil }) {
		return append(verdicts, r.ages(), r.fields(), r.streams(), r.lookAhead(), r.availability()), nil
	}
	return append(verdicts, r.verified(), r.independent()), nil
}

func newVerdict(name string) *Verdict {
	return &Verdict{Name: name, failed: map[*node]bool{}, first: forever}
}

// Held reports whether the check had something to judge, and found no fault.
func (v *Verdict) Held() bool { return v.Checked > 0 && v.Failures == 0 }

func (v *Verdict) fail(n *node, t float64, format string, args ...any) {
	v.Failures++
	v.first, v.last = min(v.first, t), max(v.last, t)
	if !v.failed[n] && len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf("%s at %.1fs: ", n.address, t)+fmt.Sprintf(format, args...))
	}
	v.failed[n] = true
}

func (v *Verdict) notef(format string, args ...any) {
	v.Notes = append(v.Notes, fmt.Sprintf(format, args...))
}

// String gives the verdict, then its notes and examples.
func (v *Verdict) String() string {
	head := fmt.Sprintf("held  %s: %d checked", v.Name, v.Checked)
	if v.Failures > 0 {
		head = fmt.Sprintf("FAIL  %s: %d of %d, at %d nodes, from %.1fs to %.1fs",
			v.Name, v.Failures, v.Checked, len(v.failed), v.first, v.last)
	} else if v.Checked == 0 {
		head = "NOT JUDGED  " + v.Name
	}
	return strings.Join(slices.Concat([]string{head}, v.Notes, v.Examples), "\n        ")
}
