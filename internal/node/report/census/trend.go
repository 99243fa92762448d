package census

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
)

const (
	// A point sums up several readings, since each estimate of the live prefixes is noisy.
	readEvery        = 5 * time.Second
	readingsPerPoint = 6
	pointEvery       = readEvery * readingsPerPoint
	maxPoints        = int(time.Hour / pointEvery)
)

// trend is the last hour's live prefixes and unasked packets.
type trend struct {
	points limit.Ring[point]
	// hours holds the servedMedian of each hour in the last day, and made counts the points so far.
	hours limit.Ring[int]
	made  int
	next  core.Instant

	// The point in the making: when it began and with what count, its readings, and their sum.
	began           core.Instant
	unasked         unasked
	readings, lives int
	refused         bool
}

type point struct {
	at            core.Instant
	live, unasked float32
	// refused says that the node may have seen only part of the network.
	refused bool
}

func newTrend() trend {
	return trend{points: limit.NewRing[point](maxPoints), hours: limit.NewRing[int](24), readings: -1}
}

func (t *trend) due(now core.Instant) bool { return now >= t.next }

func (t *trend) read(now core.Instant, s *core.Status) {
	t.next = now + readEvery
	t.readings++
	t.lives += s.Live
	t.refused = t.refused || s.Refusal != nil || s.Pressed
	if t.readings == readingsPerPoint {
		rate := countUnasked(s).since(t.unasked) / (now - t.began).Seconds()
		t.points.Add(point{at: now, live: float32(t.lives) / readingsPerPoint, unasked: float32(rate), refused: t.refused})
		if t.made++; t.made%maxPoints == 0 {
			t.hours.Add(servedMedian(t.points.All()))
		}
	}
	if t.readings%readingsPerPoint == 0 {
		t.began, t.unasked, t.readings, t.lives, t.refused = now, countUnasked(s), 0, 0, s.Refusal != nil
	}
}

// served returns the live prefixes at each point at which the node served.
func served(points []point) (lives []float64) {
	for _, p := range points {
		if !p.refused {
			lives = append(lives, float64(p.live))
		}
	}
	return lives
}

// servedMedian is a count that no short cut or visit moves. It is zero if the node mostly refused.
func servedMedian(points []point) int {
	lives := served(points)
	if 2*len(lives) < len(points) {
		return 0
	}
	slices.Sort(lives)
	return round(lives[len(lives)/2])
}

// quietest returns the live prefixes of the quietest hour, or zero if the node has served in none.
func (t *trend) quietest() int {
	hours := slices.DeleteFunc(t.hours.All(), func(live int) bool { return live == 0 })
	if len(hours) == 0 {
		return 0
	}
	return slices.Min(hours)
}

// unasked counts the pushes and the packets that were dropped. Requests that were answered are
// left out: a seed rightly gets many pulls, and a node alone in its prefix many challenges, also at an address that it has left.
type unasked struct {
	others, replies uint64
	// asked counts the node's own requests. Over a link that doubles packets, each gets spareReplies too many.
	asked uint64
}

const spareReplies = 3

func countUnasked(s *core.Status) unasked {
	c := &s.Counters
	others := c.Pushes + c.Malformed + c.OtherNetwork + c.Inadmissible - s.Disowned + c.BadCookie + c.Shed
	return unasked{others, c.Unrequested, c.Challenges + c.PingsAnswered + c.PullsAnswered}
}

func (u unasked) since(then unasked) float64 {
	replies := u.replies - then.replies
	return float64(u.others - then.others + replies - min(replies, spareReplies*(u.asked-then.asked)))
}

const (
	// floodPoints in a row make a flood, so a burst of honest joins is none.
	floodPoints = 4
	// Slight growth compares the mean of the last growthPoints with the median of earlier ones:
	// those from 2*growthLag to growthLag ago, or a younger node's first half.
	growthPoints = 4
	growthLag    = 10 * time.Minute
)

// flood returns the lowest recent rate of unasked packets.
func flood(points []point) float64 {
	if len(points) < floodPoints {
		return 0
	}
	least := points[len(points)-1].unasked
	for _, p := range points[len(points)-floodPoints:] {
		least = min(least, p.unasked)
	}
	return float64(least)
}

// growth returns the live prefixes before and now, or zeros if the node has not served long enough.
// A slight growth takes several points to tell from noise. One that makes a right floor too low
// counts at once, so that publishers are warned of it by the time that they are told to follow it.
func growth(points []point, live float64) (before, now float64) {
	lives := served(points)
	if len(lives) == 0 || points[len(points)-1].refused {
		return 0, 0
	}
	const lag = int(growthLag / pointEvery)
	lives = lives[max(0, len(lives)-2*lag):]
	earlier := slices.Sorted(slices.Values(lives[:(len(lives)+1)/2]))
	before = earlier[(len(earlier)-1)/2]
	switch {
	case live > floor.Jump*before:
		return before, live
	case len(lives) < 2*growthPoints:
		return 0, 0
	}
	for _, l := range lives[len(lives)-growthPoints:] {
		now += l / growthPoints
	}
	// Those points can be from before a loss.
	return before, min(now, live)
}
