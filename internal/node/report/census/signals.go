package census

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

const (
	// FloodRate is the unasked packets a second above which a node is flooded.
	FloodRate = 25
	// GrowthShare is the least growth that is sudden, and HolderShare the least share that is
	// large. Both are half of what the promises let attackers hold.
	GrowthShare = 0.05
	HolderShare = 0.05
	// In a small network a few prefixes pass either share by chance. A signal takes this many.
	minPrefixes = 6
	// holderSigmas is by how many standard errors a share must pass HolderShare.
	holderSigmas = 3
)

// Signals are the census's alarms, each with the figure behind it.
type Signals struct {
	// Flood says that over FloodRate packets a second have come unasked for 2 minutes.
	// UnaskedPerSecond is the lowest rate in that time.
	Flood            bool    `json:"flood"`
	UnaskedPerSecond float64 `json:"unaskedPerSecond"`
	// SuddenGrowth says that the live prefixes have grown by more than churn explains.
	// Growth compares them with about 15 minutes ago: 0.1 is a tenth more.
	SuddenGrowth bool    `json:"suddenGrowth"`
	Growth       float64 `json:"growth"`
	// LargeHolder says that Holder got over 5% of the recent samples. Holder names
	// the largest AS or public block, such as "AS16509" or "3.0.0.0/8", or is empty.
	LargeHolder bool    `json:"largeHolder"`
	Holder      string  `json:"holder"`
	HolderShare float64 `json:"holderShare"`
}

// Signals takes the node's own count of live prefixes. Finding the largest holder takes a sort of all the draws,
// so that is done only once in the time that the caller can wait for news of it.
func (r *Recorder) Signals(now core.Instant, live int, patience time.Duration) Signals {
	if r.largestAt == 0 || now-r.largestAt >= patience {
		r.largest, r.largestAt = largest(presentOf(r.draws.All(), now).winners), now
	}
	return signals(r.trend.points.All(), live, r.largest)
}

func signals(points []point, live int, h holding) Signals {
	s := Signals{UnaskedPerSecond: flood(points)}
	s.Flood = s.UnaskedPerSecond > FloodRate

	if before, after := growth(points, float64(live)); before > 0 {
		s.Growth = after/before - 1
		s.SuddenGrowth = after-before >= max(GrowthShare*before, minPrefixes)
	}

	if h.draws > 0 {
		s.Holder, s.HolderShare = h.holder.describe().String(), float64(h.draws)/float64(h.among)
		s.LargeHolder = isLarge(h.prefixes, s.HolderShare, h.among)
	}
	return s
}

func isLarge(prefixes int, share float64, draws int) bool {
	return prefixes >= minPrefixes && share > HolderShare+holderSigmas*standardError(HolderShare, draws)
}

// holding is what one holder got among so many draws.
type holding struct {
	holder                 holderID
	prefixes, draws, among int
}

// largest returns the holder with the most draws.
func largest(draws []draw) (best holding) {
	pairs := make([]uint64, 0, len(draws))
	for i := range draws {
		if d := &draws[i]; d.as != 0 || !isPrivate(d.address()) {
			pairs = append(pairs, uint64(holderOf(d.address(), d.as))<<32|uint64(d.prefix))
		}
	}
	slices.Sort(pairs)
	var h holding
	for i, pair := range pairs {
		if holder := holderID(pair >> 32); holder != h.holder {
			h = holding{holder: holder, among: len(draws)}
		}
		h.draws++
		if i == 0 || pair != pairs[i-1] {
			h.prefixes++
		}
		if h.draws > best.draws || h.holder == best.holder {
			best = h
		}
	}
	return best
}

// standardError is that of a share of so many draws.
func standardError(share float64, draws int) float64 {
	return math.Sqrt(share * max(1-share, 0) / float64(draws))
}
