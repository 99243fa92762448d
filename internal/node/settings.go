package node

import (
	"time"

	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// SetServing says whether others may return the node. After a positive expiry it
// becomes the opposite.
func (n *Node) SetServing(serving bool, expiry time.Duration) {
	now := n.enter()
	defer n.mu.Unlock()
	var until core.Instant
	if expiry > 0 && now+expiry > now {
		until = now + expiry
	}
	n.core.SetServing(serving, until)
	n.changed.raise()
}

// ResetReach accepts the network that the node now reaches as the usual one.
func (n *Node) ResetReach() {
	now := n.enter()
	n.core.ResetReach(now)
	n.mu.Unlock()
	n.disk.due.raise()
	n.log.Info("usual reach reset")
}

// SetFloors replaces the floors, and with them the cap on an AS.
func (n *Node) SetFloors(floors core.Floors) {
	n.settings.Lock()
	defer n.settings.Unlock()
	n.followCap(floors.All)
	n.setFloors(floors)
}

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
	now := n.enter()
	n.floors = floors
	n.core.SetFloors(now, floors)
	n.mu.Unlock()
	n.disk.due.raise()
	n.log.Info("floors changed", "min_prefixes", floors.All, "ipv4", floors.IPv4, "ipv6", floors.IPv6)
}

// SetASMap reads an AS map, or removes it if path is empty.
func (n *Node) SetASMap(path string) error {
	m, err := loadASMap(path)
	if err != nil {
		return err
	}
	n.settings.Lock()
	defer n.settings.Unlock()
	changed := n.regroup(m, n.floors.All)
	if changed {
		n.disk.due.raise()
		n.log.Info("AS map changed", "file", path)
	}
	return nil
}

// SetCensusASMap reads the map that only the census uses, or removes it if path is empty.
func (n *Node) SetCensusASMap(path string) error {
	m, err := loadASMap(path)
	if err != nil {
		return err
	}
	n.settings.Lock()
	defer n.settings.Unlock()
	if !sameMap(m, n.grouping.censusMap) {
		n.grouping.censusMap = m
		n.enter()
		n.census.Regroup(n.grouping.rules, n.grouping.lookup())
		n.mu.Unlock()
	}
	return nil
}

// regroup applies the rules that follow from an AS map and a floor, if they are new. The caller holds settings.
func (n *Node) regroup(m *asmap.Map, floor int) (changed bool) {
	changed = n.grouping.set(m, floor)
	if !changed {
		return false
	}
	now := n.enter()
	defer n.mu.Unlock()
	n.core.SetRules(now, n.grouping.rules)
	n.census.Regroup(n.grouping.rules, n.grouping.lookup())
	return true
}
