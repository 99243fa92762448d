package poll

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Anyone can draw a cookie, a Retry, an Answer or a piece of the file, and from a forged address too. An attacker would like
// these courtesies to fill the link. So they are sure of only a share of it. Beyond that they need room, as a query beyond its quotas does.
// A challenge that finds none gets a cookie first. Once its source is proven, its Answer goes before the votes.

const (
	// Courtesies are sure of courtesyShare of a limit, and Answers to proven sources of answersShare. They may have courtesyTime of it at once.
	courtesyShare, answersShare, courtesyTime = 0.3, 0.65, 400 * time.Millisecond
	// An address or a prefix may have so many in a limit.QuotaPeriod, and fewer as a share runs out. The table has 2^courtesyBits counts.
	courtesyQuota, courtesyBits = 64, 15
)

// courtesies has how many bytes of each share are in use, and who has had them.
type courtesies struct {
	unproven, answers float64
	callers           limit.Quotas[uint8]
}

func (c *courtesies) drain(bytes float64) {
	c.unproven, c.answers = max(c.unproven-courtesyShare*bytes, 0), max(c.answers-answersShare*bytes, 0)
}

// within charges a caller while a part of a share is used. As that runs out, those who ask most are refused first, so that a few can't hide the node from all.
func (u *uplink) within(now time.Duration, caller address, used float64) bool {
	return used < 1 && u.courtesies.callers.Charge(now, caller[0], caller[1], uint8(1+courtesyQuota*(1-used)*(1-used)))
}

// RoomToAnswer reports whether a challenge may be answered whoever has sent it, and whether it may be once its source is proven.
func (c *Core) RoomToAnswer(now time.Duration, group prefix.Key, proven bool) (anyone, ifProven bool) {
	u := &c.uplink
	if u.admits(now, false, false) {
		return true, true
	}
	used := u.courtesies.answers / (answersShare * u.bytesIn(courtesyTime))
	if u.firm {
		used = max(used, (u.owed-u.bytesIn(sureTime))/u.bytesIn(courtesyTime)) // the node's own packets come first
	}
	return false, !proven || u.within(now, address{uint64(group), ofPrefix}, used)
}

// Carry is offered each of the sampler's replies. It reports whether that is to leave at once, and otherwise whether
// the core has kept it, to send it itself. An Answer is never dropped.
func (c *Core) Carry(now time.Duration, local, to prefix.Host, packet []byte) (atOnce, kept bool) {
	u := &c.uplink
	if !u.courteous(now, to, packet) {
		return false, false
	}
	u.carried += float64(len(packet) + headers)
	kept = u.pause.hold(local, to, packet)
	return !kept, kept
}

// courteous counts a courtesy, unless there is no room for it.
func (u *uplink) courteous(now time.Duration, to prefix.Host, packet []byte) bool {
	size, spare := float64(len(packet)+headers), u.admits(now, false, false)
	switch {
	case spare:
	case wire.KindOf(packet) == wire.Answer:
		u.courtesies.answers += size
	case u.within(now, addressOf(to), u.courtesies.unproven/(courtesyShare*u.bytesIn(courtesyTime))):
		u.courtesies.unproven += size
	default:
		return false
	}
	u.count(size, !spare)
	return true
}
