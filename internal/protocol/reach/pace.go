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
	// lucky is for how much longer the count has the tries of a proof under the floor, which were picked for their luck.
	lucky time.Duration
}

// follow takes the pace that the latest count calls for. It begins with the first fair count, and since one
// count is noisy, with the samples that the node wants, which provide for less.
func (p *requiredPace) follow(now time.Duration, needed, wanted float64, pressed bool) {
	if p.mean == 0 {
		if p.mean, p.at = wanted, now; pressed {
			p.lucky = paceTime
		}
	}
	if p.lucky > 0 {
		*p = requiredPace{mean: wanted, at: now, lucky: p.lucky - (now - p.at)}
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
	if g.need.pace.lucky > 0 {
		return mostPace
	}
	return min(max(g.need.pace.required, samplesFor(FloorShare)), mostPace)
}
