package peersample

import (
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// NewestFileIsInForce is false from when a peer gives a file until the sampler's next step.
func (n *Node) NewestFileIsInForce() (inForce bool) {
	n.driver.Do(func(*core.Core, core.Instant) { inForce = n.policy.Chain.InForce() == n.policy.File })
	return inForce
}
