package peersample

import (
	"github.com/tessellate/peersample/internal/host/fresh"
	"github.com/tessellate/peersample/internal/protocol/core"
)

const (
	HungAfter  = hungAfter
	StaleAfter = fresh.Grace
	VotingTime = votingTime
)

// NewestFileIsInForce is false from when a peer gives a file until the sampler's next step.
func (n *Node) NewestFileIsInForce() (inForce bool) {
	n.driver.Do(func(*core.Core, core.Instant) { inForce = n.policy.Chain.InForce() == n.policy.File })
	return inForce
}
