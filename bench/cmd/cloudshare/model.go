package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// model compares an ideal sampler with and without the map.
func (w *world) model(out io.Writer) {
	limit := quota.Cap(float64(w.floor))
	fmt.Fprintf(out, "with the map: floor %d, so a cap of %.2f\n", w.floor, limit)
	var earns, costs strings.Builder
	for _, g := range []struct {
		name  string
		rules prefix.Rules
	}{
		{"No map", prefix.Rules{}},
		{"With the map", w.capped},
	} {
		quiet := count(g.rules, limit, w.honest)
		fmt.Fprintf(&earns, "| %s | %.0f |", g.name, quiet.size)
		fmt.Fprintf(&costs, "| %s | %s |", g.name, w.tenantsFate(quiet))
		for _, name := range attackNames {
			attacked := count(g.rules, limit, w.honest, w.attacks[name])
			fmt.Fprintf(&earns, " %.2f%% |", 100*attacked.share(w.attacks[name]))
			if strings.HasPrefix(name, "cloud") {
				fmt.Fprintf(&costs, " %s |", w.tenantsFate(attacked))
			}
		}
		earns.WriteString("\n")
		costs.WriteString("\n")
	}
	fmt.Fprint(out, "\nHostile share\n\n| | Honest prefixes |")
	for _, name := range attackNames {
		fmt.Fprintf(out, " %s (%d addresses) |", name, len(w.attacks[name]))
	}
	fmt.Fprint(out, "\n|---|---|", strings.Repeat("---|", len(attackNames)), "\n", &earns,
		"\nThe median tenant's seatings in 2 minutes, and how many tenants get none\n\n",
		"| | No attacker | cloud16 | cloud24 |\n|---|---|---|---|\n", &costs)
}

func (w *world) tenantsFate(c census) string {
	seatings := float64(len(w.honest)) * seatingsPerWindow
	return fmt.Sprintf("%.1f, %.0f", seatings*c.median(w.tenants), c.missed(w.tenants, seatings))
}
