package netfile

import (
	"fmt"
	"maps"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A node takes its family only from its local file. So once a network has published another, its nodes count in two
// ways and need two floors. Those that have not moved go by min-prefixes, since earlier releases know no other key.

func (f *File) readFamily() (err error) {
	if err := CheckFloor(f.MovedMinPrefixes); err != nil {
		return fmt.Errorf("moved-%w", err)
	}
	f.Counted, err = prefix.ParseFamily(f.Family)
	return err
}

// FloorFor returns the floor of a node that counts a family.
func (f *File) FloorFor(counted prefix.Family) int {
	if counted == f.Counted && f.MovedMinPrefixes != 0 {
		return f.MovedMinPrefixes
	}
	return f.MinPrefixes
}

// forMoved takes a floor that is given alone for that of the file's own family.
// The other nodes count more prefixes, so theirs rises with it, and never falls.
func (f *File) forMoved(values map[string]any) map[string]any {
	floor, given := values["min-prefixes"].(int)
	if _, both := values["moved-min-prefixes"]; !given || both || f.MovedMinPrefixes == 0 {
		return values
	}
	values = maps.Clone(values)
	values["moved-min-prefixes"], values["min-prefixes"] = floor, max(floor, f.MinPrefixes)
	if f.Counted == 0 { // on the way back to both families, they count fewer
		delete(values, "min-prefixes")
	}
	return values
}
