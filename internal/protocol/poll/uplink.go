package poll

import (
	"cmp"
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
)

// Replies are most of what a voter sends, and a full uplink makes them late. Then every caller asks again, which keeps the link
// full, and the sampler's handshakes are lost with the rest. So the node counts all that it sends against one rate, and answers a query
// only while that leaves a short queue. Replies that it owes, which are those within their callers' quotas, go first.
//
// The rate follows the link as that of LEDBAT (RFC 6817) does: it grows while pings meet no queue, and steps back when they do (gauge.go).
// But a link may be slow for many reasons, and an attacker would like honest nodes to hold back their votes. So a limit
// begins, or falls far, only when a pause has shown that the queue is the node's own (pause.go).

const (
	// An owed reply is sent up to a queue of sureTime, since voters often ask on one beat. Others and echoes have spareTime.
	sureTime, spareTime = 250 * time.Millisecond, 3 * GatherTime
	// Packets that leave whether there is room or not count up to longestQueue. A modem would have dropped any more.
	longestQueue = 3 * time.Second
	// A sign of a full link counts for strainTime, and a refusal of an owed reply for shortTime.
	strainTime, shortTime = 2500 * time.Millisecond, time.Second
	// A limit ends when it has refused nothing for limitTime.
	limitTime = time.Minute
	// Rates are in bytes a second. The node trusts any link with firstRate, and uses statedShare of a stated one.
	leastRate, firstRate, statedShare = 8000, 40_000, 0.95
	// In a second the rate grows by growth, and by the cube of the share of hasteTime for which it has grown, up to mostGrowth.
	growth, hasteTime, mostGrowth = 0.04, 11 * time.Second, 0.35
	// A step back leaves backShare of it. Steps alone leave keptShare of a rate that has met no queue.
	backShare, keptShare = 0.9, 0.85
	// headers is what Ethernet, IPv4 and UDP add to a packet.
	headers = 42
)

// uplink decides how many replies the node's link can carry.
type uplink struct {
	// Steps back take the rate down to kept at most. Stated is the operator's, or zero.
	rate, kept, stated float64
	// The rate limits the replies that are not owed until limitedUntil, and the others too if it is firm.
	limitedUntil time.Duration
	firm         bool
	// It last refused a reply at fullAt, and an owed one at shortAt. It last changed at changedAt, and has grown for grown since it fell.
	fullAt, shortAt, changedAt, grown time.Duration
	// cuts counts those since pings last met no queue. What the last one found is gone at drainedAt.
	cuts      int
	drainedAt time.Duration
	// backlog is how many bytes were in the queue when it was counted, and owed how many would have been without the spare replies.
	backlog, owed, burst float64
	counted              time.Duration
	// sent is the bytes so far, of which sampled are the sampler's. Carried is how many of its latest are counted already.
	sent, sentOwed, carried float64
	sampled                 uint64
	// replySize is the mean, since a reply is counted before it is made.
	replySize  float64
	gauge      gauge
	pause      *pause
	courtesies courtesies
}

func newUplink(now time.Duration, hash keyed.Hash) uplink {
	past := now - limitTime
	return uplink{
		rate: firstRate, limitedUntil: now, fullAt: past, shortAt: past, counted: now, drainedAt: now,
		gauge: newGauge(past), courtesies: courtesies{callers: limit.NewQuotas[uint8](courtesyBits, hash)},
	}
}

// SetUplink states how many bytes a second the node's link carries at most, headers included, or zero. That holds from the first packet on.
func (c *Core) SetUplink(now time.Duration, bytesPerSecond float64) {
	if u := &c.uplink; u.stated != statedShare*bytesPerSecond {
		u.stated, u.backlog, u.owed, u.limitedUntil = statedShare*bytesPerSecond, 0, 0, now
	}
}

// LinkStrained reports whether the node's own packets fill its link.
func (c *Core) LinkStrained() bool { return c.uplink.holding(c.uplink.counted) }

// VotesLackRoom reports whether that costs owed replies. So a flood beyond the quotas does not keep it set.
func (c *Core) VotesLackRoom() bool { return c.uplink.short(c.uplink.counted) }

func (u *uplink) limited(now time.Duration) bool { return now < u.limitedUntil }
func (u *uplink) holding(now time.Duration) bool { return now-u.fullAt < strainTime }
func (u *uplink) short(now time.Duration) bool   { return now-u.shortAt < shortTime }

// lacking is short, unless the operator's rate is the cause.
func (u *uplink) lacking(now time.Duration) bool { return u.short(now) && u.rate != u.stated }

// bytesIn returns what the rate lets through in a time.
func (u *uplink) bytesIn(span time.Duration) float64 { return u.rate * span.Seconds() }

// timeFor returns how long so many bytes take at the rate.
func (u *uplink) timeFor(bytes float64) time.Duration {
	return time.Duration(bytes / u.rate * float64(time.Second))
}

// drain lets the time pass.
func (u *uplink) drain(now time.Duration) {
	if !u.limited(now) {
		u.rate = cmp.Or(u.stated, firstRate)
		u.kept, u.firm, u.cuts, u.changedAt = u.rate, u.stated > 0, 0, now
	}
	left := u.bytesIn(now - u.counted)
	u.backlog, u.owed, u.counted = max(u.backlog-left, 0), max(u.owed-left, 0), now
	u.burst = max(u.burst-1.25*left, 0)
	u.courtesies.drain(left)
}

// admits reports whether there is room for a reply. Echoes alone can tip over a link that is nearly full.
func (u *uplink) admits(now time.Duration, owed, echo bool) bool {
	u.drain(now)
	switch {
	case u.gauge.overdue(now):
	case !owed && (u.backlog < u.bytesIn(spareTime) || !u.limited(now) && !u.firm):
		return true
	case !owed:
		u.limitedUntil = now + limitTime
	case !u.firm, !echo && u.owed < u.bytesIn(sureTime), u.owed < u.bytesIn(spareTime) && u.backlog < u.bytesIn(sureTime):
		return true
	case !echo && u.pause.holds() && u.pause.spare > 0:
		u.pause.spare -= u.replySize
		return true
	case !echo:
		u.shortAt, u.limitedUntil = now, now+limitTime
	}
	u.fullAt = now
	return false
}

// count takes bytes that are sent.
func (u *uplink) count(bytes float64, owed bool) {
	most := max(u.backlog, u.bytesIn(longestQueue))
	if u.sent, u.backlog = u.sent+bytes, min(u.backlog+bytes, most); owed {
		u.burst = min(u.burst+bytes, u.bytesIn(margin))
		u.sentOwed, u.owed = u.sentOwed+bytes, min(u.owed+bytes, most)
	}
}

// noteSent takes each packet of the polls.
func (u *uplink) noteSent(size int, reply bool) {
	bytes := float64(size + headers)
	if reply {
		bytes -= u.replySize
		u.replySize += bytes / 16
	}
	u.count(bytes, true)
}

// grow follows pings that have met no queue of the node's own. Only those that left while the rate was holding replies back have tested it.
func (u *uplink) grow(now time.Duration, v *volley) {
	u.backlog, u.owed = min(u.backlog, u.bytesIn(2*sureTime)), min(u.owed, u.bytesIn(2*sureTime))
	if u.cuts > 0 {
		u.kept, u.cuts = u.rate, 0
	}
	if !v.held {
		return
	}
	passed, pace := min(now-u.changedAt, 2*time.Second), growth
	// A flood alone is no reason to risk the votes.
	if u.changedAt = now; u.short(now) || !u.firm {
		u.grown += passed
		pace = min(pace+math.Pow(float64(u.grown)/float64(hasteTime), 3), mostGrowth)
	}
	step := pace * passed.Seconds()
	if u.firm {
		u.kept, step = max(u.kept, keptShare*u.rate), min(step, 0.13)
	}
	u.rate = min((1+step)*u.rate, cmp.Or(u.stated, math.Inf(1)))
}

// fall lowers the rate.
func (u *uplink) fall(now time.Duration, rate float64) {
	u.backlog, u.owed = min(u.backlog, u.bytesIn(sureTime))*rate/u.rate, min(u.owed, u.bytesIn(sureTime))*rate/u.rate
	u.rate, u.kept, u.changedAt, u.grown = rate, min(u.kept, rate), now, u.grown/2
}

// watchUplink is for each step.
func (c *Core) watchUplink(now time.Duration) {
	u := &c.uplink
	if c.config.Sent == nil {
		return
	}
	packets, bytes := c.config.Sent()
	sampled := bytes + headers*packets
	u.drain(now)
	u.count(max(float64(sampled-cmp.Or(u.sampled, sampled))-u.carried, 0), true)
	u.sampled, u.carried = sampled, 0
	u.courtesies.callers.Release(now)
	c.advancePause(now)
	c.advanceGauge(now)
}
