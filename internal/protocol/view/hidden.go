package view

import (
	"slices"

	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The dead can hide the living in two ways: they fill a prefix's places, or they take a part of their AS's cap.
// Elsewhere they only waste draws, and the count is right however many the memory has.

// outcomeTries is about how many tries the outcomes are averaged over.
const outcomeTries = 128

// Outcomes are shares of the latest tries.
type Outcomes struct {
	// Of those that were Answered, some were Detours: not by the host that was asked first.
	Answered, Detours float64
	// Of the silent ones, some were in a Capped AS, and some in a Full prefix.
	Capped, Full float64
}

// noteOutcome enters an attempt that has ended, with its answer or with none.
func (v *View) noteOutcome(a *attempt, answered prefix.Host) {
	silent := answered.IsZero()
	note := func(share *float64, isOfKind bool) {
		if *share -= *share / outcomeTries; isOfKind {
			*share += 1.0 / outcomeTries
		}
	}
	o := &v.outcomes
	note(&o.Capped, silent && slices.ContainsFunc(a.hosts[:a.count], func(h prefix.Host) bool { return v.memory.CappedAS(h) != 0 }))
	// If nobody has replied meanwhile, the link may be down.
	if !a.hasty && (!silent || uint32(v.replies()) != a.replies) {
		note(&o.Answered, !silent)
		note(&o.Detours, !silent && answered != a.hosts[0])
		note(&o.Full, silent && a.count >= memory.Places)
	}
}

// Outcomes returns those of the latest tries.
func (v *View) Outcomes() Outcomes { return v.outcomes }
