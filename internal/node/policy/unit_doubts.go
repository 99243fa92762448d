package policy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// ByFamily holds the live prefixes of each address family, as a node's census has them.
type ByFamily map[prefix.Family]int

// doubtIPv4 finds a new floor that halts every host which has only IPv4.
func doubtIPv4(f *netfile.File, s Sight) error {
	next, ipv4 := f.Floor(), s.ByFamily[prefix.IPv4]
	// It does them no harm if they have halted already.
	if s.ByFamily[prefix.IPv6] == 0 || !floor.ShutsOutIPv4(next, ipv4) || floor.ShutsOutIPv4(s.Floor, ipv4) || s.UnderUsual {
		return nil
	}
	return fmt.Errorf("a floor of %d halts hosts that have only IPv4, which reach %d prefixes: peersample census says how to count only one family", next, ipv4)
}

// DoubtUnit looks at what a file counts, and what it announces. Both files are as they stand now.
func DoubtUnit(f, inForce *netfile.File, s Sight) error {
	// A prefix length that the file in force leaves to each node is the same at all, since no other would work.
	was, is := inForce.Unit(), f.WholeUnit()
	was.Cap = inForce.WholeUnit().Cap
	changes := was.Differences(is, netfile.Unit{Family: is.Family, Map: is.Map})
	// A map or a family of the node's own makes it count too few prefixes to judge the floor of others.
	unlike := f.Unit().Differences(s.Unit, netfile.Unit{Family: s.Unit.Family, Map: s.Unit.Map})
	// A file that replaces a key may be taking back a thief's unit.
	replaced := func(key string) bool { return !slices.Contains(f.Publishers, key) && !slices.Contains(f.Timers, key) }
	switch {
	case f.ASCap == 0 && slices.Equal(changes, []string{"as-cap"}):
		return fmt.Errorf("it would move the cap on an AS, which follows the floor in a file that gives none: add as-cap = %v", was.Cap)
	case changes != nil && !slices.ContainsFunc(slices.Concat(inForce.Publishers, inForce.Timers), replaced):
		return fmt.Errorf("it changes %s at once, which stops every node whose local file lacks that: announce the change for a later next-date, with next-min-prefixes", strings.Join(changes, " and "))
	case unlike != nil && (f.Unit() != inForce.Unit() || f.Floor() != inForce.Floor() || f.Confirmed != inForce.Confirmed || f.ShrunkAt != inForce.ShrunkAt):
		return fmt.Errorf("its floor counts %v, and this node %v: publish it at a node that counts as the network does", f.Unit(), s.Unit)
	case !f.Announces():
		return nil
	}
	isNew := !inForce.Announces() || f.Turned().Unit() != inForce.Turned().Unit()
	if isNew && f.Turned().WholeUnit().Cap != is.Cap {
		if err := DoubtCap(f.Turned()); err != nil {
			return err
		}
	}
	// A floor that has only gone along with the other is held against a file if it rises.
	goesAlong := !isNew && f.NextMinPrefixes == inForce.NextFloorBeside(f.Basis())
	if err := doubtNextFloor(f, goesAlong, s); err != nil && (!goesAlong || f.NextMinPrefixes > inForce.NextMinPrefixes) {
		return fmt.Errorf("next-min-prefixes: as this node sees it, %w", err)
	}
	return nil
}

// DoubtCap finds fault with a new cap that leaves one provider a large share.
func DoubtCap(f *netfile.File) error {
	if f.ASCap <= netfile.MostCap(f.Floor()) {
		return nil
	}
	return fmt.Errorf("a cap of %v lets one provider have too many samples: for a floor of %d the usual one is %v", f.ASCap, f.Floor(), netfile.UsualCap(f.Floor()))
}

// doubtNextFloor judges the floor of a new unit, as far as the node's count bounds the new one. A newer map changes that little.
// One that only goes along with the floor in force is as far off as that, so it need only not halt the network.
func doubtNextFloor(f *netfile.File, goesAlong bool, s Sight) error {
	now, next := f.WholeUnit(), f.Turned().WholeUnit()
	live, otherFamily := s.Live, now.Family != 0 && next.Family != now.Family
	if now.Family == 0 && next.Family != 0 {
		live = s.ByFamily[next.Family]
	}
	mayRise := otherFamily || now.Mapped() && (!next.Mapped() || next.Cap > now.Cap)
	mayFall := otherFamily && next.Family != 0 || next.Mapped() && (!now.Mapped() || next.Cap < now.Cap)
	switch v, basis := floor.Judge(f.NextMinPrefixes, live), floor.Judge(f.Basis(), cmp.Or(s.Quiet, s.Live)); {
	case v.Floor > live && !mayRise, !goesAlong && (v.TooLow && !mayFall || v.Action == floor.Lower && !mayRise):
		return errors.New(v.Finding())
	case !goesAlong && (mayRise || mayFall) && (basis.Action == floor.Raise || basis.Action == floor.Lower):
		// Nothing could then tell that a later floor had taken it too far.
		return fmt.Errorf("it would move with each correction of min-prefixes, and %s: correct that first, or announce with network set", basis.Finding())
	}
	return nil
}

func doubtMapName(f *netfile.File) error {
	if f.NextASMap == "" || f.NextASMap != f.ASMap || f.Turned().Unit().Map == f.Unit().Map {
		return nil
	}
	return fmt.Errorf("both maps are called %s, and nodes need both until the date: rename the new one", f.ASMap)
}
