// Package neighbours keeps a few lasting peers, for an application's long connections.
//
// An attacker wants to gain by staying: honest peers leave or lose packets, and it never does. So
// having held a slot counts for nothing. A slot belongs to the live prefix that ranks best under its
// secret seed, and every better one is asked again for as long as the memory has it. Whatever has gone
// before, a holder is then as likely to be an attacker as the winner of a draw is.
//
// It only reads the memory, and knows nothing of the view. So it can neither move nor give away a sample.
package neighbours

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// Most is the number of slots.
	Most = 64
	// A slot is kept for linger after its last reader, so that an application can restart.
	linger = time.Minute
	// The slots are gone through once in passEvery, or at each step if those are longer.
	passEvery = 500 * time.Millisecond
	// A pass ranks the memory for few slots, which keeps the step short, and calls few prefixes, which
	// suits a thin link. Holders have calls of their own, so that dead names can't hold theirs up.
	rankingsPerPass, renewalsPerPass, searchesPerPass = 8, 16, 8
	// An empty slot has up to scouts further prefixes called meanwhile, or each silent one would cost it a call's time.
	scouts = 2
)

// Set holds the slots of one node.
type Set struct {
	// early is as in Advance.
	early time.Duration

	x      *exchange.Exchange
	memory *memory.Memory
	slots  [Most]slot
	// lots gives each AS its lot for all slots.
	lots keyed.Hash
	// contacts are the prefixes that a slot has reached in this pass, and earlier those of the last.
	contacts, earlier map[prefix.Key]*contact
	nextPass          time.Duration
	// These are what the pass has left.
	rankings, renewals, searches int
}

// New returns slots that nobody reads yet.
func New(x *exchange.Exchange, memory *memory.Memory) *Set {
	return &Set{x: x, memory: memory, lots: keyed.New(x.Random), contacts: map[prefix.Key]*contact{}, earlier: map[prefix.Key]*contact{}, nextPass: x.Now()}
}

// Keep has the first count slots filled until release is called.
func (s *Set) Keep(count int) (release func()) {
	for i := range count {
		s.slots[i].readers++
		s.slots[i].asked = true
	}
	return func() {
		for i := range count {
			s.slots[i].readers--
			s.slots[i].keptUntil = s.x.Now() + linger
		}
	}
}

// Append appends the holders of the first count slots.
func (s *Set) Append(peers []exchange.Peer, count int) []exchange.Peer {
	for i := range count {
		if holder := s.slots[i].holder; holder != nil {
			peers = append(peers, holder.peer)
		}
	}
	return peers
}

// Advance does what is due. While the node does not serve, the holders stay as they are, and the
// calls that they have just missed do not count: whatever stopped the node may have spared attackers.
// Ages may be stated as higher than usual by early, and holders are renewed that much sooner.
func (s *Set) Advance(serving bool, early time.Duration) {
	s.early = min(early, renewAfter-callTime)
	if !serving {
		for _, c := range s.contacts {
			c.call, c.missed = nil, false
		}
		return
	}
	now := s.x.Now()
	if now < s.nextPass {
		return
	}
	s.nextPass = now + passEvery
	s.rankings, s.renewals, s.searches = rankingsPerPass, renewalsPerPass, searchesPerPass
	s.contacts, s.earlier = s.earlier, s.contacts
	clear(s.contacts)
	for i := range s.slots {
		sl := &s.slots[i]
		if sl.readers == 0 && (!sl.asked || now >= sl.keptUntil) {
			*sl = slot{}
			continue
		}
		if s.rankings > 0 && (sl.ranked == nil || now >= sl.rankAt) {
			s.rankings--
			s.rank(i)
		}
		if sl.holder = s.choose(sl, s.slots[:i]); sl.holder != nil {
			sl.as = s.x.Rules.ASOf(sl.holder.peer.Host)
		}
	}
	for i := range s.slots {
		if sl := &s.slots[i]; sl.holder == nil {
			s.scout(sl, s.slots[:i])
		}
	}
}

// scout calls the prefixes that the slot would try next. It has no say in who gets the slot.
func (s *Set) scout(sl *slot, before []slot) {
	var room [memory.Places]prefix.Host
	left := scouts
	for _, next := range sl.ranked {
		hosts := s.allowed(sl, next.key, before, room[:0])
		if s.contacts[next.key] != nil || len(hosts) == 0 {
			continue
		}
		if c := s.attend(next.key, hosts); c.live() || !c.judged {
			if left--; left == 0 {
				return
			}
		}
	}
}

// choose returns the slot's best live prefix that no earlier slot has, or nil.
func (s *Set) choose(sl *slot, before []slot) *contact {
	var room [memory.Places]prefix.Host
	for _, next := range sl.ranked {
		if s.contacts[next.key] != nil {
			continue
		}
		hosts, known := s.allowed(sl, next.key, before, room[:0]), s.earlier[next.key]
		if !known.live() || !s.mayStay(known, hosts) || !s.hasRoom(sl, next.key, known.peer.Host, before) {
			if len(hosts) == 0 {
				continue
			}
			if known.live() {
				delete(s.earlier, next.key)
			}
		}
		switch c := s.attend(next.key, hosts); {
		case c.live() && s.hasRoom(sl, c.key, c.peer.Host, before):
			return c
		case !c.judged:
			return s.meanwhile(sl, before)
		}
	}
	return nil
}

// mayStay reports whether a live peer may stand for a prefix in which the quota allows these hosts.
func (s *Set) mayStay(c *contact, allowed []prefix.Host) bool {
	sameAS := func(h prefix.Host) bool { return s.x.Rules.SameAS(h, c.peer.Host) }
	return s.memory.CappedAS(c.peer.Host) == 0 || slices.ContainsFunc(allowed, sameAS) || s.forgotten(c)
}

// forgotten reports whether the memory has dropped a prefix. One lost draw does that, and must not cost a connection.
func (s *Set) forgotten(c *contact) bool {
	var room [memory.Places]prefix.Host
	return len(s.memory.AppendHosts(room[:0], c.key)) == 0
}

// meanwhile lets a holder stay while a better prefix has its first call, so that a dead name costs no connection.
func (s *Set) meanwhile(sl *slot, before []slot) *contact {
	holder := sl.holder
	if holder == nil || s.contacts[holder.key] != nil || !s.attend(holder.key, nil).live() || !s.hasRoom(sl, holder.key, holder.peer.Host, before) {
		return nil
	}
	return holder
}
