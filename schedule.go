package peersample

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/latest"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// PollSchedule asks for a poll at each interval. Its Query is copied as it starts: use NextQuery for one that changes.
type PollSchedule struct {
	PollRequest
	// NextQuery, if set, gives the query in place of Query. It is called on the reader's
	// goroutine as each poll starts. A query that is too long is that poll's Refusal.
	NextQuery func() []byte
	// Interval is the time between the starts of polls, which may overlap. The default is DefaultInterval.
	Interval time.Duration
	// EachVote also yields each vote as it arrives, which costs more CPU.
	EachVote bool
	// Reuse lets a node overwrite a result's Votes once the loop has gone on, which spares the collector.
	Reuse bool
	// Behind is as in StreamRequest: the polls of that time are made at once.
	Behind time.Duration
}

// Validate reports why no node would serve the schedule.
func (s PollSchedule) Validate() error {
	return cmp.Or(s.PollRequest.Validate(), StreamRequest{Request: s.Request, Interval: s.Interval, Behind: s.Behind}.Validate())
}

// PollEvent is the result of a poll, the reason for none, its round, or a vote that has just arrived.
// Number, Elapsed and Refusal are only for schedules.
type PollEvent struct {
	// Number counts intervals from 1. A gap means that the reader was too slow, or the node was overloaded or stood still for long.
	Number uint64
	// Elapsed is how long after the schedule began the poll was started or refused, by a clock that is never set.
	Elapsed time.Duration
	// PollResult is empty if Refusal, Asked or Arrived is set.
	PollResult
	// Refusal is the error that Poll would have returned. The schedule goes on.
	Refusal error
	// Asked is set only in the first event of Votes.
	Asked *Round
	// Arrived is set only by Votes, and with PollSchedule.EachVote. The poll's result follows, and has this vote again.
	// The quickest votes come first, so only the result is a fair sample. A reader that is far behind
	// gets it without the last single votes, or ErrExpired as the Refusal if it is too late for that too.
	Arrived *Vote
}

// Expired reports whether any peer of the event has.
func (e PollEvent) Expired(now time.Time) bool {
	return e.PollResult.Expired(now) || e.Arrived != nil && e.Arrived.Peer.Expired(now) || e.Asked != nil && e.Asked.Expired(now)
}

// mostMadeUp is how many missed polls start late: at the usual interval, those of a stall of a second.
const mostMadeUp = 3

// longestSkip is how long an overloaded schedule may yield nothing. Readers renew their reply at each event.
const longestSkip = 3 * time.Second

// Polls makes a poll at once and then at each interval, and yields their results in order.
// Their rounds are independent of each other, whatever other callers ask, and of those of
// the schedule that it replaces. Refusals are events. An error ends the sequence, and is ctx's error if ctx has ended.
//
// No poll starts while the reader is busy or single votes wait for it, and a result that has waited
// until a second after its timeout is dropped, with the polls that are open behind it. So the reader never acts on old votes.
// The polls that are open when the date is set forward are dropped too, and made again.
//
// An overloaded node skips intervals, which breaks no streak. Its Refusal is [ErrOverloaded] only if it has made no poll in 3 s,
// and [ErrExpired] if a poll goes stale that began when an event was already overdue.
func (n *Node) Polls(ctx context.Context, schedule PollSchedule) iter.Seq2[PollEvent, error] {
	return n.own.Polls(ctx, schedule)
}

// Polls is [Node.Polls] for this client.
func (c *Client) Polls(ctx context.Context, schedule PollSchedule) iter.Seq2[PollEvent, error] {
	return func(yield func(PollEvent, error) bool) {
		if err := schedule.Validate(); err != nil {
			yield(PollEvent{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s := newScheduler(ctx, c, schedule)
		defer s.stop()
		for {
			event, err := s.next(ctx)
			if !yield(event, err) || err != nil {
				return
			}
			if schedule.Reuse && event.Votes != nil {
				s.spare = append(s.spare, event.Votes)
			}
		}
	}
}

// scheduler runs one PollSchedule, on its reader's goroutine.
type scheduler struct {
	node     *Node
	schedule PollSchedule
	client   *Client
	user     *driver.User
	end      func()
	// query, unless it is nil, takes the place of the schedule's.
	query *latest.Query
	// began is when the first poll was due, and started is the number of the latest.
	began   core.Instant
	started uint64
	// makeUp says that the polls since then are wanted, however late.
	makeUp bool
	// skipUntil is longestSkip after the latest that has an event.
	skipUntil core.Instant
	// changed is raised when a poll has news, and when the next is due.
	changed clock.Signal
	// open has the polls whose results have not been yielded, oldest first.
	open []*scheduledPoll
	// spare has the Votes that may be overwritten.
	spare [][]Vote
	// slowQuery says that the last call of NextQuery took much of the time that a result may wait.
	slowQuery bool
	// awaited is when the reader began to wait for the next event.
	awaited core.Instant
}

// scheduledPoll is a poll, or the refusal of one.
type scheduledPoll struct {
	*openPoll
	number  uint64
	refusal error
	// It began after the sign of a pause that was then the last.
	sign, began core.Instant
	// arrived has the votes that have yet to be yielded singly.
	arrived []Vote
	// owed says that the reader gets its outcome even if it goes stale: it has seen a vote, or had already waited too long when it began.
	owed bool
}

func newScheduler(ctx context.Context, c *Client, schedule PollSchedule) *scheduler {
	schedule.Interval = cmp.Or(schedule.Interval, DefaultInterval)
	schedule.Timeout = cmp.Or(schedule.Timeout, DefaultPollTimeout)
	schedule.Query = slices.Clone(schedule.Query)
	user, end := c.reader(ctx, &c.schedules, schedule.Request, schedule.Interval)
	schedule.Missed = 0
	now := c.node.driver.Now()
	return &scheduler{
		node:      c.node,
		client:    c,
		user:      user,
		end:       end,
		query:     latest.Of(ctx),
		schedule:  schedule,
		began:     now - schedule.Behind,
		makeUp:    true,
		skipUntil: now + longestSkip,
		changed:   clock.NewSignal(),
	}
}

func (s *scheduler) stop() {
	_ = s.node.driver.SetAlarm(s.changed, poll.Never) // a closed node has none
	for _, p := range s.open {
		if p.refusal == nil {
			p.end(false)
		}
	}
	s.end()
}

// next waits for the next event, and starts the polls that fall due meanwhile.
func (s *scheduler) next(ctx context.Context) (PollEvent, error) {
	s.awaited = s.node.driver.Now()
	for waited := false; ctx.Err() == nil; waited = true {
		s.dropStale()
		held := s.behind()
		if !held {
			if err := s.node.driver.AwaitVerdict(ctx); err != nil {
				return PollEvent{}, err
			}
			waited = waited || s.node.driver.Now()-s.awaited > s.schedule.Interval
			if err := s.startDue(waited); err != nil {
				return PollEvent{}, err
			}
		}
		if event, ok := s.takeEvent(); ok {
			return event, nil
		}
		if held && !s.behind() {
			continue // what held the next poll back has just gone stale
		}
		if err := s.node.driver.Await(ctx, s.changed); err != nil {
			return PollEvent{}, err
		}
	}
	return PollEvent{}, ctx.Err()
}

// behind reports whether another poll would cost the reader those that are open: it has yet
// to take single votes, or they would go stale during NextQuery.
func (s *scheduler) behind() bool {
	return s.slowQuery && len(s.open) > 0 || s.schedule.EachVote && slices.ContainsFunc(s.open, func(p *scheduledPoll) bool {
		s.collect(p)
		return len(p.arrived) > 0
	})
}

// startDue starts the poll of the present interval, unless it has been started. If the reader
// has been waiting, it is the node that has missed any before it, and the last few are made up for.
func (s *scheduler) startDue(waited bool) error {
	present := uint64((s.node.driver.Now()-s.began)/s.schedule.Interval) + 1
	if present == s.started {
		return nil
	}
	var late uint64
	if s.makeUp {
		late = uint64(MaxAhead / s.schedule.Interval)
	} else if waited {
		late = mostMadeUp
	}
	first := present - min(present-s.started-1, late)
	for number := first; number <= present; number++ {
		p := s.start(number)
		if errors.Is(p.refusal, ErrClosed) {
			return p.refusal
		}
		now := s.node.driver.Now()
		if errors.Is(p.refusal, ErrOverloaded) && now < s.skipUntil {
			break
		}
		p.owed = number == first && now > fresh.PollEnd(s.awaited, max(s.schedule.Interval, s.schedule.Timeout))
		s.open, s.skipUntil = append(s.open, p), now+longestSkip
		if s.slowQuery {
			break
		}
	}
	s.started, s.makeUp = present, false
	return s.node.driver.SetAlarm(s.changed, s.began+time.Duration(present)*s.schedule.Interval)
}

func (s *scheduler) start(number uint64) *scheduledPoll {
	request := s.schedule.PollRequest
	if s.schedule.NextQuery != nil {
		called := s.node.driver.Now()
		request.Query = s.schedule.NextQuery()
		s.slowQuery = s.node.driver.Now()-called > fresh.Grace/2
	}
	p := &scheduledPoll{number: number, sign: s.node.driver.LastSign(), began: s.node.driver.Now()}
	wall := s.node.config.WallClock()
	if s.query != nil {
		request.Query = *s.query.Load()
	}
	if p.refusal = request.Validate(); p.refusal == nil {
		var buffer []Vote
		if last := len(s.spare) - 1; last >= 0 {
			buffer, s.spare = s.spare[last], s.spare[:last]
		}
		p.openPoll, p.refusal = s.client.startPoll(s.user, wall, buffer, request, poll.Request{Eager: s.schedule.EachVote, Changed: s.changed.Raise})
	}
	return p
}

func (s *scheduler) staleAt(p *scheduledPoll) core.Instant {
	return fresh.PollEnd(p.began, s.schedule.Timeout)
}

// dropStale drops the polls that are too old, or may be, for a sign of a pause, and those that have counted on a dropped one. One that is owed is left, as a refusal.
// Those after it that the sign has caught are made again.
func (s *scheduler) dropStale() {
	sign, now, rewound := s.node.driver.LastSign(), s.node.driver.Now(), s.started
	s.open = slices.DeleteFunc(s.open, func(p *scheduledPoll) bool {
		paused := p.sign != sign
		if paused && !p.owed {
			rewound = min(rewound, p.number-1)
		} else {
			rewound = s.started
		}
		if !paused && now <= s.staleAt(p) && (p.refusal != nil || !p.running.Missed()) {
			return false
		}
		if p.refusal == nil {
			p.end(false)
			p.refusal, p.arrived = ErrExpired, nil
		}
		return !p.owed
	})
	if rewound < s.started {
		s.started, s.makeUp = rewound, true
		s.changed.Raise()
	}
}

// takeEvent returns a vote that has arrived, or the oldest poll's outcome. Outcomes keep
// their order, or attackers could choose which rounds are seen together by replying late.
func (s *scheduler) takeEvent() (event PollEvent, ok bool) {
	s.dropStale()
	for i, p := range s.open {
		if i > 0 && !s.schedule.EachVote {
			break
		}
		s.collect(p)
		// An expired vote is left out. The poll's one outcome will say so.
		for len(p.arrived) > 0 && p.arrived[0].Peer.Expired(s.node.config.WallClock()) {
			p.arrived = p.arrived[1:]
		}
		event = PollEvent{Number: p.number, Elapsed: p.began - s.began - s.schedule.Behind}
		switch {
		case len(p.arrived) > 0:
			event.Arrived, p.arrived, p.owed = &p.arrived[0], p.arrived[1:], true
			return event, true
		case i == 0 && p.refusal != nil:
			event.Refusal, s.open = p.refusal, slices.Delete(s.open, 0, 1)
			return event, true
		case i == 0 && p.done:
			expired := p.result.Expired(s.node.config.WallClock())
			p.end(!expired)
			if s.open = slices.Delete(s.open, 0, 1); expired {
				event.Refusal = ErrExpired
			} else {
				event.PollResult = p.result
			}
			return event, true
		}
	}
	return PollEvent{}, false
}

func (s *scheduler) collect(p *scheduledPoll) {
	if p.refusal != nil {
		return
	}
	if !p.done {
		p.collect(func(vote Vote) {
			if s.schedule.EachVote && vote.Err == nil {
				p.arrived = append(p.arrived, vote)
			}
		})
	}
	// Single votes must not use up the time in which the result can still be given.
	if len(p.arrived) > 0 && s.staleAt(p)-s.node.driver.Now() < fresh.Grace/2 {
		p.arrived = nil
	}
}
