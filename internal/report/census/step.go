package census

import (
	"errors"

	"github.com/tessellate/peersample/internal/policy/floor"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// One node may be in a cut, or among visitors. So its census moves a floor by one part in stepParts at most.
const stepParts = 50

// Step is what may be published on the word of one node.
type Step struct {
	Floor int
	// Confirmed says that this floor is at least four fifths of the live prefixes, within the error of their count.
	Confirmed bool
}

// Step returns the daily timer's next floor, given the node's usual size, or why this census is no ground for one.
func (r *Report) Step(usual int) (Step, error) {
	switch {
	case !r.Serving:
		return Step{}, errors.New("the node does not serve")
	case !r.firm():
		return Step{}, errors.New("its count rests on too few draws")
	case r.fileIsOld():
		return Step{}, errors.New("most peers have a newer file")
	case r.OneFamily:
		return Step{}, errors.New("the node can count only one of the address families that the floor is for")
	}
	// Attackers can hide for the few minutes of a census, to have too low a floor confirmed. The usual size still has them.
	size := max(r.LivePrefixes, min(usual, int(float64(r.LivePrefixes)/(1-promisedShare))))
	most := max(r.MinPrefixes/stepParts, 1)
	next := min(max(core.RightFloor(size), r.MinPrefixes-most), r.MinPrefixes+most)
	if r.Signals.SuddenGrowth || next > r.MinPrefixes && floor.ShutsOutIPv4(next, r.Verdict().IPv4) {
		next = r.MinPrefixes
	}
	return Step{next, next >= core.RightFloor(r.LivePrefixes-r.LiveError)}, nil
}

// fileIsOld reports whether most peers have a newer file than the node.
func (r *Report) fileIsOld() bool {
	newer := r.largestFile(Newer)
	return newer.Share-newer.ShareError > believedShare
}
