package core

import "time"

// Rest is the longest step of a node that serves. Waking costs more than the work
// that waits, since every cache has gone cold, and no holder is needed for seconds.
// A peer's request waits this long too. With a round trip it still fits in the second
// after which the peer would repeat it.
const Rest = 3 * Step

// restAfter lets the last of a first view be drawn, which a client needs as soon as it is seated.
const restAfter = 3 * time.Second

// Pause returns how long the driver may wait for the next call of Advance. Joining is a chain
// of round trips, and so is a proof. So a node rests while it serves, or waits for a cut to heal.
func (c *Core) Pause() time.Duration {
	settled := c.serving && c.x.Now()-c.changed >= restAfter
	if settled || c.gate.CutOff() && !c.gate.Hopeful() && !c.learn.Joining() {
		return Rest
	}
	return Step
}

// A step that repeats manyRepeats challenges has lost two thirds of a step's draws. Acting on that
// at once lets the repeats through, so it need not be remembered for longer than lossyTime.
const (
	manyRepeats = 10
	lossyTime   = 5 * time.Second
)

// Lossy reports whether many challenges have just had to be repeated. The driver then spaces its packets.
func (c *Core) Lossy() bool { return c.x.Now() < c.lossyUntil }

// Warm changes nothing, but makes the step after a rest cheaper. Call it before that step's packets.
func (c *Core) Warm() { c.warmed = c.memory.Warm() }
