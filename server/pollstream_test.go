package server

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/host/missed"
)

// A result that a schedule has given counts as used, unless the stream reports it as dropped.
func TestNoLaterResultCountsForAReaderThatHangsUpAtAResult(t *testing.T) {
	const ms = time.Millisecond
	result := func(number uint64, interval time.Duration) (event peersample.PollEvent) {
		event.Number, event.Elapsed, event.Votes = number, time.Duration(number-1)*interval, make([]peersample.Vote, 1)
		event.Votes[0].Peer.ExpiresAt = time.Now().AddDate(100, 0, 0)
		return event
	}
	for _, c := range []struct {
		interval, pollTime, hangUp time.Duration
		// The reader hangs up at the last of results. The server can tell only that it was at one of those
		// of the last readerSlack, so it counts up to the first of them.
		results, counted uint64
	}{{250 * ms, 300 * ms, ms, 1, 1}, {250 * ms, 700 * ms, 9 * ms, 2, 1}, {100 * ms, 150 * ms, 3 * ms, 5, 1}, {100 * ms, 150 * ms, 3 * ms, 12, 7}, {time.Second, 300 * ms, ms, 3, 3}} {
		synctest.Test(t, func(t *testing.T) {
			rooms := newRooms()
			reader := &call{rooms: &rooms, multiplexed: true, occupant: occupant{conn: new(conn)}}
			ctx, hangUp := context.WithCancel(context.WithValue(t.Context(), callKey{}, reader))
			defer hangUp()
			fake := new(fakeNode)
			s := &pollStream{
				service: newService(fake, fake.newClient, fake.newClient()), call: reader, share: new(pollShare), stopListening: func() {},
				schedule: peersample.PollSchedule{Interval: c.interval},
				send: func(m *pb.StreamPollsResponse) error {
					if m.GetNumber() == c.results {
						time.AfterFunc(c.hangUp, hangUp)
					}
					return nil
				},
			}
			asked, began := uint64(0), time.Now()
			s.service.now = func() time.Duration { return time.Since(began) }
			_ = s.whileRead(ctx, func(yield func(peersample.PollEvent, error) bool) {
				for more := true; more; more = yield(result(asked, c.interval), ctx.Err()) {
					asked++
					sleep(ctx, time.Duration(asked-1)*c.interval-s.service.now()+c.pollTime)
				}
			}, 0)
			given := asked - 1 // the last was the error
			if counted := given - uint64(s.dropped.Take()); counted != c.counted {
				t.Errorf("%+v: %d of %d results count", c, counted, given)
			}
		})
	}
}

// numbering is a user whose schedules refuse each poll, and number them by a clock.
type numbering struct {
	user
	now func() time.Duration
}

func (n numbering) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		for began := n.now(); yield(peersample.PollEvent{Number: uint64((n.now()-began)/schedule.Interval) + 1, Refusal: peersample.ErrExpired}, ctx.Err()); {
			sleep(ctx, schedule.Interval)
		}
	}
}

// The node's clock jumps by 20 s, which Go's does not. Later the reader stalls until the schedule is replaced.
func TestPollsNumbersRiseAfterASuspend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx, hangUp := newBarePollStream(t)
		var sent, last uint64
		var suspended time.Duration
		s.send = func(m *pb.StreamPollsResponse) error {
			if m.GetNumber() <= last {
				t.Errorf("poll %d follows poll %d", m.GetNumber(), last)
			}
			switch sent, last = sent+1, m.GetNumber(); sent {
			case 10:
				suspended = 20 * time.Second
			case 20:
				time.Sleep(3 * time.Second)
			case 30:
				hangUp()
			}
			return nil
		}
		began := time.Now()
		s.service.now = func() time.Duration { return time.Since(began) + suspended }
		if err := s.run(ctx, numbering{now: s.service.now}); sent != 30 {
			t.Errorf("the stream ended after %d polls: %v", sent, err)
		}
	})
}

// lateResults gives one whose peers have just expired. It then notes what a node would hear before its next poll.
type lateResults struct {
	user
	heard *int
}

func (l lateResults) Polls(ctx context.Context, _ peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		votes := []peersample.Vote{{Peer: peersample.Peer{ExpiresAt: time.Now()}}}
		if yield(peersample.PollEvent{Number: 1, PollResult: peersample.PollResult{Votes: votes, Distinct: 1}}, nil) {
			*l.heard = missed.Of(ctx).Take()
			yield(peersample.PollEvent{}, peersample.ErrClosed)
		}
	}
}

// The polls that were drawn before it was handed over took it for open.
func TestAResultThatExpiresInTheServerIsReportedBeforeTheNextPollIsDrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heard := 0
		s, ctx, hangUp := newBarePollStream(t)
		defer hangUp()
		s.send = func(*pb.StreamPollsResponse) error { return nil }
		if err := s.run(ctx, lateResults{heard: &heard}); heard != 1 {
			t.Errorf("%d were reported, and the stream ended with %v", heard, err)
		}
	})
}

// newBarePollStream returns one without a socket, on the clock of a bubble. It lacks its send.
func newBarePollStream(t *testing.T) (_ *pollStream, _ context.Context, hangUp func()) {
	rooms, fake, began := newRooms(), new(fakeNode), time.Now()
	reader := &call{rooms: &rooms, multiplexed: true, occupant: occupant{conn: new(conn)}}
	ctx, hangUp := context.WithCancel(context.WithValue(t.Context(), callKey{}, reader))
	s := &pollStream{
		service: newService(fake, fake.newClient, fake.newClient()), call: reader, share: new(pollShare),
		schedule: peersample.PollSchedule{PollRequest: asking(20, ""), Interval: 50 * time.Millisecond},
	}
	s.service.now = func() time.Duration { return time.Since(began) }
	return s, ctx, hangUp
}
