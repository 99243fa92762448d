package timing

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes the table for people. It is aligned for a terminal, and is Markdown too.
func (t *Table) Print(w io.Writer) {
	var phases, time, requests [][]string
	for _, p := range t.Phases {
		s := p.Seconds
		phases = append(phases, []string{
			p.Name, fmt.Sprint(s.Count), tenths(s.P50), tenths(s.P90), tenths(s.Max), tenths(s.Max - s.P90),
			fmt.Sprintf("%.1f, %.1f, %.1f", p.Clock.P50, p.Clock.P90, p.Clock.Max),
		})
		time = append(time, p.Body.row(p.Name+", up to 90%"))
		if p.Tail.Count > len(p.Last) {
			name := fmt.Sprintf("- the %d slower", p.Tail.Count)
			if p.Body.Hosts > 0 {
				name += fmt.Sprintf(", on %d of %d hosts", p.Tail.Hosts, p.Body.Hosts)
			}
			time = append(time, p.Tail.row(name))
		}
		for _, last := range p.Last {
			row := last.Own.row(fmt.Sprintf("- %s, %.1f s from %.0f s", last.Node, last.Seconds, last.At))
			row[len(row)-1] = strings.Join(last.Handicaps, ", ")
			time = append(time, row)
		}
	}
	heads := []string{"Until serving", "Packets in", "Handicaps"}
	if t.Daemons != nil {
		heads = slices.Insert(heads, 1, "Computing", "Kernel", "Wait for a core", "Disk", "Asleep", "Host busy", "Stolen", "CPU, ms")
		time = append(time, slices.Concat([]string{"whole run, serving too"}, t.Daemons.cells(), []string{"", "", ""}))
	} else {
		for i, row := range time {
			time[i] = slices.Delete(row, 1, len(row)-2)
		}
	}
	for _, r := range t.Requests {
		requests = append(requests, []string{r.Name, fmt.Sprint(r.Count), tenths(r.P50), tenths(r.P99), tenths(r.P999)})
	}
	fmt.Fprint(w, "Where the time goes\n\n")
	grid(w, []string{"Seconds to serve", "Nodes", "Half", "90%", "Last", "Long tail", "By the run's clock"}, phases)
	printLate(w, t.Late)
	grid(w, heads, time)
	t.Steady.print(w)
	grid(w, []string{"Milliseconds", "Count", "Typical", "Slowest 1%", "0.1%"}, requests)
	if c := t.Cores; c != nil {
		grid(w, []string{"Cores", "Daemons", "Attackers", "Clients and judge", "Stolen", "Other", "Idle"},
			[][]string{append([]string{fmt.Sprint(c.Count)}, percents(c.Daemons, c.Attackers, c.Command, c.Stolen, c.Other, c.Idle)...)})
	}
}

func (g *Group) row(name string) []string {
	var handicaps []string
	for _, handicap := range slices.Sorted(maps.Keys(g.Handicaps)) {
		handicaps = append(handicaps, fmt.Sprintf("%s %.0f%%", handicap, 100*g.Handicaps[handicap]))
	}
	return slices.Concat([]string{name}, g.Shares.cells(), []string{fmt.Sprintf("%.0f", g.CPU), fmt.Sprintf("%.0f", g.Received), strings.Join(handicaps, ", ")})
}

func (s *Shares) cells() []string {
	if s == nil {
		return make([]string, len(new(Shares).cells()))
	}
	return percents(s.Computing, s.Kernel, s.Queued, s.Disk, s.Asleep, s.HostBusy, s.HostStolen)
}

func percents(shares ...float64) (cells []string) {
	for _, share := range shares {
		cells = append(cells, fmt.Sprintf("%.2f%%", 100*share))
	}
	return cells
}

func tenths(v float64) string { return fmt.Sprintf("%.1f", v) }

func grid(w io.Writer, heads []string, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	aligned := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	for _, row := range slices.Concat([][]string{heads, slices.Repeat([]string{"-"}, len(heads))}, rows) {
		fmt.Fprintf(aligned, "| %s\t|\n", strings.Join(row, "\t| "))
	}
	_ = aligned.Flush() // as with the other writes, nobody could be told
	fmt.Fprintln(w)
}
