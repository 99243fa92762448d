package netfile

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Sight is what the publisher's own node knows, by which a likely mistake is told.
type Sight struct {
	// Floor is the floor in force, and Live the prefixes that answer, in Families.
	Floor, Live int
	Families    prefix.Family
	// Rules say what the node counts as a prefix.
	Rules    prefix.Rules
	HasASMap bool
}

// CheckFollows refuses to publish a file that can't be the next one. Nodes would settle a
// repeated serial by its digest, which is a toss of a coin. A serial may use half of those
// that are left, so that another can always follow to cure a mistake.
func (f *File) CheckFollows(inForce *File) error {
	before, serial := inForce.Edition.Serial, f.Edition.Serial
	highest := before + (MaxSerial-before)/2
	switch {
	case f.Network != inForce.Network:
		return f.CheckNetwork(inForce.Network)
	case serial <= before && !f.copies(inForce):
		return fmt.Errorf("it has serial %d, and serial %d is in force; give it a higher one", serial, before)
	case serial > highest:
		return fmt.Errorf("serial %d would leave too few for later files; after %d the highest is %d", serial, before, highest)
	}
	return nil
}

// Doubts returns the likely mistakes in a file.
func (f *File) Doubts(s Sight) error { return errors.Join(f.doubtFloor(s), f.doubtUnit(s)) }

// doubtFloor has nothing against the floor in force, nor against raising a floor that stays too low.
func (f *File) doubtFloor(s Sight) error {
	floor := cmp.Or(f.Floors().Of(s.Families), f.MinPrefixes)
	switch {
	case floor > s.Live && floor != s.Floor:
		return fmt.Errorf("its floor of %d is over the %d live prefixes that this node sees, so it would halt the network", floor, s.Live)
	case 2*floor < s.Live && floor < s.Floor:
		return fmt.Errorf("its floor of %d is under half of the %d live prefixes that this node sees, so a node that is cut off would serve unfair samples", floor, s.Live)
	}
	return nil
}

func (f *File) doubtUnit(s Sight) error {
	bits4, bits6 := cmp.Or(s.Rules.Bits4, prefix.DefaultBits4), cmp.Or(s.Rules.Bits6, prefix.DefaultBits6)
	var key string
	switch {
	case f.Private && !s.Rules.Private:
		key = "private"
	case f.ASMap != "" && !s.HasASMap:
		key = "asmap"
	case cmp.Or(f.IPv4Prefix, bits4) != bits4:
		key = "ipv4-prefix"
	case cmp.Or(f.IPv6Prefix, bits6) != bits6:
		key = "ipv6-prefix"
	default:
		return nil
	}
	return fmt.Errorf("it changes %s, which nodes take only from their local files, so they would count its floor in another unit", key)
}
