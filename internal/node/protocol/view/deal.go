package view

import (
	"math/bits"
	"time"
)

// Consensus counts on successive rounds being independent, but a handshake for every sample is dear. So a seat may be dealt
// to every user, and to each again once that has had 19 more rounds. A round takes random seats that are new to its user, and then
// random ones that have rested, the longer the likelier. If those run out, it cuts the longest rests short, and says that they
// come too soon. Callers that state no user are one, for which every seat that comes again is too soon. The draws follow: see demand.go.
//
// The seats of one round wake together, and would come together again whenever the user has few others. So a round takes
// under half of its peers from any earlier one.
//
// Who holds a seat plays no part in when it is picked. So a seat whose prefix the round already has is spent
// like any other: if it were put back, prefixes with many seats would be left over for the small rounds.

// A pick takes the longest rested of a few seats, which makes streaks of over 20 rounds rarer. But seats then come back
// at a more even distance, and so together. So it gets one more choice for each roundsPerChoice that have rested.
const mostChoices, roundsPerChoice = 3, 5

// Dealt is a round.
type Dealt struct {
	// Peers repeat from the start once Distinct have come.
	Peers    []*Peer
	Distinct int
	// TooSoon is how many stand in for new or rested seats, of which the caller had none left.
	TooSoon int

	user  *user
	spent []turn
}

// Distinct counts the prefixes that a round could hold, up to limit.
func (v *View) Distinct(now time.Duration, limit int) int {
	v.catchUp(now)
	if v.memory.Cap() >= float64(limit) && (len(v.seated) >= limit || len(v.spares) == 0) {
		return min(len(v.seated), limit)
	}
	r := v.dryRound(limit, lots{})
	v.addSpares(now, r, limit)
	return len(r.peers)
}

// seatedFor is Distinct without the spares.
func (v *View) seatedFor(limit int, l lots) int {
	if v.memory.Cap() >= float64(limit) {
		return min(len(v.seated), limit)
	}
	return len(v.dryRound(limit, l).peers)
}

// dryRound collects up to limit holders, and spends no seat.
func (v *View) dryRound(limit int, l lots) *round {
	r := &v.round
	r.begin(limit)
	r.portions.begin(v.memory, l)
	for k := 0; k < v.held.len() && r.lacks() > 0; k++ {
		r.add(&v.slots[v.held.members[k]].holder)
	}
	return r
}

// Deal returns count peers in buf, for a user or for nil. If the view and
// its spares hold fewer than need distinct prefixes, it returns only their number.
func (v *View) Deal(now time.Duration, client *Client, count, need int, buf []*Peer) Dealt {
	need = max(need, 1)
	if held := v.Distinct(now, need); held < need {
		v.wantDistinct(need)
		return Dealt{Distinct: held}
	}
	l := drawLots(v.memory, v.x.Random)
	u, r, size := v.userOf(now, client), &v.round, v.seatedFor(count, l)
	r.begin(count)
	r.portions.begin(v.memory, l)
	r.size = size
	since := u.since
	if client != nil && !client.kin().known {
		since = v.lastNumber
	}
	spent := v.dealSeats(u, r, count, since)
	v.addSpares(now, r, min(count, need))
	if client != nil {
		if !client.kin().known {
			v.keepFirst(now, client, spent, count)
		}
		client.distinct = len(r.peers)
		v.charge(now, client.kin())
	}
	// Where ASes share prefixes, the order of the picks decides how many fit.
	if len(r.peers) < min(count, need) {
		return Dealt{Distinct: len(r.peers)}
	}
	peers := buf[:0]
	for len(peers) < count {
		peers = append(peers, r.peers[:min(len(r.peers), count-len(peers))]...)
	}
	return Dealt{peers, len(r.peers), r.tooSoon, u, spent}
}

// wantDistinct asks for twice the seats for a round that they are too few for, unless the network is.
func (v *View) wantDistinct(need int) {
	if need > usualRound && float64(need) <= v.memory.Population() {
		v.peaks[0] = max(v.peaks[0], min(2*v.held.len(), mostSeats))
	}
}

// dealSeats fills a round of count samples for a user, whose caller the view knows from the seat numbered since on. It returns the seats that now rest for it.
func (v *View) dealSeats(u *user, r *round, count int, since uint32) (spent []turn) {
	v.beginRound(u, count)
	resting := len(u.resting)

	fresh := v.pileUp(v.held.bits, u.kin.met, u.met)
	first, most := v.allowance(u, len(fresh))
	v.addUnmet(u, r, v.surelyNew(fresh, since), first, false)
	if picks := r.picks; v.need.pressed && r.lacks() > 0 {
		v.addUnmet(u, r, v.pileUp(v.held.bits, u.kin.met, u.met), first-picks, false)
		if since == v.lastNumber {
			v.need.doubtful.add(v.x.Now(), float64(min(r.picks-picks, usualRound)))
		}
	}
	most -= r.picks
	v.addUnmet(u, r, v.sharedWith(u), mostSlots, false)
	own := func(t turn) bool { return !t.borrowed && r.fits(t.past) }
	// Samples vary least if each seat gives as many.
	for times := uint8(0); v.need.pressed && r.lacks() > 0 && times < mostTimes; {
		times = u.leastDealtOver(times)
		v.addRested(u, r, func(t turn) bool { return t.times <= times && own(t) }, !u.stated)
	}
	v.addRested(u, r, own, !u.stated)
	if r.lacks() > 0 {
		v.addUnmet(u, r, v.pileUp(v.held.bits, u.kin.met, u.met), most, false)
	}
	if r.exhausted() {
		v.addRested(u, r, own, !u.stated)
	}
	if r.lacks() > 0 {
		v.addTooSoon(u, r, resting)
	}
	u.endRound(count, min(r.picks, mostPicks*r.size))
	return u.resting[resting:]
}

// addTooSoon completes a round for a user that has run out of seats, of which the first so many were resting before it.
func (v *View) addTooSoon(u *user, r *round, resting int) {
	fitting, all := func(t turn) bool { return r.fits(t.past) }, func(turn) bool { return true }
	v.addUnmet(u, r, v.pileUp(u.kin.met, u.met, nil), mostSlots, true)
	v.addRested(u, r, fitting, true)
	v.cutRests(u, r, resting, fitting)
	v.addRested(u, r, all, true)
	v.cutRests(u, r, resting, all)
	v.addUnmet(u, r, v.pileUp(v.held.bits, u.met, nil), mostSlots, true)
}

// pileUp lists the slots of one set that two others lack. They are good until the next call.
func (v *View) pileUp(slots, except, nor slotBits) []uint16 {
	v.pile = v.pile[:0]
	for k, word := range slots {
		for word &^= except.word(k) | nor.word(k); word != 0; word &= word - 1 {
			v.pile = append(v.pile, uint16(k*64+bits.TrailingZeros64(word)))
		}
	}
	return v.pile
}

// offer puts a seat to the round, and reports whether that has spent it.
func (v *View) offer(u *user, r *round, t turn, tooSoon bool) (spent bool) {
	if spent = r.offer(v.slots[t.slot], t.past, tooSoon); spent {
		u.spend(t)
		v.dealt.add(t.slot)
	}
	return spent
}

// addUnmet picks up to so many random slots of a pile, until the round is whole. Borrowed ones come too soon.
func (v *View) addUnmet(u *user, r *round, pile []uint16, most int, borrowed bool) {
	for ; r.lacks() > 0 && len(pile) > 0 && most > 0; most-- {
		k := v.x.Random.IntN(len(pile))
		v.offer(u, r, turn{number: v.numbers[pile[k]], slot: pile[k], borrowed: borrowed}, borrowed)
		pile[k], pile = pile[len(pile)-1], pile[:len(pile)-1]
	}
}

// addRested picks those of the user's rested seats that suit, until the round is whole.
func (v *View) addRested(u *user, r *round, suits func(turn) bool, tooSoon bool) {
	for passed := 0; r.lacks() > 0 && len(u.rested) > passed; {
		k, last := passed+v.longRested(u.rested[passed:], r.size), len(u.rested)-1
		if t := u.rested[k]; !v.lasts(t.seat()) || suits(t) && v.offer(u, r, t, tooSoon) {
			u.rested[k], u.rested = u.rested[last], u.rested[:last]
		} else {
			u.rested[k], u.rested[passed] = u.rested[passed], t
			passed++
		}
	}
}

// cutRests picks those that suit among the first so many of the user's resting seats, the longest rested first.
func (v *View) cutRests(u *user, r *round, resting int, suits func(turn) bool) {
	for k := u.woken; k < resting && r.lacks() > 0; k++ {
		if t := u.resting[k]; v.lasts(t.seat()) && suits(t) && v.offer(u, r, t, true) {
			u.resting[k].slot = noSlot
		}
	}
}

// longRested returns the place of the one that has rested longest, among a few random turns for a round of a size.
func (v *View) longRested(turns []turn, size int) int {
	// One random number has bits enough for all the choices.
	best, bitsLeft := bits.Mul64(v.x.Random.Uint64(), uint64(len(turns)))
	for range min(len(turns)/(roundsPerChoice*size), mostChoices-1) {
		var k uint64
		if k, bitsLeft = bits.Mul64(bitsLeft, uint64(len(turns))); int32(turns[k].due-turns[best].due) < 0 {
			best = k
		}
	}
	return int(best)
}
