package view

import (
	"slices"
	"time"
)

// A caller may have several users, such as two streams, and may go on with one where another has left off. The node is not
// told which. So users of one caller are dealt different seats while there are enough, and the seats that they want add up.

// Kin is all the clients of one caller. The zero value is ready for use with one view.
type Kin struct {
	// users has the oldest first, and met the slots whose seat is the own of any.
	users []*user
	met   slotBits
	// wants and forMisses are the sums over its users, as of the last step.
	wants, forMisses int
	// A caller's first round is dealt as an unstated one's, since it may be the only one: a program that takes a
	// new name for each round has no other way of keeping them apart. Known is set after that, and first has it until the second.
	known bool
	first firstRound
	// unstatedUpTo is the newest seat of the last time that it counted as unstated for lack of room, or zero.
	unstatedUpTo uint32
	// bytes is the size of its users' records. If it has lost those, it gets none before evictedUntil.
	bytes        int
	evictedUntil time.Duration
}

type firstRound struct {
	client  *Client
	seats   []seat
	samples int
}

func (c *Client) kin() *Kin {
	if c.Kin == nil {
		return &c.alone
	}
	return c.Kin
}

// adoptFirst enters a caller's first round in its own record.
func (v *View) adoptFirst(now time.Duration, k *Kin) {
	first := k.first
	if k.first = (firstRound{}); first.client == nil {
		return
	}
	if !v.hasRoom(now, k) {
		k.unstatedUpTo = v.lastNumber
		return
	}
	u := v.enter(now, first.client)
	v.beginRound(u, first.samples)
	for _, s := range first.seats {
		if v.lasts(s) {
			u.spend(v.firstTurn(s.slot))
		}
	}
	u.endRound(first.samples, u.owned)
}

// allowance returns how many of so many new seats a user takes before its rested ones, and how many it may take in all.
// It leaves its elders what they lack of a hand, and so does any user that has one itself. Even a lone
// user takes no more than a hand first, or contests, which pass on older seats, would get too few of its samples.
func (v *View) allowance(u *user, fresh int) (first, most int) {
	const hand = fastHand * usualRound
	var lacked, bequeathed int
	elder := true
	for _, other := range u.kin.users {
		switch {
		case other == u:
			elder = false
		case other.retired:
			bequeathed += other.wants
		case elder || u.owned >= hand:
			lacked += max(min(other.wants, hand)-other.owned, 0)
		}
	}
	if !v.need.pressed {
		wants, _ := u.usage.wants(v.cut)
		return min(v.withSurplus(wants)-u.owned, fresh-lacked), fresh - lacked
	}
	// Here a user takes all that it can, but for a start for the successors of those that have retired.
	if u.owned < standingSlots {
		return fresh, fresh
	}
	return fresh - min(bequeathed, standingSlots), fresh
}

// sharedWith returns the slots of its kin that a user may have too. A pressed node's draws are to give
// every user its margin, so there a user shuns only the seats from before its own time.
func (v *View) sharedWith(u *user) []uint16 {
	if !v.need.pressed {
		return nil
	}
	return slices.DeleteFunc(v.pileUp(u.kin.met, u.met, nil), func(i uint16) bool { return int32(v.numbers[i]-u.since) <= 0 })
}

// surelyNew leaves out of a pile the seats that a caller may have had under another name, before the one numbered since.
// Only a pressed node's callers have no margin for those.
func (v *View) surelyNew(pile []uint16, since uint32) []uint16 {
	if !v.need.pressed {
		return pile
	}
	return slices.DeleteFunc(pile, func(i uint16) bool { return v.dealt.has(i) && int32(v.numbers[i]-since) <= 0 })
}

// Retire says that a client will ask no more. It still wants the seats that it has picked, since the next will take as many.
func (v *View) Retire(c *Client) {
	if c.user != nil {
		c.user.retired = true
	}
}
