package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The drawing's size, and the frame of the plot inside it.
const (
	chartWidth, chartHeight = 760, 320
	frameLeft, frameRight   = 62, chartWidth - 20
	frameTop, frameBottom   = 58, chartHeight - 46
)

// Colours that stay apart for colour-blind readers.
const (
	blue   = "#0072b2"
	orange = "#e69f00"
	red    = "#d55e00"
	green  = "#009e73"
	grey   = "#666"
)

// chart is a line plot in the drawing's coordinates, for the template "chart".
type chart struct {
	Title  string
	X, Y   axis
	Series []series
	Bands  []band
}

type series struct {
	Name, Colour string
	Dashed       bool
	Path         string
	Dots         []point
	// Key is where its entry in the legend begins.
	Key int
}

// point is a value to plot. A nil Y breaks the line.
type point struct {
	X float64
	Y *float64
}

// band shades a range of X.
type band struct{ X, Width float64 }

type axis struct {
	Name  string
	Ticks []tick

	low, high, from, to float64
	log                 bool
}

type tick struct {
	At    float64
	Label string
}

func newChart(title string, x, y axis) *chart {
	x.lay(frameLeft, frameRight)
	y.lay(frameBottom, frameTop)
	return &chart{Title: title, X: x, Y: y}
}

// linear returns an axis from zero to high, with about six round ticks.
func linear(name string, high float64, label func(float64) string) axis {
	a := axis{Name: name, high: max(high, 1e-9)}
	power := math.Pow(10, math.Floor(math.Log10(a.high/7)))
	step := 10 * power
	for _, factor := range []float64{5, 2, 1} {
		if factor*power >= a.high/7 {
			step = factor * power
		}
	}
	for i := 0.0; i*step <= a.high*1.0001; i++ {
		a.Ticks = append(a.Ticks, tick{i * step, label(i * step)})
	}
	return a
}

// logarithmic returns an axis of whole decades that holds low and high.
func logarithmic(name string, low, high float64) axis {
	first := math.Floor(math.Log10(low))
	last := max(first+1, math.Ceil(math.Log10(high)))
	a := axis{Name: name, low: math.Pow(10, first), high: math.Pow(10, last), log: true}
	for exponent := first; exponent <= last; exponent++ {
		a.Ticks = append(a.Ticks, tick{math.Pow(10, exponent), plain(math.Pow(10, exponent))})
	}
	return a
}

func (a *axis) lay(from, to float64) {
	a.from, a.to = from, to
	for i := range a.Ticks {
		a.Ticks[i].At = a.place(a.Ticks[i].At)
	}
}

// place returns the coordinate of a value, to a tenth, kept inside the frame.
func (a *axis) place(v float64) float64 {
	v = min(max(v, a.low), a.high)
	part := (v - a.low) / (a.high - a.low)
	if a.log {
		part = math.Log(v/a.low) / math.Log(a.high/a.low)
	}
	return math.Round(10*(a.from+part*(a.to-a.from))) / 10
}

// add draws a line through the points. A series with no value is left out.
func (c *chart) add(s series, dots bool, points []point) {
	var path strings.Builder
	for i, p := range points {
		if p.Y == nil {
			continue
		}
		x, y := c.X.place(p.X), c.Y.place(*p.Y)
		if i == 0 || points[i-1].Y == nil {
			fmt.Fprintf(&path, "M%g %g", x, y) // and a line to itself, so that a lone point shows
		}
		if fmt.Fprintf(&path, "L%g %g", x, y); dots {
			s.Dots = append(s.Dots, point{x, &y})
		}
	}
	if s.Path, s.Key = path.String(), frameLeft; s.Path == "" {
		return
	}
	if n := len(c.Series); n > 0 {
		const letter, swatch = 6, 46
		s.Key = c.Series[n-1].Key + swatch + letter*len(c.Series[n-1].Name)
	}
	c.Series = append(c.Series, s)
}

func (c *chart) shade(spans [][2]float64) {
	for _, s := range spans {
		from := c.X.place(s[0])
		c.Bands = append(c.Bands, band{from, max(1, math.Round(c.X.place(s[1])-from))})
	}
}

// plain writes a number with three significant digits and no exponent.
func plain(v float64) string {
	if math.Abs(v) >= 1000 {
		return grouped(uint64(math.Round(v)))
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

func percent(share float64) string {
	if share > 0.999 && share < 1 {
		return fmt.Sprintf("%.3f%%", math.Floor(1e5*share)/1e3) // never rounded up to all
	}
	return plain(100*share) + "%"
}

// grouped writes a whole number with commas.
func grouped(n any) string {
	digits := fmt.Sprint(n)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}
