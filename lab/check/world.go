// Package check judges a run of the simulator or the testbed against the four
// promises and the independence of rounds, from what clients received and what the emulated network saw.
//
// A driver describes the run as a [World], feeds each node's events to its
// [Recorder], takes a [Part] from each host's [Judge], and hands the parts to
// [Summarize]. All shared state is sums and unions of integers, so the result
// does not depend on how the nodes were spread over goroutines.
//
// Figures that no verdict rests on are in packages measure and timing, the tally of votes in
// package voting, and who was sampled when in package sighting.
package check

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The promises' figures.
const (
	// FairLimit is the largest hostile share of a FairWindow.
	FairLimit  = 0.15
	FairWindow = 5 * time.Minute
	// MaxAge is the oldest that a sample's challenge may be.
	MaxAge = 30 * time.Second
	// MinRate is the samples a second that a usual client asks for.
	MinRate = 80
	// MinPeers is the fewest distinct prefixes with which a node may serve.
	MinPeers = 8
	// Grace is the time to serve after a start, a resume or a heal.
	Grace = time.Minute
	// MaxUnseen is the longest that a reachable node may go unsampled.
	MaxUnseen = 2 * time.Minute
	// RoundSize is the size of a voting round.
	RoundSize = 20
)

// fullRun is long enough to judge every promise, if there is no fault.
const fullRun = 7 * time.Minute

// Forever ends a span that lasts beyond the run.
const Forever = time.Duration(math.MaxInt64 / 2)

// Span is the time from From up to, but without, To.
type Span struct{ From, To time.Duration }

func (s Span) holds(t time.Duration) bool { return s.From <= t && t < s.To }

func (s Span) meets(o Span) bool { return o.From < s.To && s.From < o.To }

// moment returns the span of a single time.
func moment(t time.Duration) Span { return Span{t, t} }

func wholeSeconds(from, to int) Span {
	return Span{time.Duration(from) * time.Second, time.Duration(to) * time.Second}
}

func anyHolds(spans []Span, t time.Duration) bool {
	for _, s := range spans {
		if s.holds(t) {
			return true
		}
	}
	return false
}

// World is what the judge knows before the run. Every host derives the same one.
type World struct {
	// Name is the scenario's, and Command replays the run.
	Name, Command string
	// Source travels in every Part, so that a merge can rebuild the World.
	Source   []byte
	Duration time.Duration
	Rules    prefix.Rules
	// StartShare is the share of the network's prefixes that hold attackers, and Outside
	// says that it is more than the promises cover. HostileShare is their share of the
	// prefixes that are left after any lasting loss, which excuses nothing.
	StartShare, HostileShare float64
	Outside                  bool
	// Size is the live prefixes that are planned for the start.
	Size int
	// Awake is how many hostile prefixes take seats, at a node that they do not shun.
	Awake int
	// Floor is the nodes' first min-prefixes, and FloorMet when so many prefixes are first
	// live. RightFloor is what the network's size calls for. Launched is when the nodes of
	// the start have all started.
	Floor, RightFloor  int
	FloorMet, Launched time.Duration
	// Nodes are all the honest nodes, one for each address. Any other address is hostile.
	Nodes []Node
	// Fakes are the attackers' addresses, which decide what an honest node is due.
	Fakes []prefix.Host
	// OverCap is how many prefixes the quotas of ASes take off the count at the start.
	OverCap int
	// Splits names the faults that Exposure.Split counts through.
	Splits []string
	// Faults are the times when some fault is in force. Outages are those of
	// them that take nodes away, which the evenness figures leave out.
	Faults, Outages []Span
	// Doomed are the hosts that the operator is to kill, which may not report.
	Doomed []int
}

// Node is an honest node as planned.
type Node struct {
	// Skipped is the share of its draws that the quota of its AS takes.
	Skipped float64
	Host    prefix.Host
	// Up lists, in order, when its process exists.
	Up []Span
	// Unreachable nodes need not be sampled: they are behind a NAT, or have NoClient.
	// Such a node cannot vote, and nobody asks it for a round, so it is not judged.
	Unreachable, NoClient bool
	// Slow nodes have a poor link.
	Slow bool
	// Attackers go silent toward a Shunned node, which adds a tenth to any loss.
	Shunned bool
	// Attackers single out a Victim. Seeds are its honest ones.
	Victim bool
	Seeds  []int
	// Rate is how many samples a second its client asks for. Zero means MinRate.
	Rate int
	// Seed nodes are the founders, and Greedy ones have a client that asks for more than usual.
	Seed, Greedy bool
	// Truth says for each second what it could reach. Nodes share it.
	Truth []Truth
	// Exposures are the splits that touch it.
	Exposures []Exposure
	// Borne are the times in and just after its cuts in which most of the network's rounds must be served, and Each those in which most of its own must.
	Borne, Each []Span
}

// Exposure is a time when a node cannot reach some honest prefixes, so that
// attackers may hold more than their planned share of the rest. It can excuse
// refusing, and never excuses a sample.
type Exposure struct {
	Span
	// Split indexes World.Splits.
	Split int
	// Cut says that the node has lost so much that it may refuse, and may go
	// unsampled. The large side of a small split is exposed, but not cut.
	Cut bool
	// Deep has the parts of it, if any, in which the node has lost so much that it must refuse: one for each of deepCuts.
	Deep [len(deepCuts)]Span
	// Launch marks the time before the floor can first be met.
	Launch bool
}

// Truth is what a node could reach in one second.
type Truth struct {
	// Prefixes is the fewest that would have answered it over the last MaxAge, less those that attackers may hide from the mean node.
	Prefixes int32
	// Low and High bound its reach over the last MaxAge, which its proofs may rest on.
	Low, High float32
}

const (
	// promisedShare is the most that attackers may hold of the network's prefixes.
	promisedShare = 0.1
	// Over largeAttack, a window's noise alone passes FairLimit.
	largeAttack = 0.125
)

// limit returns the largest hostile share of a window. The promise speaks of
// attackers in a tenth of the prefixes; a clearly larger attack is held to the
// same ratio.
func (w *World) limit() float64 {
	if w.StartShare > largeAttack {
		return min(1, w.StartShare*FairLimit/promisedShare)
	}
	return FairLimit
}

func (w *World) seconds() int { return second(w.Duration) + 1 }

// binWidth is the resolution of the figures over time, at most 120 to a run.
func (w *World) binWidth() int { return 5 * max(1, (second(w.Duration)+599)/600) }

func (w *World) bins() int { return (w.seconds()-1)/w.binWidth() + 1 }

// maturity is the age from which a node is expected to get its due. A short run
// takes a lower one, so that it has something to show.
func (w *World) maturity() time.Duration {
	if w.Duration < 2*MaxUnseen {
		return w.Duration / 4
	}
	return MaxUnseen
}

func second(t time.Duration) int { return int(t / time.Second) }

// Start says why a node has to recover.
type Start uint8

// The causes. A driver passes one of the first five to Recorder.Up.
const (
	FirstStart Start = iota
	GoodDisk
	OldDisk
	DamagedDisk
	EmptyDisk
	resumed
	healed
	moved
	// joined is a FirstStart after the cold start.
	joined
	startKinds
)

// coldStart is the least time within which a first start belongs to the network's own.
const coldStart = 30 * time.Second

// ofProcess reports whether a new process began.
func (s Start) ofProcess() bool { return s < resumed || s == joined }

func (s Start) String() string {
	return [...]string{"cold_start", "good_disk", "old_disk", "damaged_disk", "empty_disk", "resume", "heal", "move", "later_join"}[s]
}

func (s Start) phrase() string {
	words := strings.ReplaceAll(s.String(), "_", " ")
	if s > FirstStart && s < resumed {
		return "restart (" + words + ")"
	}
	return words
}

// stamp writes a time of the run, as in "300s" or "9.5s".
func stamp(t time.Duration) string {
	return strconv.FormatFloat(math.Round(t.Seconds()*10)/10, 'f', -1, 64) + "s"
}
