package display

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/tessellate/peersample/internal/report/census"
)

// tableRows keeps a census on one screen.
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
	if all := listings(r); len(all) > 0 {
		fmt.Fprintf(w, "\n%s\tPrefixes\tSamples\tAppeared\n", all[0].title)
		for _, h := range all[0].holders[:min(len(all[0].holders), tableRows)] {
			fmt.Fprintf(w, "%v\t%s\t%s\t%d\n", h, count(h.Prefixes, h.PrefixesError), share(h.Share, h.ShareError), h.Appeared)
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
