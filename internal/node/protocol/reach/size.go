package reach

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// An operator's word outranks the sizes that peers state until the node has been off for wordLasts, or until
	// for calmTime it has had calmShare of what they state. Peers that state more can be away for a while.
	wordLasts = 24 * time.Hour
	calmTime  = 30 * time.Minute
	calmShare = 0.9
	// A count is clearly over or under a size if it is so by clearErrors standard errors. The truth is hardly waryErrors over it.
	clearErrors, waryErrors = 3.5, 2
	// A count is as sure as another if it has up to asSure times its error.
	asSure = 1.25
)

// Size says how many live prefixes are required: the floor, or a share of the network's size if that is more,
// since the network may have outgrown its floor.
//
// The size is the largest that the node has seen hold, its usual size, or the one that its peers state: see stated.go.
// A crowd that leaves looks just like a cut after a growth, so time does not lower it. Only the publishers' word does
// (see seen.go), or the operator's. Attackers in a tenth can raise it by coming for a while, but no further than their tenth.
type Size struct {
	floors Floors
	wall   time.Time
	share  float64
	kept   Usual
	// usual is what the kept sizes count for under the floors. It is the low end of a range: see held.go.
	usual float64
	// stated is the size that the node believes of its peers, or zero. Afresh is set from when what they have said is void until the next step.
	stated float64
	afresh bool
	// calm is for how long peers have agreed with an operator's word.
	calm time.Duration
	// counts show what size has held.
	counts readings
	// blind says that no count is to be kept.
	blind bool
	// surest is the least standard error that those of the usual size have had, as a part of it.
	surest float64
}

// NewSize returns the requirement of a node that saved its sizes some time ago.
func NewSize(floors Floors, share float64, saved Usual, ago time.Duration) Size {
	saved.Sizes = slices.DeleteFunc(slices.Clone(saved.Sizes), func(s Seen) bool { return !(s.Prefixes > 0 && s.Prefixes <= math.MaxInt32) })
	if !(saved.Unsure > 0 && saved.Unsure < 1) {
		saved.Unsure = 0
	}
	s := Size{floors: floors, share: share, kept: saved, usual: saved.under(floors.word())}
	s.rest(ago)
	return s
}

// SetFloors replaces the floors. The next file undoes all that this one does.
func (s *Size) SetFloors(f Floors) {
	s.kept.adopt(f.word())
	s.kept.carryOver(s.floors.word(), f.word(), s.wall.Unix())
	if f.ShrunkAt != s.floors.ShrunkAt {
		s.countAfresh()
	}
	s.floors, s.usual = f, s.kept.under(f.word())
}

// SetUnit says how the node counts prefixes. It forgets the sizes that were counted in another way.
func (s *Size) SetUnit(unit uint32) {
	if s.kept.Unit != 0 && s.kept.Unit != unit {
		s.kept.Sizes, s.usual = nil, 0
		s.countAfresh()
	}
	s.kept.Unit = unit
}

// SetCap gives the cap on an AS, or zero if the node's own settings state none. It forgets the sizes that were counted under a higher one.
func (s *Size) SetCap(limit float64) {
	if limit != 0 && limit < s.kept.Cap {
		s.kept.Sizes, s.usual = nil, 0
		s.countAfresh()
	}
	s.kept.Cap = cmp.Or(limit, s.kept.Cap)
}

// SetBlind sets whether the node's counts are of something else than its sizes are.
func (s *Size) SetBlind(blind bool) {
	if blind != s.blind {
		s.blind = blind
		s.countAfresh()
	}
}

// Reset does as [Usual.Reset].
func (s *Size) Reset() {
	s.kept.Reset()
	s.usual, s.calm = 0, 0
	s.countAfresh()
}

func (s *Size) countAfresh() {
	s.counts, s.surest, s.stated, s.afresh = readings{}, 0, 0, true
}

// Usual returns the largest size that the node has itself seen hold, as the publishers have since lowered it, or zero.
func (s *Size) Usual() float64 { return s.usual * (1 + s.kept.Unsure) }

// off returns the standard error of that. The range of an earlier run tells it too, but for the luck that has narrowed that.
func (s *Size) off() float64 { return max(s.usual*s.kept.Unsure/sureErrors, s.usual*s.surest) }

// Largest is as [Usual.Largest].
func (s *Size) Largest() float64 { return s.kept.Largest() }

// ShrunkAt is that of the floors in force.
func (s *Size) ShrunkAt() int64 { return s.floors.ShrunkAt }

// Stated returns the size that the node believes of its peers, or zero.
func (s *Size) Stated() float64 {
	if s.kept.Accepted {
		return 0
	}
	return s.stated
}

// against returns the usual size, unless its counts are too few to show that it is over another. It is then no more than that.
func (s *Size) against(other float64) (size float64, clear bool) {
	if s.Usual()-clearErrors*s.off() <= other {
		return math.Round(min(s.Usual(), other)), false
	}
	return math.Round(s.Usual()), true
}

// Own returns the size that the node states. A floor is for a size too, and the luck of a young node must not raise its peers' above that.
func (s *Size) Own() float64 {
	size, _ := s.against(float64(s.Floor()) / FloorShare)
	return size
}

// counted returns the size of which a share is required. A node that knows of more than its floor and its peers do allows for its error.
func (s *Size) counted() float64 {
	size, clear := s.against(max(float64(s.Floor())/FloorShare, s.Stated()))
	if clear {
		return math.Round(s.Usual() + waryErrors*s.off())
	}
	return max(size, s.Stated())
}

// Required returns the fewest live prefixes that are enough for the usual draws.
func (s *Size) Required() float64 { return max(1, float64(s.Floor()), s.Backstop()) }

// Backstop returns what the size alone requires.
func (s *Size) Backstop() float64 { return s.share * s.counted() }

// ownRequired is Required without the word of any peer.
func (s *Size) ownRequired() float64 {
	return max(1, float64(s.Floor()), s.share*s.Own())
}

// insisted returns what an operator requires who has asked for more of the size than a floor does. No draws lower that.
func (s *Size) insisted() float64 {
	if s.share > FloorShare {
		return s.Backstop()
	}
	return 0
}

// known returns the size against which a node may go under its requirement. That uses up all room for a floor that has been
// outgrown, so the whole size counts even if less of it is required.
func (s *Size) known() float64 { return max(s.Required()/FloorShare, s.counted()) }

// Whole returns the size that reach is stated against.
func (s *Size) Whole() float64 { return max(1, float64(s.Floor())/FloorShare, s.counted()) }

// Lasting returns what to keep across a restart.
func (s *Size) Lasting() Usual {
	u := s.kept
	u.Sizes = slices.Clone(u.Sizes)
	return u
}

// pass notes that time has gone by, whether the node served, refused or was paused.
func (s *Size) pass(elapsed time.Duration) { s.wall = s.wall.Add(elapsed) }

// rest notes that the node has not run for a time.
func (s *Size) rest(elapsed time.Duration) { s.kept.Accepted = s.kept.Accepted && elapsed < wordLasts }

// see notes that the node has served for a time, among so many live prefixes.
func (s *Size) see(elapsed time.Duration, live reading) {
	length := s.counts.add(elapsed, live, s.floors.word())
	if length == 0 || s.blind {
		return
	}
	if mean, off := s.counts.held(s.floors.word()); mean > 2*sureErrors*off {
		size, low := s.Usual(), mean-sureErrors*off
		// A surer count replaces the last, unless it is of a smaller network. That says nothing of how large it has been.
		switch {
		case low > size:
			size, s.surest = mean, off/mean
		case off <= asSure*s.off() && mean >= size-clearErrors*s.off():
			size, s.surest = mean, min(off/mean, s.off()/s.usual)
		}
		s.kept.add(Seen{low, s.floors.word()}, s.wall.Unix())
		s.usual = s.kept.under(s.floors.word())
		s.kept.Unsure = max(size/s.usual-1, 0)
	}
	if s.calm += length; s.Usual() <= calmShare*s.stated {
		s.calm = 0
	}
	s.kept.Accepted = s.kept.Accepted && s.calm < calmTime
}
