package view

import (
	"iter"
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// This file begins and ends seats, and keeps the indexes by which a round finds them without a search.

const (
	// vacant is the until of a slot that has no seat.
	vacant = time.Duration(math.MinInt64)
	// noSlot ends the list of a prefix's seats.
	noSlot = math.MaxUint16
	// A round looks only at the rows of rowSlots in which a seat is due to begin or end.
	rowSlots = 16
)

// seat names one tenure of a slot. Its holder may change by a contest, but its prefix can't.
type seat struct {
	number uint32
	slot   uint16
}

func (v *View) seatAt(i uint16) seat { return seat{v.numbers[i], i} }

// lasts reports whether a seat has yet to end.
func (v *View) lasts(s seat) bool {
	return int(s.slot) < len(v.numbers) && v.numbers[s.slot] == s.number && v.until[s.slot] != vacant
}

// noteChange says that a slot's seat may begin or end at a time.
func (v *View) noteChange(i int, at time.Duration) {
	for len(v.changes) <= i/rowSlots {
		v.changes = append(v.changes, never)
	}
	v.changes[i/rowSlots] = min(v.changes[i/rowSlots], at)
}

// catchUp begins and ends the seats whose time has come, which may be between two steps.
func (v *View) catchUp(now time.Duration) {
	v.seatGuests(now)
	for row, at := range v.changes {
		if at <= now {
			v.changes[row] = v.catchUpSlots(now, row*rowSlots, min((row+1)*rowSlots, len(v.slots)))
		}
	}
}

// catchUpSlots returns when those slots next change.
func (v *View) catchUpSlots(now time.Duration, from, to int) (next time.Duration) {
	next = never
	for i := from; i < to; i++ {
		// The alarm of a slot with a successor is that seat's start.
		if v.alarms[i] <= now && v.slots[i].successor() != nil {
			v.seat(i)
		}
		if until := v.until[i]; until > now {
			next = min(next, until)
		} else if until != vacant {
			v.endSeat(i)
		}
	}
	// Few alarms come before the first seat's end, so in a pass of their own few slots are fetched.
	for i := from; i < to; i++ {
		if v.alarms[i] < next && v.slots[i].successor() != nil {
			next = v.alarms[i]
		}
	}
	return next
}

// seat gives a slot to its successor.
func (v *View) seat(i int) {
	s := v.slots[i]
	v.endSeat(i)
	s.ends, s.term = s.ends+s.term, tenure
	v.put(i, s.search.successor)
	// A voter among hosts on standby wins every draw, and must not be asked last for it.
	if a := s.search.won; a != nil && a.idle == nil {
		v.marks.noteWinner(&s.holder)
	}
	s.search, s.contest = nil, contest{}
	v.x.Counters.Seatings++
	v.awaitContest(i)
}

// put makes a verified peer the holder of a slot, until the tenure ends. If the slot has a seat, the peer must be of its prefix.
func (v *View) put(i int, r *exchange.Reply) {
	s := v.slots[i]
	s.holder, s.contact = r.Peer, contactOf(r)
	s.holder.Until, s.holder.Cookie = min(s.ends, r.Peer.Challenged+MaxAge), r.Cookie
	if v.until[i] == vacant {
		v.lastNumber++
		v.numbers[i] = v.lastNumber
		v.held.add(uint16(i))
		v.link(uint16(i))
		v.since[i] = v.agedFrom(i)
	}
	v.since[i] = min(v.since[i], r.Peer.Challenged)
	v.oldest = min(v.oldest, v.since[i])
	v.until[i] = s.holder.Until
	v.noteChange(i, s.holder.Until)
}

// endSeat ends a slot's seat, if it has one.
func (v *View) endSeat(i int) {
	if v.until[i] == vacant {
		return
	}
	v.held.remove(uint16(i))
	v.dealt.remove(uint16(i))
	v.unlink(uint16(i))
	for _, u := range v.users {
		u.forget(uint16(i))
	}
	v.until[i], v.since[i] = vacant, never
}

// link enters a slot in the list of its prefix's seats.
func (v *View) link(i uint16) {
	for len(v.siblings) <= int(i) {
		v.siblings = append(v.siblings, noSlot)
	}
	key := v.slots[i].holder.Prefix
	v.siblings[i], v.seated[key] = v.latestOf(key), i
}

func (v *View) unlink(i uint16) {
	key, after := v.slots[i].holder.Prefix, v.siblings[i]
	switch at := v.seated[key]; {
	case at != i:
		for v.siblings[at] != i {
			at = v.siblings[at]
		}
		v.siblings[at] = after
	case after == noSlot:
		delete(v.seated, key)
	default:
		v.seated[key] = after
	}
}

func (v *View) latestOf(key prefix.Key) uint16 {
	if i, seated := v.seated[key]; seated {
		return i
	}
	return noSlot
}

// seatsOf yields the slots that a prefix holds, the latest first.
func (v *View) seatsOf(key prefix.Key) iter.Seq2[uint16, *slot] {
	return func(yield func(uint16, *slot) bool) {
		for i := v.latestOf(key); i != noSlot && yield(i, v.slots[i]); {
			i = v.siblings[i]
		}
	}
}
