package display

import (
	"fmt"
	"math"
	"strings"

	"github.com/tessellate/peersample/internal/node/report/census"
)

// The drawing's size, and the frame of the plot inside it.
const (
	width, height = 440, 190
	left, right   = 48.0, width - 14.0
	top, bottom   = 10.0, height - 24.0
	ticks         = 4
)

// plot draws one figure of the history, and a limit as a dashed line. A reading without the figure breaks the line.
func (p *page) plot(title, limitName string, limit float64, history []census.Reading, figure func(census.Reading) (float64, bool)) {
	p.add(`<section><h2>%s</h2>`, title)
	defer p.add(`</section>`)
	if len(history) < 2 {
		p.add(`<small>The plot begins after a minute of running.</small>`)
		return
	}
	highest := limit
	for _, h := range history {
		v, _ := figure(h)
		highest = max(highest, v)
	}
	yStep, minuteStep := step(1.05*highest), step(float64(history[0].SecondsAgo)/60)
	x := func(minutesAgo float64) float64 { return right - (right-left)*minutesAgo/(ticks*minuteStep) }
	y := func(v float64) float64 { return bottom - (bottom-top)*v/(ticks*yStep) }

	p.add(`<svg viewBox="0 0 %d %d" role="img" aria-label="%s">`, width, height, title)
	for i := range ticks + 1 {
		v, minutes := float64(i)*yStep, float64(i)*minuteStep
		p.level("grid", y(v))
		p.add(`<text x="%.0f" y="%.1f" text-anchor="end">%.0f</text>`, left-6, y(v)+4, v)
		label := "now"
		if i > 0 {
			label = fmt.Sprintf("−%.0f min", minutes)
		}
		p.add(`<text x="%.1f" y="%d" text-anchor="middle">%s</text>`, x(minutes), height-4, label)
	}
	p.level("limit", y(limit))
	p.add(`<text class="limit" x="%.0f" y="%.1f">%s %.0f</text>`, left+4, y(limit)-4, limitName, limit)

	var path strings.Builder
	joined := false
	for _, h := range history {
		v, known := figure(h)
		if at := fmt.Sprintf("%.1f %.1f", x(float64(h.SecondsAgo)/60), y(v)); known && joined {
			path.WriteString("L" + at)
		} else if known {
			path.WriteString("M" + at + "h0")
		}
		joined = known
	}
	p.add(`<path d="%s"/></svg>`, path.String())
}

func (p *page) level(class string, y float64) {
	p.add(`<line class="%s" x1="%.0f" x2="%.0f" y1="%.1f" y2="%.1f"/>`, class, left, right, y, y)
}

// step returns a round whole number of which ticks cover a span.
func step(span float64) float64 {
	least := max(span/ticks, 1)
	power := math.Pow(10, math.Floor(math.Log10(least)))
	for _, factor := range []float64{1, 1.5, 2, 3, 4, 5, 8} {
		if s := math.Ceil(factor * power); s >= least {
			return s
		}
	}
	return 10 * power
}
