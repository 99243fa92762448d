package census

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// z95 standard errors make a 95% interval.
	z95 = 1.96
	// New prefixes are counted in the latest draws only, or a wave would take a Window to show.
	latestWindow = 2 * time.Minute
)

// Report is one node's census of its network. Each error is that of a 95% interval.
type Report struct {
	// Advice says what a publisher of the network's file should do, in a sentence or two.
	Advice string `json:"advice"`
	// Network and Node say whose census it is, TakenAt when, in RFC 3339 form, and
	// Grouping what that node counts as a prefix.
	Network  string `json:"network"`
	Node     string `json:"node"`
	TakenAt  string `json:"takenAt"`
	Grouping string `json:"grouping"`
	// Serving is false while the node refuses. It may then see only part of the network.
	Serving bool `json:"serving"`
	// Pressed says that it serves only by drawing more, since it has found too few prefixes. It may then see only a part too.
	Pressed bool `json:"pressed,omitzero"`
	// LivePrefixes estimates the prefixes that answer, in all and by family.
	// The families are zero if there are no recent draws.
	LivePrefixes int `json:"livePrefixes"`
	LiveError    int `json:"liveError"`
	LiveIPv4     int `json:"liveIpv4"`
	IPv4Error    int `json:"liveIpv4Error"`
	LiveIPv6     int `json:"liveIpv6"`
	IPv6Error    int `json:"liveIpv6Error"`
	// HiddenPrefixes is how many more may be live, since lost packets or hosts that have left can hide a prefix. LiveError includes them.
	HiddenPrefixes int `json:"hiddenPrefixes"`
	// QuietPrefixes were live in the quietest hour that the node has served in the last day. It is zero for an hour after a start.
	QuietPrefixes int `json:"quietPrefixes"`
	// Appeared estimates the live prefixes that were unknown 10 minutes ago.
	Appeared      int `json:"appeared"`
	AppearedError int `json:"appearedError"`
	// NewPrefixes estimates those that were unknown an hour ago. What the node found at its start is not new.
	NewPrefixes int `json:"newPrefixes"`
	// OneFamily says that the node can count only one family, since the other has no route, or has hosts and gives no replies.
	// In a private network a missing route counts only if the one family has never met the floor.
	OneFamily bool `json:"oneFamily"`
	// MinPrefixes is the floor of the publishers' file in force, or else the node's own. SuggestedMinPrefixes is
	// the one to publish: four fifths of the live and hidden prefixes. A node that serves suggests less than it
	// requires only once its count has been so low for an hour. It is MinPrefixes
	// until the count is firm, and if a node serves and the right floor would halt hosts that have only IPv4. It is never less with OneFamily.
	MinPrefixes          int `json:"minPrefixes"`
	SuggestedMinPrefixes int `json:"suggestedMinPrefixes"`
	// Draws is how many verified draws the figures rest on, made in the last WindowSeconds.
	// That is 5 minutes, or less if the network has changed size meanwhile.
	Draws         int `json:"draws"`
	WindowSeconds int `json:"windowSeconds"`
	// TopAS is empty without an AS map. Both lists have the largest share first.
	TopAS     []Holder `json:"topAs"`
	TopBlocks []Holder `json:"topBlocks"`
	// MostHosts has the holders with more hosts than they count for, and Newest those with new prefixes, each with the most first.
	// These two name a holder by its AS where the map knows that, and else by its block.
	MostHosts []Holder `json:"mostHosts"`
	Newest    []Holder `json:"newest"`
	Signals   Signals  `json:"signals"`
	// Files says which of the network's files the peers have, the largest share
	// first. It is empty if the node's own file names no publishers.
	Files []FileShare `json:"files"`
	// History covers up to an hour, oldest first.
	History []Reading `json:"history"`
	// DrawnPrefixes are those that answered the draws, outside capped ASes.
	DrawnPrefixes []netip.Prefix `json:"drawnPrefixes"`
	// DrawnASes has the AS of each prefix that answered inside a capped one.
	DrawnASes []uint32 `json:"drawnAses"`
	// Known lets Compare tell whether two nodes reach the same part of the network. It is nil while the node learns the network anew.
	Known *Known `json:"known,omitempty"`
	// Sightings let ByAS apply any map to the report.
	Sightings []Sighting `json:"-"`
}

// Reading sums up half a minute.
type Reading struct {
	SecondsAgo int `json:"secondsAgo"`
	// LivePrefixes are those that answered the node, also while it refused.
	LivePrefixes     int     `json:"livePrefixes"`
	UnaskedPerSecond float64 `json:"unaskedPerSecond"`
}

// Subject is the node whose census is taken, at that moment.
type Subject struct {
	core.Status
	Network, ID string
	Time        time.Time
	// Rank is that of its network's file.
	Rank wire.Rank
	// Published is the floor of that file, or zero if it has no publishers.
	Published int
	// OneFamily is that of the Report.
	OneFamily bool
	// Prefixes are those in its memory, which has room for the share Held of all that it has heard of.
	Prefixes []prefix.Key
	Held     float64
	// Providers says how many it has heard of in each AS that has several.
	Providers map[uint32]float64
	// Tries may be nil.
	Tries *reach.Meter
}

// Snapshot is a copy of what a recorder knows, and shares nothing with it that changes.
type Snapshot struct {
	now         core.Instant
	subject     Subject
	rules       prefix.Rules
	lookup      Lookup
	draws       []draw
	fileAnswers []fileAnswer
	points      []point
	quiet       int
}

// Snapshot is the quick half of a census, for a caller that holds the node's lock.
func (r *Recorder) Snapshot(now core.Instant, subject *Subject) *Snapshot {
	return &Snapshot{now, *subject, r.rules, r.lookup, r.draws.All(), r.fileAnswers.All(), r.trend.points.All(), r.trend.quietest()}
}

// Report is the other half, and needs no lock.
func (s *Snapshot) Report() Report {
	node, p := &s.subject, s.present()
	r := Report{
		Network: node.Network, Node: node.ID, TakenAt: node.Time.UTC().Format(time.RFC3339), Grouping: grouping(&s.rules),
		Serving: node.Refusal == nil, Pressed: node.Pressed, MinPrefixes: cmp.Or(node.Published, node.Floor), OneFamily: node.OneFamily,
		LivePrefixes: p.live, LiveError: p.liveError, QuietPrefixes: s.quiet, Draws: len(p.winners),
		Signals: signals(s.points, p.live, largest(p.winners)),
		History: s.history(), Known: s.known(&p),
	}
	r.DrawnPrefixes, r.DrawnASes = s.drawn(p.winners)
	r.WindowSeconds = int((s.now - p.start) / time.Second)

	latest := since(p.winners, s.now-latestWindow)
	r.Sightings = p.sightings(len(latest))
	r.Appeared, r.AppearedError = appeared(latest, float64(r.LivePrefixes))
	families := r.tally(func(addr netip.Addr) holderID { return holderID(addr.BitLen()) })
	r.LiveIPv4, r.IPv4Error = r.estimate(families[32], math.Inf(1))
	r.LiveIPv6, r.IPv6Error = r.estimate(families[128], math.Inf(1))
	r.NewPrefixes = min(round(families[32].inHour+families[128].inHour), r.LivePrefixes)
	r.listHolders(&s.rules, s.lookup, node.Providers)
	r.Files = fileShares(s.fileAnswers, max(s.now-FilesWindow, p.start), node.Rank)

	hidden, forgotten := s.doubts(&p)
	r.HiddenPrefixes, r.LiveError = hidden, r.LiveError+max(hidden, forgotten)

	verdict, unsure := s.suggest(&r)
	r.SuggestedMinPrefixes = verdict.Suggested
	if !r.firm() || r.OneFamily && verdict.Suggested < r.MinPrefixes {
		r.SuggestedMinPrefixes = r.MinPrefixes
	}
	r.Advice = r.advise(node, verdict, unsure)
	return r
}

func (s *Snapshot) present() present {
	node := &s.subject.Status
	return presentOf(s.draws, s.now).afterCut(node, s.now).afterRelearning(node, s.now).beforeSilence(s.subject.Tries, s.now)
}

// Verdict judges the floor in force by this census.
func (r *Report) Verdict() floor.Verdict {
	return floor.Judge(r.MinPrefixes, r.LivePrefixes).AmongFamilies(r.LiveIPv4, r.LiveIPv6)
}

func (s *Snapshot) history() []Reading {
	list := make([]Reading, len(s.points))
	for i, p := range s.points {
		list[i] = Reading{int((s.now - p.at) / time.Second), round(float64(p.live)), float64(p.unasked)}
	}
	return list
}

// drawn names a capped AS's prefixes only by that AS, since two nodes seldom draw the same ones.
func (s *Snapshot) drawn(winners []draw) (ranges []netip.Prefix, ases []uint32) {
	ranges, ases = make([]netip.Prefix, 0, len(winners)), []uint32{}
	listed := map[prefix.Key]bool{}
	for _, d := range winners {
		switch key := s.rules.Of(d.host); {
		case !d.capped:
			ranges = append(ranges, s.rules.Range(d.host))
		case !listed[key]:
			listed[key], ases = true, append(ases, s.rules.ASOf(d.host))
		}
	}
	slices.SortFunc(ranges, netip.Prefix.Compare)
	slices.Sort(ases)
	return slices.Compact(ranges), ases
}

// withMap is in the grouping of a node that has an AS map.
const withMap = " with an AS map"

const lengths, onlyFamily = "IPv4 /%d and IPv6 /%d", ", only %v"

func grouping(rules *prefix.Rules) string {
	text := fmt.Sprintf(lengths, cmp.Or(rules.Bits4, prefix.DefaultBits4), cmp.Or(rules.Bits6, prefix.DefaultBits6))
	if rules.Family != 0 {
		text += fmt.Sprintf(onlyFamily, rules.Family)
	}
	if rules.AS != nil {
		text += withMap + fmt.Sprintf(" and a cap of %.4g for each AS (unit %08x)", rules.Cap, rules.Unit)
	}
	return text
}

// CountedBy reads a census's Grouping.
func CountedBy(r *Report) (rules prefix.Rules, mapped bool) {
	_, _ = fmt.Sscanf(r.Grouping, lengths, &rules.Bits4, &rules.Bits6) // zero stands for the usual length
	for _, family := range []prefix.Family{prefix.IPv4, prefix.IPv6} {
		if strings.Contains(r.Grouping, fmt.Sprintf(onlyFamily, family)) {
			rules.Family = family
		}
	}
	return rules, strings.Contains(r.Grouping, withMap)
}

func round(v float64) int { return int(math.Round(v)) }
