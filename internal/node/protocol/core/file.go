package core

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
)

// SetChain is called when the chain of the network's files has been replaced, or added to by anyone but the core.
func (c *Core) SetChain(now Instant, chain spread.Chain) {
	c.x.Begin(now, nil)
	c.spread.SetChain(chain)
}

// seekAfter is longer than a join or an announced change takes, so that those cost the seeds nothing more.
const seekAfter = 15 * time.Second

// seekFile keeps a node that refuses within reach of a cure.
func (c *Core) seekFile(now Instant) {
	if !c.serving && now >= c.changed+seekAfter {
		c.spread.Seek(c.seedHosts, cmp.Or(c.routes, bothFamilies))
	}
}

func (c *Core) seedHosts() (hosts []prefix.Host) {
	for _, seed := range c.learn.Seeds() {
		hosts = append(hosts, seed.Host)
	}
	return hosts
}

// keepFormer keeps those of some peers that no longer count, for seekFile.
func (c *Core) keepFormer(peers []prefix.Host) {
	var former []prefix.Host
	for _, host := range peers {
		if !c.x.Rules.Counts(host) {
			former = append(former, host)
		}
	}
	c.spread.KeepFormer(former)
}

// FileGiver returns the peer that gave the chain's newest file, or zero.
func (c *Core) FileGiver() prefix.Host { return c.spread.Giver() }

// FileApart reports whether most peers have lastingly had another file than the node.
func (c *Core) FileApart() bool { return c.spread.Apart() }

// Estimate is the live prefixes by recent tries alone. Status.Live also counts verified peers, which outlast a loss.
func (c *Core) Estimate() int { return int(c.gate.Meter.Live()) }

// Backstop returns the prefixes that the usual size makes the node require, whatever its floor.
func (c *Core) Backstop() float64 { return c.gate.Size.Backstop() }
