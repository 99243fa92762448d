package core

import (
	"math"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/neighbours"
)

// MaxNeighbours is the number of slots for lasting neighbours.
const MaxNeighbours = neighbours.Most

// neighbourLasts is how long a neighbour must stay valid. Readers look once in a Rest, and their report must come before an expiry.
const neighbourLasts = 2 * Rest

// KeepNeighbours has the first count slots filled until release is called, once.
func (c *Core) KeepNeighbours(count int) (release func()) {
	if c.neighbours == nil {
		c.neighbours = neighbours.New(c.x, c.memory)
	}
	return c.neighbours.Keep(count)
}

// Neighbours overwrites buf with the holders of the first count slots, which must be kept. With a
// refusal they are only those from before a halt or a pause, and may be neither fair nor alive.
func (c *Core) Neighbours(now Instant, count int, buf []Peer) ([]Peer, *Refusal) {
	peers := c.neighbours.Append(buf[:0], count)
	oldest := max(c.freeze.Oldest(now, Validity-neighbourLasts), c.validFrom)
	switch {
	case !c.Serving(now):
		return peers, c.refusal(now)
	case slices.ContainsFunc(peers, func(p Peer) bool {
		return p.Challenged < oldest
	}):
		return peers, &Refusal{Reason: ErrCatchingUp, Have: c.memory.Len(), Need: int(math.Ceil(c.gate.Size.Required()))}
	}
	return peers, nil
}
