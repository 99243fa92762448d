package reach

import (
	"math"
	"time"
)

// FloorShare is the part of a network's live prefixes that its floor should be.
//
// Attackers in a tenth of the network then hold at most an eighth of any set of
// prefixes that meets the floor. That is their mean share. The 2.5 points left under
// 15% are for luck, which gives the worst of 50,000 nodes 2.3 more over 5 minutes.
const FloorShare = 4.0 / 5

// RightFloor returns the floor for a network of so many live prefixes, rounded up.
func RightFloor(live int) int { return int(math.Ceil(FloorShare * float64(live))) }

// Floors are what a network says of its size.
type Floors struct {
	// All is the fewest live prefixes with which the usual draws are fair. It counts both address families, whichever
	// of them work: attackers can put all their prefixes in one, so a lower floor for that would not be fair.
	All int
	// Confirmed is when the network's publishers found that floor right, or zero.
	Confirmed time.Time
	// Word is what they confirmed.
	Word Word
}

// FreshFor is how long a confirmed floor counts alone. It lets a daily timer be a day late.
const FreshFor = 48 * time.Hour

// Confirmation is the latest one that a node has taken.
type Confirmation struct {
	Date time.Time
	// Taken is when the node took it. A clock that is behind can't prolong the time since then.
	Taken Moment
}

// SetFloors replaces the floors. It changes nothing that the node has seen, so the next file undoes all that this one does.
func (s *Size) SetFloors(f Floors) {
	if !f.Confirmed.IsZero() && (f.Word.ShrunkAt != s.dayLong.Under.ShrunkAt || f.Confirmed.Unix() < s.shrunk) {
		s.shrunk = f.Confirmed.Unix()
	}
	s.floors = f
	s.dayLong.follow(f, s.confirmation.Date)
	if !f.Confirmed.IsZero() && !f.Confirmed.Equal(s.confirmation.Date) {
		s.confirmation = Confirmation{Date: f.Confirmed}
	}
}

// SetWallClock gives the date as of the last step. It runs on by itself between calls.
func (s *Size) SetWallClock(now time.Time) { s.wall = now }

// WallClock returns the date as of the last step.
func (s *Size) WallClock() time.Time { return s.wall }

// Floor returns the floor in force.
func (s *Size) Floor() int { return s.floors.All }

// Fresh reports whether the floor was confirmed so lately that it counts alone.
func (s *Size) Fresh() bool { return s.age() < FreshFor }

// Lapsed reports whether the floor was confirmed, but too long ago to count alone.
func (s *Size) Lapsed() bool { return !s.floors.Confirmed.IsZero() && !s.Fresh() }

// age returns how long ago the floor was confirmed, which is for ever if it was not.
func (s *Size) age() time.Duration {
	if s.floors.Confirmed.IsZero() {
		return math.MaxInt64
	}
	return max(s.wall.Sub(s.confirmation.Taken.at(s.wall)), s.wall.Sub(s.floors.Confirmed))
}

// beforeConfirmation reports whether the floor was confirmed after a moment. No clock can make that so of one since the node took the file.
func (s *Size) beforeConfirmation(m Moment) bool {
	return !s.floors.Confirmed.IsZero() && m.Ago >= s.confirmation.Taken.Ago && m.at(s.wall).Before(s.floors.Confirmed)
}
