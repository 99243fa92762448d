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

// outcomes are the shares of the latest tries that were answered, and that were silent where the dead can hide the living.
type outcomes struct{ answered, hiding float64 }

// noteOutcome enters an attempt that has ended.
func (v *View) noteOutcome(a *attempt, answered bool) {
	o := &v.outcomes
	o.answered, o.hiding = o.answered-o.answered/outcomeTries, o.hiding-o.hiding/outcomeTries
	switch {
	case answered:
		o.answered += 1.0 / outcomeTries
	case a.count >= memory.Places || slices.ContainsFunc(a.hosts[:a.count], func(h prefix.Host) bool { return v.memory.CappedAS(h) != 0 }):
		o.hiding += 1.0 / outcomeTries
	}
}

// Hidden returns how many prefixes have lately answered, and how many more the dead may be hiding.
func (v *View) Hidden() (answering, hidden float64) {
	all := v.memory.Population()
	return v.outcomes.answered * all, v.outcomes.hiding * all
}
