package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Overrides are the command-line flags that replace a scenario's settings.
// A zero value changes nothing.
type Overrides struct {
	Nodes    int
	Layout   string // path of a layout file
	ASMap    string // path of an AS map
	Seed     *uint64
	Duration time.Duration
}

func (s *Scenario) apply(o Overrides) error {
	if o.Nodes != 0 && o.Layout != "" {
		return errors.New("give --nodes or --layout, not both: a layout fixes the number of nodes")
	}
	s.ASMap = cmp.Or(o.ASMap, s.ASMap)
	if o.Seed != nil {
		s.Seed = *o.Seed
	}
	if o.Nodes != 0 {
		if err := within("--nodes", o.Nodes, 1, MaxNodes); err != nil {
			return err
		}
		s.resize(o.Nodes)
	}
	if o.Layout != "" {
		// The layout replaces whatever the scenario says about addresses.
		p := &s.Population
		s.LayoutFile, p.Prefixes, p.IPv6, p.Crowd, p.Neighbours = o.Layout, 0, 0, 0, 0
	}
	if o.Duration != 0 {
		if err := within("--duration", o.Duration, time.Second, MaxDuration); err != nil {
			return err
		}
		s.retime(o.Duration)
	}
	if s.LayoutFile == "" {
		return nil
	}
	text, err := readFile(s.LayoutFile)
	if err != nil {
		return fmt.Errorf("layout: %w", err)
	}
	if s.Layout, err = ParseLayout(text); err != nil {
		return fmt.Errorf("layout %s: %w", s.LayoutFile, err)
	}
	s.Nodes = len(s.Layout.Honest)
	return nil
}

// resize keeps a built-in's proportions. A file's counts are its author's, and stay.
func (s *Scenario) resize(nodes int) {
	if s.Builtin {
		p := &s.Population
		scale := func(n int) int { return (n*nodes + s.Nodes - 1) / s.Nodes }
		p.Prefixes = max(scale(p.Prefixes), min(p.Prefixes, builtinPrefixes, nodes))
		p.Crowd = min(scale(p.Crowd), builtinCrowd, nodes-1)
		p.Neighbours = min(scale(p.Neighbours), builtinNeighbours, nodes-1)
	}
	s.Nodes, s.LayoutFile = nodes, ""
}

// Built-ins stop growing at the sizes for which coverage is promised, and stop
// shrinking while a round can still be all distinct.
const (
	builtinPrefixes   = RoundSize
	builtinCrowd      = 2500
	builtinNeighbours = 32
)

// warmUp is the time that a network needs before a fault teaches anything.
const warmUp = 50 * time.Second

// retime sets the duration and drops the faults that would begin after it.
// A shortened built-in first moves its faults forward.
func (s *Scenario) retime(run time.Duration) {
	if s.Builtin && run < s.Duration.Duration && run > warmUp && len(s.Faults) > 0 {
		s.squeezeFaults(run)
	}
	s.Duration.Duration = run
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.At.Duration >= run-time.Millisecond })
}

// squeezeFaults fits the faults between the warm-up and a quiet end in which
// recovery can be judged, shrinking them only as far as it must.
func (s *Scenario) squeezeFaults(run time.Duration) {
	first, last := s.Duration.Duration, time.Duration(0)
	for _, f := range s.Faults {
		first, last = min(first, f.At.Duration), max(last, f.end())
	}
	quiet := min(max(0, s.Duration.Duration-last), (run-warmUp)*2/3)
	begin := min(first, max(warmUp, run-quiet-(last-first)))
	factor := 1.0
	if room := run - quiet - begin; room < last-first {
		factor = float64(room) / float64(last-first)
	}
	shrink := func(d time.Duration) time.Duration { return time.Duration(float64(d) * factor) }
	for i := range s.Faults {
		f := &s.Faults[i]
		f.At.Duration = begin + shrink(f.At.Duration-first)
		f.Over.Duration = shrink(f.Over.Duration)
		// A pause tests its length against the 30 s age limit, so it keeps it.
		if f.Kind != Pause {
			f.For.Duration, f.Every.Duration = shrink(f.For.Duration), shrink(f.Every.Duration)
		}
	}
}
