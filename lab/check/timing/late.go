package timing

import (
	"fmt"
	"io"

	"github.com/tessellate/peersample/lab/check/measure"
)

// Late counts the starts on some hosts that took longer than the promise allows.
type Late struct {
	Hosts string `json:"hosts"`
	// Phases goes with those of the table.
	Phases []Count `json:"phases"`
	All    Count   `json:"all"`
}

// Count says how many starts there were, and how many of them were late.
type Count struct {
	Phase  string `json:"phase,omitempty"`
	Starts int    `json:"starts"`
	Late   int    `json:"late"`
}

func (c Count) String() string {
	if c.Starts == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d, %.2f%%", c.Late, c.Starts, 100*measure.Ratio(c.Late, c.Starts))
}

func (l *Late) add(phase string, starts []Start, counts func(host int) bool) {
	c := Count{Phase: phase}
	for _, s := range starts {
		if !counts(s.Host - 1) {
			continue
		}
		if c.Starts++; s.Late {
			c.Late++
		}
	}
	l.Phases = append(l.Phases, c)
	l.All.Starts, l.All.Late = l.All.Starts+c.Starts, l.All.Late+c.Late
}

// AddLate counts a phase's starts. Sound must be the same at each call.
func (t *Table) AddLate(phase string, starts []Start, sound []measure.Sound) {
	if t.Late == nil {
		t.Late = []Late{{Hosts: "All hosts"}}
		for _, s := range sound {
			t.Late = append(t.Late, Late{Hosts: fmt.Sprintf("The %d sound hosts, by %s", len(s.Hosts), s.Measure)})
		}
	}
	t.Late[0].add(phase, starts, func(int) bool { return true })
	for i, s := range sound {
		t.Late[1+i].add(phase, starts, func(host int) bool { return s.Hosts[host] })
	}
}

// printLate leaves out a run on one host in which no start was late.
func printLate(w io.Writer, columns []Late) {
	if len(columns) == 0 || len(columns) == 1 && columns[0].All.Late == 0 {
		return
	}
	heads, all := []string{"Starts over 60 s"}, []string{"all"}
	var rows [][]string
	for _, c := range columns[0].Phases {
		rows = append(rows, []string{c.Phase})
	}
	for _, l := range columns {
		heads, all = append(heads, l.Hosts), append(all, l.All.String())
		for i, c := range l.Phases {
			rows[i] = append(rows[i], c.String())
		}
	}
	grid(w, heads, append(rows, all))
}
