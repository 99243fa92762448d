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

// Outcomes divides the latest tries. The rest were silent elsewhere.
type Outcomes struct {
	Answered float64
	// These were silent at a capped AS, or else in a prefix with no free place.
	Capped, Crowded float64
}

func (o Outcomes) times(factor float64) Outcomes {
	return Outcomes{o.Answered * factor, o.Capped * factor, o.Crowded * factor}
}

// noteOutcome enters an attempt that has ended.
func (v *View) noteOutcome(a *attempt, answered bool) {
	o := &v.outcomes
	switch *o = o.times(1 - 1.0/outcomeTries); {
	case answered:
		o.Answered++
	case slices.ContainsFunc(a.hosts[:a.count], func(h prefix.Host) bool { return v.memory.CappedAS(h) != 0 }):
		o.Capped++
	case a.count >= memory.Places:
		o.Crowded++
	}
}

// Outcomes returns how many of the remembered prefixes each kind of try stands for.
func (v *View) Outcomes() Outcomes { return v.outcomes.times(v.memory.Population() / outcomeTries) }
