package peersample

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

// PollSchedule asks for a poll at each interval.
type PollSchedule struct {
	PollRequest
	// NextQuery, if set, gives the query in place of Query. It is called on the reader's
	// goroutine as each poll starts. A query that is too long is that poll's Refusal.
	NextQuery func() []byte
	// Interval is the time between the starts of polls, which may overlap. The default is DefaultInterval.
	Interval time.Duration
	// EachVote also yields each vote as it arrives, which costs more CPU.
	EachVote bool
}

// Validate reports why no node would serve the schedule.
func (s PollSchedule) Validate() error {
	return cmp.Or(s.PollRequest.Validate(), StreamRequest{Request: s.Request, Interval: s.Interval}.Validate())
}

// PollEvent is the result of a scheduled poll, the reason for none, or a vote that has just arrived.
type PollEvent struct {
	// Number counts intervals from 1. A gap means that the reader was too slow, or the node stood still for long.
	Number uint64
	// PollResult is empty if Refusal or Arrived is set.
	PollResult
	// Refusal is the error that Poll would have returned. The schedule goes on.
	Refusal error
	// Arrived is set only with PollSchedule.EachVote. The poll's result follows, and has this vote again.
	Arrived *Vote
}

// staleAfter is how long after its poll's timeout a result that has not been read is dropped.
const staleAfter = time.Second

// mostMadeUp is how many missed polls start late: at the usual interval, those of a stall of a second.
const mostMadeUp = 3

// Polls makes a poll at once and then at each interval, and yields their results in order.
// Their rounds are independent of each other, whatever other callers ask, and of those of
// the schedule that it replaces. Refusals are events. An error ends the sequence, and is ctx's error if ctx has ended.
//
// No poll starts while the reader is busy, and a result that has waited for it until a
// second after its timeout is dropped. So the reader never acts on old votes.
func (n *Node) Polls(ctx context.Context, schedule PollSchedule) iter.Seq2[PollEvent, error] {
	return n.polls(ctx, &n.hands, schedule)
}

// Polls is [Node.Polls] for this client.
func (c *Client) Polls(ctx context.Context, schedule PollSchedule) iter.Seq2[PollEvent, error] {
	return c.node.polls(ctx, &c.hands, schedule)
}

func (n *Node) polls(ctx context.Context, hands *hands, schedule PollSchedule) iter.Seq2[PollEvent, error] {
	return func(yield func(PollEvent, error) bool) {
		if err := schedule.Validate(); err != nil {
			yield(PollEvent{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s := newScheduler(n, hands, hands.take(ctx), schedule)
		defer s.stop()
		for {
			event, err := s.next(ctx)
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

// scheduler runs one PollSchedule, on its reader's goroutine.
type scheduler struct {
	node     *Node
	schedule PollSchedule
	hands    *hands
	hand     *hand
	// began is when the first poll was due, and started is the number of the latest.
	began   core.Instant
	started uint64
	// changed is raised when a poll has news, and when the next is due.
	changed clock.Signal
	// open has the polls whose results have not been yielded, oldest first.
	open []*scheduledPoll
}

// scheduledPoll is a poll, or the refusal of one.
type scheduledPoll struct {
	*openPoll
	number  uint64
	refusal error
	staleAt core.Instant
	// arrived has the votes that have yet to be yielded singly.
	arrived []Vote
	// shown says that one has been.
	shown bool
}

func newScheduler(n *Node, hands *hands, hand *hand, schedule PollSchedule) *scheduler {
	schedule.Interval = cmp.Or(schedule.Interval, DefaultInterval)
	schedule.Timeout = cmp.Or(schedule.Timeout, DefaultPollTimeout)
	return &scheduler{
		node:     n,
		hands:    hands,
		hand:     hand,
		schedule: schedule,
		began:    n.driver.Now(),
		changed:  clock.NewSignal(),
	}
}

func (s *scheduler) stop() {
	_ = s.node.driver.SetAlarm(s.changed, poll.Never) // a closed node has none
	for len(s.open) > 0 {
		// The schedule that replaces this one carries on from the last round that the reader saw.
		if p := s.open[0]; p.refusal == nil && !p.shown {
			p.running.TakeBack()
		}
		s.dropOldest()
	}
}

func (s *scheduler) dropOldest() {
	if p := s.open[0]; p.refusal == nil {
		p.running.Cancel()
	}
	s.open = s.open[1:]
}

// next waits for the next event, and starts the polls that fall due meanwhile.
func (s *scheduler) next(ctx context.Context) (PollEvent, error) {
	for waited := false; ctx.Err() == nil; waited = true {
		now := s.node.driver.Now()
		for len(s.open) > 0 && now > s.open[0].staleAt {
			s.dropOldest()
		}
		if err := s.startDue(now, waited); err != nil {
			return PollEvent{}, err
		}
		event, ok := s.takeEvent()
		if ok && event.Expired(s.node.config.WallClock()) {
			event = PollEvent{Number: event.Number, Refusal: ErrExpired}
		}
		if ok {
			return event, nil
		}
		select {
		case <-s.changed:
		case <-ctx.Done():
		case <-s.node.driver.Done():
			return PollEvent{}, ErrClosed
		}
	}
	return PollEvent{}, ctx.Err()
}

// startDue starts the poll of the present interval, unless it has been started. If the reader
// has been waiting, it is the node that has missed any before it, and the last few are made up for.
func (s *scheduler) startDue(now core.Instant, waited bool) error {
	present := uint64((now-s.began)/s.schedule.Interval) + 1
	if present == s.started {
		return nil
	}
	count := uint64(1)
	if waited {
		count = min(present-s.started, 1+mostMadeUp)
	}
	for number := present - count + 1; number <= present; number++ {
		p, err := s.start()
		if errors.Is(err, ErrClosed) {
			return err
		}
		s.open = append(s.open, &scheduledPoll{openPoll: p, number: number, refusal: err, staleAt: now + s.schedule.Timeout + staleAfter})
	}
	s.started = present
	return s.node.driver.SetAlarm(s.changed, s.began+time.Duration(present)*s.schedule.Interval)
}

func (s *scheduler) start() (*openPoll, error) {
	request := s.schedule.PollRequest
	if s.schedule.NextQuery != nil {
		request.Query = s.schedule.NextQuery()
	}
	if err := request.Validate(); err != nil {
		return nil, err
	}
	return s.node.startPoll(s.hands.next(s.hand), request, s.schedule.EachVote, s.changed)
}

// takeEvent returns a vote that has arrived, or the oldest poll's outcome. Outcomes keep
// their order, or attackers could choose which rounds are seen together by replying late.
func (s *scheduler) takeEvent() (event PollEvent, ok bool) {
	for i, p := range s.open {
		s.collect(p)
		switch {
		case len(p.arrived) > 0:
			event = PollEvent{Number: p.number, Arrived: &p.arrived[0]}
			p.arrived, p.shown = p.arrived[1:], true
			return event, true
		case i == 0 && p.refusal != nil:
			s.dropOldest()
			return PollEvent{Number: p.number, Refusal: p.refusal}, true
		case i == 0 && p.done:
			s.dropOldest()
			return PollEvent{Number: p.number, PollResult: p.result}, true
		}
	}
	return PollEvent{}, false
}

func (s *scheduler) collect(p *scheduledPoll) {
	if p.refusal != nil || p.done {
		return
	}
	p.collect(func(vote Vote) {
		if s.schedule.EachVote && vote.Err == nil {
			p.arrived = append(p.arrived, vote)
		}
	})
}
