package driver

import (
	"math"
	"slices"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// polls is the core of polls and what connects it to the loop. It exists from their first use. The driver's mu guards it.
type polls struct {
	*poll.Core
	// out has the packets that the loop has yet to send.
	out outbox
	// usedUntil is until when the loop reads often enough for polls.
	usedUntil core.Instant
	demand    demand
	// The loop raises the alarms' signals, so that it shares their wake-ups.
	alarms []alarm
	// firstAlarm is no later than any of them.
	firstAlarm core.Instant
	// standingBy says that the loop is about to look at the polls, so they need not wake it.
	standingBy bool
	// queriesWait wakes a caller of TakeQueries.
	queriesWait clock.Signal
	// peers is scratch space.
	peers []poll.Peer
}

type alarm struct {
	signal clock.Signal
	at     core.Instant
}

// openPolls returns the polls, which it makes at the first call. The caller holds mu.
func (d *Driver) openPolls(now core.Instant) *polls {
	if d.polls == nil {
		d.polls = &polls{usedUntil: now, firstAlarm: poll.Never, queriesWait: clock.NewSignal()}
		d.polls.Core = d.core.NewPolls(now, &d.polls.out)
		d.polls.SetUplink(now, d.uplink)
	}
	return d.polls
}

// usePolls runs a quick function on the polls, as Do would, and wakes the loop if that has left it work.
func (d *Driver) usePolls(use func(p *polls, now core.Instant) error) error {
	now := d.lock()
	defer d.mu.Unlock()
	if d.closed {
		return ErrClosed
	}
	p := d.openPolls(now)
	err := use(p, now)
	if !p.standingBy && (len(p.out.packets) > 0 || now >= p.usedUntil) {
		d.aligner.sleeper.Wake()
	}
	if p.Waiting() {
		p.queriesWait.Raise()
	}
	// Peers may hold the node, and ask it, for that long after its application has gone.
	p.usedUntil = max(now, p.AnswersUntil()) + core.Validity
	d.core.SetAnswering(p.AnswersUntil())
	return err
}

// Poll is one that has been started.
type Poll struct {
	driver *Driver
	poll   *poll.Poll
	// collected counts the settled ballots that Collect has passed on.
	collected int
	user      *User
	// After staleAt nobody can use its outcome. That is never for an eager poll, whose caller may have stopped at a vote.
	staleAt core.Instant
}

// StartPoll deals a round, passes it to use as Deal does, and asks its distinct peers.
func (d *Driver) StartPoll(round Request, request poll.Request, use func(core.Round, core.Instant)) (*Poll, error) {
	started := &Poll{driver: d, user: round.User, staleAt: poll.Never}
	return started, d.usePolls(func(p *polls, now core.Instant) error {
		d.miss(round.User, round.Missed)
		round.User.missStalePolls(now)
		if u := round.User; u != nil && !u.Nameless {
			request.Owner.User = u
		}
		// A refused poll must not use up a round, or those that follow would not be independent.
		request.Places = round.Count
		if err := p.HasRoom(now, request); err != nil {
			return err
		}
		round.rationed = int(math.Ceil(p.Share(now)))
		d.core.Reseed(d.Entropy)
		round.Needed = request.Timeout + fresh.Grace + fresh.Margin
		dealt, err := d.deal(now, round)
		if err != nil {
			return err
		}
		p.peers = p.peers[:0]
		for _, peer := range dealt.Peers[:dealt.Distinct] {
			p.peers = append(p.peers, d.core.PollPeer(peer))
		}
		request.Places, request.Peers = len(dealt.Peers), p.peers
		use(dealt, now)
		p.demand.noteOwn(now, &request)
		if started.poll, err = p.Start(now, request); err != nil {
			return err
		}
		if !request.Eager {
			started.staleAt = fresh.PollEnd(now, request.Timeout)
		}
		if u := round.User; u != nil {
			u.open = append(u.open, started)
		}
		return nil
	})
}

// Collect passes on the ballots that have been settled since the last call, each with
// its peer's position in the round. It reports whether the poll is done.
func (p *Poll) Collect(use func(position int, reply []byte, err error)) (done bool) {
	p.driver.mu.Lock()
	defer p.driver.mu.Unlock()
	for _, position := range p.poll.Settled[p.collected:] {
		ballot := &p.poll.Ballots[position]
		use(position, ballot.Reply, ballot.Err)
	}
	p.collected = len(p.poll.Settled)
	return p.poll.Done()
}

// End cancels a poll, unless it is done. If its outcome goes unused, its round is missed. Nothing can be collected afterwards.
func (p *Poll) End(used bool) {
	p.driver.Do(func(_ *core.Core, now core.Instant) {
		p.driver.polls.Cancel(now, p.poll)
		p.user.settle(p, used)
		p.driver.polls.Release(p.poll)
	})
}

// SetAlarm has a signal raised at a time, in place of its last alarm. At poll.Never it only cancels that.
func (d *Driver) SetAlarm(signal clock.Signal, at core.Instant) error {
	return d.usePolls(func(p *polls, now core.Instant) error {
		if p.alarms = slices.DeleteFunc(p.alarms, func(a alarm) bool { return a.signal == signal }); at == poll.Never {
			return nil
		}
		// The loop sees a later one at its next step.
		if p.alarms, p.firstAlarm = append(p.alarms, alarm{signal, at}), min(p.firstAlarm, at); at < now+longestGather && !p.standingBy {
			d.aligner.sleeper.Wake()
		}
		return nil
	})
}

// ring raises the signals whose time has come, and reports whether there may have been any.
func (p *polls) ring(now core.Instant) bool {
	if now < p.firstAlarm {
		return false
	}
	p.firstAlarm = poll.Never
	p.alarms = slices.DeleteFunc(p.alarms, func(a alarm) bool {
		if a.at > now {
			p.firstAlarm = min(p.firstAlarm, a.at)
		} else {
			a.signal.Raise()
		}
		return a.at <= now
	})
	return true
}

// PollStatus returns zeros until polls are used. Only functions that Do runs may call it.
func (d *Driver) PollStatus() (poll.Counters, poll.Bottleneck) {
	if d.polls == nil {
		return poll.Counters{}, ""
	}
	return d.polls.Counters, d.polls.Bottleneck(d.now)
}

// PingsOverdue is poll.Core.Overdue. Only functions that Do runs may call it.
func (d *Driver) PingsOverdue() bool { return d.polls != nil && d.polls.Overdue(d.now) }

// SetUplink is poll.Core.SetUplink, also for polls that are yet to be used.
func (d *Driver) SetUplink(bytesPerSecond float64) {
	d.Do(func(_ *core.Core, now core.Instant) {
		if d.uplink = bytesPerSecond; d.polls != nil {
			d.polls.SetUplink(now, bytesPerSecond)
		}
	})
}

// PollDurations is empty until polls are used. Only functions that Do runs may call it.
func (d *Driver) PollDurations() poll.Durations {
	if d.polls == nil {
		return poll.Durations{}
	}
	return d.polls.Durations
}
