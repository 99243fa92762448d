package core

import (
	"cmp"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// The rates that keep a crowd even are set for a memory of fullMemory prefixes.
	fullMemory = 12_000
	// A mention adds mentionWeight to a prefix's din, and an eighth of that fades
	// every fadeTicks. So one mention a second keeps it at about 500.
	mentionWeight = 16
	fadeTicks     = 4
	dinCells      = 4096
	// A prefix is crowded when one list in ten names it, as it does from about 50
	// times the mean prefix's nodes. A node is drowned out when one in four does.
	crowdDin = 48
	shoutDin = 128
)

// crowds tells which prefixes hold many times their share of the nodes, by how
// often gossip names a host that their places have no room for.
//
// An attacker can pretend to seat a crowd, so that it never begs. It can't keep
// honest lists from naming the crowd. It writes a tenth of the lists, and with
// those can make under 2% of the prefixes look crowded.
type crowds struct {
	// din is a count-min sketch.
	din     [2][dinCells]uint8
	dinHash keyed.Hash
}

// scale is the memory's size as a share of fullMemory, up to 1.
func (c *Core) scale() float64 { return min(1, float64(c.pool.Len())/fullMemory) }

func (c *Core) dinCells(key prefix.Key) (a, b *uint8) {
	sum := c.dinHash.Sum(uint64(key), 0, 0)
	return &c.din[0][sum%dinCells], &c.din[1][sum>>32%dinCells]
}

func (c *Core) dinOf(key prefix.Key) int {
	a, b := c.dinCells(key)
	return int(min(*a, *b))
}

// noteCrowds listens to a list of gossip. In a small network every list names
// most prefixes, so it listens to a part. A list counts once for a prefix.
func (c *Core) noteCrowds(list wire.Tips) {
	var named keySet
	scale := c.scale()
	for _, host := range list.AppendHosts(make([]prefix.Host, 0, wire.MaxPacked)) {
		if c.random.Float64() >= scale {
			continue
		}
		if key := c.cfg.Rules.Of(host); c.pool.Classify(key, host) >= pool.Crowded && named.add(key) {
			a, b := c.dinCells(key)
			*a, *b = *a+min(mentionWeight, ^*a), *b+min(mentionWeight, ^*b)
		}
	}
}

func (c *Core) fadeDin() {
	if c.ticks%fadeTicks != 0 {
		return
	}
	for row := range c.din {
		for i, din := range c.din[row] {
			c.din[row][i] = uint8(int(din) * 7 / 8)
		}
	}
}

// ownDin returns the din of the node's own prefix. Fakes there can't be heard
// more than the node without its hearing them too.
func (c *Core) ownDin() int {
	return c.dinOf(c.cfg.Rules.Of(cmp.Or(c.cfg.Advertise, c.address, c.bound)))
}
