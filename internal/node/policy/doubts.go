package policy

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// Sight is what the publisher's own node knows, by which a likely mistake is told.
type Sight struct {
	// Floor, Confirmed and ShrunkAt are those of the file in force.
	Floor     int
	Confirmed netfile.Date
	ShrunkAt  int64
	// Now is by the node's wall clock.
	Now time.Time
	// Live are the prefixes that answer.
	// Stale is how many of them may have gone in the last half minute.
	Live, Stale int
	// Quiet is how many were live in the quietest hour of the last day, or zero.
	Quiet int
	// ByFamily is empty while the node has made no draws.
	ByFamily ByFamily
	// OneFamily says that the node can't count one of the address families.
	OneFamily bool
	// UnderUsual says that the usual size makes the node refuse, whatever its floor.
	UnderUsual bool
	// Refusing says that the node does not serve, CatchingUp that it is still counting, and Pressed that it serves under its floor.
	Refusing, CatchingUp, Pressed bool
	// Seeds has the families of each seed's name, as far as the node has looked that up.
	Seeds map[string]prefix.Family
	// Alone says that the file is made from a timer's, which most peers have lastingly lacked.
	Alone bool
	// Final says that the file is a complete change of keys that has been overtaken. Nobody can make it again with a later date.
	Final bool
	// Unit is what the node counts.
	Unit netfile.Unit
}

// OwnDoubts returns the likely mistakes that show without a node.
func OwnDoubts(f *netfile.File) error {
	return errors.Join(doubtMapName(f), f.CheckLeap(), DoubtLeast(min(f.Floor(), f.Turned().Floor())))
}

// DoubtLeast finds fault with a floor that promises to serve a network in which no node can.
func DoubtLeast(minPrefixes int) error {
	if minPrefixes < core.MinPeers {
		return fmt.Errorf("a floor of %d acts as %d, since no node serves with fewer prefixes: %s", minPrefixes, core.MinPeers, Needs(minPrefixes))
	}
	return nil
}

// Needs says what a floor asks of a network, as a clause in lower case.
func Needs(minPrefixes int) string {
	return fmt.Sprintf("the network needs at least %d nodes in different prefixes, since a node counts neither itself nor those set to not serving", max(minPrefixes, core.MinPeers)+1)
}

// Doubts returns the likely mistakes in a file's floor, as a node sees them.
func Doubts(f *netfile.File, s Sight) error {
	return errors.Join(OwnDoubts(f), cmp.Or(doubtFloor(f, s), doubtIPv4(f, s)), doubtLoss(f, s), doubtDate(f, s))
}

// doubtLoss looks at a file that accepts a smaller network, or should.
func doubtLoss(f *netfile.File, s Sight) error {
	lowers, accepts := f.Floor() < s.Floor, f.ShrunkAt > s.ShrunkAt
	switch {
	case f.ShrunkAt < s.ShrunkAt && f.Serial >= s.ShrunkAt: // a change of keys can start the serials afresh
		return fmt.Errorf("it lacks shrunk-at = %d of the file in force, so the sizes from before that loss would count again, and could halt the network", s.ShrunkAt)
	case s.OneFamily && (lowers || accepts):
		return errors.New("it accepts a smaller network, and this node can count only one address family: publish it where both IPv4 and IPv6 work, unless the network has only one")
	case s.UnderUsual && lowers && !accepts:
		return errors.New("nodes would go on refusing for their usual size, since it does not raise shrunk-at: if the network has shrunk for good, see peersample network update --help")
	}
	return nil
}

// clocksDiffer is how far a signer's clock may be ahead of the node's.
const clocksDiffer = time.Hour

// doubtDate looks at the confirmation. That lowers the sizes which make up for a floor that is too low, and an accepted loss sets them aside.
func doubtDate(f *netfile.File, s Sight) error {
	latest, date := s.Now.Add(clocksDiffer), f.Confirmed.Time()
	isNews, live := f.Confirmed != s.Confirmed, min(s.Live-s.Stale, cmp.Or(s.Quiet, s.Live))
	if 2*f.Floor() < s.Live-s.Stale { // no daily swing explains that
		live = s.Live - s.Stale
	}
	alone := f.ShrunkAt > s.ShrunkAt || !date.IsZero() && s.Now.Sub(date) < reach.FreshFor && (isNews || f.Floor() < s.Floor)
	switch v := floor.Judge(f.Floor(), live); {
	case isNews && date.After(latest):
		return fmt.Errorf("it is confirmed at %s, which by this node's clock is in the future", f.Confirmed)
	case s.takesBack(f.Confirmed, s.Confirmed):
		return fmt.Errorf("it takes back the confirmation of %s, so the sizes that this has lowered would rise again", s.Confirmed)
	case alone && v.TooLow:
		return errors.New("nodes would come to go by its floor alone, and as this node sees it, " + v.Finding())
	case alone && (s.CatchingUp || s.Refusing && f.Floor() == s.Floor && s.Live < s.Floor):
		return fmt.Errorf("nodes would come to go by its floor alone, and this node can't tell if that is too low, having counted only %d prefixes so far: publish it at a node that serves", s.Live)
	}
	return nil
}

// takesBack reports whether a date is earlier than the one in force, unless that is in the future.
// A final file loses only the dates of a timer that it replaces: [netfile.Chain.DoubtList] tells of any others.
func (s *Sight) takesBack(date, inForce netfile.Date) bool {
	return !s.Final && date.Time().Before(inForce.Time()) && inForce.Time().Before(s.Now.Add(clocksDiffer))
}

// doubtFloor has nothing against the floor in force, nor against a step towards the right one that
// lets nodes serve.
func doubtFloor(f *netfile.File, s Sight) error {
	next := f.Floor()
	switch v := floor.Judge(next, s.Live); {
	case next == s.Floor:
	case v.Floor > v.Live:
		return fmt.Errorf("it would halt the network, as this node sees it: %s; %s", v.Finding(), Needs(next))
	case v.Action == floor.Lower && next > s.Floor:
		return errors.New("as this node sees it, " + v.Finding())
	case 2*next < s.Live-s.Stale && next < s.Floor:
		return fmt.Errorf("its floor of %d is under half of the %d live prefixes that this node sees, so a node that is cut off would serve unfair samples", next, s.Live)
	}
	return nil
}
