package reach

import (
	"cmp"
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

const (
	// A size counts as lasting once it has held through the latest spans. Together they
	// are half of the time that the node has served, and from 50 s to 48 minutes.
	spans        = 9
	shortestSpan = 5500 * time.Millisecond
	longestSpan  = 320 * time.Second
	// halfLife is how slowly a node comes to accept a smaller network.
	halfLife = 72 * time.Hour
)

// Usual is the size that a node has lastingly seen.
type Usual struct {
	// All is a number of live prefixes, or zero, and IPv6 is part of it.
	All, IPv6 float64
	// Floors are those under which it was seen, or zero if they are unknown.
	Floors Floors
	// Served is for how long it was seen.
	Served time.Duration
}

// Size says how many live prefixes are required: the floor, or a share of the usual
// size if that is more. That covers a floor which the network has outgrown.
//
// Attackers want to raise the usual size by visiting, so that the node refuses when
// they leave, or to wear it down by a slow cut. So it rises only to what has held for
// half of the node's run, or most of an hour, and it fades over days.
type Size struct {
	floors Floors
	share  float64
	// working holds the families in which the node can reach peers.
	working prefix.Family
	usual   count
	// means holds the mean live prefixes of each finished span, the latest first.
	means [spans]count
	// present sums live prefixes times seconds, since the node had served for began.
	present       count
	served, began time.Duration
}

// NewSize returns the requirement of a node that saw a size some time ago.
func NewSize(floors Floors, share float64, saved Usual, ago time.Duration) Size {
	// A size that was saved without its floors is kept.
	s := Size{floors: cmp.Or(saved.Floors, floors), share: share}
	s.served = max(saved.Served, 0)
	s.began = s.served
	if saved.All > 0 && saved.All <= math.MaxInt32 {
		s.usual.all = saved.All
		if saved.IPv6 > 0 {
			s.usual.ipv6 = min(saved.IPv6, saved.All)
		}
	}
	s.fade(max(ago, 0))
	s.SetFloors(floors)
	return s
}

// SetFloors replaces the floors. New floors are the network's latest word on its size, so any
// change starts the usual size afresh. A higher floor does too: a node that has missed
// a file may go from a very old floor straight to the one that accepts a loss.
//
// The time served is kept. All nodes get a new file at about the same time, and if all then
// judged by their first minute, a short visit would halt the network.
func (s *Size) SetFloors(f Floors) {
	if f != s.floors {
		s.Reset()
	}
	s.floors = f
}

// SetFamilies says in which families the host has routes, and in which of them peers reply.
func (s *Size) SetFamilies(routed, replying prefix.Family) {
	s.working = cmp.Or(replying, routed)
}

// Floor returns the floor in force.
func (s *Size) Floor() int { return cmp.Or(s.floors.Of(s.working), s.floors.All) }

// Reset forgets the usual size. The floor stays, and so does the time served.
func (s *Size) Reset() { s.Scale(0) }

// Scale converts the usual size to another unit, as when prefixes are regrouped.
func (s *Size) Scale(factor float64) {
	s.usual = s.usual.times(factor)
	s.means, s.present, s.began = [spans]count{}, count{}, s.served
}

// Usual returns the usual number of live prefixes in the families whose floor is in force.
func (s *Size) Usual() float64 {
	switch {
	case s.floors.Of(s.working) == 0:
		return s.usual.all
	case s.working == prefix.IPv4:
		return s.usual.all - s.usual.ipv6
	}
	return s.usual.ipv6
}

// Required returns the fewest live prefixes that are enough.
func (s *Size) Required() float64 { return max(1, float64(s.Floor()), s.share*s.Usual()) }

// Whole returns the size that reach is stated against.
func (s *Size) Whole() float64 { return max(1, float64(s.Floor())/FloorShare, s.Usual()) }

// Lasting returns what to keep across a restart.
func (s *Size) Lasting() Usual { return Usual{s.usual.all, s.usual.ipv6, s.floors, s.served} }

func (s *Size) fade(elapsed time.Duration) {
	left := math.Exp2(-float64(elapsed) / float64(halfLife))
	s.usual = s.usual.times(left)
}

// see notes that so many prefixes were live for a time.
func (s *Size) see(elapsed time.Duration, live count) {
	s.served += elapsed
	s.present.all += live.all * elapsed.Seconds()
	s.present.ipv6 += live.ipv6 * elapsed.Seconds()
	length := s.served - s.began
	if length < min(max(s.served/(2*spans), shortestSpan), longestSpan) {
		return
	}
	copy(s.means[1:], s.means[:])
	s.means[0] = s.present.times(1 / length.Seconds())
	s.present, s.began = count{}, s.served

	lasting := s.means[0]
	for _, mean := range s.means {
		lasting = count{min(lasting.all, mean.all), min(lasting.ipv6, mean.ipv6)}
	}
	s.usual = count{max(s.usual.all, lasting.all), max(s.usual.ipv6, lasting.ipv6)}
}

func (c count) times(factor float64) count { return count{c.all * factor, c.ipv6 * factor} }
