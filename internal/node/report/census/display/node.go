package display

import (
	"io"
	"time"

	"github.com/tessellate/peersample/internal/node/report/census"
)

// Node is the state of a running node, in words.
type Node struct {
	Serving bool
	Advice  string
	// Facts are pairs of a topic and its text.
	Facts [][2]string
}

// NodePage writes a node's state above its census, as a page that reloads itself.
func NodePage(out io.Writer, node Node, r *census.Report, now time.Time) error {
	state, class := "Serving", "advice"
	if !node.Serving {
		state, class = "Refusing", "warning"
	}
	var p page
	p.open("peersample: " + state)
	p.add(`<meta http-equiv="refresh" content="30"><h1>%s</h1><p class="%s"><b>%s</b></p><dl class="status">`, state, class, node.Advice)
	for _, fact := range node.Facts {
		p.add(`<dt>%s</dt><dd>%s</dd>`, fact[0], fact[1])
	}
	p.add(`</dl>`)
	p.census(r, now)
	_, err := io.WriteString(out, p.String())
	return err
}
