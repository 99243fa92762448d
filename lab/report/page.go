package report

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"math"
	"strings"
	"sync"

	"github.com/tessellate/peersample/lab/check"
)

//go:embed *.tmpl
var files embed.FS

// templates are parsed on first use, since every node of the testbed starts this executable too.
var templates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"plain": plain, "percent": percent, "grouped": grouped, "chance": chance,
		"words": strings.NewReplacer("_", " ").Replace,
		"frame": func() map[string]int {
			return map[string]int{
				"width": chartWidth, "height": chartHeight, "left": frameLeft, "right": frameRight, "top": frameTop,
				"bottom": frameBottom, "tall": frameBottom - frameTop,
				"middleX": (frameLeft + frameRight) / 2, "middleY": (frameTop + frameBottom) / 2,
			}
		},
	}).ParseFS(files, "*.tmpl"))
})

// page is what page.tmpl shows.
type page struct {
	*check.Summary
	Share, Serving, Crowds *chart
}

func render(name string, data any) ([]byte, error) {
	var b bytes.Buffer
	err := templates().ExecuteTemplate(&b, name, data)
	return b.Bytes(), err
}

// chance writes a probability that may be tiny.
func chance(p float64) string {
	if p == 0 || p >= 1e-4 {
		return percent(p)
	}
	return fmt.Sprintf("%.1e", p)
}

func overTime(s *check.Summary, figure func(check.Moment) *float64) (points []point) {
	for _, m := range s.OverTime {
		points = append(points, point{m.Seconds, figure(m)})
	}
	return points
}

func timeAxis(s *check.Summary) axis {
	if len(s.Faults) > 0 {
		return linear("seconds (faults are shaded)", s.Seconds, plain)
	}
	return linear("seconds", s.Seconds, plain)
}

func shareChart(s *check.Summary) *chart {
	mean := overTime(s, func(m check.Moment) *float64 { return m.Mean })
	worst := overTime(s, func(m check.Moment) *float64 { return m.Worst })
	young := overTime(s, func(m check.Moment) *float64 { return m.Young })
	high := s.ShareLimit * 4 / 3
	for _, line := range [][]point{mean, worst, young} {
		for _, p := range line {
			if p.Y != nil {
				high = max(high, *p.Y*1.05)
			}
		}
	}
	title := fmt.Sprintf("Hostile share of samples: %s nodes, %s fake identities in %.0f%% of prefixes",
		grouped(s.Nodes), grouped(s.FakeIdentities), 100*s.HostileShare)
	c := newChart(title, timeAxis(s), linear("hostile share", min(high, 1), percent))
	c.shade(s.Faults)
	c.add(series{Name: "mean", Colour: blue}, false, mean)
	c.add(series{Name: "worst node, last 5 minutes", Colour: red}, false, worst)
	c.add(series{Name: "worst node, shorter window", Colour: orange}, false, young)
	c.add(series{Name: "5-minute limit", Colour: grey, Dashed: true}, false, []point{{0, &s.ShareLimit}, {s.Seconds, &s.ShareLimit}})
	return c
}

func servingChart(s *check.Summary) *chart {
	c := newChart("Requests that were served, not refused", timeAxis(s), linear("share of requests", 1, percent))
	c.shade(s.Faults)
	c.add(series{Name: "all running nodes", Colour: green}, false, overTime(s, func(m check.Moment) *float64 { return m.Served }))
	return c
}

func crowdChart(s *check.Summary) *chart {
	if s.Evenness == nil || len(s.Evenness.Crowds) == 0 {
		return nil
	}
	// A node that is never sampled is drawn at the foot of the axis.
	const floor = 0.1
	var due, mean, lowest []point
	low, high, widest := math.Inf(1), floor, 1.0
	for _, c := range s.Evenness.Crowds {
		due, mean, lowest = append(due, point{c.Size, &c.Due}), append(mean, point{c.Size, &c.Mean}), append(lowest, point{c.Size, &c.Lowest})
		low, high, widest = min(low, max(c.Lowest, floor), c.Due), max(high, c.Due, c.Mean), max(widest, c.Size)
	}
	c := newChart("How often a node is sampled, against how crowded its prefix is",
		logarithmic("crowd (the node is due one part in this many of its prefix)", 1, widest), logarithmic("samples a minute", low, high))
	c.add(series{Name: "mean", Colour: blue}, true, mean)
	c.add(series{Name: "10th percentile", Colour: orange}, true, lowest)
	c.add(series{Name: "due", Colour: grey, Dashed: true}, false, due)
	return c
}
