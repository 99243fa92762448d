// Package view holds the slots: how each draws its holder, and how rounds are
// dealt from them. It reads the memory, asks through the exchange and reports
// every try to the meter. Nothing that a peer says can make a prefix likelier.
package view

import (
	"iter"
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// usualSlots let a client go over 20 rounds of 20 before it meets a holder again.
	usualSlots = 420
	// mostSlots are those of a node that draws as fast as it may.
	mostSlots = 720
	// A tenure lasts as long as the draws take to go round the usual slots, within these bounds.
	shortestTenure = 9 * time.Second
	longestTenure  = 21 * time.Second
	// MaxAge is how long after its challenge was sent a peer may be dealt. It leaves
	// the slowest handshake a whole tenure, or speed would buy samples.
	MaxAge = 26500 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// Peer is a host that has answered a challenge.
type Peer = exchange.Peer

// Hooks are how the rest of the node takes part in a draw.
type Hooks struct {
	// Flags returns those to add to a challenge.
	Flags func() wire.Flags
	// Drawn hears of each draw's winner, once it is verified, and of when the draw began.
	Drawn func(began time.Duration, r *exchange.Reply)
	// Missed hears of each draw in which no host answered, by one of those hosts.
	Missed func(began time.Duration, host prefix.Host)
	// Lost hears of a prefix's best host that has gone silent.
	Lost func(prefix.Host)
}

// View is a fixed number of slots.
type View struct {
	x      *exchange.Exchange
	memory *memory.Memory
	gate   *reach.Gate
	hooks  Hooks

	slots []slot
	// These repeat what every step or round looks at in each slot: when it next
	// needs attention, until when its holder may be dealt, and its number of seatings.
	alarms, until []time.Duration
	seatings      []uint16
	// seated gives a slot that a prefix holds.
	seated map[prefix.Key]uint16

	draws  int
	tenure time.Duration
	// tries bounds the prefixes tried, so that silence can't make a node work harder.
	tries float64
	// advanced is the last step, and until partial the node draws for a client of partial rounds.
	advanced, partial time.Duration
	// ready is when enough of the first view is seated, and firstDrawn when all of it has been drawn.
	ready, firstDrawn time.Duration
	// thin is set while the view rests on too few draws.
	thin bool
	// guests have won contests and wait for their seats.
	guests []guest
	// spares are the winners that were passed over, the oldest first.
	spares []spare
	// understudies has an entry for each prefix that has lately been passed over.
	understudies map[prefix.Key]*understudy
	// While the node lacks its proof, next is the slot to draw next, and due how many to draw.
	next int
	due  float64
	// debt is how many seats the draws owe; see standby.go.
	debt float64
	// passedOver is the share of recent winners that got no seat.
	passedOver float64
	// soundings are those with hosts still to ask, and calledOff is when all were last given up.
	soundings []*sounding
	calledOff time.Duration
	// shared is the client of callers that have none.
	shared Client
}

type slot struct {
	holder  Peer
	contact exchange.Contact
	// flags are those of the holder's answer.
	flags wire.Flags
	// ranking is that of the present search, or else of the holder.
	ranking Ranking
	// drawn is when it last tried a prefix, ends when the tenure is over, and term the length of the next.
	drawn, ends, term time.Duration
	// behind is by how much pauses have put its seats off.
	behind time.Duration
	// search is nil while the slot only holds, as most do.
	search *search
	contest
}

// answer returns the holder's.
func (s *slot) answer() *exchange.Reply {
	return &exchange.Reply{Peer: s.holder, Contact: s.contact, Flags: s.flags}
}

// New returns a view of empty slots, which draws so many a second.
func New(x *exchange.Exchange, memory *memory.Memory, gate *reach.Gate, draws int, hooks Hooks) *View {
	tenure := min(max(usualSlots*time.Second/time.Duration(draws), shortestTenure), longestTenure)
	n := int(math.Round(tenure.Seconds() * float64(draws)))
	v := &View{
		x: x, memory: memory, gate: gate, hooks: hooks, draws: draws, tenure: tenure, advanced: x.Now(),
		slots: make([]slot, n), alarms: make([]time.Duration, n), until: make([]time.Duration, n), seatings: make([]uint16, n),
		seated: map[prefix.Key]uint16{}, understudies: map[prefix.Key]*understudy{}, tries: float64(n), partial: x.Now(), calledOff: x.Now() - notice,
	}
	for i := range n {
		v.vacate(i, x.Now())
	}
	return v
}

// Slots returns their number.
func (v *View) Slots() int { return len(v.slots) }

// DrawsPerSecond returns how many seats are drawn each second.
func (v *View) DrawsPerSecond() int { return v.draws }

// Holders yields the peers that may be dealt now, from a random slot on.
func (v *View) Holders() iter.Seq2[*Peer, exchange.Contact] {
	return func(yield func(*Peer, exchange.Contact) bool) {
		start := v.x.Random.IntN(len(v.slots))
		for n := range v.slots {
			i := (start + n) % len(v.slots)
			if v.x.Now() >= v.until[i] {
				continue
			}
			if !yield(&v.slots[i].holder, v.slots[i].contact) {
				return
			}
		}
	}
}

// RandomHolder returns one of the holders, if there are any, each as likely as the next.
func (v *View) RandomHolder() (exchange.Contact, bool) {
	held := make([]uint16, 0, mostSlots)
	for i, until := range v.until {
		if v.x.Now() < until {
			held = append(held, uint16(i))
		}
	}
	if len(held) == 0 {
		return exchange.Contact{}, false
	}
	return v.slots[held[v.x.Random.IntN(len(held))]].contact, true
}

// put makes a verified peer the holder of a slot, until the tenure ends.
func (v *View) put(i int, r *exchange.Reply) {
	s, peer := &v.slots[i], &r.Peer
	if at, held := v.seated[s.holder.Prefix]; held && int(at) == i {
		delete(v.seated, s.holder.Prefix)
	}
	s.holder, s.contact, s.flags, v.until[i] = *peer, r.Contact, r.Flags, math.MinInt64
	if peer.Prefix != 0 {
		s.holder.Until = min(s.ends, peer.Challenged+MaxAge)
		v.until[i], v.seated[peer.Prefix] = s.holder.Until, uint16(i)
	}
}
