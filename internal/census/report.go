package census

import (
	"math"
	"net/netip"
	"time"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// z95 standard errors make a 95% interval.
	z95 = 1.96
	// New prefixes are counted in the latest draws only, or a wave would take a Window to show.
	latestWindow = 2 * time.Minute
	// ampleDraws for each prefix miss one in 3,000.
	ampleDraws = 8
)

// Report is one node's census of its network. Each error is that of a 95% interval.
type Report struct {
	// Serving is false while the node refuses. It may then see only part of the network.
	Serving bool `json:"serving"`
	// LivePrefixes estimates the prefixes that answer, in all and by family.
	// The families are zero if there are no recent samples.
	LivePrefixes int `json:"livePrefixes"`
	LiveError    int `json:"liveError"`
	LiveIPv4     int `json:"liveIpv4"`
	IPv4Error    int `json:"liveIpv4Error"`
	LiveIPv6     int `json:"liveIpv6"`
	IPv6Error    int `json:"liveIpv6Error"`
	// Appeared estimates the live prefixes that were unknown 10 minutes ago.
	Appeared      int `json:"appeared"`
	AppearedError int `json:"appearedError"`
	// MinPrefixes is the floor in force. SuggestedMinPrefixes is the one to publish: four
	// fifths of the live prefixes, without any sudden growth.
	MinPrefixes          int `json:"minPrefixes"`
	SuggestedMinPrefixes int `json:"suggestedMinPrefixes"`
	// Draws is how many verified draws the shares rest on, made in the last WindowSeconds.
	Draws         int `json:"draws"`
	WindowSeconds int `json:"windowSeconds"`
	// TopAS is empty without an AS map. Both lists have the largest share first.
	TopAS     []Holder `json:"topAs"`
	TopBlocks []Holder `json:"topBlocks"`
	Signals   Signals  `json:"signals"`
	// History covers up to an hour, oldest first.
	History []Reading `json:"history"`
	// Sightings let ByAS apply any map to the report.
	Sightings []Sighting `json:"-"`
}

// Reading sums up half a minute.
type Reading struct {
	SecondsAgo int `json:"secondsAgo"`
	// LivePrefixes is zero if the node refused meanwhile.
	LivePrefixes     int     `json:"livePrefixes"`
	UnaskedPerSecond float64 `json:"unaskedPerSecond"`
}

// Snapshot is a copy of what a recorder knows, and shares nothing with it that changes.
type Snapshot struct {
	now     core.Instant
	status  core.Status
	rules   prefix.Rules
	lookup  Lookup
	signals Signals
	draws   []draw
	points  []point
}

// Snapshot is the quick half of a census, for a caller that holds the node's lock.
func (r *Recorder) Snapshot(now core.Instant, status core.Status) *Snapshot {
	return &Snapshot{now, status, r.rules, r.lookup, r.Signals(now), r.recent(now), r.trend.points.all()}
}

// Report is the other half, and needs no lock.
func (s *Snapshot) Report() Report {
	r := Report{
		Serving: s.status.Refusal == nil, LivePrefixes: s.status.Live, LiveError: liveError(&s.status),
		MinPrefixes: s.status.Floor, Draws: len(s.draws), Signals: s.signals,
		TopAS: []Holder{}, History: make([]Reading, len(s.points)),
	}
	settled := float64(r.LivePrefixes)
	if s.signals.SuddenGrowth {
		before, _ := growth(s.points)
		settled = min(settled, before)
	}
	r.SuggestedMinPrefixes = core.RightFloor(round(settled))
	if len(s.draws) > 0 {
		r.WindowSeconds = int((s.now - s.draws[0].at()) / time.Second)
	}
	for i, p := range s.points {
		r.History[i] = Reading{int((s.now - p.at) / time.Second), round(float64(p.live)), float64(p.unasked)}
	}

	latest := since(s.draws, s.now-latestWindow)
	r.Sightings = r.sightings(s.draws, len(latest))
	r.Appeared, r.AppearedError = appeared(latest, float64(r.LivePrefixes))
	families := r.tally(func(addr netip.Addr) holderID { return holderID(addr.BitLen()) })
	r.LiveIPv4, r.IPv4Error = r.estimate(families[32], math.Inf(1))
	r.LiveIPv6, r.IPv6Error = r.estimate(families[128], math.Inf(1))
	r.TopBlocks = r.byBlock(&s.rules)
	if s.lookup != nil {
		r.TopAS = r.ByAS(s.lookup)
	}
	return r
}

// liveError is that of the core's estimate: remembered prefixes times the share of tries that answer.
func liveError(s *core.Status) int {
	const tries = 600
	return round(z95 * math.Sqrt(float64(s.Live)*float64(max(s.Remembered-s.Live, 0))/tries))
}

// counts reports whether every live prefix was drawn within the latestWindow, so that holders can be counted.
// Over a longer time, prefixes that came and went would dilute those that stayed.
func (r *Report) counts() bool {
	return ampleDraws*r.LivePrefixes <= min(r.Draws, int(latestWindow/time.Second)*core.DefaultDraws)
}

// sightings spreads the live prefixes evenly over the draws, or if it can count, over the distinct prefixes among them.
func (r *Report) sightings(draws []draw, latest int) []Sighting {
	live := float64(r.LivePrefixes)
	standsFor := func(int) float64 { return live / float64(len(draws)) }
	if r.counts() {
		first, times := len(draws)-ampleDraws*r.LivePrefixes, map[prefixID]int{}
		for _, d := range draws[first:] {
			times[d.prefix]++
		}
		standsFor = func(n int) float64 {
			if n < first {
				return 0
			}
			return live / float64(len(times)*times[draws[n].prefix])
		}
	}
	var list []Sighting
	index := map[netip.Addr]int{}
	for n, d := range draws {
		i, known := index[d.address()]
		if !known {
			i, index[d.address()] = len(list), len(list)
			list = append(list, Sighting{Addr: d.address()})
		}
		list[i].Draws++
		list[i].Prefixes += standsFor(n)
		if n >= len(draws)-latest {
			list[i].Appeared += live * float64(d.fresh) / float64(latest)
		}
	}
	return list
}

// appeared estimates the new prefixes from their share of the draws. The error
// has two parts: which prefixes were drawn, and which arrivals were kept.
func appeared(draws []draw, live float64) (prefixes, margin int) {
	if len(draws) == 0 {
		return 0, 0
	}
	n := float64(len(draws))
	var mean, square, thinned float64
	for _, d := range draws {
		w := float64(d.fresh)
		mean, square, thinned = mean+w/n, square+w*w/n, thinned+w*max(w-1, 0)/n
	}
	variance := live*live*max(square-mean*mean, 0)/n + live*thinned
	return round(live * min(mean, 1)), round(z95 * math.Sqrt(variance))
}

func round(v float64) int { return int(math.Round(v)) }
