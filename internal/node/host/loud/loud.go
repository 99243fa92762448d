// Package loud finds who sends a node the most packets.
//
// An attacker wants the operator to block an honest peer, and can write that peer's address on any packet. So a packet
// counts against its source only if it has the node's cookie, which only someone at that address can know.
// A flood must not get dearer for being watched, so only a few packets are looked at, and nobody can foresee which.
package loud

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// One packet in stride is looked at, on average.
	stride = 32
	// Rates are those of the last whole window.
	window = 10 * time.Second
	// With places, a source that has over a 128th of the proven packets always keeps its own.
	places = 256
	// The table names up to mostNamed sources, of over leastRate packets a second. That is 16 looks.
	mostNamed, leastRate = 8, 50
)

// Sender is a source that has proved its address.
type Sender struct {
	// Source is an IPv4 address, an IPv6 /64, or a whole prefix whose addresses are loud together.
	Source netip.Prefix `json:"source"`
	// PerSecond is how many of its packets the node has read, estimated from a random few.
	PerSecond int `json:"perSecond"`
}

// Table counts the packets that were looked at.
type Table struct {
	// skip is how many packets come before the next look. It is all that most steps touch.
	skip int
	// Secret chooses the packets to look at.
	Secret rand.ChaCha8
	// open is the tally of the window with that number, and closed that of the one before.
	number       time.Duration
	open, closed tally
}

type tally struct {
	proven   map[netip.Prefix]int
	unproven int
}

// Pick returns the place of the next packet to look at among so many, or that number if there is none.
// After a look, call it for the rest. One goroutine may call it without the lock that guards the other methods.
func (t *Table) Pick(packets int) int {
	if at := t.skip; at < packets {
		t.skip = int(t.Secret.Uint64() % (2*stride - 1))
		return at
	}
	t.skip -= packets
	return packets
}

// NoteUnproven counts a packet that may be forged.
func (t *Table) NoteUnproven(now time.Duration) {
	t.turn(now)
	t.open.unproven++
}

// NoteProven counts a packet against its address, and against the prefix that this is in.
func (t *Table) NoteProven(now time.Duration, from netip.Addr, in netip.Prefix) {
	if t.turn(now); t.open.proven == nil {
		t.open.proven = map[netip.Prefix]int{}
	}
	t.count(in)
	if own := netip.PrefixFrom(from, min(64, from.BitLen())).Masked(); own.Bits() > in.Bits() {
		t.count(own)
	}
}

// count is that of Misra and Gries. A newcomer to a full table takes one from every count, so none is ever too high.
func (t *Table) count(source netip.Prefix) {
	counts := t.open.proven
	if counts[source] > 0 || len(counts) < places {
		counts[source]++
		return
	}
	maps.DeleteFunc(counts, func(other netip.Prefix, count int) bool {
		counts[other]--
		return count == 1
	})
}

func (t *Table) turn(now time.Duration) {
	if number := now / window; number != t.number {
		if t.closed, t.open = t.open, (tally{}); number != t.number+1 {
			t.closed = tally{}
		}
		t.number = number
	}
}

// Loudest returns the loudest senders first, and the packets a second that proved no address.
func (t *Table) Loudest(now time.Duration) (senders []Sender, unproven int) {
	t.turn(now)
	rate := func(looks int) int { return looks * stride / int(window/time.Second) }
	for source, looks := range t.closed.proven {
		if rate(looks) > leastRate {
			senders = append(senders, Sender{source, rate(looks)})
		}
	}
	// A prefix is not named for what one of its addresses does.
	all := slices.Clone(senders)
	senders = slices.DeleteFunc(senders, func(s Sender) bool {
		rest := s.PerSecond
		for _, part := range all {
			if part.Source.Bits() > s.Source.Bits() && s.Source.Overlaps(part.Source) {
				rest -= part.PerSecond
			}
		}
		return rest <= max(leastRate, s.PerSecond/2) && rest < s.PerSecond
	})
	slices.SortFunc(senders, func(a, b Sender) int { return cmp.Or(b.PerSecond-a.PerSecond, a.Source.Compare(b.Source)) })
	return senders[:min(len(senders), mostNamed)], rate(t.closed.unproven)
}
