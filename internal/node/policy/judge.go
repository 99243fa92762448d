package policy

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Judge returns the likely mistakes in putting f in place of the file in force, by what it will do: now, and on its date.
// It does not matter whether a person gave a value or a command derived it. Local and the Sight are of the publisher's node.
func Judge(local *Local, inForce, f *netfile.File, s Sight) error {
	bar := doubtBar(local, inForce, f, s)
	inForce, f = inForce.At(s.Now), f.At(s.Now)
	unit := DoubtUnit(f, inForce, s)
	if unit == nil {
		unit = bar
	}
	return errors.Join(unit, doubtSeeds(f, inForce, s), doubtUnheard(f, inForce, s), doubtBase(f, s), Doubts(f, s))
}

// doubtBar asks the nodes' own decision whether the file stops one that has done all that it was asked to:
// the publisher's, or one that has installed an announcement which the file alters.
func doubtBar(local *Local, inForce, f *netfile.File, s Sight) error {
	if after := Decide(local, f, s.Now); after.Barred && !Decide(local, inForce, s.Now).Barred {
		return fmt.Errorf("it counts %v, so it stops this node, and every other whose local file is like it: give the settings that nodes count by", f.At(s.Now).Unit())
	}
	was, is := inForce.At(s.Now), f.At(s.Now)
	if was.Announces() && is.Announces() && is.Turned().Unit().Differences(was.Turned().WholeUnit(), was.Turned().Unit()) != nil {
		return errors.New("it announces another change than volunteers have installed, so on the date it stops them: call that one off with next-date=, and then allow them time for this one")
	}
	return nil
}

// doubtSeeds finds an announced family in which nodes would have no first contact. They know nobody there before the date.
func doubtSeeds(f, inForce *netfile.File, s Sight) error {
	if f.Turned().Counted == inForce.Turned().Counted && slices.Equal(f.Seeds, inForce.Seeds) {
		return nil
	}
	for _, family := range []prefix.Family{prefix.IPv4, prefix.IPv6} {
		counts := func(f *netfile.File) bool { return f.Counted == 0 || f.Counted == family }
		if counts(f.Turned()) && !counts(f) && !slices.ContainsFunc(f.Targets, func(seed names.Target) bool { return s.mayHave(seed, family) }) {
			return fmt.Errorf("none of its seeds has an %v address, so on the date nodes would find nobody there: add one to seeds", family)
		}
	}
	return nil
}

// mayHave believes a name that the node has not looked up.
func (s *Sight) mayHave(seed names.Target, family prefix.Family) bool {
	if seed.Name == "" {
		return seed.Host.Family() == family
	}
	return s.Seeds[seed.Text] == 0 || s.Seeds[seed.Text]&family != 0
}

// doubtUnheard finds a file that would take back a floor of which the node may not have heard. An announcement is one setting with the floor.
func doubtUnheard(f, inForce *netfile.File, s Sight) error {
	givesFloor := f.Floor() != inForce.Floor() || f.Confirmed != inForce.Confirmed || f.ShrunkAt != inForce.ShrunkAt
	if f.Announcement == inForce.Announcement || givesFloor || !s.Refusing && !s.Pressed || s.Final {
		return nil
	}
	return errors.New("a change of the announcement publishes the floor again, and this node reaches too few prefixes to know that its floor is the latest: use a node that serves, or give min-prefixes too")
}

// doubtBase finds a file that would put the publishers' signatures on a timer's which other nodes rightly refuse, as after a wrong clock here.
func doubtBase(f *netfile.File, s Sight) error {
	const cure = "run `peersample network set min-prefixes=N` at another node, which replaces that file here too"
	switch {
	case f.UnitSince.Time().After(s.Now.Add(clocksDiffer)):
		return fmt.Errorf("it is made from a file that has made the change of %s before that date: %s", f.UnitSince, cure)
	case s.Alone:
		return errors.New("it is made from a timer's file that most peers refuse: " + cure)
	}
	return nil
}
