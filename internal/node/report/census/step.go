package census

import (
	"cmp"
	"errors"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// Step is what may be published on the word of one node.
type Step struct {
	Floor int
	// Confirmed says that this floor is at least four fifths of the quietest hour's live prefixes, within the error
	// of a count, and half of the present ones.
	Confirmed bool
}

// Step returns the daily timer's next floor, given the node's usual size, or why this census is no ground for one.
// It goes by the quietest hour of the last day, so the hour at which it is called does not matter.
func (r *Report) Step(usual int) (Step, error) {
	switch {
	case !r.Serving:
		return Step{}, errors.New("the node does not serve")
	case r.Pressed:
		return Step{}, errors.New("the node reaches fewer prefixes than it requires")
	case !r.firm():
		return Step{}, errors.New("its count rests on too few draws")
	case r.fileIsOld():
		return Step{}, errors.New("most peers have a newer file")
	case r.OneFamily:
		return Step{}, errors.New("the node can count only one of the address families that the floor is for")
	case floor.Jump*float64(r.LivePrefixes) < float64(r.QuietPrefixes):
		return Step{}, errors.New("the node reaches far fewer prefixes than in any hour of the last day, so it may be cut off")
	}
	quiet := cmp.Or(r.QuietPrefixes, r.LivePrefixes+r.HiddenPrefixes)
	// Attackers can hide for an hour, to have too low a floor confirmed. The usual size still has them.
	size := max(quiet, min(usual, int(float64(quiet)/(1-promisedShare))))
	most := reach.TimerStep(r.MinPrefixes) // one node may be in a cut, or among visitors
	next := min(max(core.RightFloor(size), r.MinPrefixes-most), r.MinPrefixes+most)
	// A floor falls only on an hour's evidence. That hour may have been a cut, so it falls only as far as the usual size has.
	least := r.MinPrefixes
	if usual > 0 && r.QuietPrefixes > 0 {
		least = min(least, core.RightFloor(usual))
	}
	next = max(next, least)
	if r.Signals.SuddenGrowth || next > r.MinPrefixes && floor.ShutsOutIPv4(next, r.Verdict().IPv4) {
		next = r.MinPrefixes
	}
	// No daily swing explains twice the floor. That is a growth since the quietest hour.
	return Step{next, next >= core.RightFloor(quiet-(r.LiveError-r.HiddenPrefixes)) && 2*next >= r.LivePrefixes}, nil
}

// fileIsOld reports whether most peers have a newer file than the node.
func (r *Report) fileIsOld() bool {
	newer := r.largestFile(Newer)
	return newer.Share-newer.ShareError > believedShare
}
