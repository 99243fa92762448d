package timing

import (
	"math"
	"strings"
	"testing"
)

func TestAPhaseTellsItsTailFromItsBody(t *testing.T) {
	var starts []Start
	for i := range 95 {
		starts = append(starts, Start{Host: 1 + i%10, Seconds: 10, Spent: Spent{Age: 10_000, CPU: 1000, User: 30, Kernel: 10, Queued: 500, Disk: 100, Received: 2000}})
	}
	for i := range 5 {
		starts = append(starts, Start{Node: "late", Host: 3, Seconds: float64(40 + i), Handicaps: []string{"poor link"}, Spent: Spent{Age: 40_000, Queued: 90_000, Stolen: 20_000}})
	}
	p := PhaseOf("heal", starts)
	if s := p.Seconds; s.P50 != 10 || s.P90 != 10 || s.Max != 44 {
		t.Errorf("seconds to serve: %+v", s)
	}
	// A quarter or less of each late start falls before the 90%.
	if b := p.Body.Shares; math.Abs(b.Computing-0.0714) > 1e-3 || math.Abs(b.Kernel-0.0238) > 1e-3 || math.Abs(b.Computing+b.Kernel+b.Queued+b.Disk+b.Asleep-1) > 1e-9 {
		t.Errorf("up to the 90%%: %+v", b)
	}
	if tail := p.Tail; tail.Count != 5 || tail.Hosts != 1 || *tail.Shares != (Shares{Queued: 1, HostStolen: 0.5}) || math.Abs(tail.Handicaps["poor link"]-1) > 1e-9 {
		t.Errorf("the tail: %+v, %+v", tail, tail.Shares)
	}
	for _, real := range []bool{false, true} {
		table, text := Table{Phases: []Phase{p}}, new(strings.Builder)
		if real {
			table.SetDaemons(Spent{Age: 1})
		}
		table.Print(text)
		if !strings.Contains(text.String(), "- late, 44.0 s from 0 s") || strings.Contains(text.String(), "50.00%") != real {
			t.Error(text)
		}
	}
}
