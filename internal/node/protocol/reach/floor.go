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
	// Confirmed is when the network's publishers last found their floor right, or zero.
	Confirmed time.Time
	// Serial is that of their file, and ShrunkAt that of the last one in which a person accepted a smaller network.
	Serial, ShrunkAt int64
}

// FreshFor is how old a confirmation may be before the timer is taken to have failed. It lets that be a day late.
const FreshFor = 48 * time.Hour

// stepParts says how far the daily timer may move a floor or lower a size: by one part in so many.
const stepParts = 50

// TimerStep returns how far the daily timer may move a floor.
func TimerStep(floor int) int { return max(floor/stepParts, 1) }

// SetWallClock gives the date as of the last step. It runs on by itself between calls.
func (s *Size) SetWallClock(now time.Time) { s.wall = now }

// WallClock returns the date as of the last step.
func (s *Size) WallClock() time.Time { return s.wall }

// Floor returns the floor in force.
func (s *Size) Floor() int { return s.floors.All }

// Lapsed reports whether the floor was confirmed, but not lately.
func (s *Size) Lapsed() bool {
	return !s.floors.Confirmed.IsZero() && s.wall.Sub(s.floors.Confirmed) >= FreshFor
}
