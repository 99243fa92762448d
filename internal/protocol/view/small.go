package view

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// In a small network many seats hold one prefix, so a round that went by the line would meet some prefixes
// twice. To drop those turns would take a client through the view in under 20 rounds, and any seat that is
// dealt again so soon repeats its node. So a round there picks prefixes, at random among those with a seat
// that has rested, and no turn is lost.

// A single pick is a fresh draw if it goes by the rested seats. But a round takes a prefix only once, which leaves
// those with many seats over for the next rounds, and 20 rounds would share 4% more peers than chance. So in a round
// of 20 a prefix's chance goes by the cube root of its rested seats, and falls by up to restingWeight for each that
// rests, or twice that if it has just been dealt. These were fitted to rounds of 5 to 20, at up to 80 samples a second.
const (
	usualRound    = 20
	restingWeight = 0.15
)

// Among fewPrefixes, rounds of 20 lose a tenth of their turns. The line runs out of rested seats at a fifth.
const fewPrefixes = 100

func (v *View) isSmall() bool { return len(v.seated) < fewPrefixes }

// Picking gives a seat no more turns for being one of many, so attackers get at most their seats' share of a run of
// like rounds. But their seats are then the ones left over, and a round of another size would take those. So a client
// whose size changes has its turns drawn afresh, and goes by the line until it has kept to a size for steadyViews.
const steadyViews = 10

// habit is the size of a client's last round, and how many more samples it must take in such rounds.
// After a round that was picked, seats can be left over for so many more samples.
type habit struct{ size, mixed, leftOver int }

// picksFor notes a client's request, and reports whether to pick its prefixes.
func (v *View) picksFor(c *Client, count int) bool {
	h := &c.habit
	if h.size != count && h.size != 0 {
		if h.leftOver > 0 {
			h.leftOver = 0
			for i := range c.turns {
				c.turns[i].schedule = schedule{due: c.dealt + v.x.Random.Uint32N(uint32(len(v.slots)))}
			}
		}
		h.mixed = steadyViews*len(v.slots) + count
	}
	h.size, h.mixed, h.leftOver = count, max(h.mixed-count, 0), max(h.leftOver-count, 0)
	picks := h.mixed == 0 && v.isSmall()
	if picks {
		h.leftOver = len(v.slots)
	}
	return picks
}

// passTurns has each seat of a round that went by the line trade turns with the seat of its prefix whose holder has
// been in no round for longest. So a lost turn is not wasted, and every prefix has its turns when it would have had them.
func (v *View) passTurns(now time.Duration, c *Client, r *round) {
	var longest [mostSlots]uint16
	for _, i := range r.picked[:r.size] {
		longest[i] = i
	}
	unused := func(i uint16) uint16 { return uint16(c.dealt) - c.turns[i].given }
	for i := range uint16(len(v.slots)) {
		if taken := *r.place(v.slots, i); taken != 0 && now < v.until[i] && unused(i) > unused(longest[taken-1]) {
			longest[taken-1] = i
		}
	}
	for k, i := range r.picked[:r.size] {
		from, to := &c.turns[i], &c.turns[longest[i]]
		from.schedule, to.schedule, r.picked[k] = to.schedule, from.schedule, longest[i]
	}
}

// holding is what a prefix has in the view.
type holding struct {
	// next is the seat whose turn is soonest, and wait how many samples off that is.
	next           uint16
	wait           int32
	seats, resting uint16
	// restLeft is the sum of the resting seats' waits, in views.
	restLeft float32
	// active is set unless all of its seats are on standby.
	active bool
}

// pickPrefixes adds seated prefixes until a round has count, or all. Those on standby
// hold few seats, and would gain by that, so the seats alone decide whether a pick is on standby or not.
func (v *View) pickPrefixes(now time.Duration, c *Client, r *round, count int) {
	var seated round
	var holdings [mostSlots]holding
	seats, resting := 0, 0
	for i := range uint16(len(v.slots)) {
		t := v.turnAt(now, c, int(i))
		if t == nil {
			continue
		}
		h, wait := &holdings[seated.first(v.slots, i)], int32(t.due-c.dealt)
		if t.deals == 0 {
			wait -= int32(len(v.slots))
		}
		if h.seats == 0 || wait < h.wait {
			h.next, h.wait = i, wait
		}
		if wait > 0 {
			h.resting++
			h.restLeft += float32(wait) / float32(len(v.slots))
			resting++
		}
		h.seats++
		seats++
		h.active = h.active || v.slots[i].flags&wire.Standby == 0
	}

	// A line has each prefix's rank, and then its place in holdings. Those on standby come first.
	line, standby, standbySeats := make([]uint64, 0, mostSlots), 0, 0
	size, through := float64(min(count, usualRound)-1)/(usualRound-1), float64(resting)/float64(seats)
	power, weight := 1/(1+2*size), restingWeight*size*through*through
	for _, i := range seated.picked[:seated.size] {
		h := &holdings[i]
		entry := uint64(math.Float32bits(v.rank(h, power, weight)))<<16 | uint64(i)
		if h.active {
			entry |= 1 << 63
		} else {
			standby, standbySeats = standby+1, standbySeats+int(h.seats)
		}
		line = append(line, entry)
	}
	slices.Sort(line)
	// A pick takes its prefix's seats out of the odds. But that favours prefixes with few seats, so where
	// those on standby have the lesser part the odds stay, and they get no more than the account has given them.
	fixedOdds := 2*standbySeats < seats
	for idle, active := line[:standby], line[standby:]; r.size < min(count, seated.size); {
		var h *holding
		taken := 0
		if len(active) == 0 || len(idle) > 0 && v.x.Random.IntN(seats) < standbySeats {
			h, idle = &holdings[uint16(idle[0])], idle[1:]
			taken = int(h.seats)
		} else {
			h, active = &holdings[uint16(active[0])], active[1:]
		}
		if !fixedOdds {
			seats, standbySeats = seats-int(h.seats), standbySeats-taken
		}
		r.add(v.slots, h.next)
	}
	// The first picks are those that were left over.
	v.x.Random.Shuffle(r.size, func(i, j int) { r.picked[i], r.picked[j] = r.picked[j], r.picked[i] })
}

// rank is under 1 and random for a prefix with a rested seat. The others follow, by their turns.
func (v *View) rank(h *holding, power, weight float64) float32 {
	if h.wait > 0 {
		return float32(h.wait) + v.x.Random.Float32()
	}
	// Of waits that are exponential, each is the shortest in proportion to its rate.
	wait := v.x.Random.ExpFloat64() * math.Exp(weight*(float64(h.resting)+float64(h.restLeft))-power*math.Log(float64(h.seats-h.resting)))
	return float32(wait / (1 + wait))
}
