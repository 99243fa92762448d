package display

import (
	_ "embed"
	"fmt"
	"html"
	"io"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/report/census"
)

//go:embed page.css
var style string

// page is HTML in the making. It does without html/template, which makes the
// linker keep every method, and so adds 2 MiB to each daemon's memory.
type page struct{ strings.Builder }

// add formats markup, and escapes every string that goes into it.
func (p *page) add(markup string, values ...any) {
	escaped := make([]any, len(values))
	for i, v := range values {
		escaped[i] = v
		if isText(v) {
			escaped[i] = html.EscapeString(fmt.Sprint(v))
		}
	}
	fmt.Fprintf(p, markup+"\n", escaped...)
}

func isText(v any) bool {
	switch v.(type) {
	case int, float64:
		return false
	}
	return true
}

// Page writes a census as one HTML file that loads nothing else. Senders are sentences on the loudest.
func Page(out io.Writer, r *census.Report, taken time.Time, senders ...string) error {
	var p page
	p.open("peersample census")
	p.census(r, taken, senders...)
	_, err := io.WriteString(out, p.String())
	return err
}

func (p *page) open(title string) {
	p.add(`<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1"><title>%s</title>`, title)
	p.WriteString("<style>\n" + style + "</style>\n")
}

// census ends the page.
func (p *page) census(r *census.Report, taken time.Time, senders ...string) {
	p.add(`<h1>Who holds the prefixes</h1><small>As one node saw it at %s</small>`, taken.UTC().Format("2006-01-02 15:04 UTC"))
	p.add(`<p><b>%s</b></p>`, r.Advice)
	for _, text := range append(warnings(r), senders...) {
		p.add(`<p class="warning">%s</p>`, text)
	}
	p.add(`<dl>`)
	for _, f := range facts(r) {
		p.add(`<div><dt>%s</dt><dd><b>%s</b><small>%s</small></dd></div>`, f.name, f.value, strings.ReplaceAll(f.note, " ± ", "\u00a0±\u00a0"))
	}
	p.add(`</dl><div class="plots">`)
	p.plot("Live prefixes", "floor", float64(r.MinPrefixes), r.History, func(h census.Reading) (float64, bool) {
		return float64(h.LivePrefixes), h.LivePrefixes > 0
	})
	p.plot("Unasked packets a second", "flood", census.FloodRate, r.History, func(h census.Reading) (float64, bool) {
		return h.UnaskedPerSecond, true
	})
	p.add(`</div>`)
	p.files(r.Files)
	for _, l := range listings(r) {
		p.holders(r, l)
	}
	p.add(`<p><small>%s</small></p></html>`, strings.Join(footnotes(r), " "))
}

func (p *page) files(shares []census.FileShare) {
	if len(shares) == 0 {
		return
	}
	p.add(`<h2>The network's file</h2><table><tr><th>File<th>Prefixes that say they have it`)
	for _, f := range shares {
		p.add(`<tr><td>%s<td>%s`, fileName(f), share(f.Share, f.ShareError))
	}
	p.add(`</table>`)
}

// holders lays out a table with a bar for each share, and a whisker for its error.
func (p *page) holders(r *census.Report, l listing) {
	full := census.HolderShare
	for _, h := range l.holders {
		full = max(full, h.Share+h.ShareError)
	}
	x := func(share float64) float64 { return 100 * max(share, 0) / (1.05 * full) }
	p.add(`<h2>%s</h2><table class="holders"><tr><th>Holder`, l.title)
	for _, heading := range holderColumns {
		p.add(`<th>%s`, heading)
	}
	p.add(`<th>Share of samples; dashed is %.0f%%`, 100*census.HolderShare)
	for _, h := range l.holders {
		class := ""
		if r.IsLarge(h) {
			class = "large"
		}
		p.add(`<tr class="%s"><td>%s`, class, h)
		for _, cell := range holderCells(h) {
			p.add(`<td>%s`, cell)
		}
		p.add(`<td><svg height="16" aria-hidden="true">`)
		p.add(`<rect y="2" height="12" width="%.1f%%"/><line y1="8" y2="8" x1="%.1f%%" x2="%.1f%%"/>`, x(h.Share), x(h.Share-h.ShareError), x(h.Share+h.ShareError))
		p.add(`<line class="limit" y1="-3" y2="19" x1="%.1f%%" x2="%.1f%%"/></svg>`, x(census.HolderShare), x(census.HolderShare))
	}
	p.add(`</table>`)
}
