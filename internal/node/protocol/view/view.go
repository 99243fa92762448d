// Package view holds the slots: how each draws its holder, and how rounds are
// dealt from them. It reads the memory, asks through the exchange and reports
// every try to the meter. Nothing that a peer says can make a prefix likelier.
package view

import (
	"iter"
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A seat lasts for a tenure.
	tenureSeconds = 21
	tenure        = tenureSeconds * time.Second
	// The standing slots are those that a view always has. They hold the hand of one user who takes four rounds of 20 a second.
	standingSlots = leastHand * usualRound
	standingDraws = standingSlots / tenureSeconds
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
	// Drawn hears of each draw's winner, and of when the draw began. Until the node serves, it may be a scout's and have no key.
	Drawn func(began time.Duration, r *exchange.Reply)
	// Missed hears of each draw in which no host answered, by one of those hosts.
	Missed func(began time.Duration, host prefix.Host)
	// Silent hears of a host that may be forgotten, unless it is proven and that is to be kept.
	Silent func(host prefix.Host, keepProven bool)
	// LinkStrained and VotesLackRoom, if set, report whether a voter's link has a queue, and whether that costs votes that it owes.
	LinkStrained, VotesLackRoom func() bool
	// Latecomer, if set, reports whether the node starts after the launch. No peer states a size until a minute after that.
	Latecomer func() bool
	// Witnessed, if set, returns from when on a freeze of the machine would be noticed. No earlier draw is part of a proof.
	Witnessed func() time.Duration
}

// View has as many slots as its users need.
type View struct {
	x      *exchange.Exchange
	memory *memory.Memory
	gate   *reach.Gate
	hooks  Hooks

	// slots has the standing ones first, and then those of extra.go.
	slots []*slot
	// These repeat what every step or round looks at in each slot: when it next
	// needs attention, until when its holder may be dealt, and its seat's number.
	alarms, until []time.Duration
	numbers       []uint32
	lastNumber    uint32
	// since has when each seat's age began, and oldest is no later than any of those.
	since  []time.Duration
	oldest time.Duration
	cut    cut
	// changes has a time for each row of slots, before which none of its seats begins or ends.
	changes []time.Duration
	// held are the slots that have a seat, and pile is scratch space for some of them.
	held slotSet
	pile []uint16
	// dealt are those whose seat any user has picked.
	dealt slotBits
	// seated gives the latest slot that a prefix holds, and siblings the one before each. Among
	// few prefixes those lists are long, so they are kept apart from the slots, in few cache lines.
	seated   map[prefix.Key]uint16
	siblings []uint16
	// understudies has an entry for each prefix that has lately been passed over.
	understudies map[prefix.Key]*understudy

	// leastDraws a second are made whatever the demand.
	leastDraws int
	demand
	need  need
	extra extra
	// answerers finds recent answers in a small network.
	answerers answerers
	// round is the one being dealt.
	round round

	// answers counts the tries that were answered.
	answers uint64
	// tries bounds the prefixes tried, so that silence can't make a node work harder.
	tries float64
	// advanced is the last step, and until partial the node draws for a client of partial rounds.
	advanced, partial time.Duration
	// firstDrawn is when all of the first view has been drawn.
	firstDrawn time.Duration
	early      early
	awaited    Awaited
	scouts     scouts
	// thin is set while the view rests on too few draws.
	thin bool
	// guests have won contests and wait for their seats. None is due before nextGuest.
	guests    []guest
	nextGuest time.Duration
	marks     marks
	// spares are the winners that were passed over, the oldest first.
	spares []spare
	// While the node lacks its proof, next is the slot to draw next, and due how many to draw.
	next int
	due  float64
	// debt is how many seats the draws owe, and slackLent how many more they have been let off for now; see standby.go.
	debt, slackLent float64
	// passedOver is the share of recent winners that got no seat.
	passedOver float64
	outcomes   Outcomes
	soundings  soundings
	// calledOff is when all of those were last given up.
	calledOff time.Duration
	sounded   sounded
}

// slot begins with what a round reads, which so takes the fewest cache lines.
type slot struct {
	holder Peer
	contact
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

// contact is what the holder's answer has beside the Peer. Without the Host of an
// exchange.Contact a slot takes 256 bytes, and a node has thousands in an outage.
type contact struct {
	flags    wire.Flags
	direct   bool
	observed prefix.Host
}

func contactOf(r *exchange.Reply) contact {
	return contact{flags: r.Flags, direct: r.Direct, observed: r.Observed}
}

func (s *slot) holderContact() exchange.Contact {
	return exchange.Contact{Host: s.holder.Host, Cookie: s.holder.Cookie, Observed: s.observed, Direct: s.direct}
}

// answer returns the holder's.
func (s *slot) answer() *exchange.Reply {
	return &exchange.Reply{Peer: s.holder, Contact: s.holderContact(), Flags: s.flags}
}

// New returns a view of empty slots, which draws at least so many a second.
func New(x *exchange.Exchange, memory *memory.Memory, gate *reach.Gate, leastDraws int, hooks Hooks) *View {
	v := &View{
		x: x, memory: memory, gate: gate, hooks: hooks, leastDraws: max(leastDraws, standingDraws), advanced: x.Now(),
		seated: map[prefix.Key]uint16{}, understudies: map[prefix.Key]*understudy{}, marks: marks{},
		tries: savings, partial: x.Now(), calledOff: x.Now() - notice,
		demand: demand{peakBegan: x.Now(), weighed: x.Now(), slowUntil: x.Now()},
		need:   need{reported: x.Now()},
	}
	standing := make([]slot, standingSlots)
	for i := range standing {
		v.addSlot(&standing[i])
		v.vacate(i, x.Now())
	}
	return v
}

// Slots returns their number.
func (v *View) Slots() int { return len(v.slots) }

// Holders yields those of the standing slots, from a random one on.
func (v *View) Holders() iter.Seq2[*Peer, exchange.Contact] {
	return func(yield func(*Peer, exchange.Contact) bool) {
		start := v.x.Random.IntN(standingSlots)
		for n := range standingSlots {
			i := (start + n) % standingSlots
			if v.x.Now() >= v.until[i] {
				continue
			}
			if !yield(&v.slots[i].holder, v.slots[i].holderContact()) {
				return
			}
		}
	}
}

// Winners yields the hosts of Holders, and among them their share of those that were passed over for standby.
func (v *View) Winners(yield func(prefix.Host) bool) {
	spares, owed := v.x.Random.Perm(len(v.spares)), 0.5
	for holder := range v.Holders() {
		for owed += v.need.spared / max(1-v.need.spared, reach.FloorShare); owed >= 1 && len(spares) > 0; owed, spares = owed-1, spares[1:] {
			if spare := &v.spares[spares[0]]; v.x.Now() < spare.Peer.Until && !yield(spare.Host) {
				return
			}
		}
		if !yield(holder.Host) {
			return
		}
	}
}

// RandomHolder returns one of the holders, if there are any, each as likely as the next.
func (v *View) RandomHolder() (exchange.Contact, bool) {
	if v.catchUp(v.x.Now()); v.held.len() == 0 {
		return exchange.Contact{}, false
	}
	return v.slots[v.held.pick(v.x.Random)].holderContact(), true
}
