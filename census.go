package peersample

import (
	"cmp"

	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// The parts of a census. Their JSON form is that of `peersample census --json`.
type (
	// Census says who holds the network's live prefixes: LivePrefixes, LiveIPv4 and
	// LiveIPv6, the floor to publish (SuggestedMinPrefixes), the largest holders (TopAS,
	// TopBlocks) and those with the MostHosts, what has Appeared lately and the Newest holders,
	// Signals, who has which of the network's Files,
	// and Advice for its publishers. Each estimate has its error.
	Census = census.Report
	// Holder is an AS (ASN) or an address Block, with its Prefixes and its Share of samples.
	Holder = census.Holder
	// Sighting is an address that was drawn lately, with the Prefixes that it stands for.
	Sighting = census.Sighting
	// FileShare is the Share of the live prefixes that say they have the file of one Serial.
	FileShare = census.FileShare
	// Reading is half a minute of a census's History.
	Reading = census.Reading
	// Signals has the figure behind each of a census's alarms: UnaskedPerSecond for Flood,
	// Growth for SuddenGrowth, and Holder and HolderShare for LargeHolder.
	Signals = census.Signals
)

// Census reports who holds the network's prefixes, from the node's draws of the last 5 minutes,
// or since the network last changed size. It works while the node refuses, and sends no packet.
func (n *Node) Census() Census { return n.censusSnapshot().Report() }

func (n *Node) censusSnapshot() (snapshot *census.Snapshot) {
	n.driver.Do(func(c *core.Core, now core.Instant) {
		status := c.Status(now)
		prefixes, held := c.Prefixes()
		snapshot = n.census.Snapshot(now, &census.Subject{
			Status: status, Network: n.config.Network, ID: n.id.String(), Time: n.config.WallClock(), Prefixes: prefixes, Held: held, Providers: c.Providers(), Tries: c.Tries(),
			Rank: n.policy.File.Rank(), Published: n.policy.Published, OneFamily: c.OneFamily(cmp.Or(n.policy.Published, status.Floor)),
		})
	})
	return snapshot
}

func (n *Node) count() (byFamily policy.ByFamily, quiet int) {
	c := n.Census()
	return policy.ByFamily{prefix.IPv4: c.LiveIPv4, prefix.IPv6: c.LiveIPv6}, c.QuietPrefixes
}
