package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A node takes its unit only from its local settings. So once a network has published another, its nodes count in two
// ways and need two floors. Those that have not moved go by min-prefixes, since earlier releases know no other key.

// Unit is what a floor counts. Any two AS maps make the same unit, since a newer one moves few prefixes.
type Unit struct {
	Family          prefix.Family
	Private, Mapped bool
	Bits4, Bits6    int
}

// UnitOf returns the unit of a node.
func UnitOf(rules *prefix.Rules, mapped bool) Unit {
	return Unit{rules.Family, rules.Private, mapped, cmp.Or(rules.Bits4, prefix.DefaultBits4), cmp.Or(rules.Bits6, prefix.DefaultBits6)}
}

// Unit returns that of a node which has only this file.
func (f *File) Unit() Unit {
	mapped := f.ASMap != "" || f.ASMapSHA256 != "" && !strings.EqualFold(f.ASMapSHA256, NoMap)
	return UnitOf(&prefix.Rules{Family: f.Counted, Private: f.Private, Bits4: f.IPv4Prefix, Bits6: f.IPv6Prefix}, mapped)
}

// Differences returns the keys by which the file counts in another unit than a node does. A file
// that leaves out a key, other than the family, leaves that choice to each node.
func (f *File) Differences(node Unit) (keys []string) {
	own := f.Unit()
	note := func(key string, differs bool) {
		if differs {
			keys = append(keys, key)
		}
	}
	note("private", own.Private && !node.Private)
	note("asmap", own.Mapped != node.Mapped && f.ASMap+f.ASMapSHA256 != "")
	note("ipv4-prefix", own.Bits4 != node.Bits4 && f.IPv4Prefix != 0)
	note("ipv6-prefix", own.Bits6 != node.Bits6 && f.IPv6Prefix != 0)
	note("family", own.Family != node.Family)
	return keys
}

const unitFormat = "family:%s,asmap:%t,private:%t,prefixes:%d/%d"

// nameOf spells a node's unit for unmoved-unit. A choice that the file leaves to each node makes no difference.
func (f *File) nameOf(node Unit) string {
	differs, own := f.Differences(node), f.Unit()
	by := func(key string) Unit {
		if slices.Contains(differs, key) {
			return node
		}
		return own
	}
	return fmt.Sprintf(unitFormat,
		by("family").Family, by("asmap").Mapped, by("private").Private, by("ipv4-prefix").Bits4, by("ipv6-prefix").Bits6)
}

// Drops returns the keys of the unit that an earlier file gives, and that f leaves to each node.
func (f *File) Drops(earlier *File) []string {
	return slices.DeleteFunc(earlier.Differences(f.Unit()), func(key string) bool { return slices.Contains(f.Differences(earlier.Unit()), key) })
}

func (f *File) differsOnlyByMap(node Unit) bool {
	return slices.Equal(f.Differences(node), []string{"asmap"})
}

// Within reports whether a unit counts no more prefixes than another, in any network.
func (u Unit) Within(other Unit) bool {
	return (other.Family == 0 || u.Family == other.Family) && (u.Mapped || !other.Mapped) && u.Bits4 <= other.Bits4 && u.Bits6 <= other.Bits6
}

// Counts reports whether a node of this unit can count another too. Its census has each of its families.
func (u Unit) Counts(other Unit) bool {
	u.Family = cmp.Or(u.Family, other.Family)
	return u == other
}

func (u Unit) String() string {
	text := map[prefix.Family]string{0: "IPv4 /%[1]d and IPv6 /%[2]d", prefix.IPv4: "only IPv4 /%[1]d", prefix.IPv6: "only IPv6 /%[2]d"}[u.Family]
	if text = fmt.Sprintf(text, u.Bits4, u.Bits6); u.Mapped {
		return text + " with an AS map"
	}
	return text + " without an AS map"
}

// unmoved returns the unit that a move is from. Earlier releases did not name it.
func (f *File) unmoved() (from Unit) {
	var family string
	spaced := strings.NewReplacer(",", " ").Replace
	if _, err := fmt.Sscanf(spaced(f.UnmovedUnit), spaced(unitFormat), &family, &from.Mapped, &from.Private, &from.Bits4, &from.Bits6); err == nil {
		from.Family, _ = prefix.ParseFamily(family) // no node has a unit with a wrong one
		return from
	}
	switch from = f.Unit(); {
	case from.Family != 0:
		from.Family = 0
	case from.Mapped:
		from.Mapped = false
	default:
		from.Family = prefix.IPv4
	}
	return from
}

// Units returns those for which the file has a floor. A prefix length that it leaves to each node is taken to be
// this node's, since all need the same. A map is not, since each volunteer is free to go without.
func (f *File) Units(node Unit) []Unit {
	units := []Unit{f.Unit()}
	if f.MovedMinPrefixes != 0 {
		units = append(units, f.unmoved())
	}
	for i := range units {
		if units[i].Private = node.Private; f.IPv4Prefix == 0 {
			units[i].Bits4 = node.Bits4
		}
		if f.IPv6Prefix == 0 {
			units[i].Bits6 = node.Bits6
		}
	}
	return units
}

// Narrows reports whether nodes that have moved count fewer prefixes. They don't on the way back to both families or to no map.
func (f *File) Narrows() bool { return f.Unit().Within(f.unmoved()) }

func (f *File) readFamily() (err error) {
	if err := CheckFloor(f.MovedMinPrefixes); err != nil {
		return fmt.Errorf("moved-%w", err)
	}
	f.Counted, err = prefix.ParseFamily(f.Family)
	return cmp.Or(err, f.UnmovedConfirmed.check("unmoved-confirmed"))
}

// ownFloor returns the floor of the file's own unit.
func (f *File) ownFloor() int { return cmp.Or(f.MovedMinPrefixes, f.MinPrefixes) }

// FloorFor returns the floor of a node that counts in a unit, and when that was confirmed.
// If the file has none that is meant for that unit, it returns min-prefixes.
func (f *File) FloorFor(node Unit) (floor int, confirmed Date, meant bool) {
	switch {
	case len(f.Differences(node)) == 0:
		return f.ownFloor(), f.Confirmed, true
	case f.hasUnmoved(node):
		return f.MinPrefixes, f.UnmovedConfirmed, true
	case f.countsPart(node) && (f.MovedMinPrefixes == 0 || f.differsOnlyByMap(node)): // this floor can't be too low
		return f.ownFloor(), f.Confirmed, true
	}
	return f.MinPrefixes, "", false
}

// countsPart reports whether a node differs from the file only by a map or a family of its own.
func (f *File) countsPart(node Unit) bool {
	own := f.Units(node)[0]
	return node.Within(own) && node.Bits4 == own.Bits4 && node.Bits6 == own.Bits6
}

// hasUnmoved reports whether the file tells of a move from a unit.
func (f *File) hasUnmoved(node Unit) bool {
	return f.MovedMinPrefixes != 0 && (f.UnmovedUnit == f.nameOf(node) || f.UnmovedUnit == "" && len(f.Differences(node)) == 1)
}

// CheckCounted refuses a count in neither of the units of a move.
func (f *File) CheckCounted(unit Unit) error {
	if keys := f.Differences(unit); f.MovedMinPrefixes != 0 && len(keys) > 0 && !f.hasUnmoved(unit) {
		return fmt.Errorf("neither floor of the file in force counts what this census does, whose node differs in %s: install the newest file there", strings.Join(keys, " and "))
	}
	return nil
}

// DoubtMove returns the likely mistakes in the floors of a move that show without a count.
func (f *File) DoubtMove(inForce *File) error {
	return errors.Join(f.doubtAbandoned(inForce), f.doubtWider(inForce), f.doubtUnnamed(inForce), f.doubtEarlier(inForce), f.doubtAcross(inForce))
}

// doubtAbandoned finds fault with a file that has no floor of their own for the nodes which count as the file in force does,
// or that takes away the floor of those which have yet to follow them.
func (f *File) doubtAbandoned(inForce *File) error {
	unit := inForce.Unit()
	stays := len(f.Differences(unit)) == 0
	if stays && inForce.MovedMinPrefixes != 0 && f.MovedMinPrefixes == 0 {
		return errors.New("it drops moved-min-prefixes, so nodes that count in two ways would have one floor: force it only once every node has moved")
	}
	if stays && inForce.UnmovedUnit != "" && f.UnmovedUnit != "" && inForce.MovedMinPrefixes != 0 && f.UnmovedUnit != inForce.UnmovedUnit {
		return fmt.Errorf("it takes the floor from nodes that have not moved: keep unmoved-unit = %q", inForce.UnmovedUnit)
	}
	if inForce.MinPrefixes == 0 || stays || f.hasUnmoved(unit) {
		return nil
	}
	return fmt.Errorf("it has no floor for nodes that count as the file in force does: give `peersample network set` only the new unit's floor, as min-prefixes, "+
		"or write that as moved-min-prefixes beside min-prefixes = %d and unmoved-unit = %q", inForce.ownFloor(), f.nameOf(unit))
}

// doubtEarlier finds fault with a new move that keeps the family, by which alone releases before 0.8.0 tell whether they have moved.
// A first map is let through, since it does not halt them, and they can follow it.
func (f *File) doubtEarlier(inForce *File) error {
	from := inForce.Unit()
	firstMap := f.Unit().Mapped && f.differsOnlyByMap(from)
	if keys := f.Differences(from); len(keys) > 0 && f.Counted == from.Family && f.MovedMinPrefixes != 0 && f.ownFloor() != inForce.ownFloor() && !firstMap && !inForce.hasUnmoved(f.Unit()) {
		return fmt.Errorf("nodes before 0.8.0 would take the floor of its %s at once, and halt or be unfair: force it only once all are upgraded", strings.Join(keys, " and "))
	}
	return nil
}

// doubtAcross finds fault with a new move from one family to the other. Nodes on its two sides could not call each other.
func (f *File) doubtAcross(inForce *File) error {
	if f.Counted == 0 || inForce.Counted == 0 || f.Counted == inForce.Counted || inForce.hasUnmoved(f.Unit()) {
		return nil
	}
	return errors.New("it moves from one address family straight to the other, so nodes that move would find no peers: move to family=both first")
}

// doubtWider finds fault with a move to a unit that counts more prefixes, if its floor does not rise.
func (f *File) doubtWider(inForce *File) error {
	keys := f.Differences(inForce.Unit())
	before := inForce.ownFloor()
	callsOff := inForce.hasUnmoved(f.Unit()) && f.MovedMinPrefixes >= inForce.MinPrefixes
	// The other family may have no prefixes, so a move that is written as one may keep the floor.
	addsNone := slices.Equal(keys, []string{"family"}) && f.UnmovedUnit == f.nameOf(inForce.Unit()) && f.MovedMinPrefixes == before
	if len(keys) == 0 || callsOff || addsNone || !inForce.Unit().Within(f.Unit()) || f.MovedMinPrefixes == 0 || f.MovedMinPrefixes > before {
		return nil
	}
	return fmt.Errorf("by its %s nodes count more prefixes, and yet their floor is only %d", strings.Join(keys, " and "), f.MovedMinPrefixes)
}

// doubtUnnamed finds fault with a move that does not say whom min-prefixes is for, unless the file in force
// is that very move, or counts so widely that no node could find its floor too low.
func (f *File) doubtUnnamed(inForce *File) error {
	name := inForce.UnmovedUnit
	if len(f.Differences(inForce.Unit())) > 0 && (inForce.Narrows() || inForce.MovedMinPrefixes+inForce.IPv4Prefix+inForce.IPv6Prefix != 0) {
		name = f.nameOf(inForce.Unit())
	}
	if f.MovedMinPrefixes == 0 || f.UnmovedUnit != "" || name == "" {
		return nil
	}
	return fmt.Errorf("nodes that count in a third way could take its min-prefixes: say which nodes that is for, as by unmoved-unit = %q", name)
}

// checkMove refuses values that change the unit again, and give no floor for it. A map only lowers the count, so a first one needs none.
func (f *File) checkMove(next *File, values map[string]any) error {
	_, both := values["moved-min-prefixes"]
	keys := next.Differences(f.Unit())
	firstMap := next.Unit().Mapped && next.differsOnlyByMap(f.Unit()) && !f.hasUnmoved(next.Unit())
	if f.MovedMinPrefixes == 0 || len(keys) == 0 || both || values["min-prefixes"] != nil || firstMap {
		return nil
	}
	return fmt.Errorf("a change of %s changes what the floor counts: give min-prefixes too, as nodes will count after it", strings.Join(keys, " and "))
}

// forMoved takes a floor that is given alone for that of the unit of the next file, which is f's body with the values.
// The floor of the other nodes is confirmed only if both are given, and it falls or the move has begun before.
func (f *File) forMoved(body []byte, values map[string]any) map[string]any {
	body, editErr := setKeys(body, values)
	next, err := Parse(body)
	if editErr != nil || err != nil {
		return values // Edit reports it
	}
	floor, given := values["min-prefixes"].(int)
	_, both := values["moved-min-prefixes"]
	_, named := values["unmoved-unit"]
	moves := f.MinPrefixes != 0 && len(next.Differences(f.Unit())) > 0
	onlyMaps := moves && !given && !both && next.Unit().Mapped && next.differsOnlyByMap(f.Unit())
	values = maps.Clone(values)
	if moves && !named && (given || onlyMaps || both && f.MovedMinPrefixes == 0) {
		values["unmoved-unit"] = next.nameOf(f.Unit())
	}
	if _, dated := values["unmoved-confirmed"]; moves && !dated && (given || onlyMaps || both) {
		values["unmoved-confirmed"] = f.Confirmed
	}
	switch {
	case both && next.MovedMinPrefixes == 0:
		values["unmoved-confirmed"], values["unmoved-unit"] = nil, nil
	case onlyMaps:
		// Both kinds of node keep the floor.
		floor = f.ownFloor()
		values["moved-min-prefixes"], values["min-prefixes"] = floor, floor
	case !given:
	case both:
		if values["confirmed"] != nil && (!moves || floor < f.ownFloor()) {
			values["unmoved-confirmed"] = next.Confirmed
		}
	case moves:
		values["moved-min-prefixes"], values["min-prefixes"] = floor, f.ownFloor()
	case f.MovedMinPrefixes != 0:
		// The others count more prefixes, so their floor rises with this one, and never falls.
		values["moved-min-prefixes"], values["min-prefixes"] = floor, max(floor, f.MinPrefixes)
		if !f.Narrows() {
			delete(values, "min-prefixes")
		}
	}
	return values
}

// AsCountedIn returns values that set and confirm only the floor of the unit in which theirs was counted.
func (f *File) AsCountedIn(unit Unit, values map[string]any) map[string]any {
	if f.MovedMinPrefixes == 0 || len(f.Differences(unit)) == 0 {
		return values
	}
	values = maps.Clone(values)
	values["moved-min-prefixes"] = f.MovedMinPrefixes
	if floor, given := values["min-prefixes"].(int); given && f.Narrows() && f.MovedMinPrefixes <= f.MinPrefixes {
		values["moved-min-prefixes"] = min(floor, f.MovedMinPrefixes)
	}
	if date, confirms := values["confirmed"]; confirms {
		values["unmoved-confirmed"] = date
		// A loss that takes the wider count under both floors has taken the narrower one there too.
		if values["moved-min-prefixes"] == f.MovedMinPrefixes {
			delete(values, "confirmed")
		}
	}
	return values
}
