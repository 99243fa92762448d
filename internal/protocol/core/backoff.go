package core

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/reach"
)

const (
	// Lateness is averaged over about lateSteps. A host is full when that reaches fullLateness:
	// a step takes a millisecond or two, so about eight others then stand before it.
	lateSteps    = 16
	fullLateness = 15 * time.Millisecond
	// One step counts as mostLate at most, since a suspend says little about the next moment.
	mostLate = 2 * fullLateness
	// longestBackoff leaves a heal half of the promised minute.
	longestBackoff = 30 * time.Second
	// A node may have spent much of its firstMinute waiting for the network to start.
	// So no backoff in it lasts beyond lastFirstView, which leaves time to fill the view.
	firstMinute   = time.Minute
	lastFirstView = 45 * time.Second
	// At sharedLateness another node's step usually stands before this one's. A step then
	// makes surveyPart of a survey's tries, which costs about as much as its draws.
	sharedLateness = time.Millisecond
	surveyPart     = 20
	// The draws alone show a cut of a half within drawsFirst of a node's first doubt. A longer
	// wait would bring a cut of 30% too near the 20 s in which it must be refused.
	drawsFirst = 4 * Rest
	// The nodes of a host refuse such a cut within asideTime of each other.
	asideTime = 4 * time.Second
)

// backoff spreads the new views of nodes that share a host.
//
// After a launch or a heal they all find their proof within seconds, and a new view takes three
// times the usual draws. A full host then starves the nodes that already serve. So a node whose
// own steps run late waits between its proof and its view, for a random time, and draws nothing.
type backoff struct {
	lateness time.Duration
	// unsurveyed is what is left of a survey. The node has wanted one from doubting until doubted.
	unsurveyed        int
	doubting, doubted Instant
	// lot is the node's share of the longest wait, and unproven when it last had no proof.
	lot               float64
	started, unproven Instant
}

// RanLate tells the core how long after its time a step has begun. Call it before Advance.
func (c *Core) RanLate(by time.Duration) {
	b := &c.backoff
	b.lateness += (min(by, mostLate) - b.lateness) / lateSteps
	if c.gate.Phase() == reach.Unproven {
		b.lot, b.unproven = c.x.Random.Float64(), c.x.Now()
	}
}

// lasts follows the lateness as it is now, so the wait ends once the host has room.
func (b *backoff) lasts(now Instant) bool {
	longest := longestBackoff
	if b.unproven < b.started+firstMinute {
		longest = min(longest, b.started+lastFirstView-b.unproven)
	}
	fullness := min(b.lateness.Seconds()/fullLateness.Seconds(), 1)
	return now < b.unproven+time.Duration(b.lot*fullness*float64(longest))
}

func (c *Core) backsOff() bool { return c.gate.Phase() == reach.Proven && c.backoff.lasts(c.x.Now()) }

func (b *backoff) sharesHost() bool { return b.lateness >= sharedLateness }

// standsAside reports whether the node has just stopped serving, on a host where others may still serve.
func (c *Core) standsAside() bool {
	justStopped := !c.serving && c.changed > c.backoff.started && c.x.Now()-c.changed < asideTime
	return justStopped && c.backoff.sharesHost()
}

// survey returns how many extra prefixes to try now. A cut makes all the nodes of a host survey
// at once, while they still serve. So one that shares its host first waits for its open draws, which
// show a deep cut sooner than any survey could, and then spreads each survey over several steps.
func (c *Core) survey(now Instant) int {
	b := &c.backoff
	if b.unsurveyed == 0 || !c.serving {
		b.unsurveyed = c.gate.Survey(now, c.memory.Population())
	}
	count := b.unsurveyed
	if count > 0 && c.serving && b.sharesHost() {
		count = min(count, b.surveyRoom(now))
	}
	b.unsurveyed -= count
	return count
}

// surveyRoom returns how many tries of a survey a step may make on a shared host.
func (b *backoff) surveyRoom(now Instant) int {
	if now-b.doubted > drawsFirst {
		b.doubting = now
	}
	b.doubted = now
	if now-b.doubting < drawsFirst {
		return 0
	}
	return surveyPart
}
