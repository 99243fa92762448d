package timing

import (
	"fmt"
	"io"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

// Use is the CPU time that a node used in a length of time.
type Use struct{ Time, CPU time.Duration }

func (u Use) millisecondsASecond() float64 { return 1000 * measure.Ratio(u.CPU, u.Time) }

// Steady is the CPU that a daemon uses in a steady second, in milliseconds.
type Steady struct {
	// Seconds adds up those of all daemons, and Mean is taken over them.
	Seconds float64        `json:"seconds"`
	Mean    float64        `json:"cpu_ms"`
	ByNode  measure.Spread `json:"cpu_ms_by_node"`
}

// SetSteady takes each node's steady seconds. Steady stays nil if none had any.
func (t *Table) SetSteady(nodes []Use) {
	var all Use
	var each []float64
	for _, u := range nodes {
		if u.Time > 0 {
			all, each = Use{all.Time + u.Time, all.CPU + u.CPU}, append(each, u.millisecondsASecond())
		}
	}
	if len(each) > 0 {
		t.Steady = &Steady{all.Time.Seconds(), all.millisecondsASecond(), measure.SpreadOf(each)}
	}
}

func (s *Steady) print(w io.Writer) {
	if s == nil {
		return
	}
	row := []string{"a steady second", fmt.Sprint(s.ByNode.Count), fmt.Sprintf("%.0f", s.Seconds)}
	for _, ms := range []float64{s.Mean, s.ByNode.P50, s.ByNode.P99, s.ByNode.Max} {
		row = append(row, fmt.Sprintf("%.2f", ms))
	}
	grid(w, []string{"A daemon's CPU, ms", "Nodes", "Seconds", "Mean", "Median node", "99%", "Most"}, [][]string{row})
}
