package view

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The dead can hide the living in two ways: they fill a prefix's places, or they take a part of their AS's cap.
// Elsewhere they only waste draws, and the count is right however many the memory has.

// Silences are averaged over about silentTries, and answers over lateAnswers.
const silentTries, lateAnswers = 128, 32

// Outcomes are shares of the latest tries.
type Outcomes struct {
	// Of the answers, some were Detours: not by the host that was asked first.
	Detours float64
	// Of the silent ones, some were in a Capped AS, and some in a Full prefix.
	Capped, Full float64
}

// noteOutcome enters an attempt that has ended, with its answer or with none.
func (v *View) noteOutcome(a *attempt, answered prefix.Host) {
	o, silent := &v.outcomes, answered.IsZero()
	limit.NoteShare(&o.Capped, silentTries, silent && slices.ContainsFunc(a.hosts[:a.count], func(h prefix.Host) bool { return v.memory.CappedAS(h) != 0 }))
	// If nobody has replied meanwhile, the link may be down.
	if !a.hasty && (!silent || uint32(v.replies()) != a.replies) {
		limit.NoteShare(&o.Full, silentTries, silent && a.count >= memory.Places)
	}
	if !a.hasty && !silent {
		limit.NoteShare(&o.Detours, lateAnswers, answered != a.hosts[0])
	}
}

// Outcomes returns those of the latest tries.
func (v *View) Outcomes() Outcomes { return v.outcomes }

// ForgetOutcomes is for a new memory, of which they say nothing.
func (v *View) ForgetOutcomes() { v.outcomes = Outcomes{} }
