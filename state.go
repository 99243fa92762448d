package peersample

import (
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/policy/keeper"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// state copies what is to be saved.
func (n *Node) state(withMemory bool) (s store.State) {
	var rules prefix.Rules
	var kept core.Kept
	var hosts store.Hosts
	n.driver.Do(func(c *core.Core, _ core.Instant) {
		s.Files, rules = n.policy.Kept(), n.policy.Rules
		if !withMemory {
			return
		}
		kept = c.Keep()
		hosts = store.NewHosts(kept.Most)
		for host := range kept.Hosts {
			hosts = hosts.Append(host)
		}
	})
	usual, weight := kept.Usual, rules.Weigh(hosts.All)
	s.Memory = store.Memory{
		Network: n.config.Network, SavedAt: n.config.WallClock(), Hosts: hosts, Weight: weight, Live: kept.Live(weight),
		Usual: usual.All, ShrunkAt: usual.ShrunkAt, Served: usual.Served, Accepted: usual.Accepted, Met: kept.Met,
	}
	return s
}

// restored returns a saved memory with its usual size in the unit of the rules in force, which may have changed since.
func restored(p *keeper.Keeper, saved *store.Memory) core.Snapshot {
	change := reach.Regrouping{Live: saved.Live, Before: saved.Weight, After: p.Rules.Weigh(saved.Hosts.All)}
	if saved.Floor > 0 && p.ASMap != nil {
		// Format 2 has no weight. The cautious reading is that the node had this map, and that all its hosts were live.
		former := p.ASMap.FormerCap(p.Rules, saved.Floor)
		change.Before = former.Weigh(saved.Hosts.All)
		change.Live = change.Before
	}
	usual := reach.Usual{All: saved.Usual, Served: saved.Served}.Convert(change)
	// Word that the operator has installed since the last run counts as it does at a reload. To a newcomer any word may be old.
	heard := heardOf(p, saved)
	installed := p.Source == keeper.Local && len(saved.Hosts) > 0 && heard < p.Floors.ShrunkAt
	return core.Snapshot{
		Hosts: saved.Hosts.Unpack(), Usual: usual.All, Live: saved.Live, Met: max(saved.Met, uint32(saved.Usual)),
		ShrunkAt: heard, Served: usual.Served, Accepted: saved.Accepted || installed,
	}
}

// heardOf returns the latest loss that a saved usual size has allowed for.
func heardOf(p *keeper.Keeper, saved *store.Memory) uint32 {
	switch {
	case saved.Serial == 0 && saved.Floor > p.Floors.All, 0 < saved.Serial && saved.Serial < p.Floors.ShrunkAt:
		// Format 2 does not say. But this one was off during the cure, which has a later serial and mostly a lower floor.
		return 0
	case saved.Weight == 0:
		// Otherwise the cautious reading of formats before 3 is that it is no older than the file in force.
		return max(p.Floors.ShrunkAt, saved.ShrunkAt)
	case p.Disowned:
		// The word came from files that the local one has undone, as a thief's. That of files which were lost stands.
		return min(p.Floors.ShrunkAt, saved.ShrunkAt)
	}
	return saved.ShrunkAt
}
