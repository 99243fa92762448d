package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// model compares the product's two groupings with the two that it rejected, for an ideal sampler.
func (w *world) model(out io.Writer) {
	fmt.Fprintf(out, "with the map: floor %d, so %d buckets\n", w.floor, w.capped.Buckets)
	everyAS := w.capped
	everyAS.AS = w.net.lookup
	var earns, costs strings.Builder
	for _, g := range []struct {
		name  string
		rules prefix.Rules
	}{
		{"No map", prefix.Rules{}},
		{"Large ASes in buckets (--asmap)", w.capped},
		{"Every AS in buckets", everyAS},
		{"Every AS counts once", prefix.Rules{AS: w.net.lookup}},
	} {
		quiet := count(g.rules, w.honest)
		fmt.Fprintf(&earns, "| %s | %d |", g.name, quiet.groups())
		fmt.Fprintf(&costs, "| %s | %s |", g.name, w.tenantsFate(quiet))
		for _, name := range attackNames {
			attacked := count(g.rules, w.honest, w.attacks[name])
			fmt.Fprintf(&earns, " %.2f%% |", 100*attacked.share(w.attacks[name]))
			if strings.HasPrefix(name, "cloud") {
				fmt.Fprintf(&costs, " %s |", w.tenantsFate(attacked))
			}
		}
		earns.WriteString("\n")
		costs.WriteString("\n")
	}
	fmt.Fprint(out, "\nHostile share\n\n| Grouping | Honest groups |")
	for _, name := range attackNames {
		fmt.Fprintf(out, " %s (%d addresses) |", name, len(w.attacks[name]))
	}
	fmt.Fprint(out, "\n|---|---|", strings.Repeat("---|", len(attackNames)), "\n", &earns,
		"\nThe median tenant's seatings in 2 minutes, and how many tenants get none\n\n",
		"| Grouping | No attacker | cloud16 | cloud24 |\n|---|---|---|---|\n", &costs)
}

func (w *world) tenantsFate(c census) string {
	seatings := float64(len(w.honest)) * seatingsPerWindow
	return fmt.Sprintf("%.1f, %.0f", seatings*c.median(w.tenants), c.missed(w.tenants, seatings))
}
