package peersample

import (
	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// followCap gives an AS the cap that goes with a floor. The caller holds settings.
func (n *Node) followCap(floor int) {
	changed := n.regroup(n.grouping.asMap, floor)
	if changed {
		n.log.Info("the cap on an AS changed", "prefixes", n.grouping.rules.Buckets)
	}
}

// setFloors leaves the cap as it is. The caller holds settings.
func (n *Node) setFloors(floors core.Floors) {
	if floors == n.floors {
		return
	}
	n.driver.Do(func(c *core.Core, now core.Instant) {
		n.floors = floors
		c.SetFloors(now, floors)
	})
	n.disk.SaveSoon()
	n.log.Info("floors changed", "min_prefixes", floors.All, "ipv4", floors.IPv4, "ipv6", floors.IPv6)
}

// SetASMap reads an AS map, as Config.ASMap does, and regroups the node's memory.
// An empty path removes the map. After an error nothing has changed.
func (n *Node) SetASMap(path string) error {
	m, err := loadASMap(path)
	if err != nil {
		return err
	}
	n.settings.Lock()
	defer n.settings.Unlock()
	changed := n.regroup(m, n.floors.All)
	if changed {
		n.disk.SaveSoon()
		n.log.Info("AS map changed", "file", path)
	}
	return nil
}

// SetCensusASMap reads a map as Config.CensusASMap does. An empty path removes the
// map. After an error nothing has changed.
func (n *Node) SetCensusASMap(path string) error {
	m, err := loadASMap(path)
	if err != nil {
		return err
	}
	n.settings.Lock()
	defer n.settings.Unlock()
	if !sameMap(m, n.grouping.censusMap) {
		n.grouping.censusMap = m
		n.driver.Do(func(*core.Core, core.Instant) { n.census.Regroup(n.grouping.rules, n.grouping.lookup()) })
	}
	return nil
}

// regroup applies the rules that follow from an AS map and a floor, if they are new. The caller holds settings.
func (n *Node) regroup(m *asmap.Map, floor int) (changed bool) {
	changed = n.grouping.set(m, floor)
	if !changed {
		return false
	}
	n.driver.Do(func(c *core.Core, now core.Instant) {
		c.SetRules(now, n.grouping.rules)
		n.census.Regroup(n.grouping.rules, n.grouping.lookup())
	})
	return true
}
