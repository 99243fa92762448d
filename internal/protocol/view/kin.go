package view

import (
	"slices"
	"time"
)

// A caller may have several users, such as two streams, and may go on with one where another has left off. The node is not
// told which. So users of one caller are dealt different seats while there are enough, and their claims add up.

// Kin is all the clients of one caller. The zero value is ready for use with one view.
type Kin struct {
	// users has the oldest first, and met the slots whose seat any of them has met.
	users []*user
	met   slotBits
	// claim and forMisses are the sums of theirs, as of the last step.
	claim, forMisses int
	// A caller's first round is dealt as an unstated one's, since it may be the only one: a program that takes a
	// new name for each round has no other way of keeping them apart. Known is set after that, and first has it until the second.
	known bool
	first firstRound
}

type firstRound struct {
	client  *Client
	seats   []turn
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
	if len(v.users) >= mostUsers {
		first.client.unstatedUpTo = v.lastNumber
		return
	}
	u := v.enter(now, first.client)
	v.beginRound(u, first.samples)
	for _, t := range first.seats {
		if v.lasts(t.seat()) {
			u.spend(v.firstTurn(t.slot))
		}
	}
	u.endRound(first.samples, u.meetings)
}

// allowance returns how many of so many new seats a user takes before its rested ones, and how many it may take in all.
// It leaves its elders what they lack of a hand, and so does any user that has one itself.
func (v *View) allowance(u *user, fresh int) (before, most int) {
	if len(u.kin.users) == 1 || v.need.pressed {
		return fresh, fresh
	}
	const hand = fastHand * usualRound
	for _, other := range u.kin.users {
		if other == u && u.meetings < hand {
			break
		}
		if other != u && !other.retired {
			fresh -= max(min(other.claim, hand)-other.meetings, 0)
		}
	}
	claim, _ := u.pace.claim()
	return min(v.withSurplus(claim)-u.meetings, fresh), fresh
}

// newTo returns the slots whose seat neither a user has met, nor any that it may follow on from.
func (v *View) newTo(u *user) []uint16 {
	if !v.need.pressed {
		return v.pileUp(v.held.bits, u.kin.met)
	}
	// A pressed node's draws are to give every user its margin, so there a user shuns only its kin's seats from before its time.
	return slices.DeleteFunc(v.pileUp(v.held.bits, u.met), func(i uint16) bool { return u.kin.met.has(i) && int32(v.numbers[i]-u.since) <= 0 })
}

// Retire says that a client will ask no more. It still claims the seats that it has picked, since the next will take as many.
func (v *View) Retire(c *Client) {
	if c.user != nil {
		c.user.retired = true
	}
}
