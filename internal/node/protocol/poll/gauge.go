package poll

import "time"

// A trial delays replies, so a node makes one only with cause. The gauge gives that: a reading is one
// volley, and is high if most of it is late or lost. A high reading by itself holds nothing back.
//
// A split silences most of a volley too, and a trial would then cost votes. But a split leaves some peers prompt, where a
// long queue delays all. And those who can still ask the node get its replies, which a short queue drops, so that they ask again.

const (
	// margin is how far readings stray from the usual, which is the quickest of two in a row. That rises by usualDrift with each, since routes change.
	margin, usualDrift = 200 * time.Millisecond, time.Millisecond
	// It rises by routeDrift with a trial that finds no queue of the node's own.
	routeDrift = margin / 4
	// With longestUsual, a round trip that leaves no vote in time is always high. Callers may have filled the queue before the first reading.
	longestUsual = 700*time.Millisecond - margin

	// Readings are taken once in calmPause, or in alertPause while there is cause to.
	calmPause, alertPause = 4 * time.Second, 500 * time.Millisecond
	// A prompt poll stands for a reading, but only pings show what is usual. So those are sent once in usualPause all the same.
	usualPause = 8 * calmPause
	// An echo is an answered query that comes again. AlertEchoes are a cause if they are echoShare of the replies, and so are alertReplies.
	alertEchoes, echoShare, alertReplies = 8, 0.125, 400
)

// gauge takes readings of the link, one at a time.
type gauge struct {
	// open is the reading under way, or nil. There have been so many replies and echoes since the last began.
	open            *volley
	began           time.Duration
	replies, echoes int
	// echoed says that there were many echoes before it.
	echoed bool
	// high says what the last reading was, and highAt when one last was so.
	high   bool
	highAt time.Duration
	// It was taken at read. A ping or a vote last came back promptly at heard.
	read, heard time.Duration
	// These are round trips.
	usual, latest time.Duration
}

// busy reports whether the replies since the last reading are a cause for another.
func (g *gauge) busy() bool { return g.replies >= alertReplies || g.echoing() }

func (g *gauge) echoing() bool {
	return float64(g.echoes) >= max(alertEchoes, echoShare*float64(g.replies))
}

// due reports whether it is time for a reading.
func (g *gauge) due(now time.Duration, alert bool) bool {
	return g.open == nil && (now-g.began >= calmPause || alert && now-g.began >= alertPause)
}

// notePrompt takes a poll for a reading that is not high, if most of its votes have come as soon as such a reading's pings do.
// Its queries have passed the same queue, and its peers are as random. Attackers are too few to make it so.
// A policer can pass the queries and drop replies, so that does not hold while many callers ask again.
func (u *uplink) notePrompt(now time.Duration, p *Poll) {
	g := &u.gauge
	prompt := now-p.began <= g.usual+margin && len(p.Settled) >= Witnesses/2 && !p.mostlySilent()
	calm := !g.high && u.overdue.lead == 0 && float64(g.echoes) <= echoShare/2*float64(g.replies)
	if prompt && calm && p.began > g.began && now-g.read < usualPause {
		g.began, g.replies, g.echoes, u.unheard = p.began, 0, 0, 0
	}
}

// begin takes a volley for a reading, unless one is open.
func (g *gauge) begin(v *volley) {
	if g.began, g.echoed, g.replies, g.echoes = v.sent, g.echoing(), 0, 0; g.open == nil {
		g.open = v
	}
}

// finish ends the open reading if its outcome is known, and reports whether most of it was late or lost. All that
// came before a time must have been read. So a node that has stood still does not blame its link.
func (g *gauge) finish(read time.Duration, thin bool) (late bool) {
	v := g.open
	if v == nil || v.answers < Witnesses/2 && read-v.sent <= g.usual+margin {
		return false
	}
	if g.open, g.read = nil, v.sent; v.answers > 0 {
		g.hear(v.sent)
	}
	late = v.answers < Witnesses/2
	if g.high = late && (thin || g.heard < g.read || g.echoed || g.echoing()); g.high {
		g.highAt = read
	}
	g.learn(v, usualDrift)
	return late
}

func (g *gauge) hear(sent time.Duration) { g.heard = max(g.heard, sent) }

// queued reports whether a high reading is of a queue, and not of a split. A queue delays
// everything, while a split leaves some peers prompt. On a link that is known to be thin, it is a queue.
func (g *gauge) queued(thin bool) bool { return g.high && (thin || g.heard < g.read) }

func (g *gauge) learn(v *volley, drift time.Duration) {
	if took := v.median(); took != Never {
		g.usual, g.latest = min(max(took, g.latest), g.usual+drift, longestUsual), took
	}
}
