package netfile

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// Unit is what a floor counts. In a file's, a zero field is one that the file leaves out.
type Unit struct {
	Family       prefix.Family
	Private      bool
	Bits4, Bits6 int
	// Map is the hash of the AS map, or NoMap, or anyMap.
	Map string
	Cap float64
}

// anyMap is the Map of a file that gives a path and no hash.
const anyMap = "any"

// UsualCap returns the cap on an AS that suits a floor, in few digits.
func UsualCap(floor int) float64 {
	const digits = 1000
	return math.Round(digits*quota.Cap(float64(floor))) / digits
}

// Unit returns what the file says of its unit.
func (f *File) Unit() Unit {
	u := Unit{f.Counted, f.Private, f.IPv4Prefix, f.IPv6Prefix, strings.ToLower(f.ASMapSHA256), f.ASCap}
	if u.Map == "" && f.ASMap != "" {
		u.Map = anyMap
	}
	return u
}

// Floor returns the file's floor. Release 0.8 put it under another key once the network had changed its unit.
func (f *File) Floor() int { return cmp.Or(f.MovedMinPrefixes, f.MinPrefixes) }

// WholeUnit returns the unit of a node that has nothing but the file.
func (f *File) WholeUnit() Unit {
	u := f.Unit()
	u.Cap = cmp.Or(u.Cap, UsualCap(f.Floor()))
	return u.Filled()
}

// Filled puts defaults in place of all zeros but the cap's. Without a map there is no cap.
func (u Unit) Filled() Unit {
	u.Bits4, u.Bits6, u.Map = cmp.Or(u.Bits4, prefix.DefaultBits4), cmp.Or(u.Bits6, prefix.DefaultBits6), cmp.Or(u.Map, NoMap)
	if !u.Mapped() {
		u.Cap = 0
	}
	return u
}

// Mapped reports whether the unit has an AS map.
func (u Unit) Mapped() bool { return u.Map != "" && u.Map != NoMap }

// Differences returns the keys by which a file's unit is not that of a node. Local is the unit
// of that node's local file: a key which both files leave out is its operator's choice.
func (u Unit) Differences(node, local Unit) (keys []string) {
	whole, node := u.Filled(), node.Filled()
	note := func(key string, said, same bool) {
		if said && !same {
			keys = append(keys, key)
		}
	}
	note("family", u.Family|local.Family != 0, u.Family == node.Family)
	note("private", u.Private, node.Private)
	note("ipv4-prefix", u.Bits4+local.Bits4 != 0, whole.Bits4 == node.Bits4)
	note("ipv6-prefix", u.Bits6+local.Bits6 != 0, whole.Bits6 == node.Bits6)
	note("asmap", u.Map+local.Map != "", whole.Map == node.Map || u.Map == anyMap && node.Mapped())
	note("as-cap", whole.Cap != 0 && node.Cap != 0, u.Cap == node.Cap)
	return keys
}

// String spells the unit for people.
func (u Unit) String() string {
	u = u.Filled()
	text := map[prefix.Family]string{0: "IPv4 /%[1]d and IPv6 /%[2]d", prefix.IPv4: "only IPv4 /%[1]d", prefix.IPv6: "only IPv6 /%[2]d"}[u.Family]
	switch text = fmt.Sprintf(text, u.Bits4, u.Bits6); u.Map {
	case NoMap:
		return text + " without an AS map"
	case anyMap:
		text += " with an AS map"
	default:
		text += fmt.Sprintf(" with the AS map %.12s", u.Map)
	}
	if u.Cap == 0 {
		return text
	}
	return fmt.Sprintf("%s and as-cap = %v", text, u.Cap)
}

// lackingCap returns the value that gives a cap to a map which f names without one, so that no later floor moves it.
func (f *File) lackingCap() map[string]any {
	switch next := f.Turned(); {
	case f.Unit().Mapped() && f.ASCap == 0:
		return map[string]any{"as-cap": UsualCap(f.Floor())}
	case next.Unit().Mapped() && next.ASCap == 0:
		return map[string]any{"next-as-cap": UsualCap(next.Floor())}
	}
	return nil
}

// MostCap returns the highest cap that suits a floor: twice the usual one.
func MostCap(floor int) float64 { return 2 * UsualCap(floor) }
