package core

import "time"

// probationTime covers the 20 s in which peers notice a split, and two views after that.
const probationTime = time.Minute

// probation keeps a node heeding warnings after it has begun to serve on its peers' word.
// If a split had just begun, they could not warn it yet, and the size that it has
// since learnt is only its side's. It would follow that side however far it shrank.
type probation struct {
	onProbation bool
	// unwarned is when the node last had a view that did not warn, or was not serving.
	unwarned Instant
}

// reviewProbation stops a node that is warned for as long as its whole view takes to change.
func (c *Core) reviewProbation() {
	switch {
	case c.phase != serving:
		c.unwarned = c.now
	case !c.onProbation || !c.oneInWarns(warnRatio):
		c.unwarned, c.onProbation = c.now, c.onProbation && c.now-c.entered < probationTime
	case c.now-c.unwarned > c.tenure+lead:
		// That size must vouch for nothing, so the node is a warned newcomer again.
		c.fairSize, c.formerSize = int(c.reach.Usual()), formerSize{}
		c.reach.Reset(c.now)
		c.warnings = trustedWarnings
		c.enter(catchingUp)
	}
}
