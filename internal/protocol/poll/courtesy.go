package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Anyone can draw a cookie, a Retry, an Answer or a piece of the file, and from a forged address too. An attacker would like
// these courtesies to fill the link. So they are sure of only a share of it. Beyond that they need room, as a query beyond its quotas does.

const (
	// They are sure of courtesyShare of the rate, and of courtesyTime of that at once.
	courtesyShare, courtesyTime = 0.5, 400 * time.Millisecond
	// On a limited link an address is sure of so many in a limit.QuotaPeriod. The table has 2^courtesyBits counts.
	courtesyQuota, courtesyBits = 250, 15
)

// withinCourtesy counts so many bytes toward the share, unless a part of it is in use.
func (u *uplink) withinCourtesy(now time.Duration, to prefix.Host, size int, part float64) bool {
	u.queue(now)
	if u.courtesies >= part*u.courtesyRate(now)*courtesyTime.Seconds() {
		return false
	}
	if caller := addressOf(to); u.limited(now) && !u.callers.Charge(now, caller[0], caller[1], courtesyQuota) {
		return false
	}
	u.courtesies += float64(size + headers)
	return true
}

// courtesyRate trusts only a rate that has been timed, so that a trial's pause drains the queue.
func (u *uplink) courtesyRate(now time.Duration) float64 {
	if u.limited(now) {
		return courtesyShare * u.rate
	}
	return courtesyShare * firstRate
}

// RoomToAnswer reports whether a challenge may be answered without a cookie. Half of the share is
// kept for cookies, so that a real challenger gets its Answer a round trip later, whatever the polls do.
func (c *Core) RoomToAnswer(now time.Duration, from prefix.Host) bool {
	u := &c.uplink
	return u.withinCourtesy(now, from, wire.AnswerSize, 0.5) || !u.limited(now)
}

// Carry is offered each of the sampler's replies. It reports whether that is to leave at once, and otherwise whether
// the core has kept it, to send it itself. An Answer is never dropped.
func (c *Core) Carry(now time.Duration, local, to prefix.Host, packet []byte) (atOnce, kept bool) {
	u, size := &c.uplink, float64(len(packet)+headers)
	if wire.KindOf(packet) == wire.Answer {
		kept = u.courtesies >= u.courtesyRate(now)*courtesyTime.Seconds()/2 && u.gathering.gather(local, to, packet)
		return !kept, kept
	}
	if u.withinCourtesy(now, to, len(packet), 1) {
		return true, false
	}
	c.buffer = append(c.buffer[:0], packet...) // a trial's pings would overwrite it
	if kept = c.sendIfRoom(now, local, to); kept {
		u.carried += size
	}
	return false, kept
}

func (c *Core) sendRetry(now time.Duration, local, to prefix.Host, retry *wire.PollPacket) {
	c.buffer = c.network.AppendPoll(c.buffer[:0], retry)
	if c.uplink.withinCourtesy(now, to, len(c.buffer), 1) {
		c.send(local, to, retry)
	} else if c.sendIfRoom(now, local, to) {
		c.Counters.SentBytes += uint64(len(c.buffer))
	}
}

// sendIfRoom takes a courtesy beyond the share, from the buffer.
func (c *Core) sendIfRoom(now time.Duration, local, to prefix.Host) (sent bool) {
	u := &c.uplink
	if u.asked = now; !c.linkAdmits(now, excess, false) {
		return false
	}
	if u.spend(now, float64(len(c.buffer)+headers)); !u.gathering.gather(local, to, c.buffer) {
		c.config.Outbox.Send(local, to, c.buffer)
	}
	return true
}
