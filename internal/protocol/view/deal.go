package view

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
)

// Consensus counts on successive rounds being independent, and a seating gives
// about four samples. So each client is dealt a seating soon after it begins, and
// again each time that the client has taken nearly a whole view since, give or take
// a secret random number of samples. That keeps a peer's samples about 22 rounds
// apart, and scatters the peers of one round over several later ones.
//
// Who holds a slot plays no part in when its turn comes. A seat whose prefix the round already
// has loses its turn: if it came back sooner, prefixes with many seats would crowd the small rounds.
// That is rare with twice as many prefixes as slots. With fewer it takes a client through the line too soon, so there
// the seats that have rested go first, at some cost in scatter. In a small network too few have: see small.go.

const (
	// After quickDeals of one seating a client is asking for more than there is, or
	// is several clients. Its turns then scatter widely, so that no rhythm can form.
	quickDeals = 5
	// The usual view holds viewRounds rounds of 20. A seating's next turn comes after its
	// rest, and up to one scatterParts of the view later.
	viewRounds   = usualSlots / usualRound
	scatterParts = 5
	// rowSize is near the square root of the slots, which makes lineUp's two searches equally short.
	rowSize = 16
)

// Client is what one caller has been dealt. The zero value is ready for use.
type Client struct {
	// dealt counts its samples, and may wrap.
	dealt uint32
	turns []turn
	habit habit
}

// turn is what a client knows of a slot's seating.
type turn struct {
	schedule
	seating uint16
	// given is the low half of the client's count when the holder was last in a round.
	given uint16
}

// schedule says when a seat's next turn comes, as a count of the client's samples.
type schedule struct {
	due uint32
	// last is the low half of the count at its latest deal, and early how far off its turn was then.
	last  uint16
	early int16
	deals uint8
	// slack is how much of the wait is scatter. The seat rests for the remainder.
	slack uint8
	// counts says that the turn was set by a deal that has not been taken back.
	counts bool
}

// since returns how many samples the client has been dealt from the seat's latest round on.
func (t *turn) since(c *Client) uint32 { return uint32(uint16(c.dealt) - t.last) }

// rests reports whether the seat was dealt under 20 rounds ago.
func (t *turn) rests(c *Client) bool { return t.deals > 0 && int32(t.due-c.dealt) > int32(t.slack) }

// Distinct counts the prefixes that a round could hold, up to limit.
func (v *View) Distinct(now time.Duration, limit int) int {
	var r round
	for i := 0; i < len(v.slots) && r.size < limit; i++ {
		if now < v.until[i] {
			r.add(v.slots, uint16(i))
		}
	}
	return r.size + len(v.sparesFor(now, &r, limit))
}

// Deal returns count peers in buf, and how many of them are distinct. If the
// view and its spares hold fewer than need distinct prefixes, it returns no peers, and their number.
func (v *View) Deal(now time.Duration, c *Client, count, need int, buf []*Peer) (peers []*Peer, distinct int) {
	if c = cmp.Or(c, &v.shared); c.turns == nil {
		c.turns = make([]turn, len(v.slots))
	}
	var r round
	used, picks := make([]uint16, 0, mostSlots), v.picksFor(c, count)
	if picks {
		v.pickPrefixes(now, c, &r, count)
		used = r.picked[:r.size]
	} else {
		for i := range v.lineUp(now, c) {
			used = append(used, i)
			if r.add(v.slots, i); r.size == count {
				break
			}
		}
	}
	if least := max(need, 1); r.size < least {
		if held := v.Distinct(now, least); held < least {
			return nil, held
		}
	}
	slots := uint32(len(v.slots))
	for _, i := range used {
		t := &c.turns[i]
		t.last, t.early, t.counts = uint16(c.dealt), int16(min(max(int32(t.due-c.dealt), math.MinInt16), math.MaxInt16)), true
		switch {
		case t.deals == quickDeals:
			t.due, t.slack = c.dealt+slots/2+v.x.Random.Uint32N(slots), 0
		case picks: // those are random already
			t.due, t.slack = c.dealt+v.rest(usualRound), 0
		default:
			t.slack = uint8(v.scatter())
			t.due = c.dealt + v.rest(r.size) + uint32(t.slack)
		}
		t.deals = min(t.deals+1, quickDeals)
	}
	if !picks && v.isSmall() {
		v.passTurns(now, c, &r)
	}
	peers = buf[:0]
	for _, i := range r.picked[:r.size] {
		c.turns[i].given = uint16(c.dealt)
		peers = append(peers, &v.slots[i].holder)
	}
	c.dealt += uint32(r.size)
	peers = append(peers, v.sparesFor(now, &r, min(count, need))...)
	distinct = len(peers)
	for i := distinct; i < count; i++ {
		peers = append(peers, peers[i%distinct])
	}
	return peers, distinct
}

// TakeBack undoes the deal of some distinct peers that the client never saw. Otherwise it
// would go through the view, and meet its peers again, in fewer of the rounds that it sees.
// Nil stands for a peer whose seat is to go on resting.
func (v *View) TakeBack(c *Client, unseen []*Peer) {
	size, since := uint32(len(unseen)), uint32(0)
	picks := v.isSmall() && c.habit.mixed == 0
	var undone []*turn
	for i := range c.turns {
		if t := &c.turns[i]; t.deals > 0 && slices.Contains(unseen, &v.slots[i].holder) {
			t.deals, t.counts, t.due = t.deals-1, false, c.dealt-t.since(c)+uint32(t.early)
			t.given -= uint16(len(v.slots))
			if t.deals == 0 {
				t.due -= uint32(len(v.slots)) // it can't come too soon, and holds back those that can
			}
			since, undone = max(since, t.since(c)), append(undone, t)
		}
	}
	if since > size || len(undone) == 0 {
		// Later rounds may be under way. Its seats have their old turns, and those that had counted it wait so much longer.
		for i := range c.turns {
			switch t := &c.turns[i]; {
			case !t.counts:
			case t.since(c) > since:
				t.due += size
			case picks:
				// Here any rested seat may be picked, and some of the rounds that it counts will be taken back only after that.
				t.due += size / 2
			}
		}
		return
	}
	// It was the latest. A caller that has given it up, for a silent peer say, must not get the same again.
	c.dealt -= size
	for _, t := range undone {
		if t.due = c.dealt; !picks {
			t.slack = uint8(v.scatter())
			t.due += uint32(t.slack)
		}
	}
}

// PutOff is TakeBack for a round of which the client may have seen a part. Its seats
// rest for a quarter of the view, which is as much as those of the other rounds can spare.
func (v *View) PutOff(c *Client, round []*Peer) {
	v.TakeBack(c, round)
	for i := range c.turns {
		if slices.Contains(round, &v.slots[i].holder) {
			c.turns[i].due = c.dealt + uint32(len(v.slots))/4 + v.scatter()
		}
	}
}

// rest is a round of 20 short of the view, or 20 larger rounds as far as a tenure has room for four of those.
func (v *View) rest(size int) uint32 {
	slots := len(v.slots)
	return uint32(min(max(slots*(viewRounds-1)/viewRounds, (viewRounds-1)*size), slots+slots/scatterParts))
}

// scatter is about four rounds of 20, in the usual view.
func (v *View) scatter() uint32 { return v.x.Random.Uint32N(uint32(len(v.slots)) / scatterParts) }

// turnAt returns the client's turn at a slot, or nil if that is not held.
func (v *View) turnAt(now time.Duration, c *Client, i int) *turn {
	if now >= v.until[i] {
		if v.seatIfDue(now, i); now >= v.until[i] {
			return nil
		}
	}
	t := &c.turns[i]
	if t.seating != v.seatings[i] {
		*t = turn{schedule: schedule{due: c.dealt + v.scatter()}, seating: v.seatings[i], given: uint16(c.dealt) - math.MaxInt16}
	}
	return t
}

// lineUp yields the held slots, by the client's turn at each. It keeps the first of each
// row of slots, since a round takes few, and a sort or a heap spends its time on wrong branches.
func (v *View) lineUp(now time.Duration, c *Client) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		// A sooner turn has a larger number, which ends in its slot's. Zero is for none.
		var rows [mostSlots / rowSize][rowSize]uint64
		var firsts [len(rows)]uint64
		losesTurns := v.gate.Meter.Live() < float64(2*len(v.slots))
		for i := range v.until {
			t := v.turnAt(now, c, i)
			if t == nil {
				continue
			}
			// The offsets put turns that are overdue before those to come, and resting seats last.
			wait := t.due - c.dealt + math.MaxInt32
			if losesTurns && t.rests(c) {
				wait += math.MaxUint16
			}
			number := ^(uint64(wait)<<16 | uint64(i))
			rows[i/rowSize][i%rowSize] = number
			firsts[i/rowSize] = max(firsts[i/rowSize], number)
		}
		for {
			first := slices.Max(firsts[:])
			i := ^uint16(first)
			if first == 0 || !yield(i) {
				return
			}
			row := &rows[i/rowSize]
			row[i%rowSize] = 0
			firsts[i/rowSize] = slices.Max(row[:])
		}
	}
}
