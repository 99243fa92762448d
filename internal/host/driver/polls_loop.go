package driver

import (
	"time"

	"github.com/tessellate/peersample/internal/host/udp"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/poll"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// While a node votes, its loop steps once in poll.GatherTime, and runs the sampler's timers
// only as often as it otherwise would. Being awake anyway, it also spreads out what it sends:
// a policer drops the end of a burst, however low the mean rate.

const (
	// A voter sends up to sendBurst packets at once, and sendRate a second, which is a third
	// more than the busiest honest one needs. Policers of 1,000 a second in bursts of 20 are common.
	sendBurst, sendRate = 16, 800
	// mostHeld is the end of the sampler's largest usual burst. Any more leave at once, so that a node
	// with more to send than sendRate is not held to it, and no packet waits for over 80 ms.
	mostHeld = 64
)

// voting is the loop's part in polls.
type voting struct {
	// active is set while polls are in use.
	active bool
	// due is when the polls' timers next are.
	due   core.Instant
	sends limit.Bucket
}

// receivePoll takes a packet if it is for polls, and they have been used. The caller holds mu.
func (l *loop) receivePoll(now core.Instant, p *udp.Packet) (taken bool) {
	if l.polls == nil || !wire.KindOf(p.Data).IsPoll() {
		return false
	}
	// What has gathered for a timer came before the deadline that the timer was set for.
	if due := l.voting.due; due < now && now-due < poll.GatherTime {
		now = due
	}
	l.polls.Receive(now, prefix.From(p.Remote), prefix.From(p.Local), p.Data)
	l.polls.out.moveTo(&l.out)
	return true
}

// advancePolls runs the polls' timers, and queues their packets behind the sampler's. The caller holds mu.
func (l *loop) advancePolls(now core.Instant) {
	p := l.polls
	if p == nil {
		return
	}
	l.voting.active, l.voting.due = now < p.usedUntil, p.Advance(now)
	if p.Waiting() {
		p.queriesWait.Raise()
	}
	p.out.moveTo(&l.out)
}

// allowance returns how many of the waiting packets to send now.
func (v *voting) allowance(now core.Instant, waiting int) (count int) {
	if !v.active {
		return waiting
	}
	for count < waiting && v.sends.Take(now) {
		count++
	}
	return max(count, waiting-mostHeld)
}

// shorten returns how long the loop may pause after a step that began at a time, and has held back so many packets.
func (v *voting) shorten(pause time.Duration, began core.Instant, held int) time.Duration {
	if !v.active {
		return pause
	}
	pause = min(pause, v.due-began)
	if held > 0 {
		pause = min(pause, time.Duration(min(held+1, sendBurst))*time.Second/sendRate)
	}
	return pause
}
