package core

import "math"

// Status describes the node.
func (c *Core) Status(now Instant) Status {
	c.x.Begin(now, nil)
	s := Status{
		Since:          c.changed,
		Relearned:      c.past.relearned,
		Standing:       c.self.Standing(),
		Offered:        c.self.Offered(),
		Verified:       c.view.Distinct(now, c.view.Slots()),
		DrawsPerSecond: c.view.DrawsPerSecond(),
		Pressed:        c.gate.Pressed(),
		Choked:         c.gate.Choked(),
		Remembered:     c.remembered(),
		Live:           int(math.Round(c.gate.Meter.Stated())),
		Usual:          int(math.Round(c.gate.Size.Usual())),
		Largest:        int(math.Round(c.gate.Size.Largest())),
		Stated:         int(c.gate.Size.Stated()),
		Required:       int(math.Ceil(c.gate.Size.Required())),
		Reach:          c.gate.Reach(),
		Floor:          c.gate.Size.Floor(),
		Families:       c.x.Replying(),
		Seeds:          c.learn.Seeds(),
		Observed:       c.self.Observed(),
		PortRewritten:  c.self.Rewritten(),
		Strained:       c.x.Overflowing(),
		Counters:       c.x.Counters,
		Callers:        c.self.Callers(),
		Disowned:       c.disowned,
	}
	s.Address, s.Probation = c.self.Outcome()
	if !c.gate.CutOff() {
		// The estimate lags, and is noisy in a small network.
		s.Live = max(s.Live, s.Verified)
	}
	if !c.Serving(now) {
		s.Refusal = c.refusal(now)
	}
	changedSinceStep := c.serving != (s.Refusal == nil)
	if changedSinceStep {
		s.Since = now
	}
	return s
}

// Usual returns the size that the node has lastingly seen, or zero.
func (c *Core) Usual() float64 { return c.gate.Size.Usual() }
