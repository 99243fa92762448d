package core

import (
	"cmp"
	"time"
)

// checkStep is the step while witnesses are asked, since clients may be waiting for them.
const checkStep = Step / 4

// DateStepped says that the date has been set forward, so that the machine may have stood still for as long. After a step
// of over 8 s the node refuses until its peers have told it, which takes about half a second. Call Advance next.
func (c *Core) DateStepped(now Instant, gain time.Duration) { c.freeze.Stepped(now, gain) }

// Doubting reports whether the node still waits for that.
func (c *Core) Doubting() bool { return c.freeze.Doubting() }

// Uncounted returns how much older than it seems a proof from an instant may be. One that is void has expired.
func (c *Core) Uncounted(since Instant) time.Duration {
	if since < c.validFrom {
		return Validity
	}
	return c.freeze.Uncounted(since)
}

// expire comes before every round, whose peers are needed for so long. It alone decides which are too old for that.
func (c *Core) expire(now Instant, needed time.Duration) {
	c.view.Expire(now, c.freeze.Oldest(now, Validity-min(cmp.Or(needed, Lasts), Lasts)))
}

// voidProofs has the node prove the network and each peer again.
func (c *Core) voidProofs(tell func()) {
	c.validFrom = c.x.Now()
	c.gate.Restart(c.validFrom)
	c.view.Void()
	c.x.ForgetKeys()
	if tell != nil {
		tell()
	}
}
