package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Anyone can draw a cookie, a Retry, an Answer or a piece of the file, and from a forged address too. An attacker would like
// these courtesies to fill the link. So they are sure of only a share of it. Beyond that they need room, as a query beyond its quotas does.
// A challenge that finds none gets a cookie first. Once its source is proven, its Answer goes before the votes.

const (
	// They are sure of courtesyShare of the rate, and of courtesyTime of that at once.
	courtesyShare, courtesyTime = 0.5, 400 * time.Millisecond
	// Answers take only answersPart. The rest is for cookies, so that a real challenger gets its Answer a round trip later, whatever the polls do.
	answersPart = 0.5
	// All Answers together may take answersShare of a link that trials have timed. With their cookies, more would leave no room for the node's own draws.
	answersShare = 0.55
	// On a limited link an address may have so many in a limit.QuotaPeriod, and fewer as the share runs out. The table has 2^courtesyBits counts.
	courtesyQuota, courtesyBits = 250, 15
)

// withinCourtesy counts so many bytes toward the share, unless a part of it is in use.
func (u *uplink) withinCourtesy(now time.Duration, to prefix.Host, size int, part float64) bool {
	u.queue(now)
	used := u.courtesyUsed(now)
	if used >= part {
		return false
	}
	if caller := addressOf(to); u.limited(now) && !u.callers.Charge(now, caller[0], caller[1], allowanceOf(part-used)) {
		return false
	}
	u.courtesies += float64(size + headers)
	return true
}

func (u *uplink) courtesyUsed(now time.Duration) float64 {
	return u.courtesies / (u.courtesyRate(now) * courtesyTime.Seconds())
}

// courtesyRate trusts only a rate that has been timed or stated, so that a trial's pause drains the queue.
func (u *uplink) courtesyRate(now time.Duration) float64 {
	if u.stated > 0 || u.limited(now) {
		return courtesyShare * u.rate
	}
	return courtesyShare * firstRate
}

// RoomToAnswer reports whether a challenge may be answered whoever has sent it, and whether it may be once its source is proven.
func (c *Core) RoomToAnswer(now time.Duration, from prefix.Host, group prefix.Key, proven bool) (anyone, ifProven bool) {
	u := &c.uplink
	if u.queue(now); u.limited(now) && !u.withinAnswers(now, group, proven) {
		return false, false
	}
	return u.withinCourtesy(now, from, wire.AnswerSize, answersPart) || !u.limited(now) && !u.overdrawn(), true
}

// withinAnswers counts a challenge on a limited link. As the Answers' share runs out, the prefixes that ask
// most are refused first, so that a few can't hide the node from all. Forged challenges are counted apart.
func (u *uplink) withinAnswers(now time.Duration, group prefix.Key, proven bool) bool {
	const ofProven, ofUnproven = 1, 2
	used := u.answers / (answersShare * u.rate * courtesyTime.Seconds())
	if u.stated > 0 {
		// The count is then exact, so they may have all that the node's own packets leave.
		used = u.unchecked / (u.rate * courtesyTime.Seconds())
	}
	if proven {
		return used < 2 && u.callers.Charge(now, uint64(group), ofProven, allowanceOf(1-used))
	}
	// These stop sooner, or their cookies would be sent in vain.
	return used < 1.5 && u.callers.Charge(now, uint64(group), ofUnproven, allowanceOf(1-used)) || used < 0.25
}

// allowanceOf returns a caller's quota while a part of a share is left.
func allowanceOf(left float64) uint8 { return uint8(1 + courtesyQuota*max(left, 0)*left) }

// Carry is offered each of the sampler's replies. It reports whether that is to leave at once, and otherwise whether
// the core has kept it, to send it itself. An Answer is never dropped.
func (c *Core) Carry(now time.Duration, local, to prefix.Host, packet []byte) (atOnce, kept bool) {
	u, size := &c.uplink, float64(len(packet)+headers)
	answer := wire.KindOf(packet) == wire.Answer
	if answer && u.limited(now) {
		u.answers += size
	}
	// Until the link's rate is known, Answers beyond their share are counted as replies are. So a pulse of them begins its own trial.
	unbounded := answer && u.stated == 0 && !u.limited(now) && u.courtesyUsed(now) >= answersPart
	if answer && !unbounded || !answer && u.withinCourtesy(now, to, len(packet), 1) {
		// If a queue stands in spite of the limit, that is too high, and so is the share. The pause must drain it all the same.
		pauses := u.limited(now) && u.gauge.high || answer && u.courtesyUsed(now) >= answersPart
		kept = pauses && u.gathering.gather(local, to, packet)
		return !kept, kept
	}
	c.buffer = append(c.buffer[:0], packet...) // a trial's pings would overwrite it
	if kept = c.sendIfRoom(now, local, to, answer); kept {
		u.carried += size
	}
	return false, kept
}

func (c *Core) sendRetry(now time.Duration, local, to prefix.Host, retry *wire.PollPacket) {
	c.buffer = c.network.AppendPoll(c.buffer[:0], retry)
	if c.uplink.withinCourtesy(now, to, len(c.buffer), 1) {
		c.send(local, to, retry)
	} else if c.sendIfRoom(now, local, to, false) {
		c.Counters.SentBytes += uint64(len(c.buffer))
	}
}

// sendIfRoom takes a courtesy beyond the share, from the buffer.
func (c *Core) sendIfRoom(now time.Duration, local, to prefix.Host, anyway bool) (sent bool) {
	u := &c.uplink
	if u.asked = now; !c.linkAdmits(now, excess, false) && !anyway {
		return false
	}
	size := float64(len(c.buffer) + headers)
	if u.limited(now) {
		u.backlog += size / 2 // a timing may be too high, and a flood should not fill the link for that
	}
	if u.spend(now, size); !u.gathering.gather(local, to, c.buffer) {
		c.config.Outbox.Send(local, to, c.buffer)
	}
	return true
}
