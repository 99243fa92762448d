package driver

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A step sends all its packets at once, and a policer drops the end of such a burst, however low the
// mean rate. So a node that loses many packets spaces them out. That takes wake-ups, which others save.

const (
	// Up to sendBurst packets then leave at once, and sendRate a second, which is a third more
	// than the busiest honest voter needs. Policers of 1,000 a second in bursts of 20 are common.
	sendBurst, sendRate = 16, 800
	// A voter's bytes are always spaced, since a round of long queries is twice the burst that a token
	// bucket of 10 Mbit/s often allows. Rounds of short ones are not held back. Bytes are counted in units.
	byteBurst, byteRate, byteUnit = 6000, 1_000_000, 100
	// mostHeld is the end of the sampler's largest usual burst, and takes 80 ms. Any more leave at once.
	mostHeld = 64
	// A node that holds packets means to step again within 20 ms. If that takes over lateStep, it holds none for waiverTime.
	lateStep, waiverTime = 60 * time.Millisecond, time.Second
	// A packet leaves once it has waited for longestYield, since anyone can draw the answers that go ahead of it.
	longestYield = 100 * time.Millisecond
	// spacingTime is how long a loss keeps a voter's spaced, since it is awake anyway. Behind a policer it costs one burst each time.
	spacingTime = 45 * time.Second
	// spacedTime is how long after that a poll may still be late for it.
	spacedTime = 400 * time.Millisecond
)

// spacing says when the loop's packets may leave.
type spacing struct {
	until        core.Instant
	sends, bytes smoother
	// heldAt is the time of the last flush if that left packets waiting, and otherwise poll.Never.
	heldAt, waivedUntil core.Instant
	// yielding has since when each packet that yields has been held, in order.
	yielding []core.Instant
}

func newSpacing(now core.Instant) spacing {
	return spacing{
		until: now - spacedTime, heldAt: poll.Never, waivedUntil: now,
		sends: newSmoother(now, sendRate, sendBurst), bytes: newSmoother(now, byteRate/byteUnit, byteBurst/byteUnit),
	}
}

// space starts or prolongs the spacing. The caller holds mu.
func (l *loop) space(now core.Instant) {
	// It must outlast the next step, which may send a batch of replies before it looks for losses.
	hold := 2 * l.longest
	if l.voting.active {
		hold = spacingTime
	}
	l.spacing.until = max(l.spacing.until, now+hold)
}

// allowance returns how many of the waiting packets to send now.
func (s *spacing) allowance(now core.Instant, waiting []udp.Packet, voting bool) int {
	if s.heldAt < now-lateStep {
		s.waivedUntil = now + waiverTime
	}
	count := s.withinRate(now, waiting, voting)
	if now < s.waivedUntil {
		count = len(waiting)
	}
	count = max(count, s.overdue(now, waiting))
	size := 0
	for _, p := range waiting[:count] {
		if size += units(p); len(s.yielding) > 0 && yields(p) {
			s.yielding = s.yielding[1:]
		}
	}
	s.noteHeld(now, waiting[count:])
	s.sends.note(now, count)
	s.bytes.note(now, size)
	return count
}

// overdue returns how many of the waiting packets must leave, so that none has yielded for too long.
func (s *spacing) overdue(now core.Instant, waiting []udp.Packet) (count int) {
	for _, since := range s.yielding {
		if now-since >= longestYield {
			count += 1 + slices.IndexFunc(waiting[count:], yields)
		}
	}
	return count
}

func (s *spacing) noteHeld(now core.Instant, held []udp.Packet) {
	if s.heldAt = now; len(held) == 0 {
		s.heldAt = poll.Never
	}
	known := len(s.yielding)
	for _, p := range held {
		if !yields(p) {
			continue
		}
		if known--; known < 0 {
			s.yielding = append(s.yielding, now)
		}
	}
}

func units(p udp.Packet) int { return (len(p.Data) + byteUnit - 1) / byteUnit }

// withinRate returns how many of them the buckets have room for.
func (s *spacing) withinRate(now core.Instant, waiting []udp.Packet, voting bool) (count int) {
	lossy := now < s.until
	// Packets that are not spaced take tokens too. Spacing may begin within their step, when they have emptied the policer.
	if !lossy && !voting {
		for range min(len(waiting), sendBurst) {
			s.sends.Take(now)
		}
		return len(waiting)
	}
	for count < len(waiting) && s.bytes.Has(now) && (s.sends.Take(now) || !lossy) {
		for range units(waiting[count]) {
			s.bytes.Spend(now)
		}
		count++
	}
	count = max(count, len(waiting)-mostHeld)
	// The pings that gauge a voter's link go together, or each would find room in a queue that has none for a reply.
	// So does a trial's burst between them, or they would time this spacing and not the link.
	if voting && slices.ContainsFunc(waiting[:min(count+1, len(waiting))], isPing) {
		end := len(waiting)
		for !isPing(waiting[end-1]) {
			end--
		}
		for range min(end-count, poll.Witnesses) {
			s.sends.Spend(now)
		}
		count = max(count, end)
	}
	return count
}

func isPing(p udp.Packet) bool { return wire.KindOf(p.Data) == wire.Ping }

// yields reports whether a packet waits behind the sampler's. Pings keep their places among the replies that they time.
func yields(p udp.Packet) bool { return wire.KindOf(p.Data).IsPoll() || isPing(p) }

// putYieldingLast otherwise keeps the order. Between the two volleys of a trial, all packets must keep their places.
func putYieldingLast(packets []udp.Packet) {
	pings, yielding, inOrder := 0, false, true
	for _, p := range packets {
		if isPing(p) {
			pings++
		}
		inOrder, yielding = inOrder && (yields(p) || !yielding), yields(p)
	}
	if inOrder || pings >= 2*poll.Witnesses {
		return
	}
	ahead, behind := packets[:0], make([]udp.Packet, 0, batchSize)
	for _, p := range packets {
		if yields(p) {
			behind = append(behind, p)
		} else {
			ahead = append(ahead, p)
		}
	}
	copy(packets[len(ahead):], behind)
}

// shorten returns how long the loop may pause while it holds so many packets.
func (s *spacing) shorten(now core.Instant, pause time.Duration, held int) time.Duration {
	switch {
	case held == 0:
		return pause
	case s.bytes.Has(now):
		return min(pause, s.sends.timeFor(held+1))
	}
	return min(pause, byteBurst*time.Second/byteRate)
}
