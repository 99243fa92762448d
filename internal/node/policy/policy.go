// Package policy decides which floors, seeds and rules are in force. It does no I/O.
//
// A node's own settings are merged once, into a Local. Publishers' files go into a chain
// (package netfile). Decide takes the two, and is the only place where one wins over the other.
// Package enforce runs it in a real node, and the simulator calls it too.
package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Local is all that a node's operator and its application have set.
type Local struct {
	// File is empty, not nil, if there is none. Its floor and rules have been merged into the fields below.
	File             *netfile.File
	IgnorePublishers bool
	Floor            int
	// Seeds are tried beside the file's.
	Seeds []names.Target
	Counting
	// NextMap is the one that File announces. CensusMap only names holders. Each may be nil.
	NextMap, CensusMap *asmap.Map
	// LastTag is the Tag under which the node has last seen a size hold, in this run or an earlier one, or zero.
	LastTag uint32
	// Override holds the floor that the application has set, or is zero.
	Override Override
}

// Override replaces the floor for as long as the file of one edition is in force, and the unit of one Tag.
type Override struct {
	Floor int
	Under wire.Edition
	Tag   uint32
}

// Follows reports whether the node takes signed files.
func (l *Local) Follows() bool { return !l.IgnorePublishers && len(l.File.Publishers) > 0 }

// Chain returns the chain that leads on from the local file, through the signed files that the node has kept.
func (l *Local) Chain(kept [][]byte, wallClock func() time.Time) *netfile.Chain {
	chain := netfile.Shelved(l.File, kept)
	if l.Follows() {
		chain = netfile.NewChain(l.File, l.Rules.Private, kept)
	}
	chain.Clock = wallClock
	return chain
}

// InForce is what a node goes by.
type InForce struct {
	File *netfile.File
	// Due says that the date which File announces has come.
	Due bool
	// Counting is the node's at present. Rules are those of that, complete.
	Counting Counting
	Rules    prefix.Rules
	Floors   core.Floors
	// Barred says that the network counts in another unit than the node, which so has no floor and must refuse.
	Barred bool
	// Published is the floor that the publishers' file has for this node, whatever has replaced it here, or zero.
	Published int
	// Lacks says what the operator must install to end the bar, or to avoid one on the announced date.
	Lacks string
	Seeds []names.Target
	// Holders is the map by which the census names holders, or nil.
	Holders *asmap.Map
}

// Decide returns what is in force at a time, when newest is the file that the chain has in force.
func Decide(local *Local, newest *netfile.File, now time.Time) InForce {
	f := InForce{File: newest, Due: newest.IsDue(now), Counting: local.Counting}
	// file gives the floor, and shipped is the local file's word on the unit.
	file, shipped, own := newest.At(now), local.File, local.ownsFloor(newest)
	if local.hasTurned(file, now) {
		f.Counting, shipped, own = local.Next(), shipped.Turned(), false
		// A wrong clock may have turned the node early.
		if f.Counting.differences(file, shipped) != nil && f.Counting.differences(newest.Turned(), shipped) == nil {
			file = newest.Turned()
		}
	}
	f.Barred = !own && f.Counting.differences(file, shipped) != nil
	f.Lacks = f.toInstall(local, file)
	if own || f.Barred {
		f.Floors.All, f.Rules = local.Floor, f.Counting.rules(local.Floor, 0)
	} else {
		// Otherwise a volunteer with a stale flag would stay halted after the publishers' cure, whichever way that came.
		f.Floors.All, f.Rules = file.Floor(), f.Counting.rules(file.Floor(), local.admitCap(file))
	}
	// A late volunteer gets no samples, but must be found in the network's family, or the others would count him as lost.
	if f.Barred && slices.Contains(f.Counting.differences(file, shipped), "family") {
		f.Rules.Family = 0
	}
	if !f.Barred && len(file.Publishers) > 0 {
		f.Published = file.Floor()
	}
	if o := local.Override; o.Floor != 0 && o.Under == newest.Version() && o.Tag == f.Rules.Unit {
		f.Floors.All = o.Floor
	}
	f.Floors.Confirmed, f.Floors.Serial, f.Floors.ShrunkAt = file.Confirmed.Time(), file.Serial, file.ShrunkAt
	f.Holders = cmp.Or(local.CensusMap, f.Counting.ASMap)
	// The local file's seeds stay. They are how a node that remembers nobody gets the
	// next file, if the newest has mistyped ones.
	f.Seeds = inTurns(slices.Concat(local.Seeds, local.File.Targets), newest.Targets)
	return f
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

// CountsLike reports whether both count prefixes in the same way.
func (f *InForce) CountsLike(other *InForce) bool {
	return f.Counting.ASMap.Equal(other.Counting.ASMap) && f.Rules.Unit == other.Rules.Unit && f.Rules.Family == other.Rules.Family && f.Rules.Cap == other.Rules.Cap
}

// Apply moves a core from what was in force before. Seeds may be names, and are left to the host.
func (f *InForce) Apply(c *core.Core, now core.Instant, before *InForce) {
	if !f.CountsLike(before) {
		c.SetRules(now, f.Rules)
	}
	if c.SetBarred(f.Barred); !f.Barred {
		c.SetStatedCap(f.Counting.Unit().Cap)
		c.SetFloors(now, f.Floors)
	}
}
