package display

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/tessellate/peersample/internal/node/report/census"
)

// tableRows keeps a census short. A publisher must look into every new holder, so those are not cut to it.
const tableRows = 10

// Table writes a census as text. It lists holders by AS if it can, and else by block.
func Table(out io.Writer, r *census.Report) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	for _, f := range facts(r) {
		fmt.Fprintf(w, "%s\t%s\t%s\n", f.name, f.value, f.note)
	}
	if len(r.Files) > 0 {
		fmt.Fprint(w, "\nNetwork's file\tPrefixes that say they have it\n")
	}
	for _, f := range r.Files {
		fmt.Fprintf(w, "%s\t%s\n", fileName(f), share(f.Share, f.ShareError))
	}
	for i, l := range listings(r) {
		rows := l.holders
		switch {
		case l.title == largestBlocks && i > 0:
			continue
		case l.title != newest:
			rows = rows[:min(len(rows), tableRows)]
		}
		fmt.Fprintf(w, "\n%s\t%s\n", l.title, strings.Join(holderColumns, "\t"))
		for _, h := range rows {
			fmt.Fprintf(w, "%v\t%s\n", h, strings.Join(holderCells(h), "\t"))
		}
	}
	fmt.Fprintln(w)
	for _, text := range footnotes(r) {
		fmt.Fprintln(w, text)
	}
	for _, text := range warnings(r) {
		fmt.Fprintln(w, "Warning:", text)
	}
	if r.Advice != "" { // an older daemon gives none
		fmt.Fprintln(w, "Advice:", r.Advice)
	}
	return w.Flush()
}

// Comparison writes several nodes' censuses side by side, and what they show together.
func Comparison(out io.Writer, c *census.Comparison) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(w, "Census\tServing\tLive prefixes\tFloor\tMisses")
	for _, n := range c.Nodes {
		misses := "not known yet"
		if n.MissesOf != "" {
			misses = fmt.Sprintf("%s of what %s reaches", share(n.Misses, n.MissesError), n.MissesOf)
		}
		fmt.Fprintf(w, "%s\t%t\t%s\t%d\t%s\n", n.Name, n.Serving, count(n.LivePrefixes, n.LiveError), n.MinPrefixes, misses)
	}
	fmt.Fprintf(w, "\n%s\nVerdict: %s\nAdvice: %s\n", intervals, c.Verdict, c.Advice)
	return w.Flush()
}
