package netfile

import (
	"cmp"
	"fmt"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func (f *File) readFamily() (err error) {
	if err := CheckFloor(f.FormerMinPrefixes); err != nil {
		return fmt.Errorf("former-%w", err)
	}
	f.Counted, err = prefix.ParseFamily(f.Family)
	return err
}

// FloorFor returns the floor of a node that counts a family. A node takes that only from its local file,
// so while a network moves to another family, its nodes count in two ways and need two floors.
func (f *File) FloorFor(counted prefix.Family) int {
	switch counted {
	case f.Counted:
		return f.MinPrefixes
	case 0:
		// Both families have at least the prefixes of one, whose floor may have outgrown the former one.
		return max(f.FormerMinPrefixes, f.MinPrefixes)
	}
	return cmp.Or(f.FormerMinPrefixes, f.MinPrefixes)
}
