package peersample

import (
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/policy/keeper"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// state copies what is to be saved.
func (n *Node) state(withMemory bool) (s store.State) {
	var rules prefix.Rules
	n.driver.Do(func(c *core.Core, _ core.Instant) {
		s.Files, rules = n.policy.Kept(), n.policy.Rules
		if !withMemory {
			return
		}
		kept, hosts, most := c.Keep()
		s.Memory = store.Memory{Hosts: store.NewHosts(most), Usual: kept.Usual, ShrunkAt: kept.ShrunkAt, Served: kept.Served}
		for host := range hosts {
			s.Memory.Hosts = s.Memory.Hosts.Append(host)
		}
	})
	s.Memory.Network, s.Memory.SavedAt = n.config.Network, n.config.WallClock()
	s.Memory.Weight = rules.Weigh(s.Memory.Hosts.All)
	return s
}

// usualUnder returns a saved usual size in the unit of these rules, which may have changed since.
func usualUnder(rules prefix.Rules, saved *store.Memory) float64 {
	if saved.Weight == 0 {
		return saved.Usual
	}
	return saved.Usual * rules.Weigh(saved.Hosts.All) / saved.Weight
}

// heardOf returns the latest loss that a saved usual size has allowed for.
func heardOf(p *keeper.Keeper, saved *store.Memory) uint32 {
	switch {
	case saved.Weight == 0:
		// Formats before 3 do not say, and the cautious reading is that it is no older than the file in force.
		return max(p.Floors.ShrunkAt, saved.ShrunkAt)
	case p.Disowned:
		// The word came from files that the local one has undone, as a thief's. That of files which were lost stands.
		return min(p.Floors.ShrunkAt, saved.ShrunkAt)
	}
	return saved.ShrunkAt
}
