package view

import (
	"slices"
	"time"
	"unsafe"
)

// A user's record grows with the seats that it meets, so a count of users is no bound on their memory. All that the view keeps
// for callers comes out of one budget, and is gone once their seats are. A caller that loses its record loses no fairness and no
// independence: it counts as unstated, which costs draws, and is told of each seat that comes too soon.

const (
	// recordBytes has room for mostUsers usual users while no caller has the node draw much more, or for about sixty that take the largest rounds.
	recordBytes = 15 << 20
	// firstBytes is for first rounds, until their callers ask again.
	firstBytes = 1 << 20
	// firstOverhead stands for the caller that a first round keeps alive.
	firstOverhead = 1 << 10
)

// budget counts what the view keeps for callers.
type budget struct {
	// recorded is the sum of Kin.bytes.
	recorded int
	// firsts has the oldest first. They add up to firstsSize.
	firsts     []keptFirst
	firstsSize int
}

type keptFirst struct {
	kin   *Kin
	dealt time.Duration
	bytes int
}

func (u *user) bytes() int {
	return int(unsafe.Sizeof(*u)) + (cap(u.resting)+cap(u.rested))*int(unsafe.Sizeof(turn{})) + 8*(cap(u.met)+cap(u.own))
}

// recount follows a change in a caller's records.
func (b *budget) recount(k *Kin) {
	b.recorded -= k.bytes
	k.bytes = 0
	for _, u := range k.users {
		k.bytes += u.bytes()
	}
	if len(k.users) == 0 {
		k.met, k.users = nil, nil
	}
	b.recorded += k.bytes
}

// hasRoom reports whether a caller may begin a record.
func (v *View) hasRoom(now time.Duration, k *Kin) bool {
	return len(v.users) < mostUsers && (k.evictedUntil == 0 || now >= k.evictedUntil)
}

// charge follows a caller's round. While the records are over their budget, the caller that has the most loses them.
// The one record of the unstated is not counted.
func (v *View) charge(now time.Duration, k *Kin) {
	for v.recount(k); v.recorded > recordBytes; {
		v.evict(now, slices.MaxFunc(v.users, func(a, b *user) int { return a.kin.bytes - b.kin.bytes }).kin)
	}
}

// evict has a caller count as unstated for as long as its seats last. Those are then no longer new to the unstated.
func (v *View) evict(now time.Duration, k *Kin) {
	unstated := v.enter(now, &v.unstated)
	for _, u := range k.users {
		for _, i := range v.pileUp(u.met, unstated.met, nil) {
			unstated.spend(v.firstTurn(i))
		}
		u.client.user = nil
	}
	v.users = slices.DeleteFunc(v.users, func(u *user) bool { return u.kin == k })
	k.users, k.unstatedUpTo, k.evictedUntil = nil, v.lastNumber, now+MaxAge
	v.recount(k)
}

// keepFirst keeps a caller's first round for its second.
func (v *View) keepFirst(now time.Duration, c *Client, spent []turn, samples int) {
	k, seats := c.kin(), make([]seat, len(spent))
	for i, t := range spent {
		seats[i] = t.seat()
	}
	k.known, k.first = true, firstRound{c, seats, samples}
	kept := keptFirst{k, now, firstOverhead + len(seats)*int(unsafe.Sizeof(seat{}))}
	v.firsts, v.firstsSize = append(v.firsts, kept), v.firstsSize+kept.bytes
	v.dropFirsts(now)
}

// dropFirsts frees the first rounds whose seats have ended, and the oldest of those beyond the budget.
func (v *View) dropFirsts(now time.Duration) {
	for len(v.firsts) > 0 {
		oldest := v.firsts[0]
		ended := now-oldest.dealt > MaxAge
		if !ended && v.firstsSize <= firstBytes {
			return
		}
		if k := oldest.kin; !ended && k.first.seats != nil {
			k.unstatedUpTo = v.lastNumber // the unstated have met them too
		}
		oldest.kin.first.seats, v.firsts[0] = nil, keptFirst{}
		v.firsts, v.firstsSize = v.firsts[1:], v.firstsSize-oldest.bytes
	}
	v.firsts = nil
}
