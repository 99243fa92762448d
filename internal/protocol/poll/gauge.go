package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A reading is one volley. A node takes readings while callers ask again for replies that it has sent, while it holds
// replies back, and when it has sent far more than firstRate. Otherwise it only keeps up with the usual round trip.

const (
	// A reading meets a queue if half of it takes targetDelay more than is usual. With margin more, or if that half is lost, it is late.
	targetDelay, margin = 45 * time.Millisecond, 200 * time.Millisecond
	// The node's own packets come in bursts of about stepBytes, whose time is allowed for too.
	stepBytes = 3000
	// The usual round trip is the least that the present witnesses have shown. It rises by usualDrift with each reading, since routes change.
	// With longestUsual, one that leaves no vote in time is always late. Callers may have filled the queue before the first reading.
	usualDrift, longestUsual = time.Millisecond, 700*time.Millisecond - margin
	// Witnesses are picked and read once in calmGap. With cause they are read once in alertGap, if that takes under pingShare of a limit.
	calmGap, alertGap, pingShare = 32 * time.Second, 500 * time.Millisecond, 0.04
	// An echo is an answered query that comes again. AlertEchoes are a cause if they are echoShare of the replies.
	alertEchoes, echoShare = 8, 0.125
)

// gauge takes readings of the link, one at a time.
type gauge struct {
	witnesses []prefix.Host
	picked    time.Duration
	// open is the reading under way, or nil. The last began at began.
	open, last *volley
	began      time.Duration
	// There have been so many replies and echoes since counted. Echoed says that there were many before the last reading.
	replies, echoes int
	counted         time.Duration
	echoed          bool
	// high says that the last reading was late for a full link, as far as the node can tell.
	high bool
	// met says that it met a queue.
	met bool
	// heard is when the latest ping or prompt query left that has had an answer. One has been awaited since a time.
	heard, awaited time.Duration
	// These are round trips.
	usual, latest time.Duration
	// No pause begins before pauseAt. After one that finds nothing, the next waits for pauseGap.
	pauseAt, pauseGap time.Duration
	// roomy says that the last one has found room.
	roomy bool
}

func newGauge(past time.Duration) gauge {
	return gauge{last: new(volley), awaited: Never, picked: past, began: past, counted: past, heard: past, pauseAt: past, pauseGap: alertGap, usual: longestUsual}
}

func (g *gauge) echoing() bool {
	return float64(g.echoes) >= max(alertEchoes, echoShare*float64(g.replies))
}

func (g *gauge) hear(sent time.Duration) { g.heard = max(g.heard, sent) }

// overdue reports whether no ping comes through in the time that any poll waits. A reply would then only lengthen the queue.
func (g *gauge) overdue(now time.Duration) bool {
	return g.high && g.awaited < now-MaxTimeout && now-g.began < strainTime
}

// queued reports whether a high reading is of a queue. That delays everything, while a split leaves some peers prompt.
func (u *uplink) queued(now time.Duration) bool {
	return u.gauge.high && (u.limited(now) || u.gauge.heard < u.gauge.began-alertGap)
}

// underWay reports whether a reply that was admitted at a time can't have reached its caller before the caller asked again.
func (u *uplink) underWay(now, admitted time.Duration) bool {
	return u.gauge.high && now-admitted < u.gauge.latest || u.queued(now) && admitted > u.gauge.heard
}

// advanceGauge judges the open reading, and begins the next.
func (c *Core) advanceGauge(now time.Duration) {
	u, g := &c.uplink, &c.uplink.gauge
	// All that came before must have been read, so that a node which has stood still does not blame its link.
	if v := g.open; v != nil && (v.answers >= Witnesses/2 || c.steps.readUntil(now)-v.sent > g.usual+margin) {
		c.judge(now, v)
	}
	gap := min(max(alertGap, u.timeFor(volleySize/pingShare)), 3*alertGap)
	loaded := !u.limited(now) && u.backlog >= u.bytesIn(longestQueue-spareTime)
	switch asked := g.replies > 0; {
	case g.open != nil || u.pause.holds() || now-g.began < gap:
	case g.echoing() || loaded || now-u.fullAt <= spareTime || u.holding(now) && now-g.began > 2*gap || asked && (g.high || now-g.began >= calmGap):
		if !u.limited(now) {
			u.backlog, u.owed = 0, 0
		}
		if age := now - g.picked; age >= calmGap && g.latest <= g.usual+GatherTime || age >= 2*calmGap || g.witnesses == nil {
			g.witnesses, g.picked = c.config.Witnesses(Witnesses), now
		}
		g.open, g.began = c.sendVolley(now, g.witnesses, 0), now
		g.echoed, g.counted, g.replies, g.echoes = g.echoing(), now, 0, 0
	case now-g.counted > strainTime:
		g.high, g.counted, g.replies, g.echoes = false, now, 0, 0
	}
}

// judge takes a reading whose outcome is known.
func (c *Core) judge(now time.Duration, v *volley) {
	u, g := &c.uplink, &c.uplink.gauge
	took := v.median()
	// Those who can still ask the node in a split get its replies. A short queue drops some, so that they ask again.
	g.open, g.high = nil, took == Never && (u.limited(now) || g.heard < v.sent || g.echoed || g.echoing())
	if v.sent == g.picked && took != Never {
		g.usual = min(took, g.usual+GatherTime, longestUsual)
	}
	g.learn(v, usualDrift)
	// A queue stands, where a delay that only varies comes and goes.
	stood := g.met
	switch g.met = took >= g.usual+min(targetDelay+u.timeFor(v.ahead), margin-GatherTime); {
	case !g.met:
		u.grow(now, v)
	case !u.holding(now) || v.sent < u.drainedAt, u.firm && !stood:
	case took != Never && !u.firm: // pulses may queue so long
		u.grow(now, v)
	case took != Never || u.cuts > 0 && !g.roomy:
		u.fall(now, max(backShare*u.rate, u.kept))
	case !u.firm && v.held:
		u.fall(now, max(blindShare*u.rate, u.kept))
	}
	if c.burstCut = c.burstCut || took == Never; g.high || g.met && stood && u.holding(now) && u.firm && u.rate != u.stated && (u.short(now) || u.rate == u.kept) || u.lacking(now) && u.grown > hasteTime/3 {
		c.beginPause(now)
	}
}

func (g *gauge) learn(v *volley, drift time.Duration) {
	if took := v.median(); took != Never {
		g.usual = min(took, g.usual+drift, longestUsual)
	}
}
