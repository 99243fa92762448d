package reach

import "time"

// A caller has no more independent samples than it takes. So a pressed node serves only a pace that gives its reach the margin.
// The count of that reach is noisy, and to follow it closely would serve a caller at the edge in short spells, which are less fair.

const (
	// A caller is never held to over mostPace, which leaves one of four rounds a second room for an uneven clock.
	mostPace = 0.95 * mostSamples
	// The need is averaged over paceTime, a tenth of the promise's window. The required pace falls only to paceSlack times that.
	paceTime, paceSlack = window / 10, 1.2
)

// requiredPace is in samples a second. The zero value is that of a node which does not serve.
type requiredPace struct {
	mean, required float64
	at             time.Duration
}

// follow takes the pace that the latest count calls for. A node's first count is a proof's, whose tries were picked
// for their luck. So it begins with the samples that it wants, which provide for less.
func (p *requiredPace) follow(now time.Duration, needed, wanted float64) {
	if p.mean == 0 {
		p.mean, p.at = wanted, now
	}
	weight := min(float64(now-p.at)/float64(paceTime), 1)
	p.mean, p.at = p.mean+weight*(needed-p.mean), now
	p.required = min(max(p.required, p.mean), paceSlack*p.mean)
}

// Pace returns the samples a second that a caller must take, or zero if the node is not pressed.
func (g *Gate) Pace() float64 {
	if !g.Pressed() {
		return 0
	}
	return min(max(g.need.pace.required, samplesFor(FloorShare)), mostPace)
}
