package driver

import (
	"context"
	"runtime"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// batchSize is how many packets move in one call of the transport.
	batchSize = 32
	// leastCapacity is about how many packets a stock Linux lets a socket hold.
	leastCapacity = 192
	// mostGathered keeps a step to a few milliseconds, whatever the capacity.
	mostGathered = 512
	// maxDrain bounds the packets of one step, so that no flood stops the timers. But a step reads all that waited as it
	// began, since it may end a poll. A socket holds up to smallPerLarge small packets for each of its capacity.
	maxDrain, smallPerLarge = 4096, 3
	// strainedPause is the longest sleep after an overflow. A burst that fills the
	// socket shuts out other nodes' challenges until the next step.
	strainedPause = core.Step / 16
	// After a sleep of coldAfter, which only a resting node takes, the memory has left the processor's cache.
	coldAfter = 2 * core.Step
	// A step lets callers go first for up to mostCourtesy in all, and for up to mostYields at a time.
	mostCourtesy, mostYields = 2 * time.Millisecond, 100
)

// loop drives the core: it sleeps, reads all that has arrived, runs the timers
// and sends. A wake-up costs more than a packet, so packets never cause one.
type loop struct {
	*Driver
	in  [batchSize]udp.Packet
	out outbox
	// kept has the sampler's packets that a voter has read since the sampler's last step.
	kept    outbox
	stepped func(*core.Core, core.Instant)
	// capacity is how many packets can wait, and gather how many the loop lets wait while it sleeps.
	capacity, gather int
	overflow         overflow
	voting           voting
	spacing          spacing
	backlog          backlog
	// sending says that packets of the sampler's last step may have yet to leave.
	sending bool
	// busy says that the last step read a whole batch.
	busy bool
	// longest is the pause that the core allowed at the last step.
	longest time.Duration
	// due is when the step under way was meant to begin.
	due core.Instant
	// courtesy is how long that step has stood back for callers.
	courtesy time.Duration
}

func newLoop(d *Driver, stepped func(*core.Core, core.Instant)) *loop {
	capacity := leastCapacity
	if t, ok := d.transport.(interface{ Capacity() int }); ok {
		capacity = max(capacity, t.Capacity())
	}
	// Two thirds of the room are left for a flood that grows within a step.
	l := &loop{Driver: d, stepped: stepped, due: d.now, capacity: capacity, gather: min(mostGathered, capacity/3)}
	l.voting, l.spacing = voting{due: poll.Never, gather: poll.GatherTime}, newSpacing(d.now)
	l.backlog.until = d.now
	l.overflow.queues, _ = d.transport.(queues)
	return l
}

func (l *loop) run(context.Context) {
	for pause := core.Step; ; {
		began := l.Now()
		l.checkSent(began)
		packets := l.step(began)
		pause = l.nextPause(pause, packets)
		if l.voting.active {
			pause = min(pause, l.voting.gather)
		} else {
			// Only a voter is awake anyway.
			l.spacing.until = min(l.spacing.until, began+2*core.Rest)
		}
		now, sleep := l.Now(), l.spacing.shorten(began, l.voting.fit(pause, began), len(l.out.packets))
		l.checkSent(now)
		if l.due = max(now, began+sleep); !l.aligner.sleep(began, now, sleep) {
			return
		}
	}
}

func (l *loop) checkSent(now core.Instant) {
	if l.sentLate(now) {
		l.Do(func(c *core.Core, now core.Instant) { c.SentLate(now) })
	}
}

// sentLate reports, once, that a stall has come between the sampler's last step and the sending of its packets.
func (l *loop) sentLate(now core.Instant) bool {
	late := l.sending && now-l.lastStep > core.SendTime
	l.sending = l.sending && !late && len(l.out.packets) > 0
	return late
}

// nextPause aims for l.gather packets a step. It shortens at once and lengthens
// by doubling, because a gap in a flood says little about the next moment.
func (l *loop) nextPause(last time.Duration, packets int) time.Duration {
	enough := time.Duration(int64(last) * int64(l.gather) / int64(packets+1))
	if l.overflow.strained {
		enough = min(enough, strainedPause)
	}
	return max(shortestSleep, min(l.longest, 2*last, enough))
}

// step returns how many packets to expect in as long again: as many as came, or
// a reply to each request. A few oversized ones count for the room that they took.
func (l *loop) step(now core.Instant) int {
	l.Wakeups.Add(1)
	l.courtesy, l.backlog.began = 0, now
	// A voter, and a node that holds packets back, step far more often than the sampler's timers need.
	hurried := l.voting.active || len(l.out.packets) > 0
	samplerDue := l.pauses.suspected.Swap(false) || !hurried || l.overflow.strained || now-l.lastStep >= l.longest-l.voting.longest()
	l.prepare(now, samplerDue)
	// A resting sampler needs its packets no sooner for being a voter's, and they cost less together.
	// But that is a few milliseconds of work, for which only a patient voter's polls can wait.
	keeps := !samplerDue && l.voting.patient() && l.longest == core.Rest
	if !keeps && len(l.kept.packets) > 0 {
		l.receive(now, l.kept.packets, false)
		l.kept.drop(len(l.kept.packets))
	}
	full, received, readAt, heldAt := 0.0, 0, now, l.spacing.heldAt
	if samplerDue || l.busy {
		full = l.inspectSocket(now)
	}
	for received < max(maxDrain, smallPerLarge*l.capacity) {
		l.aligner.giveWay(now, l.Now)
		readAt = now
		count, err := l.transport.ReadBatch(l.in[:])
		if err != nil {
			l.TransportErrors.Add(1)
		}
		// A packet is judged at a time after it came. If the node has stood still, what was in force before may have expired.
		if count > 0 {
			now = l.Now()
		}
		l.overhear(now, l.in[:count])
		l.receive(now, l.in[:count], keeps)
		received += count
		if count < batchSize {
			break
		}
		l.sendReplies(now)
		now = l.Now()
	}
	l.busy = received >= batchSize

	now = l.lockLast(now)
	replies := len(l.out.packets)
	if l.polls != nil && received > 0 {
		replies += len(l.polls.out.packets)
	}
	// If the node has stood still since its last read, the answers that it would take for lost are in the socket.
	// If it has while the last step's packets were held back, those must first leave, or be found late.
	if samplerDue && now-readAt <= core.Rest && (!l.sending || heldAt >= now-core.Rest) {
		l.core.Advance(now, &l.out)
		l.noteServing(now)
		l.lastStep, l.longest, l.sending = now, l.core.Pause(), true
		l.stepped(l.core, now)
		if l.core.Lossy() {
			l.space(now)
		}
	}
	l.noteDoubt()
	l.advancePolls(now)
	l.mu.Unlock()

	requests := len(l.out.packets) - replies
	l.finishStep(l.Now())
	return max(received, requests, int(full*float64(l.capacity)))
}

// prepare renews the secrets at every step, since polls take their nonces from them too.
func (l *loop) prepare(now core.Instant, samplerDue bool) {
	l.lookAtDate(l.lockLast(now))
	defer l.mu.Unlock()
	l.core.Reseed(l.Entropy)
	l.core.SetLate(now - max(l.due, l.aligner.alarm))
	if l.polls != nil {
		l.polls.BeginStep(now, l.due)
	}
	if samplerDue && now-l.lastStep > coldAfter {
		l.core.Warm()
	}
}

func (l *loop) receive(now core.Instant, packets []udp.Packet, keeps bool) {
	if len(packets) == 0 {
		return
	}
	locked := l.lockLast(now)
	defer l.mu.Unlock()
	l.lookAtDate(locked)
	l.core.Awake(locked)
	sheds := l.backlog.sheds(locked)
	for i := range packets {
		if i > 0 && l.standsBack() {
			l.mu.Unlock()
			locked = l.lockLast(now)
		}
		p := &packets[i]
		if !p.Local.IsValid() {
			p.Local = l.LocalAddr() // a custom Transport need not say
		}
		if taken := l.receivePoll(locked, p) || keeps && l.keep(p) || sheds && l.core.Shed(p.Data); !taken {
			l.core.Receive(locked, prefix.From(p.Remote), prefix.From(p.Local), p.Data, &l.out)
		}
	}
}

// lockLast takes mu after any caller that waits for it. A sync.Mutex alone would let
// the loop take it back, packet after packet, for a millisecond.
func (l *loop) lockLast(now core.Instant) core.Instant {
	if l.standsBack() || !l.mu.TryLock() {
		began := l.Now()
		for i := 0; i < mostYields && l.standsBack() && l.courtesy+l.Now()-began < mostCourtesy; i++ {
			runtime.Gosched()
		}
		l.lockFirst()
		l.courtesy += l.Now() - began
	}
	return l.advanceTo(now)
}

// lockFirst takes mu before any caller that has yet to ask for it. One that calls back to back would otherwise keep it for its whole time slice.
func (l *loop) lockFirst() {
	l.turnstile.Lock()
	defer l.turnstile.Unlock()
	l.mu.Lock()
}

// standsBack reports whether a caller waits and may go first. On one thread each yield can cost every busy caller's time slice.
func (l *loop) standsBack() bool { return l.callers.Load() > 0 && l.courtesy < mostCourtesy }

// flush sends what may leave now. The last flush of a step also gives up the queues of requests that have ended.
func (l *loop) flush(now core.Instant, last bool) {
	if l.overflow.strained && (last || l.out.calls) {
		l.expectReplies()
	}
	if l.voting.active {
		putYieldingLast(l.out.packets)
	}
	count := l.spacing.allowance(now, l.out.packets, l.voting.active)
	if count == 0 {
		return
	}
	// To the protocol a packet that cannot be sent is one more that is lost.
	if sent, _ := l.transport.WriteBatch(l.out.packets[:count]); sent < count {
		l.TransportErrors.Add(uint64(count - sent))
	}
	l.out.drop(count)
}
