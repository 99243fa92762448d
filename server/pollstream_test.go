package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// A result that a schedule has given counts as used, unless the stream reports it as dropped.
func TestNoLaterResultCountsForAReaderThatHangsUpAtAResult(t *testing.T) {
	const ms = time.Millisecond
	result := func(number uint64) (event peersample.PollEvent) {
		event.Number, event.Votes = number, make([]peersample.Vote, 1)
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
				for more := true; more; more = yield(result(asked), ctx.Err()) {
					asked++
					sleep(ctx, s.start(asked)-s.service.now()+c.pollTime)
				}
			}, 0)
			given := asked - 1 // the last was the error
			if counted := given - uint64(s.dropped.Take()); counted != c.counted {
				t.Errorf("%+v: %d of %d results count", c, counted, given)
			}
		})
	}
}
