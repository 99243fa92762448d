package view

import (
	"slices"

	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The dead can hide the living in two ways: they fill a prefix's places, or they take a part of their AS's cap.
// Elsewhere they only waste draws, and the count is right however many the memory has.

const (
	// outcomeTries is about how many tries the outcomes are averaged over.
	outcomeTries = 128
	// Detours are averaged over about lateAnswers, and over usualAnswers, which take 3 minutes.
	lateAnswers, usualAnswers = 32, 3600
)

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

// detours has the share of the answers that did not come from the host that was asked first.
type detours struct{ lately, usually, answers float64 }

func (d *detours) note(isDetour bool) {
	var share float64
	if isDetour {
		share = 1
	}
	d.lately += (share - d.lately) / lateAnswers
	d.answers = min(d.answers+1, usualAnswers)
	d.usually += (share - d.usually) / d.answers
}

// Thinned returns about what share of the remembered hosts has just left the prefixes that still answer.
func (v *View) Thinned() float64 { return v.detours.lately - v.detours.usually }
