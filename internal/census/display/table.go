package display

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/tessellate/peersample/internal/census"
)

// tableRows keeps a census on one screen.
const tableRows = 10

// Table writes a census as text. It lists holders by AS if it can, and else by block.
func Table(out io.Writer, r *census.Report) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	for _, f := range facts(r) {
		fmt.Fprintf(w, "%s\t%s\t%s\n", f.name, f.value, f.note)
	}
	if all := listings(r); len(all) > 0 {
		fmt.Fprintf(w, "\n%s\tPrefixes\tSamples\tAppeared\n", all[0].title)
		for _, h := range all[0].holders[:min(len(all[0].holders), tableRows)] {
			fmt.Fprintf(w, "%v\t%s\t%s\t%d\n", h, count(h.Prefixes, h.PrefixesError), share(h), h.Appeared)
		}
	}
	fmt.Fprintln(w)
	for _, text := range footnotes(r) {
		fmt.Fprintln(w, text)
	}
	for _, text := range warnings(r) {
		fmt.Fprintln(w, "Warning:", text)
	}
	return w.Flush()
}
