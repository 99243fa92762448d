package driver

import (
	"runtime"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// receivePoll takes a packet if it is for polls, and the node or its network uses them. The caller holds mu.
func (l *loop) receivePoll(now core.Instant, p *udp.Packet) (taken bool) {
	if !wire.KindOf(p.Data).IsPoll() {
		return false
	}
	// A node without an application declines promptly, or every poll that holds it would last until its timeout.
	if until := now + core.Validity; (l.polls == nil || l.polls.usedUntil < until) && l.core.NetworkVotes() {
		l.openPolls(now).usedUntil = until
	}
	if l.polls == nil {
		return false
	}
	l.polls.Receive(now, prefix.From(p.Remote), prefix.From(p.Local), p.Data)
	return true
}

// mostKept is a rest's worth of packets at a node that is alone in its prefix.
const mostKept = 128

// keep takes a packet for the sampler's next step. It leaves those by which voters gauge their links, and a flood.
func (l *loop) keep(p *udp.Packet) (taken bool) {
	kind := wire.KindOf(p.Data)
	if taken = kind != wire.Ping && kind != wire.Cookie && len(l.kept.packets) < mostKept; taken {
		l.kept.add(*p)
	}
	return taken
}

// sendReplies sends what a long step has gathered, if that makes a batch.
func (l *loop) sendReplies(now core.Instant) {
	l.lockFirst()
	if l.polls != nil && len(l.out.packets)+len(l.polls.out.packets) >= batchSize {
		l.polls.out.moveTo(&l.out)
	}
	l.mu.Unlock()
	if len(l.out.packets) >= batchSize {
		l.flush(now, false)
	}
}

// finishStep answers the queries that the step had no time for as it read them, and sends what is left to send.
func (l *loop) finishStep(now core.Instant) {
	var p *polls
	for until, more := now+poll.WorkTime, true; more; now = l.Now() {
		now = l.lockLast(now)
		p = l.polls
		if more = p != nil && p.Work(now) && now < until; p != nil {
			p.out.moveTo(&l.out)
		}
		l.mu.Unlock()
		l.flush(now, !more)
		if p == nil {
			return
		}
	}
	// Sending is most of the work, so the step ends only after it.
	if p.EndStep(l.lockLast(now)); p.Waiting() {
		p.queriesWait.Raise()
	}
	l.mu.Unlock()
}

// advancePolls runs the polls' timers, and queues their packets behind the sampler's.
// The caller holds mu.
func (l *loop) advancePolls(now core.Instant) {
	p := l.polls
	if p == nil {
		return
	}
	// A schedule that starts its poll now needs no second step to send it. But a yield can cost a busy node every caller's time slice.
	if p.ring(now) && l.aligner.follows && l.voting.patient() && !p.Late() {
		p.standingBy = true
		l.mu.Unlock()
		runtime.Gosched()
		now, p.standingBy = l.lockLast(l.Now()), false
	}
	if l.voting.gather = p.demand.pause(now, &p.Counters); p.LinkStrained() {
		l.voting.gather = poll.GatherTime // the link's gauge allows for no more
		l.space(now)
		// A rest's worth of draws is more than is left of a short queue.
		l.longest = min(l.longest, core.Step)
	}
	l.voting.active, l.voting.due = now < p.usedUntil, p.Advance(now)
	// Packets that were spaced may seem lost for that alone.
	if p.BurstCut() && now >= l.spacing.until+spacedTime {
		l.space(now)
	}
	l.voting.noteAlarm(p.firstAlarm)
	l.polls.out.moveTo(&l.out)
}
