package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A file has one unit and one floor in force. To change its unit, a network announces a date and the
// settings that then replace those. Nodes take no unit from a signed file, so the date stops those whose local file lacks it.

// NextKey goes before the key of a setting that is announced.
const NextKey = "next-"

// Announcement is the settings that change on a date. Those that it leaves out stay.
type Announcement struct {
	NextDate        Date    `toml:"next-date" reload:"yes"`
	NextMinPrefixes int     `toml:"next-min-prefixes" reload:"yes"`
	NextFamily      string  `toml:"next-family" reload:"yes"`
	NextASMap       string  `toml:"next-asmap" reload:"yes"`
	NextASMapSHA256 string  `toml:"next-asmap-sha256" reload:"yes"`
	NextASCap       float64 `toml:"next-as-cap" reload:"yes"`
}

// Announces reports whether the file has an announcement.
func (a *Announcement) Announces() bool { return *a != Announcement{} }

// IsDue reports whether the announced date has come.
func (a *Announcement) IsDue(now time.Time) bool {
	return a.NextDate != "" && !now.Before(a.NextDate.Time())
}

func (a *Announcement) checkAnnouncement() error {
	switch {
	case !a.Announces():
		return nil
	case a.NextDate == "" || a.NextMinPrefixes == 0:
		return errors.New("a change of unit must give next-date, and next-min-prefixes: the floor as nodes will count from then on")
	case a.NextASMap != "" && a.NextASMapSHA256 == "":
		return errors.New("next-asmap needs its hash, as next-asmap-sha256")
	}
	_, err := prefix.ParseFamily(a.NextFamily)
	next := Settings{ASMap: a.NextASMap, ASMapSHA256: a.NextASMapSHA256}
	if err = cmp.Or(a.NextDate.check("date"), err, CheckFloor(a.NextMinPrefixes), CheckCap(a.NextASCap), next.checkMapKey()); err != nil {
		return fmt.Errorf("%s%w", NextKey, err)
	}
	return nil
}

// At returns the file as it stands at a time.
func (f *File) At(now time.Time) *File {
	if f.IsDue(now) {
		return f.Turned()
	}
	return f
}

// Turned returns the file as it stands from its announced date on, if it has one. Only its settings differ, and the versions that are made from it.
func (f *File) Turned() *File {
	if !f.Announces() {
		return f
	}
	t := *f
	t.Announcement, t.basis, t.unturned = Announcement{}, 0, f
	t.MinPrefixes, t.MovedMinPrefixes, t.UnmovedConfirmed, t.UnmovedUnit = f.NextMinPrefixes, 0, "", ""
	// The new floor is a person's word on the network's size. A lower cap needs that, since it keeps the tag of the unit.
	t.ShrunkAt, t.UnitSince = f.Serial, f.NextDate
	t.Family, t.ASCap = cmp.Or(f.NextFamily, f.Family), cmp.Or(f.NextASCap, f.ASCap)
	t.Counted, _ = prefix.ParseFamily(t.Family) // as Parse has done
	if f.NextASMapSHA256 != "" {
		t.ASMap, t.ASMapSHA256 = f.NextASMap, f.NextASMapSHA256
	}
	if strings.EqualFold(f.NextASMapSHA256, NoMap) {
		t.ASCap = 0
	}
	return &t
}

// leastFloor is core.MinPeers, under which no node serves.
const leastFloor = 8

// BasisKey gives an edit the file's Basis. It is no setting, and stands in the kept line, which earlier releases leave out.
const BasisKey = "basis"

// Basis returns the floor that was right for the network for which the announced one is. That is the
// file's own, unless the network had outgrown it: to correct a floor changes nothing in the network.
func (f *File) Basis() int { return cmp.Or(f.basis, f.Floor()) }

// NextFloorBeside returns the announced floor for a network whose right floor has gone from the file's Basis to another.
func (f *File) NextFloorBeside(basis int) int { return scaleFloor(f.NextMinPrefixes, f.Basis(), basis) }

func scaleFloor(floor, from, to int) int {
	return max(leastFloor, int(math.Round(float64(floor)*float64(to)/float64(max(from, 1)))))
}

// basisAfter returns what the kept line is to state after an edit of f that gives next. A floor is taken to be right, unless it comes with a basis.
func (f *File) basisAfter(values map[string]any, next *File) int {
	basis, _ := values[BasisKey].(int)
	if basis == 0 && values["min-prefixes"] == nil && values["next-min-prefixes"] == nil {
		basis = f.basis
	}
	if !next.Announces() || basis == next.Floor() {
		return 0
	}
	return basis
}

// implied returns the values of an edit together with those that follow from them.
func (f *File) implied(values map[string]any) map[string]any {
	values = maps.Clone(values)
	if date, given := values["next-date"]; given && date == nil {
		for key := range f.values() {
			if strings.HasPrefix(key, NextKey) {
				values[key] = nil
			}
		}
	}
	floor, given := values["min-prefixes"].(int)
	if _, set := values["next-min-prefixes"]; given && !set && f.Announces() {
		basis, _ := values[BasisKey].(int)
		values["next-min-prefixes"] = f.NextFloorBeside(cmp.Or(basis, floor))
	}
	delete(values, BasisKey)
	// Nodes of 0.8 that count in a former unit take min-prefixes, for which this floor could be far too low.
	if _, set := values["moved-min-prefixes"]; given && !set && f.MovedMinPrefixes != 0 {
		values["moved-min-prefixes"] = floor
		delete(values, "min-prefixes")
	}
	return values
}
