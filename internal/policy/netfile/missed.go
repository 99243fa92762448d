package netfile

import (
	"errors"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// LeapedFrom returns the edition after which the chain may have missed a change of publishers, by taking an old
// draft first. There is none if the newest file is a change itself, or the local one.
func (c *Chain) LeapedFrom() (wire.Edition, bool) {
	if !c.newestKeptPublishers() {
		return wire.Edition{}, false
	}
	from := c.files[len(c.files)-2].Edition
	if c.local.After(from) {
		from = c.local
	}
	return from, c.Edition().After(from)
}

// TakeMissed returns the edition of a signed file that the chain has leaped over. That takes the place of the newest
// if it is a change of publishers after which the newest would have been refused. So the order in which the two came does not matter.
//
// Anyone can replay a change that publishers signed and then gave up. The caller must have other reason to doubt the newest file.
func (c *Chain) TakeMissed(text []byte) (wire.Edition, error) {
	f, err := c.approved(text)
	if err != nil {
		return wire.Edition{}, err
	}
	draft := c.Newest()
	if from, leaped := c.LeapedFrom(); !leaped || !f.Edition.After(from) || !draft.Edition.After(f.Edition) {
		return wire.Edition{}, errors.New("the node has not leaped over it")
	}
	other := c.Clone()
	other.files = other.files[:len(other.files)-1]
	if err := other.admit(f); err != nil {
		return wire.Edition{}, err
	}
	if other.push(f); other.admitList(draft, false) != nil {
		*c = *other
	}
	return f.Edition, nil
}
