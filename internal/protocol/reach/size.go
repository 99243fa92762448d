package reach

import (
	"math"
	"slices"
	"time"
)

const (
	// A size counts as lasting once it has held through the latest spans. Together they
	// are half of the time that the node has served, and from 50 s to a day.
	spans        = 9
	shortestSpan = 5500 * time.Millisecond
	longestSpan  = 24 * time.Hour / spans
	// firstSize is when a newcomer has its usual size.
	firstSize = spans * shortestSpan
	// Each span is one part in spanParts of the time served at its end, so the earlier ones are shorter.
	spanParts = 14
	// Spans are lost with a restart or a reset. Only so much of the time served counts
	// after that, or a node that restarts daily would never see a size last.
	mostCarried = 48 * time.Minute
	// halfLife is how slowly a node comes to accept a smaller network.
	halfLife = 72 * time.Hour
	// While a node is off, its time served fades. So it learns at a newcomer's pace of a growth that it has missed.
	servedHalfLife = 20 * time.Minute
	// After a rest of wordLasts, word that the network in reach will do no longer outranks warnings.
	wordLasts = 24 * time.Hour
	// Nor does it once the node has served for calmTime unwarned. Peers that warn can be away for a while.
	calmTime = 30 * time.Minute
	// A span with sameSize of an earlier size has seen that size again. The rest is the noise of a count.
	sameSize = 0.95
	// MostSizes bounds those that a node keeps. Each is about a twentieth or more under the one before.
	MostSizes = 32
)

// Seen is a number of live prefixes that has lasted, and when the node last counted as many.
type Seen struct {
	Prefixes float64
	Moment
}

// Usual is what a Size keeps across a restart.
type Usual struct {
	// Sizes has the largest first. Each of the others was seen later than the one before.
	Sizes []Seen
	// Served is for how long the node has watched.
	Served time.Duration
	// Accepted says that an operator's word still outranks warnings.
	Accepted     bool
	Confirmation Confirmation
	DayLong      DayLong
	// Shrunk is when the publishers last accepted what their censuses count, in Unix seconds.
	Shrunk int64
}

// Reset is an operator's word that the network in reach will do, whatever its peers warn of. It forgets every size.
func (u *Usual) Reset() { u.Sizes, u.DayLong, u.Accepted = nil, DayLong{}, true }

// Largest returns the usual size of a node whose floor is not confirmed.
func (u Usual) Largest() float64 {
	if len(u.Sizes) == 0 {
		return 0
	}
	return u.Sizes[0].Prefixes
}

// Size says how many live prefixes are required. For two days after the publishers have confirmed the
// floor, only that and the [DayLong] size count. Otherwise a share of the usual size is required too, since the network
// may have outgrown its floor. The usual size is the largest that the node has seen since the confirmation.
//
// Attackers want to raise it by visiting, so that the node refuses when they leave, or to wear
// it down by a cut. So a size must have held for half of the node's run, or for a day.
// It fades over days, and only while the node serves and is not pressed: it can't know for how long it was off.
type Size struct {
	floors       Floors
	confirmation Confirmation
	wall         time.Time
	share        float64
	// These are as in Usual.
	sizes   []Seen
	shrunk  int64
	dayLong DayLong
	// accepted is set from an operator's word that the network in reach will do, until the node has a usual size again
	// and its peers' warnings have ended. It has served for calm since the word, or since they last warned.
	accepted bool
	calm     time.Duration
	// means holds the mean live prefixes of each finished span, the latest first.
	means [spans]float64
	// present sums live prefixes times seconds, since the node had served for began. That was beganAgo, halts included.
	present                 float64
	served, began, beganAgo time.Duration
	// lately is the part of served that is of this run.
	lately time.Duration
}

// NewSize returns the requirement of a node that saved its sizes some time ago. That time
// is the wall clock's guess, so it lowers no size and ages nothing.
func NewSize(floors Floors, share float64, saved Usual, ago time.Duration) Size {
	s := Size{share: share, accepted: saved.Accepted, confirmation: saved.Confirmation, dayLong: saved.DayLong, shrunk: saved.Shrunk}
	s.served = min(max(saved.Served, 0), mostCarried)
	s.began = s.served
	for _, seen := range saved.Sizes {
		if seen.Prefixes > 0 && seen.Prefixes <= math.MaxInt32 {
			s.add(seen)
		}
	}
	s.rest(max(ago, 0))
	s.dayLong.miss(max(ago, 0))
	s.SetFloors(floors)
	return s
}

// Reset does as [Usual.Reset]. The time served stays, or a short visit just afterwards would become the usual size.
func (s *Size) Reset() {
	s.sizes, s.dayLong, s.accepted, s.calm = nil, DayLong{}, true, 0
	s.served = min(s.served, mostCarried)
	s.means, s.present, s.began, s.beganAgo = [spans]float64{}, 0, s.served, 0
}

// Usual returns the usual number of live prefixes, or zero. The publishers knew better than
// any size from before their confirmation, which is how that ends a halt for good.
func (s *Size) Usual() float64 {
	for _, seen := range s.sizes {
		if !s.beforeConfirmation(seen.Moment) {
			return seen.Prefixes
		}
	}
	return 0
}

// Largest returns the largest size that the node has kept, whatever was confirmed since, or zero.
func (s *Size) Largest() float64 { return Usual{Sizes: s.sizes}.Largest() }

// counted returns the size of which a share is required, or zero if the floor counts alone.
func (s *Size) counted() float64 {
	size := s.dayLong.counted(s.floors)
	if s.Fresh() {
		return size
	}
	return max(size, s.Usual())
}

// Required returns the fewest live prefixes that are enough for the usual draws.
func (s *Size) Required() float64 { return max(1, float64(s.Floor()), s.Backstop()) }

// Backstop returns what the usual size alone requires.
func (s *Size) Backstop() float64 { return s.share * math.Round(s.counted()) }

// insisted returns what an operator requires who has asked for more of the usual size than a floor does. No draws lower that.
func (s *Size) insisted() float64 {
	if s.share > FloorShare {
		return s.Backstop()
	}
	return 0
}

// known returns the size against which a node may go under its requirement. That uses up all room for a floor that has
// been outgrown, so the node's largest size counts even beside a confirmation. To inflate that only holds it to the floor.
// But the floor of a loss that the publishers have accepted was counted afresh, so no size from before that counts.
func (s *Size) known() float64 {
	whole := s.Required() / FloorShare
	for _, seen := range s.sizes {
		if !s.beforeConfirmation(seen.Moment) || seen.at(s.wall).Unix() >= s.shrunk {
			return max(whole, seen.Prefixes)
		}
	}
	return whole
}

// Whole returns the size that reach is stated against.
func (s *Size) Whole() float64 { return max(1, float64(s.Floor())/FloorShare, s.counted()) }

// Lasting returns what to keep across a restart.
func (s *Size) Lasting() Usual {
	u := Usual{slices.Clone(s.sizes), s.served, s.accepted, s.confirmation, s.dayLong, s.shrunk}
	u.Confirmation.Taken = u.Confirmation.Taken.dated(s.wall)
	for i, seen := range u.Sizes {
		u.Sizes[i].Moment = seen.dated(s.wall)
	}
	return u
}

// left returns the share of something that outlasts a time.
func left(elapsed, half time.Duration) float64 { return math.Exp2(-float64(elapsed) / float64(half)) }

// pass notes that time has gone by, whether the node served, refused or was paused.
func (s *Size) pass(elapsed time.Duration) {
	// Earlier releases could save an age of centuries, which must not wrap a sum around.
	older := func(age *time.Duration) { *age += min(elapsed, math.MaxInt64-*age) }
	older(&s.confirmation.Taken.Ago)
	older(&s.beganAgo)
	for i := range s.sizes {
		older(&s.sizes[i].Ago)
	}
	s.dayLong.miss(elapsed)
	s.wall = s.wall.Add(elapsed)
}

// rest notes that the node has not run for a time.
func (s *Size) rest(elapsed time.Duration) {
	length := s.served - s.began
	s.served = time.Duration(float64(min(s.served, spanParts*longestSpan)) * left(elapsed, servedHalfLife))
	s.began, s.lately = s.served-length, min(s.lately, s.served)
	s.accepted = s.accepted && elapsed < wordLasts
}

// fade lowers each size that is over least, and no further than to that.
func (s *Size) fade(elapsed time.Duration, least float64) {
	for i := range s.sizes {
		if size := &s.sizes[i].Prefixes; *size > least {
			*size = max(least, *size*left(elapsed, halfLife))
		}
	}
}

// see notes that the node has served for a time, among so many live prefixes.
func (s *Size) see(elapsed time.Duration, live float64) {
	s.dayLong.see(elapsed, live, s.floors)
	s.served += elapsed
	s.lately += elapsed
	s.calm += elapsed
	s.present += live * elapsed.Seconds()
	length := s.served - s.began
	if length <= 0 {
		return
	}
	mean := s.present / length.Seconds()
	s.fade(elapsed, mean)
	if length < min(max(s.served/spanParts, shortestSpan), longestSpan) {
		return
	}
	copy(s.means[1:], s.means[:])
	s.means[0] = mean
	s.noteSpan()
	s.present, s.began, s.beganAgo = 0, s.served, 0
	s.accepted = s.accepted && (len(s.sizes) == 0 || s.calm < calmTime)
}

// noteSpan enters the span that has just ended. It is dated by its start, since a halt and its cure may lie inside it.
func (s *Size) noteSpan() {
	lasting := slices.Min(s.means[:])
	if again := slices.IndexFunc(s.sizes, func(seen Seen) bool { return sameSize*seen.Prefixes <= s.means[0] }); again >= 0 {
		lasting, s.sizes = max(lasting, s.sizes[again].Prefixes), s.sizes[:again]
	} else if len(s.sizes) > 0 {
		lasting = s.means[0] // more than this has lasted already
	}
	if lasting > 0 {
		s.add(Seen{lasting, Moment{Ago: s.beganAgo}})
	}
}

// add makes room by taking the second size for a sight of the first, which can only raise what is required.
func (s *Size) add(latest Seen) {
	if len(s.sizes) == MostSizes {
		s.sizes[0].Moment = s.sizes[1].Moment
		s.sizes = slices.Delete(s.sizes, 1, 2)
	}
	s.sizes = append(s.sizes, latest)
}
