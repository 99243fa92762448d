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
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
)

// Polls does what [peersample.Node.Polls] does. A slow reader loses whole results, and is never
// handed one over a second after its timeout. No poll starts while it is busy with a result, once the daemon can know of that.
// An error ends the sequence, as when ctx ends or the daemon stops.
//
// NextQuery is called a moment before each poll starts. If its answer reaches the
// daemon too late, that poll asks the earlier query, as its result then says.
func (c *Client) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		s := &pollStream{client: c, schedule: schedule, yield: yield, opening: opening{began: clock.Now()}}
		s.schedule.Interval = cmp.Or(schedule.Interval, peersample.DefaultInterval)
		s.schedule.Query = bytes.Clone(schedule.Query)
		err := schedule.Validate()
		for err == nil && !s.stopped {
			if err = c.persist(ctx, func() (bool, error) { return s.run(ctx) }); err != nil {
				break
			}
			s.schedule.Missed = 0
			if !s.heard {
				s.open[1] = openPoll{pollStart{moment: s.asked}, true} // a daemon that is always too late must not look idle
			}
			if s.giveUp(^uint64(0)); !s.stopped {
				err = c.sleep(ctx, s.skip())
			}
		}
		if err != nil && !s.stopped {
			yield(peersample.PollEvent{}, err)
		}
	}
}

// queryLead is how long before a poll starts its query is sent, at most.
const queryLead = 20 * time.Millisecond

// lookEvery is how soon an idle stream notices a sign of a pause. It is then replaced, before another poll is lost to that.
const lookEvery = peersample.DefaultInterval * 6 / 5

// pollStream runs one schedule, over one of the daemon's streams after another.
type pollStream struct {
	client   *Client
	schedule peersample.PollSchedule
	yield    func(peersample.PollEvent, error) bool
	// stopped says that the reader wants no more.
	stopped bool
	// slowQuery says that NextQuery took so long that it must wait for a result, or the reader might never get one.
	slowQuery bool
	// busy says that the reader took long over the last event.
	busy bool
	// silence is counted across the streams.
	silence atomic.Int32

	// The rest is about the present stream, and has its numbers.
	opening
	// open has the polls of which single votes have come but no outcome.
	open map[uint64]openPoll
	// heard says that the reader has had an event, and last is the highest number that it has seen.
	heard bool
	last  uint64
}

type openPoll struct {
	pollStart
	// seen says that the reader has had one of its votes.
	seen bool
}

// opening places one of the daemon's streams among those that serve a schedule. The client can bound
// an event's age only by when it asked for the stream, so it replaces one that leaves that in doubt.
type opening struct {
	// began is when the schedule did, and asked when this stream was requested.
	began time.Duration
	asked moment
	// skipped counts the intervals before it.
	skipped uint64
}

// skip moves on to the next stream, and returns how long it is until that may begin. It makes up for the polls that a step of the date has cost.
// So it does if a prompt reader's stream has long been good: the daemon's clock may run slow, and its results then look ever older.
func (s *pollStream) skip() time.Duration {
	interval, elapsed := s.schedule.Interval, clock.Now()-s.asked.at+s.schedule.Behind
	due, again := max(s.last, uint64(elapsed/interval)+1), uint64(0)
	if s.client.frozenSince(s.asked) || s.heard && !s.busy && elapsed > 2*peersample.MaxAhead {
		again = min(due-s.last, uint64(peersample.MaxAhead/interval))
	}
	s.skipped, s.schedule.Behind = s.skipped+due-again, time.Duration(again)*interval
	return interval - elapsed%interval
}

// pollMessage is an event, with what was known of its stream once it had come. Only an outcome has a turn.
type pollMessage struct {
	peersample.PollEvent
	began  moment
	origin origin
	turn   turn
}

// run reads one of the daemon's streams. What the client believes of that, such as its query, ends with the call.
// The error is nil once the reader has stopped, or the stream is to be replaced. Begun says whether any message has come.
func (s *pollStream) run(ctx context.Context) (begun bool, _ error) {
	c := s.client
	request := apiconv.EncodeSchedule(s.schedule)
	if s.schedule.NextQuery != nil {
		request.Name, request.Poll.Query = rand.Text(), s.nextQuery()
	}
	s.asked, s.open, s.heard, s.last = c.now(), map[uint64]openPoll{}, false, 0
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
	for look := time.NewTimer(lookEvery); ; look.Reset(lookEvery) {
		if next == nil && s.schedule.NextQuery != nil && !s.slowQuery {
			next = time.After(s.untilNextQuery())
		}
		select {
		case err := <-ended:
			return begun, c.explain(err)
		case m := <-messages:
			begun = true
			if err := c.ended(ctx); err != nil {
				return begun, err
			}
			began := clock.Now()
			if !s.deliver(m) || s.stopped {
				return begun, nil
			}
			if m.Arrived != nil {
				continue
			}
			setter.ahead = m.turn.flow.distance() > 0 && clock.Now()-began < s.schedule.Interval
			select {
			case <-next: // a poll has fallen due meanwhile, and will start at once
				if err := renewQuery(); err != nil {
					return begun, err
				}
			default:
			}
			m.turn.done(clock.Now()-m.origin.heard < s.schedule.Interval)
		case <-look.C:
			if c.frozenSince(s.asked) {
				return begun, nil
			}
		case <-next:
			if err := renewQuery(); err != nil {
				return begun, err
			}
		}
	}
}

// receive passes the daemon's messages on. It returns why the stream has ended.
func (s *pollStream) receive(ctx context.Context, request *pb.StreamPollsRequest, messages chan<- pollMessage) error {
	c := s.client
	timeout := cmp.Or(s.schedule.Timeout, peersample.DefaultPollTimeout)
	// A daemon that has stalled may drop one poll without a word.
	end, err := c.streamPolls.openPaced(ctx, timeout, 2*s.schedule.Interval, &s.silence)
	if err != nil {
		return err
	}
	flow := &flow{interval: s.schedule.Interval, overlap: timeout}
	defer func() { end.leave(flow.end()) }()
	flow.ask = func(events int) { end.ask(events, 0) }
	flow.measure = func() { go func() { flow.measured(c.streamPolls.measure(ctx)) }() }
	origin := origin{earliest: c.now()}
	_ = end.send(request) // the first read finds any failure
	flow.start(end.trip, c.at.Network == "tcp")
	for m := new(pb.StreamPollsResponse); ctx.Err() == nil; m.Reset() {
		if err := end.receiveEvent(ctx, m); err != nil {
			return err
		}
		event, err := apiconv.DecodePollEvent(m)
		if err != nil {
			return err
		}
		message := pollMessage{PollEvent: event}
		if m.ElapsedMs != nil {
			message.began = origin.date(event.Elapsed)
		} else {
			message.began = origin.dateByNumber(s.schedule.Interval, event.Number)
		}
		if message.origin = origin; event.Arrived == nil {
			message.turn = flow.arrived(event.Number)
		}
		select {
		case messages <- message:
		case <-ctx.Done():
		}
	}
	return broken(ctx, nil)
}

// timeLeft returns how long it is until a poll is stale.
func (s *pollStream) timeLeft(began moment) time.Duration {
	return fresh.PollEnd(began.at, s.schedule.Timeout) - clock.Now()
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
	return interval - (clock.Now()-s.asked.at+s.schedule.Behind+lead)%interval
}

// deliver yields a message if it is of use, and reports whether the stream is to be kept.
func (s *pollStream) deliver(m pollMessage) (keep bool) {
	event, number := m.PollEvent, m.Number
	if s.asked = m.origin.earliest; event.Arrived == nil {
		s.giveUp(number) // outcomes keep their order, so the daemon has dropped any before this
	}
	if s.client.frozenSince(m.began) {
		return false
	}
	p, known := s.open[number]
	if !known {
		p.moment = m.began
	}
	// The daemon's word that a poll has expired is late by its nature, and stays true.
	if !errors.Is(event.Refusal, ErrExpired) && !s.client.admitVotes(&event, &p.pollStart, s.schedule.Timeout) {
		if s.timeLeft(m.began) >= 0 { // a peer has expired
			s.open[number] = openPoll{p.pollStart, true}
		}
		return false
	}
	if event.Arrived == nil {
		if event.Votes != nil {
			event.Quorum = s.schedule.Quorum
		}
		delete(s.open, number)
		s.slowQuery = false
		m.turn.use()
		s.show(event, m.began)
		return true
	}
	// Single votes must not use up the time in which the oldest result behind them can still be given.
	inTime := s.timeLeft(m.began) > fresh.Grace/2
	for _, other := range s.open {
		inTime = inTime && s.timeLeft(other.moment) > fresh.Grace/2
	}
	if !inTime && m.origin.vague(0) {
		return false
	}
	if s.open[number] = (openPoll{p.pollStart, p.seen || inTime}); inTime {
		s.show(event, m.began)
	}
	return true
}

// giveUp ends the open polls before a number. The quickest votes are no fair sample,
// so a reader that has seen any is told that the rest will not come.
func (s *pollStream) giveUp(before uint64) {
	for _, number := range slices.Sorted(maps.Keys(s.open)) {
		if number >= before {
			return
		}
		if p := s.open[number]; p.seen {
			s.show(peersample.PollEvent{Number: number, Refusal: ErrExpired}, p.moment)
		}
		delete(s.open, number)
	}
}

func (s *pollStream) show(event peersample.PollEvent, began moment) {
	s.heard, s.last = true, max(s.last, event.Number)
	event.Number, event.Elapsed = event.Number+s.skipped, began.at-s.began
	shown := clock.Now()
	s.stopped = s.stopped || !s.yield(event, nil)
	s.busy = s.slowQuery || clock.Now()-shown > min(s.schedule.Interval, fresh.Grace/2)
}
