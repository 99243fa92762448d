package view

import (
	"math"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The dead can hide the living in two ways: they fill a prefix's places, or they take a part of their AS's cap.
// Elsewhere they only waste draws, and the count is right however many the memory has.

const (
	// outcomeTries is about how many tries the outcomes are averaged over.
	outcomeTries = 128
	// Detours are averaged over about lateAnswers, and over usualEvents, which take 3 minutes.
	lateAnswers, usualEvents = 32, 3600
	// A share has risen if it is over its usual by one of these, and by riseSigmas standard errors beyond that.
	leastEmptied, leastThinning, riseSigmas = 0.01, 0.15, 4
)

// Outcomes divides the latest tries. The rest were silent elsewhere.
type Outcomes struct {
	Answered float64
	Capped   float64
}

func (o Outcomes) times(factor float64) Outcomes {
	return Outcomes{o.Answered * factor, o.Capped * factor}
}

// noteOutcome enters an attempt that has ended.
func (v *View) noteOutcome(a *attempt, answered bool) {
	o := &v.outcomes
	switch *o = o.times(1 - 1.0/outcomeTries); {
	case answered:
		o.Answered++
	case slices.ContainsFunc(a.hosts[:a.count], func(h prefix.Host) bool { return v.memory.CappedAS(h) != 0 }):
		o.Capped++
	}
	// If nobody has replied meanwhile, the link may be down.
	if !a.hasty && (answered || uint32(v.replies()) != a.replies) {
		v.emptied.note(!answered && a.count >= memory.Places, outcomeTries)
	}
}

// Outcomes returns how many of the remembered prefixes each kind of try stands for.
func (v *View) Outcomes() Outcomes { return v.outcomes.times(v.memory.Population() / outcomeTries) }

// trend has the share of some events that are of a kind: lately, and since it began.
type trend struct{ lately, usually, events float64 }

// note averages the late share over about so many events.
func (t *trend) note(isOfKind bool, late float64) {
	var share float64
	if isOfKind {
		share = 1
	}
	t.lately += (share - t.lately) / late
	t.events = min(t.events+1, usualEvents)
	t.usually += (share - t.usually) / t.events
}

func (t *trend) hasRisen(least, late float64) bool {
	return t.lately-t.usually > least+riseSigmas*math.Sqrt(t.usually/(2*late))
}

// Accustom takes the coming tries for the usual ones, so that one loss is not found twice.
func (v *View) Accustom() { v.detours, v.emptied = trend{}, trend{} }

// Thinned returns about what share of the remembered hosts has just left the prefixes that still answer.
func (v *View) Thinned() float64 { return v.detours.lately - v.detours.usually }

// Thinning reports whether clearly more answers than usual have lately come from a host that was not asked first.
func (v *View) Thinning() bool { return v.detours.hasRisen(leastThinning, lateAnswers) }

// Emptied reports whether clearly more tries than usual have lately found a full prefix silent.
func (v *View) Emptied() bool { return v.emptied.hasRisen(leastEmptied, outcomeTries) }

// StillEmptied reports whether full prefixes have often been silent since Accustom, which takes a crowd that has just left for usual.
func (v *View) StillEmptied() bool {
	return v.emptied.events >= outcomeTries && v.emptied.events < usualEvents && v.emptied.usually > 2*leastEmptied
}
