package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

const ledgerLegend = `
Packets for each node. Sent: pings, challenges, pulls, pushes, replies. Received (<) from honest nodes: the same four,
lists, other replies. Then all from attackers, all received, and the honest gossip among them.
`

const ledgerNameWidth = 18

var columnNames = [columns]string{
	"ping", "chall", "pull", "push", "reply", "<ping", "<chall", "<pull", "<push", "<list", "<reply", "<hostile", "<all", "<gossip",
}

// printLedger prints the run span by span, each kind of start until it served, and the busiest seed.
func (s *simulation) printLedger(out io.Writer) error {
	var all ledger
	for _, w := range s.workers {
		all.merge(&w.ledger)
	}
	var t ledgerTable
	fmt.Fprintf(&t, "%s%-*s", ledgerLegend, ledgerNameWidth, "")
	for _, name := range columnNames {
		fmt.Fprintf(&t, "%9s", name)
	}
	t.WriteByte('\n')
	nodes := float64(len(s.stations))
	for i, span := range all.spans {
		from := time.Duration(i) * ledgerSpan
		serving := span.serving.Seconds() / ledgerSpan.Seconds() / nodes
		t.row(fmt.Sprintf("from %.0f s", from.Seconds()), &span.counts, nodes, fmt.Sprintf("%.0f%% serve", 100*serving))
	}
	t.starts(all.starts)
	t.seeds(all.seeds)
	var known []float64
	for i := range s.stations {
		if st := &s.stations[i]; st.node != nil && st.account.served {
			known = append(known, s.known(st, s.plan.Duration-1))
		}
	}
	fmt.Fprintf(&t, "At the end%s.\n\n", describeKnown(known))
	_, err := io.WriteString(out, t.String())
	return err
}

func (l *ledger) merge(other *ledger) {
	for i := range other.spans {
		l.span(i).add(&other.spans[i].counts)
		l.span(i).serving += other.spans[i].serving
	}
	for at, c := range other.seeds {
		l.seed(at).add(c)
	}
	l.starts = append(l.starts, other.starts...)
}

type ledgerTable struct{ strings.Builder }

func (t *ledgerTable) row(name string, c *counts, per float64, note string) {
	fmt.Fprintf(t, "%-*s", ledgerNameWidth, name)
	for _, count := range c {
		fmt.Fprintf(t, "%9.0f", count/per)
	}
	fmt.Fprintf(t, "  %s\n", note)
}

// starts prints the mean of each kind of start.
func (t *ledgerTable) starts(starts []start) {
	slices.SortFunc(starts, func(a, b start) int { return cmp.Compare(a.took, b.took) })
	byCause := map[string][]start{}
	for _, s := range starts {
		byCause[s.cause] = append(byCause[s.cause], s)
	}
	for _, cause := range slices.Sorted(maps.Keys(byCause)) {
		var (
			sum   counts
			known []float64
		)
		alike := byCause[cause]
		for i := range alike {
			sum.add(&alike[i].counts)
			known = append(known, alike[i].known)
		}
		n := len(alike)
		note := fmt.Sprintf("%d served, median %.1f s, slowest %.1f s", n, alike[n/2].took.Seconds(), alike[n-1].took.Seconds())
		t.row(cause, &sum, float64(n), note+describeKnown(known))
	}
}

// seeds prints the most that a founder received: in the whole run, and in one span.
func (t *ledgerTable) seeds(spans map[seedSpan]*counts) {
	var busiestSpan, busiestSeed counts
	totals := map[int]counts{}
	for at, c := range spans {
		total := totals[at.node]
		total.add(c)
		totals[at.node] = total
		busiestSpan, busiestSeed = busier(busiestSpan, *c), busier(busiestSeed, total)
	}
	t.row("busiest seed", &busiestSeed, 1, "in the whole run")
	t.row("busiest seed", &busiestSpan, 1, fmt.Sprintf("in %.0f s", ledgerSpan.Seconds()))
}

// busier breaks ties, so that the result does not depend on a map's order.
func busier(a, b counts) counts {
	if cmp.Or(cmp.Compare(a[gotAll], b[gotAll]), slices.Compare(a[:], b[:])) < 0 {
		return b
	}
	return a
}

// describeKnown takes shares of the live prefixes, of which zeros were not measured.
func describeKnown(shares []float64) string {
	shares = slices.DeleteFunc(shares, func(share float64) bool { return share == 0 })
	if len(shares) == 0 {
		return ""
	}
	slices.Sort(shares)
	return fmt.Sprintf(", knowing %.1f%% of the live prefixes (least %.1f%%)", 100*shares[len(shares)/2], 100*shares[0])
}
