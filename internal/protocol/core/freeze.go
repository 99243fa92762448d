package core

import "github.com/tessellate/peersample/internal/protocol/freeze"

// PauseSlack is the most time that the node's clock may miss and not be doubted.
const PauseSlack = freeze.Slack

// checkStep is the step while witnesses are asked, since clients may be waiting for them.
const checkStep = Step / 4

// SuspectPause says that the machine may have stood still for over PauseSlack without the node's clock showing it, as when the
// date has been set forward. The node refuses until its peers have told it, which takes about half a second. Call Advance next.
func (c *Core) SuspectPause() { c.freeze.Doubt() }

// Doubting reports whether the node still waits for that.
func (c *Core) Doubting() bool { return c.freeze.Doubting() }

// EndSeats ends now the seats that would end by a time.
func (c *Core) EndSeats(by Instant) { c.view.EndSeats(by) }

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
