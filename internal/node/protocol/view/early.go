package view

import (
	"slices"
	"time"
)

// A seat waits for seconds after its draw, so that slow honest hosts get their share. But the floor bounds attackers
// among any prefixes that meet it. So the winners of a first view sit early, as far as the answers up to theirs show that.
//
// Attackers answer first, and want the slow to lose their share. So a slower winner sits as soon as it answers.
// Or they answer late, so that all their seats are new at once, and fill a few rounds. So a late seat is hardly
// likelier to be new to a user than those that were drawn with it are. No seat's end moves.

const (
	// earlyNotice is time for a round trip to a peer that rests.
	earlyNotice = 1500 * time.Millisecond
	// A late seat is lateFavour times as likely to be new. That makes up for the picks
	// that a slow host has missed, and keeps attackers within the floor's bound.
	lateFavour = 1.2
	// Draws may sit early until earlyTime after the proof. That takes in the second choices of the slots that were silent.
	earlyTime = firstNotice
)

// early is how a first view is hurried.
type early struct {
	// The draws from before shown sit early. It rises no further than last.
	shown, last time.Duration
	// sprints is set while the node does, and sprinted is for how many seconds it has since its last proof.
	sprints  bool
	sprinted float64
}

// seatEarly seats the winners of those draws.
func (v *View) seatEarly() {
	e, now := &v.early, v.x.Now()
	if !v.gate.Open() || now > e.last+v.slowed(notice) {
		return
	}
	before := e.shown
	e.shown = max(before, min(v.gate.Shown(earlyNotice), e.last))
	for i, s := range v.slots[:standingSlots] {
		if s.successor() == nil || s.drawn >= e.shown || v.until[i] != vacant {
			continue
		}
		s.ends, s.term = now, s.term+s.ends-now
		if v.seat(i); s.drawn < before {
			v.backdate(uint16(i))
		}
	}
}

// backdate decides for each user whether a late seat is new to it. If not, it rests as one of those that were drawn with it does.
func (v *View) backdate(late uint16) {
	twins := slices.DeleteFunc(slices.Clone(v.held.members), func(i uint16) bool { return i == late || v.slots[i].drawn != v.slots[late].drawn })
	for _, u := range v.users {
		met := slices.DeleteFunc(slices.Clone(twins), func(i uint16) bool { return !u.met.has(i) })
		if len(met) == 0 || v.x.Random.Float64()*float64(len(twins)) < lateFavour*float64(len(twins)-len(met)) {
			continue
		}
		twin := v.seatAt(met[v.x.Random.IntN(len(met))])
		u.resting = u.copyTurn(u.resting, u.woken, twin, v.seatAt(late))
		u.rested = u.copyTurn(u.rested, 0, twin, v.seatAt(late))
	}
}

// copyTurn gives a seat the turn that another has in one of the user's lists, if it has one from a place on.
func (u *user) copyTurn(turns []turn, from int, of, to seat) []turn {
	k := slices.IndexFunc(turns[from:], func(t turn) bool { return t.seat() == of })
	if k < 0 {
		return turns
	}
	t := turns[from+k]
	t.number, t.slot = to.number, to.slot
	u.meet(t)
	return slices.Insert(turns, from+k, t)
}
