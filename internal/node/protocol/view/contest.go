package view

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The memory has places for only a few hosts of a prefix, so a host of a crowd is seldom
// drawn. Contests pass a seat on inside its prefix, to the best-ranked outsider that the node
// has heard of meanwhile. They move samples within a prefix, and never between prefixes or ASes.
//
// Sharing by subnet protects a host from the fakes next door, and leaves a crowded subnet
// almost nothing. Sharing evenly does the opposite. So a tenure's four samples alternate:
// the draw and the second contest rank by subnet, and the other two contests by host.

const (
	// A tenure has a contest between each two of its usual four samples.
	contests = 3
	// A contest costs a handshake, so only a rare rank may enter: one with which a host
	// gets into about entriesPerSecond contests in the whole network, whatever its size.
	// That is plenty for a host of a crowd, and leaves most seats of a small prefix alone.
	entriesPerSecond = 1
	// usualCalls is how many nodes a host calls each second.
	usualCalls = 20
	// fewCallsGain times as many may enter where draws reuse answers.
	fewCallsGain = 1.3
	// guestNotice is how long after a contest its winner is seated, however soon it answers.
	guestNotice = 3 * time.Second
	// Where samples are not scarce, a winner is seated partLag after its part of the tenure has begun. That favours the draw, and so the subnets.
	partLag = 375 * time.Millisecond
	// Among under scarcePrefixes, each host of even the greatest crowd is due over 20 samples in 2 minutes.
	scarcePrefixes = 480
	// There a contest is due contestLead early, since it waits for a step and its winner must not.
	contestLead = 750 * time.Millisecond
)

// At the usual pace a seat's samples come at least 5 s apart. So where samples are scarce, the winners are seated this long
// before their parts, by 5, 10 and 15 s, and no host takes two. The parts that go by subnet still make up half of the time.
var partLeads = [contests]time.Duration{250 * time.Millisecond, time.Second, 750 * time.Millisecond}

// Entry says which contests a listed host may enter. It gives no precedence there, since any liar could claim that.
type Entry uint8

const (
	// Listed is for any contest.
	Listed Entry = iota
	// Marked is for one by host. The list has picked the host from a great crowd, with no ration by subnet.
	Marked
	// Unmarked is for one by subnet, since the list marks another host of the prefix.
	Unmarked
)

// contest is the next one of a slot.
type contest struct {
	// rival is the best outsider since the last contest, or zero.
	rival prefix.Host
	// held counts the tenure's contests, each of which ranks afresh.
	held uint8
}

// guest is a contest's verified winner, or the holder that it displaced, which takes over a seat at a time.
type guest struct {
	reply exchange.Reply
	from  time.Duration
	seat
}

func (s *slot) contestOrder() memory.Order {
	return memory.Order{Seed: s.ranking.seed, Salt: s.held + 1, Even: s.held%2 == 0}
}

// Wants reports whether a caller that has no place in the memory would lead one of its prefix's next
// contests. One whose subnet has been heard too often can lead only a contest by host.
func (v *View) Wants(key prefix.Key, host prefix.Host, loud bool) bool {
	for s := range v.nextContests(key, host, loud) {
		if v.mayEnter(s, host) && s.ledBy(host) {
			return true
		}
	}
	return v.understudies[key].ledBy(host, loud)
}

// OfferCaller enters such a caller in those contests.
func (v *View) OfferCaller(key prefix.Key, host prefix.Host, loud bool) {
	if u := v.understudies[key]; u.ledBy(host, loud) {
		u.rival = host
	}
	for s := range v.nextContests(key, host, loud) {
		if v.mayEnter(s, host) && s.ledBy(host) {
			s.rival = host
		}
	}
}

// OfferListed enters a host that a list has named, in one contest only, since it may be a third party.
// It reports whether that has used up the list's entry. Where samples are scarce, a host
// of a great crowd may enter with any rank, and a subnet whose rank is not rare leaves the entry to the next.
func (v *View) OfferListed(key prefix.Key, host prefix.Host, entry Entry) bool {
	var s *slot
	for next := range v.nextContests(key, host, entry == Marked) {
		if (s == nil || next.rival.IsZero()) && (entry != Unmarked || !next.contestOrder().Even) {
			s = next
		}
	}
	if s == nil {
		if entry == Marked && v.isScarce() {
			v.marks.keep(key, host)
		}
		return true
	}
	rare := v.mayEnter(s, host)
	if (rare || entry != Listed && v.isScarce()) && s.ledBy(host) {
		s.rival = host
	}
	return rare || s.contestOrder().Even || !v.isScarce()
}

// nextContests yields the seats of a prefix that have a contest to come, or only one by host.
// In a small network a prefix has dozens of seats, and none is its latest for long enough to find a rival.
func (v *View) nextContests(key prefix.Key, host prefix.Host, onlyByHost bool) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for i, s := range v.seatsOf(key) {
			open := s.search == nil && v.alarms[i] < s.ends-notice && (s.contestOrder().Even || !onlyByHost)
			if open && v.gate.Open() && v.x.Rules.SameAS(host, s.holder.Host) && !yield(s) {
				return
			}
		}
	}
}

// mayEnter reports whether a host's rank is rare enough for a slot's contest.
func (v *View) mayEnter(s *slot, host prefix.Host) bool {
	return float64(s.contestOrder().Rank(host)) <= v.entryShare()*math.MaxUint64
}

// isScarce reports whether a crowd may be short of samples, and so worth more handshakes on a list's word.
func (v *View) isScarce() bool { return v.memory.Population() >= scarcePrefixes }

// ledBy reports whether an entrant would lead the contest.
func (s *slot) ledBy(host prefix.Host) bool {
	return s.rival.IsZero() || s.contestOrder().Compare(host, s.rival) < 0
}

// entryShare returns the share of ranks that may enter a contest. It is 1 or more in a
// network so large that few calls reach a node that has seated the caller's prefix.
func (v *View) entryShare() float64 {
	seatedShare := min(standingSlots/v.memory.Population(), 1)
	if v.amongFew() {
		// Extra draws there make seats, and so contests, but few of the calls that bring entrants.
		return fewCallsGain * entriesPerSecond / (usualCalls * seatedShare)
	}
	return entriesPerSecond / (usualCalls * seatedShare)
}

// awaitContest sets a holding slot's alarm, for its next contest or else its reseeding.
func (v *View) awaitContest(i int) {
	s := v.slots[i]
	v.alarms[i] = s.ends - notice
	// A short seat keeps its first part whole, or the first contest would have no time to find entrants.
	part := (v.tenureOf(i) - v.cut.length - tenure/(contests+1)) / contests
	for ; int(s.held) < contests; s.held++ {
		at := s.ends - v.cut.length - part*time.Duration(contests-s.held) - guestNotice + partLag
		if v.isScarce() {
			at -= partLag + contestLead + partLeads[s.held]
		}
		if at > v.x.Now() {
			v.alarms[i] = min(v.alarms[i], at)
			return
		}
	}
}

// nextPart returns when the winner of a slot's next contest is to be seated.
func (v *View) nextPart(i int) time.Duration {
	if v.isScarce() {
		return v.alarms[i] + contestLead + guestNotice
	}
	return v.alarms[i] + guestNotice
}

// holdContest ranks the rival with the hosts that have places, so that calling
// gains a host nothing over being remembered.
func (v *View) holdContest(i int) {
	s := v.slots[i]
	winner, order, from := s.rival, s.contestOrder(), max(v.nextPart(i), v.x.Now()+guestNotice)
	if winner.IsZero() && order.Even {
		winner = v.marks.take(s.holder.Prefix)
	}
	s.contest = contest{held: s.held + 1}
	v.awaitContest(i)
	if winner.IsZero() {
		return
	}
	if !order.Even {
		hosts := v.memory.AppendHosts(append(make([]prefix.Host, 0, memory.Places+1), winner), s.holder.Prefix)
		winner = slices.MinFunc(hosts, order.Compare)
	}
	if winner != s.holder.Host && v.x.Rules.SameAS(winner, s.holder.Host) {
		v.invite(i, winner, from)
	}
}

// invite gives a host a slot's tenure from a time on, if it is verified by then. But if a contest
// by subnet is to come, the present holder has the seat again from then on, unless that has another winner.
func (v *View) invite(i int, host prefix.Host, from time.Duration) {
	s, won := v.slots[i], v.seatAt(uint16(i))
	back := guest{reply: *s.answer(), from: v.nextPart(i), seat: won}
	returns := v.alarms[i] < s.ends-notice && !s.contestOrder().Even && !onStandby(&back.reply)
	isOver := func() bool { return v.x.Now() > from || !v.lasts(won) }
	// Attackers can have a contest at every turn, which must not give them more say in whether the link seems slow.
	v.challenge(exchange.Request{To: host, Moot: isOver, Aside: true}, false, func(r *exchange.Reply) {
		if r != nil && !onStandby(r) && !isOver() && r.Peer.Prefix == s.holder.Prefix {
			v.guests = append(v.guests, guest{reply: *r, from: from, seat: won})
			if returns {
				v.guests = append(v.guests, back)
			}
			v.nextGuest = min(v.nextGuest, from)
		}
	})
}

// seatGuests seats those whose time has come, which may be between two steps, unless their seat has ended.
func (v *View) seatGuests(now time.Duration) {
	if now < v.nextGuest {
		return
	}
	v.nextGuest = never
	v.guests = slices.DeleteFunc(v.guests, func(g guest) bool {
		if g.from > now {
			v.nextGuest = min(v.nextGuest, g.from)
			return false
		}
		if v.lasts(g.seat) && now < v.until[g.slot] {
			v.put(int(g.slot), &g.reply)
		}
		return true
	})
}
