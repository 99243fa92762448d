package policy

import (
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/policy/floor"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// ByFamily holds the live prefixes of each address family, as a node's census has them.
type ByFamily map[prefix.Family]int

// doubtIPv4 finds a new floor that halts every host which has only IPv4.
func doubtIPv4(f *netfile.File, s Sight) error {
	next, ipv4 := f.MinPrefixes, s.ByFamily[prefix.IPv4]
	// A lower floor helps if such hosts can just meet it, or if it comes with a move to one family.
	helps := next < s.Floor && (next <= ipv4 || f.Counted != 0)
	if next == s.Floor || helps || s.ByFamily[prefix.IPv6] == 0 || !floor.ShutsOutIPv4(next, ipv4) {
		return nil
	}
	return fmt.Errorf("a floor of %d halts hosts that have only IPv4, which reach %d prefixes: peersample census says how to count only one family", next, ipv4)
}

// asTakenBy returns the file with the floor and the confirmation that it gives to a node which counts in a unit.
func asTakenBy(f *netfile.File, unit netfile.Unit) *netfile.File {
	taken := *f
	taken.MinPrefixes, taken.Confirmed, _ = f.FloorFor(unit)
	return &taken
}

// doubtMove looks at the floor of the nodes that count in another unit than this one does.
func doubtMove(f *netfile.File, s Sight) error {
	switch {
	case f.Counted != 0 && f.Narrows() && f.MinPrefixes < f.MovedMinPrefixes:
		return errors.New("min-prefixes is under moved-min-prefixes, though nodes that have not moved count more prefixes")
	case f.Counted == s.Rules.Family:
		return nil
	case f.MovedMinPrefixes == 0:
		return fmt.Errorf("it changes family from %q to %q, which nodes take only from their local files: if that is meant, keep min-prefixes, and give the new floor as moved-min-prefixes", s.Rules.Family, f.Counted)
	case s.Rules.Family != 0:
		return nil // the node does not count what the file will
	}
	return doubtFamily(f.Counted, f.MovedMinPrefixes, s)
}

// doubtFamily judges the floor of one family, at a node that counts both.
func doubtFamily(family prefix.Family, minPrefixes int, s Sight) error {
	live := s.ByFamily[family]
	if v := floor.Judge(minPrefixes, live, live); v.TooLow || v.Action == floor.Lower || v.Floor > live {
		return fmt.Errorf("with family = %q, as this node sees it, %s", family, v.Finding())
	}
	return nil
}

// AwaitedFamily returns the family of the signed file in force, if the node has yet to move to that.
func (f *InForce) AwaitedFamily() string {
	if f.File.Signed == nil || f.File.Counted == f.Rules.Family {
		return ""
	}
	return f.File.Counted.String()
}
