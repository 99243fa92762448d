package reach

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// A floor is floorShare of a network's live prefixes: attackers in a tenth of
	// them are then at most 15% of any set that meets it.
	floorShare = 2.0 / 3
	// A size counts as lasting once it has held throughout one look. A new node's
	// first begins after settleTime of serving, and each is twice as long as the
	// last, up to longestLook. A dip counts if it lasts a sixteenth of a look.
	settleTime  = 2 * time.Second
	firstLook   = 45 * time.Second
	longestLook = 48 * time.Minute
	// halfLife is how slowly a node comes to accept a smaller network.
	halfLife = 72 * time.Hour
)

// Floors are the fewest live prefixes with which a node serves: in all, and
// while only one family works. A family's floor may be zero, for none.
type Floors struct{ All, IPv4, IPv6 int }

// Usual is the size that a node has lastingly seen.
type Usual struct {
	// All is a number of live prefixes, or zero, and IPv6 is part of it.
	All, IPv6 float64
	// Floors are those under which it was seen, or zero if they are unknown.
	Floors Floors
}

// Size says how many live prefixes are required: the floor, or a share of the usual
// size if that is more. That covers a floor which the network has outgrown.
//
// Attackers want to raise the usual size by visiting, so that the node refuses when
// they leave, or to wear it down by a slow cut. So it rises only to what has held for
// half of the node's life, or most of an hour, and it fades over days.
type Size struct {
	floors Floors
	share  float64
	// only is the one family whose floor is in force, or zero.
	only  prefix.Family
	usual count
	// look is the length of the present look, of which looked has passed. Level
	// follows the live prefixes, and lowest is its least in this look.
	look, looked  time.Duration
	level, lowest count
}

// NewSize returns the requirement of a node that saw a size some time ago.
func NewSize(floors Floors, share float64, saved Usual, ago time.Duration) Size {
	s := Size{floors: saved.Floors, share: share}
	s.Reset()
	if saved.All > 0 && saved.All <= math.MaxInt32 {
		s.usual, s.look = count{all: saved.All}, longestLook
		if saved.IPv6 > 0 {
			s.usual.ipv6 = min(saved.IPv6, saved.All)
		}
	}
	s.fade(max(ago, 0))
	s.SetFloors(floors)
	return s
}

// SetFloors replaces the floors. Lowering one is how a network accepts a real loss.
func (s *Size) SetFloors(f Floors) {
	lower := func(now, before int) bool { return now > 0 && now < before }
	if lower(f.All, s.floors.All) || lower(f.IPv4, s.floors.IPv4) || lower(f.IPv6, s.floors.IPv6) {
		s.Reset()
	}
	s.floors = f
}

// Reset forgets the usual size. The floor stays.
func (s *Size) Reset() { s.usual, s.look, s.looked = count{}, firstLook, -settleTime }

// Scale converts the usual size to another unit, as when prefixes are regrouped.
func (s *Size) Scale(factor float64) {
	s.usual, s.looked = count{s.usual.all * factor, s.usual.ipv6 * factor}, -settleTime
}

// SetFamilies says in which families the host has routes, and in which peers reply.
// Attackers can bring about silence, by being a node's only seeds. So silence
// alone never leaves the node with the floor of the network's lesser family.
func (s *Size) SetFamilies(routed, replying prefix.Family) {
	switch {
	case s.floorOf(routed) > 0:
		s.only = routed
	case s.floorOf(replying) >= max(s.floors.All/2, 1):
		s.only = replying
	default:
		s.only = 0
	}
}

func (s *Size) floorOf(family prefix.Family) int {
	switch family {
	case prefix.IPv4:
		return s.floors.IPv4
	case prefix.IPv6:
		return s.floors.IPv6
	}
	return 0
}

// Floor returns the floor in force.
func (s *Size) Floor() int {
	if floor := s.floorOf(s.only); floor > 0 {
		return floor
	}
	return s.floors.All
}

// Usual returns the usual number of live prefixes in the families whose floor is in force.
func (s *Size) Usual() float64 {
	switch s.only {
	case prefix.IPv4:
		return s.usual.all - s.usual.ipv6
	case prefix.IPv6:
		return s.usual.ipv6
	}
	return s.usual.all
}

// Required returns the fewest live prefixes that are enough.
func (s *Size) Required() float64 { return max(1, float64(s.Floor()), s.share*s.Usual()) }

// Whole returns the size that reach is stated against.
func (s *Size) Whole() float64 { return max(1, float64(s.Floor())/floorShare, s.Usual()) }

// Lasting returns what to keep across a restart.
func (s *Size) Lasting() Usual { return Usual{s.usual.all, s.usual.ipv6, s.floors} }

func (s *Size) fade(elapsed time.Duration) {
	left := math.Exp2(-float64(elapsed) / float64(halfLife))
	s.usual = count{s.usual.all * left, s.usual.ipv6 * left}
}

// see notes that so many prefixes were live for a time.
func (s *Size) see(elapsed time.Duration, live count) {
	if s.looked <= 0 {
		s.level, s.lowest = live, live
	}
	weight := min(1, 16*float64(elapsed)/float64(s.look))
	s.level = count{s.level.all + weight*(live.all-s.level.all), s.level.ipv6 + weight*(live.ipv6-s.level.ipv6)}
	s.lowest = count{min(s.lowest.all, s.level.all), min(s.lowest.ipv6, s.level.ipv6)}
	if s.looked += elapsed; s.looked >= s.look {
		s.usual = count{max(s.usual.all, s.lowest.all), max(s.usual.ipv6, s.lowest.ipv6)}
		s.look, s.looked = min(2*s.look, longestLook), 0
	}
}
