package view

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A seat rests while its user has restRounds rounds. One of under usualRound samples counts only in part.
	restRounds = 19
	usualRound = 20
	// Beyond mostUsers that have asked within MaxAge, a caller counts as unstated.
	mostUsers = 1024
	// mostTimes keeps a count from wrapping.
	mostTimes = math.MaxUint8 - 1
)

// Client stands for one stated user of one view. The zero value is ready for use.
type Client struct {
	// Kin, if set before its first round, has the other clients of the same caller.
	Kin *Kin
	// Open is how many of its rounds may yet be dropped. They give no rest until they have been used.
	Open int

	// user is nil once it has not asked for MaxAge, and its seats have ended.
	user  *user
	alone Kin
	// distinct counts the peers of its latest round.
	distinct int
	reuse    reuse
}

// user is the record of a Client, or of all unstated callers together.
type user struct {
	client *Client
	kin    *Kin
	// A user that has retired is not expected to ask again.
	stated, retired bool
	born, asked     time.Duration
	usage           usage
	// wants is how many seats it needs, and since is the newest seat of the time when the record began.
	wants int
	since uint32

	// dealt adds up the rest that the user's rounds have given, less those that it has missed, and may wrap.
	// Sure is the part of that which no open round can take back. No round has given more than mostRest.
	dealt, sure, mostRest uint32
	// due is the count at which the seats of the present round will have rested. Round numbers that. It wraps, and is never zero.
	due   uint32
	round uint8
	// met has the slots whose seat it has met. Each is in resting or in rested, beside seats that have ended.
	// Those that it has not borrowed are its own, and are so many.
	met, own slotBits
	owned    int
	// resting is a queue, of which the first woken have left.
	resting, rested []turn
	woken           int
}

// turn is a seat, and the count of its user's samples from which it may be dealt again.
type turn struct {
	number, due uint32
	slot        uint16
	// times counts the user's rounds that have picked it.
	times uint8
	// A borrowed seat may be, or become, that of another user of its caller.
	borrowed bool
	past     past
}

// past has the numbers of the user's last rounds that picked a seat, the latest first, or else zeros.
// A fast user of a thin new view meets a seat about that often before more draws arrive.
type past [8]uint8

func (p past) then(round uint8) past {
	copy(p[1:], p[:])
	p[0] = round
	return p
}

func (t turn) seat() seat { return seat{t.number, t.slot} }

func (v *View) firstTurn(i uint16) turn { return turn{number: v.numbers[i], slot: i} }

// restOf returns the rest that a round gives the seats of earlier ones. However large, it is one round.
func restOf(count int) uint32 { return uint32(min(count, usualRound)) }

func (u *user) rests(t turn) bool { return int32(t.due-u.sure) > 0 }

// userOf returns the record by which a client's next round is dealt.
func (v *View) userOf(now time.Duration, c *Client) *user {
	if c == nil || !c.kin().known {
		return v.enter(now, &v.unstated)
	}
	v.adoptFirst(now, c.kin())
	if c.user == nil && !v.hasRoom(now, c.kin()) {
		c.kin().unstatedUpTo = v.lastNumber
		return v.enter(now, &v.unstated)
	}
	return v.enter(now, c)
}

// enter returns a client's own record, which it begins if there is none.
func (v *View) enter(now time.Duration, c *Client) *user {
	if c.user == nil {
		u := &user{client: c, kin: c.kin(), stated: c != &v.unstated, born: now, usage: usage{began: now}, since: v.lastNumber}
		c.user, v.users, u.kin.users = u, append(v.users, u), append(u.kin.users, u)
		v.recallUnstated(u)
	}
	c.user.asked, c.user.retired = now, false
	c.user.usage.moveTo(now)
	return c.user
}

// recallUnstated has a new user meet every seat that its caller may have been dealt for lack of room.
func (v *View) recallUnstated(u *user) {
	upTo, unstated := u.kin.unstatedUpTo, v.unstated.user
	if u.kin.unstatedUpTo = 0; upTo == 0 || unstated == nil {
		return
	}
	u.due = restRounds * usualRound
	for _, i := range v.held.members {
		if unstated.met.has(i) && !u.kin.met.has(i) && int32(v.numbers[i]-upTo) <= 0 {
			u.spend(v.firstTurn(i))
		}
	}
}

// beginRound sorts the user's seats into those that rest and those that have rested, for a round of count samples.
func (v *View) beginRound(u *user, count int) {
	u.round, u.mostRest = max(u.round+1, 1), max(u.mostRest, restOf(count))
	u.due = u.dealt + restOf(count) + restRounds*usualRound
	before := u.sure
	if u.sure = u.dealt - uint32(u.client.Open)*u.mostRest; int32(u.sure-before) < 0 {
		u.restAgain()
	}
	for ; u.woken < len(u.resting); u.woken++ {
		if t := u.resting[u.woken]; v.lasts(t.seat()) {
			if u.rests(t) {
				break
			}
			u.rested = append(u.rested, t)
		}
	}
	if u.woken > len(u.resting)/8 {
		u.resting, u.woken = slices.Delete(u.resting, 0, u.woken), 0
	}
	// Picks drop the seats that have ended, but a user who always finds new ones makes none.
	if len(u.rested) > len(v.slots) {
		u.rested = slices.DeleteFunc(u.rested, func(t turn) bool { return !v.lasts(t.seat()) })
	}
}

// leastDealtOver returns the fewest times that any of the user's rested seats has been picked, of those over a number, or else mostTimes.
func (u *user) leastDealtOver(times uint8) uint8 {
	least := uint8(mostTimes)
	for _, t := range u.rested {
		if t.times > times {
			least = min(least, t.times)
		}
	}
	return least
}

// restAgain puts back the seats that have woken by rounds which no longer count.
func (u *user) restAgain() {
	var early []turn
	u.rested = slices.DeleteFunc(u.rested, func(t turn) bool {
		if u.rests(t) {
			early = append(early, t)
		}
		return u.rests(t)
	})
	slices.SortStableFunc(early, func(a, b turn) int { return cmp.Compare(int32(a.due-b.due), 0) })
	u.resting = slices.Insert(u.resting, u.woken, early...)
}

// spend has a seat of the present round rest. It must be in neither of the user's lists.
func (u *user) spend(t turn) {
	u.meet(t)
	t.due, t.past, t.times = u.due, t.past.then(u.round), min(t.times, mostTimes)+1
	u.resting = append(u.resting, t)
}

// meet notes that a seat is no longer new to the user.
func (u *user) meet(t turn) {
	if !u.met.has(t.slot) {
		u.met.add(t.slot)
		if !t.borrowed {
			u.own.add(t.slot)
			u.kin.met.add(t.slot)
			u.owned++
		}
	}
}

// forget follows the end of a slot's seat.
func (u *user) forget(slot uint16) {
	if u.met.remove(slot); u.own.has(slot) {
		u.own.remove(slot)
		u.kin.met.remove(slot)
		u.owned--
	}
}

// endRound counts a round of count samples, for which so many seats were picked.
func (u *user) endRound(count, picks int) {
	u.dealt += restOf(count)
	if u.stated {
		u.usage.note(count, picks, count, u.client.Open)
	} else {
		u.usage.note(count, picks, 0, 0)
	}
}

// Discount says that a client has missed so many of its samples, which so give its seats no rest.
// No seat comes sooner for it, so a peer gains nothing by making a round late.
func (v *View) Discount(c *Client, samples int) {
	if c == nil || c.user == nil {
		return
	}
	u := c.user
	// They are reported in rounds like the latest, but any of those may have been larger.
	u.dealt -= uint32((samples+c.distinct-1)/max(c.distinct, 1)) * u.mostRest
	// Rounds that are dropped for a refusal say nothing of how many the user misses while it is served.
	if v.gate.Open() {
		u.usage.miss(samples)
	}
}
