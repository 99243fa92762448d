package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/fresh"
	"github.com/tessellate/peersample/internal/host/missed"
)

// Polls does what [peersample.Node.Polls] does. A slow reader loses whole results, and is never
// handed one over a second after its timeout. No poll starts while it is busy with a result, once the daemon can know of that.
// An error ends the sequence, as when ctx ends or the daemon stops.
//
// NextQuery is called a moment before each poll starts. If its answer reaches the
// daemon too late, that poll asks the earlier query, as its result then says.
func (c *Client) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		s := &pollStream{client: c, schedule: schedule, yield: yield}
		s.schedule.Interval = cmp.Or(schedule.Interval, peersample.DefaultInterval)
		s.schedule.Query = bytes.Clone(schedule.Query)
		err := schedule.Validate()
		for err == nil && !s.stopped {
			if err = s.run(ctx); err != nil {
				break
			}
			if !s.heard {
				s.open[1] = true // a daemon that is always too late must not look idle
			}
			if s.giveUp(^uint64(0)); !s.stopped {
				err = c.sleep(ctx, s.skip(s.schedule.Interval, s.last))
			}
		}
		if err != nil && !s.stopped {
			yield(peersample.PollEvent{}, err)
		}
	}
}

// queryLead is how long before a poll starts its query is sent, at most.
const queryLead = 20 * time.Millisecond

// noBacklog is a wait for a message which shows that it did not lie in the socket.
const noBacklog = 5 * time.Millisecond

// pollStream runs one schedule, over one of the daemon's streams after another.
type pollStream struct {
	client   *Client
	schedule peersample.PollSchedule
	yield    func(peersample.PollEvent, error) bool
	// stopped says that the reader wants no more.
	stopped bool
	// slowQuery says that NextQuery took so long that it must wait for a result, or the reader might never get one.
	slowQuery bool
	dropped   missed.Rounds

	// The rest is about the present stream, and has its numbers.
	opening
	// open has the polls of which single votes have come but no outcome, and whether the reader has seen any.
	open map[uint64]bool
	// heard says that the reader has had an event, and last is the highest number that it has seen.
	heard bool
	last  uint64
	// timely says that a message has come so soon that the stream cannot have begun late.
	timely bool
	// putOff has the times until which the reader has held up the starts of polls that have had no outcome.
	putOff map[uint64]time.Duration
}

// pollMessage has come at a reading of clock.Now. Only an outcome has a turn.
type pollMessage struct {
	*pb.StreamPollsResponse
	at   time.Duration
	turn turn
	// requested is that of the stream's pace.
	requested time.Duration
}

// run returns nil once the reader has stopped or an event is too old.
func (s *pollStream) run(ctx context.Context) error {
	c := s.client
	request := apiconv.EncodeSchedule(s.schedule)
	s.schedule.Missed = 0
	if s.schedule.NextQuery != nil {
		request.Name, request.Poll.Query = rand.Text(), s.nextQuery()
	}
	s.asked, s.open, s.heard, s.last = clock.Now(), map[uint64]bool{}, false, 0
	s.putOff, s.timely = map[uint64]time.Duration{}, false
	ctx, cancel := c.untilClosed(ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	messages, ended := make(chan pollMessage), make(chan error, 1)
	reader.Go(func() { ended <- s.receive(ctx, request, messages) })
	var next <-chan time.Time
	setter := querySetter{client: c, name: request.GetName(), revision: newRevision(), calls: &reader, known: request.GetPoll().GetQuery()}
	renewQuery := func() error {
		next = nil
		return setter.set(ctx, s.nextQuery())
	}
	for {
		if next == nil && s.schedule.NextQuery != nil && !s.slowQuery {
			next = time.After(s.untilNextQuery())
		}
		idleSince := clock.Now()
		select {
		case err := <-ended:
			return c.explain(err)
		case m := <-messages:
			if err := c.ended(ctx); err != nil {
				return err
			}
			if m.requested > s.asked { // the pipe is paced, so receive does not read it
				s.asked = m.requested
			}
			began := clock.Now()
			if isFresh, err := s.deliver(m, m.at-idleSince > noBacklog); !isFresh || s.stopped {
				return c.explain(err)
			}
			if m.GetArrived() != nil {
				continue
			}
			setter.ahead = m.turn.pace.distance() > 0 && clock.Now()-began < s.schedule.Interval
			select {
			case <-next: // a poll has fallen due meanwhile, and will start at once
				if err := renewQuery(); err != nil {
					return err
				}
			default:
			}
			s.resume(m)
		case <-next:
			if err := renewQuery(); err != nil {
				return err
			}
		}
	}
}

// resume lets the daemon go on after an outcome. If it has waited, a poll that has fallen due since that came starts no sooner than now.
func (s *pollStream) resume(outcome pollMessage) {
	maps.DeleteFunc(s.putOff, func(number uint64, _ time.Duration) bool { return number <= outcome.GetNumber() })
	now := clock.Now()
	present := uint64((now-s.asked)/s.schedule.Interval) + 1
	if awaited := outcome.turn.done(now-outcome.at < s.schedule.Interval); awaited && s.due(present) > outcome.at {
		s.putOff[present] = now
	}
}

// receive passes the daemon's messages on. It hangs up and returns nil if one goes stale before it is
// taken, since a daemon that is not paced may be unable to tell that the reader is away, and would go on polling.
func (s *pollStream) receive(ctx context.Context, request *pb.StreamPollsRequest, messages chan<- pollMessage) error {
	pace := &pace{interval: s.schedule.Interval, overlap: cmp.Or(s.schedule.Timeout, peersample.DefaultPollTimeout), dropped: &s.dropped}
	return streamed(ctx, s.client.streamPolls, s.client.api.StreamPolls, request, pace, func(m *pb.StreamPollsResponse) bool {
		message := pollMessage{StreamPollsResponse: m, at: clock.Now(), requested: pace.requested}
		if m.GetArrived() == nil {
			message.turn = pace.arrived(m.GetNumber(), false)
		}
		var stale <-chan time.Time
		if pace.ask == nil {
			stale = time.After(fresh.PollEnd(s.due(m.GetNumber()), s.schedule.Timeout) - clock.Now())
		}
		select {
		case messages <- message:
		case <-ctx.Done():
		case <-stale:
			return false
		}
		return true
	})
}

// due returns the earliest that a poll can have fallen due.
func (s *pollStream) due(number uint64) time.Duration {
	return earliestDraw(peersample.StreamRequest{Interval: s.schedule.Interval}, s.asked, number, clock.Now())
}

// started returns the earliest that a poll can have begun.
func (s *pollStream) started(number uint64) time.Duration {
	return max(s.due(number), s.putOff[number])
}

// timeLeft returns how long it is until a poll is stale.
func (s *pollStream) timeLeft(number uint64) time.Duration {
	return fresh.PollEnd(s.started(number), s.schedule.Timeout) - clock.Now()
}

// nextQuery cuts a query that is far too long to what a request can carry.
func (s *pollStream) nextQuery() []byte {
	called := clock.Now()
	query := s.schedule.NextQuery()
	s.slowQuery = clock.Now()-called > fresh.Grace/2
	return bytes.Clone(query[:min(len(query), 8*peersample.MaxPollBytes)])
}

func (s *pollStream) untilNextQuery() time.Duration {
	interval := s.schedule.Interval
	lead := min(queryLead, interval/4)
	return interval - (clock.Now()-s.asked+lead)%interval
}

// deliver yields a message if it is of use, and reports whether it was fresh. If the reader has waited for it, awaited is set.
func (s *pollStream) deliver(m pollMessage, awaited bool) (isFresh bool, _ error) {
	event, err := apiconv.DecodePollEvent(m.StreamPollsResponse)
	if err != nil {
		return false, err
	}
	number := event.Number
	s.timely = s.timely || clock.Now()-s.due(number) < fresh.Grace/2
	if event.Arrived == nil {
		s.giveUp(number) // outcomes keep their order, so the daemon has dropped any before this
	}
	// The daemon's word that a poll has expired is late by its nature, and stays true.
	if s.timeLeft(number) < 0 && !errors.Is(event.Refusal, ErrExpired) {
		return false, nil
	}
	if !s.client.admit(votersOf(event.Votes, event.Arrived), s.started(number)) {
		s.open[number] = true
		return false, nil
	}
	if event.Arrived == nil {
		if event.Votes != nil {
			event.Quorum = s.schedule.Quorum
		}
		delete(s.open, number)
		s.slowQuery = false
		m.turn.use()
		s.show(event)
		return true, nil
	}
	// Single votes must not use up the time in which the oldest result behind them can still be given.
	oldest := number
	for other := range s.open {
		oldest = min(oldest, other)
	}
	inTime := s.timeLeft(oldest) > fresh.Grace/2
	if awaited && !inTime && !s.timely {
		return false, nil // it is not the reader that is late: the stream began late, and all its polls would look old
	}
	if s.open[number] = s.open[number] || inTime; inTime {
		s.show(event)
	}
	return true, nil
}

// giveUp ends the open polls before a number. The quickest votes are no fair sample,
// so a reader that has seen any is told that the rest will not come.
func (s *pollStream) giveUp(before uint64) {
	for _, number := range slices.Sorted(maps.Keys(s.open)) {
		if number >= before {
			return
		}
		if s.open[number] {
			s.show(peersample.PollEvent{Number: number, Refusal: ErrExpired})
		}
		delete(s.open, number)
	}
}

func (s *pollStream) show(event peersample.PollEvent) {
	s.heard, s.last = true, max(s.last, event.Number)
	event.Number += s.skipped
	s.stopped = s.stopped || !s.yield(event, nil)
}
