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
	// While a node is off, its time served fades far faster than its usual size. So one that
	// has lost a few percent of that size wins it back at a newcomer's pace.
	servedHalfLife = 20 * time.Minute
	// After a rest of wordLasts, word that the network in reach will do no longer outranks warnings.
	wordLasts = 24 * time.Hour
	// Nor does it once the node has served for calmTime unwarned. Peers that warn can be away for a while.
	calmTime = 30 * time.Minute
	// muchFiner is more than a newer map of the same providers adds to a count.
	muchFiner = 1.03
)

// Usual is the size that a node has lastingly seen.
type Usual struct {
	// All is a number of live prefixes, or zero.
	All float64
	// ShrunkAt is that of the Floors under which it was seen.
	ShrunkAt uint32
	// Served is for how long it was seen.
	Served time.Duration
	// Accepted says that an operator's word still outranks warnings.
	Accepted bool
}

// Regrouping is a change of the unit in which prefixes are counted.
type Regrouping struct {
	// Before and After are what the remembered hosts weigh in each unit. Live is how many of Before answer.
	Live, Before, After float64
	// Step says that each prefix is split so little that the memory has hosts of all its parts.
	Step bool
}

// Convert returns a usual size in another unit.
//
// What is live beyond the size, as a crowd that has just come, may be all that a coarser unit merges. So that must not lower it.
// A finer unit may have many more prefixes than the few hosts that the memory holds of each. Those are learnt at a newcomer's pace.
func (u Usual) Convert(r Regrouping) Usual {
	if r.Before == 0 {
		return u
	}
	u.All = max(u.All*r.After/r.Before, min(u.All, min(r.Live, r.Before)*r.After/r.Before))
	if !r.Step && r.After > muchFiner*r.Before {
		u.Served = 0
	}
	return u
}

// Size says how many live prefixes are required: the floor, or a share of the usual
// size if that is more. That covers a floor which the network has outgrown.
//
// Attackers want to raise the usual size by visiting, so that the node refuses when they
// leave, or to wear it down by a cut. So it rises only to what has held for half of the node's
// run, or for a day. It fades over days, and not at all while the node refuses. Nothing else
// lowers it but an operator's word that the network has shrunk: no floor does, and no restart.
type Size struct {
	floors Floors
	share  float64
	usual  float64
	// shrunkAt is the latest loss that the node has heard of. A file that is lost and fetched again tells of no new one.
	shrunkAt uint32
	// undone is the highest word that a later file has taken back in this run. It is no news if it comes again.
	undone uint32
	// accepted is set from an operator's word that the network in reach will do, until the node has a usual size again
	// and its peers' warnings have ended. It has served for calm since the word, or since they last warned.
	accepted bool
	calm     time.Duration
	// means holds the mean live prefixes of each finished span, the latest first.
	means [spans]float64
	// present sums live prefixes times seconds, since the node had served for began.
	present       float64
	served, began time.Duration
	// lately is the part of served that is of this run.
	lately time.Duration
}

// NewSize returns the requirement of a node that saw a size some time ago.
func NewSize(floors Floors, share float64, saved Usual, ago time.Duration) Size {
	s := Size{floors: Floors{ShrunkAt: min(floors.ShrunkAt, saved.ShrunkAt)}, share: share, shrunkAt: saved.ShrunkAt, accepted: saved.Accepted}
	s.served = min(max(saved.Served, 0), mostCarried)
	s.began = s.served
	if saved.All > 0 && saved.All <= math.MaxInt32 {
		s.usual = saved.All
	}
	s.rest(max(ago, 0))
	// A size from before a loss is of no more use than none.
	if s.SetFloors(floors) {
		s.served, s.began = 0, 0
	}
	return s
}

// SetFloors replaces the floors. Only word of a later loss is news, and starts the usual size afresh.
func (s *Size) SetFloors(f Floors) (news bool) {
	if f.ShrunkAt < s.floors.ShrunkAt {
		s.undone = max(s.undone, s.shrunkAt)
		s.shrunkAt, s.accepted = f.ShrunkAt, false // a later file has undone a thief's
	}
	if f.ShrunkAt == s.undone {
		s.shrunkAt = max(s.shrunkAt, s.undone)
	}
	s.floors = f
	if news = f.ShrunkAt > s.shrunkAt; news {
		// To a newcomer the word may be old, and says nothing of what it now reaches.
		wasNew := s.isNew()
		s.Reset()
		s.accepted = !wasNew
	}
	return news
}

// Floor returns the floor in force.
func (s *Size) Floor() int { return s.floors.All }

// Reset forgets the usual size. The floor stays, and so does the time served: all nodes hear of a loss
// at about the same time, and if all then judged by their first minute, a short visit would halt the network.
func (s *Size) Reset() {
	s.shrunkAt = s.floors.ShrunkAt
	s.Accept()
	s.Begin(Usual{Served: s.served})
}

// Accept notes an operator's word that the network in reach will do, whatever its peers warn of.
func (s *Size) Accept() { s.accepted, s.calm = true, 0 }

// Begin starts the spans afresh from a size and its time served, as when prefixes are regrouped.
func (s *Size) Begin(u Usual) {
	s.usual, s.served = u.All, min(u.Served, mostCarried)
	s.means, s.present, s.began = [spans]float64{}, 0, s.served
}

// Usual returns the usual number of live prefixes.
func (s *Size) Usual() float64 { return s.usual }

// Required returns the fewest live prefixes that are enough.
func (s *Size) Required() float64 { return max(1, float64(s.Floor()), s.Backstop()) }

// Backstop returns what the usual size alone requires.
func (s *Size) Backstop() float64 { return s.share * math.Round(s.usual) }

// Whole returns the size that reach is stated against.
func (s *Size) Whole() float64 { return max(1, float64(s.Floor())/FloorShare, s.usual) }

// Lasting returns what to keep across a restart.
func (s *Size) Lasting() Usual { return Usual{s.usual, s.shrunkAt, s.served, s.accepted} }

// left returns the share of something that outlasts a time.
func left(elapsed, half time.Duration) float64 { return math.Exp2(-float64(elapsed) / float64(half)) }

// rest notes that the node has not run for a time.
func (s *Size) rest(elapsed time.Duration) {
	length := s.served - s.began
	s.served = time.Duration(float64(min(s.served, spanParts*longestSpan)) * left(elapsed, servedHalfLife))
	s.began, s.lately = s.served-length, min(s.lately, s.served)
	s.usual *= left(elapsed, halfLife)
	s.accepted = s.accepted && elapsed < wordLasts
}

// see notes that the node has served for a time, among so many live prefixes.
func (s *Size) see(elapsed time.Duration, live float64) {
	s.served += elapsed
	s.lately += elapsed
	s.calm += elapsed
	s.present += live * elapsed.Seconds()
	length := s.served - s.began
	if length <= 0 {
		return
	}
	mean := s.present / length.Seconds()
	if s.usual > mean {
		s.usual = max(mean, s.usual*left(elapsed, halfLife))
	}
	if length < min(max(s.served/spanParts, shortestSpan), longestSpan) {
		return
	}
	copy(s.means[1:], s.means[:])
	s.means[0], s.present, s.began = mean, 0, s.served
	s.usual = max(s.usual, slices.Min(s.means[:]))
	s.accepted = s.accepted && (s.usual == 0 || s.calm < calmTime)
}
