package policy

import (
	"fmt"

	"github.com/tessellate/peersample/internal/policy/netfile"
)

// DoubtOthers looks at what a file does to nodes that count in another unit than this one does. All that a node
// knows of such a count is whether it is more or less than its own. So their floor may only move towards its own, as far as that shows.
func DoubtOthers(f, inForce *netfile.File, s Sight) error {
	node := s.Unit()
	own, _, _ := f.FloorFor(node)
	for _, unit := range f.Units(node) {
		before, dateBefore, had := inForce.FloorFor(unit)
		if !had {
			before, dateBefore, _ = inForce.FloorFor(inForce.Unit())
		}
		floor, date, _ := f.FloorFor(unit)
		narrower, wider := unit.Within(node), node.Within(unit)
		switch {
		case unit == node:
		case had && s.takesBack(date, dateBefore):
			return fmt.Errorf("it takes back the confirmation of %s from nodes that count %v, so a halt that this has ended could return", dateBefore, unit)
		case date != dateBefore && date.Time().After(s.Now.Add(clocksDiffer)):
			return fmt.Errorf("for nodes that count %v it is confirmed at %s, which by this node's clock is in the future", unit, date)
		case node.Counts(unit):
			if err := doubtFamily(unit.Family, floor, s); err != nil && (floor > before || floor < min(before, own)) {
				return err
			}
		case floor < before && (!narrower || floor < own), had && floor > before && (!wider || floor > own):
			return fmt.Errorf("it gives the floor %d to nodes that count %v, and this node counts %v: %s", floor, unit, node, adviseOthers(f, inForce, node))
		case had && !narrower && date.Time().After(dateBefore.Time()):
			return fmt.Errorf("it confirms the floor of nodes that count %v, and this node counts %v: %s", unit, node, adviseOthers(f, inForce, node))
		}
	}
	return nil
}

func adviseOthers(f, inForce *netfile.File, node netfile.Unit) string {
	const there = "publish that at one of those"
	switch {
	case f.MovedMinPrefixes == 0 && node.Mapped && !f.Unit().Mapped:
		return there + ", or make the map the network's, with `peersample network set asmap=FILE min-prefixes=N`"
	case inForce.MovedMinPrefixes != 0 && f.Unit() == inForce.Unit() && len(f.Differences(node)) > 0:
		return fmt.Sprintf("%s, or to set only this node's floor, give moved-min-prefixes=%d too", there, inForce.MovedMinPrefixes)
	}
	return there
}
