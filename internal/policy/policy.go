// Package policy decides which floors, seeds and rules are in force. It does no I/O.
//
// A node's own settings are merged once, into a Local. Publishers' files go into a chain
// (package netfile). Decide takes the two, and is the only place where one wins over the other.
// Package enforce runs it in a real node, and the simulator calls it too.
package policy

import (
	"cmp"
	"slices"

	"github.com/tessellate/peersample/internal/host/names"
	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/quota"
	"github.com/tessellate/peersample/internal/protocol/reach"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Local is all that a node's operator and its application have set.
type Local struct {
	// File is empty, not nil, if there is none. Its floor and rules have been merged into the fields below.
	File             *netfile.File
	IgnorePublishers bool
	Floor            int
	// Seeds are tried beside the file's.
	Seeds []names.Target
	// Rules are those without an AS map.
	Rules prefix.Rules
	// Each map may be nil. The census's only names holders.
	ASMap, CensusMap *asmap.Map
	// Override holds the floor that the application has set, or is zero.
	Override Override
}

// Override replaces the floor for as long as the file of one edition is in force.
type Override struct {
	Floor int
	Under wire.Edition
}

// Follows reports whether the node takes signed files.
func (l *Local) Follows() bool { return !l.IgnorePublishers && len(l.File.Publishers) > 0 }

// Chain returns the chain that leads on from the local file, through the signed files that the node has kept.
func (l *Local) Chain(kept [][]byte) *netfile.Chain {
	if !l.Follows() {
		return netfile.Shelved(l.File, kept)
	}
	return netfile.NewChain(l.File, l.Rules.Private, kept)
}

// InForce is what a node goes by.
type InForce struct {
	File   *netfile.File
	Floors core.Floors
	Seeds  []names.Target
	// Rules have the lookup of ASMap, if that is not nil.
	Rules prefix.Rules
	ASMap *asmap.Map
	// Holders is the map by which the census names holders, or nil.
	Holders *asmap.Map
}

// Decide returns what is in force when newest is the file that the chain has in force.
func Decide(local *Local, newest *netfile.File) InForce {
	f := InForce{
		File: newest, Rules: local.Rules,
		ASMap: local.ASMap, Holders: cmp.Or(local.CensusMap, local.ASMap),
	}
	f.Floors.All = FloorUnder(newest, f.unit(), local.Floor, local.IgnorePublishers)
	if local.Override != (Override{}) && local.Override.Under == newest.Version() {
		f.Floors.All = local.Override.Floor
	}
	// The publishers have confirmed no lower floor than theirs.
	if floor, confirmed, _ := newest.FloorFor(f.unit()); f.Floors.All >= floor {
		f.Floors.Confirmed = confirmed.Time()
		f.Floors.Word = reach.Word{Floor: int64(cmp.Or(floor, local.Floor)), ShrunkAt: newest.ShrunkAt}
	}
	if f.ASMap != nil {
		f.Rules.AS = f.ASMap.Lookup
	}
	f.Rules.Cap = quota.Effective(cmp.Or(local.Rules.Cap, quota.Cap(float64(FloorUnder(newest, f.unit(), local.Floor, local.IgnorePublishers)))))
	// The local file's seeds stay. They are how a node that remembers nobody gets the
	// next file, if the newest has mistyped ones.
	f.Seeds = inTurns(slices.Concat(local.Seeds, local.File.Targets), newest.Targets)
	return f
}

// FloorUnder returns the floor of a node that counts in a unit, and whose local settings give it a floor of its own.
func FloorUnder(file *netfile.File, unit netfile.Unit, own int, ignorePublishers bool) int {
	switch floor, _, meant := file.FloorFor(unit); {
	case file.Signed == nil && !file.IsMerger(), ignorePublishers && own != file.MinPrefixes:
		return own
	case meant:
		// Otherwise a volunteer with a stale flag would stay halted after the publishers' cure, whichever way that came.
		return floor
	default:
		// A floor that counts other prefixes can be far too low for this node.
		return max(floor, own)
	}
}

// inTurns joins two lists without repeats. A node tries only so many seeds, and neither list may crowd out the other.
func inTurns(local, signed []names.Target) (all []names.Target) {
	signed = slices.DeleteFunc(slices.Clone(signed), func(seed names.Target) bool { return slices.ContainsFunc(local, seed.Same) })
	for i := range max(len(local), len(signed)) {
		for _, list := range [][]names.Target{local, signed} {
			if i < len(list) && !slices.ContainsFunc(all, list[i].Same) {
				all = append(all, list[i])
			}
		}
	}
	return all
}

// Published returns the floor of the publishers' file, whatever has replaced it at this node, or zero if there is none.
func (f *InForce) Published() int {
	if len(f.File.Publishers) == 0 {
		return 0
	}
	floor, _, _ := f.File.FloorFor(f.unit())
	return floor
}

func (f *InForce) unit() netfile.Unit { return netfile.UnitOf(&f.Rules, f.ASMap != nil) }

// Apply moves a core from what was in force before. Seeds may be names, and are left to the host.
func (f *InForce) Apply(c *core.Core, now core.Instant, before *InForce) {
	if f.ASMap != before.ASMap {
		c.SetMap(now, f.Rules.AS)
	}
	if f.Rules.Cap != before.Rules.Cap {
		c.SetCap(f.Rules.Cap)
	}
	c.SetFloors(now, f.Floors)
}
