package server

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/missed"
)

// mostKept is how many bytes of votes a schedule may hold for a reader that is away. The usual one holds 140 votes at most.
const mostKept = 96 << 10

// voteBytes is what a vote takes without its reply.
const voteBytes = int(unsafe.Sizeof(peersample.Vote{}))

// pollStream sends the events of a schedule.
type pollStream struct {
	service  *service
	call     *call
	send     func(*pb.StreamPollsResponse) error
	schedule peersample.PollSchedule
	share    *pollShare
	began    time.Duration
	// owed has the polls of which single votes have been sent, and no outcome yet, each with its Elapsed.
	owed map[uint64]time.Duration
	// dropped counts the results that the schedule has given, and that were not sent or not used.
	dropped missed.Rounds
	// unsure has when the latest results went to a reader that is not paced. It may hang up at the first of them.
	unsure []time.Time
	// stopListening returns once all that the reader has reported is in dropped.
	stopListening func()
}

// run returns why the stream has ended. After the reader has been away, it goes on with a new schedule.
func (s *pollStream) run(ctx context.Context, u user) error {
	s.began, s.stopListening = s.service.now(), s.call.listen(&s.dropped, false)
	defer s.stopListening()
	s.call.eachVote = s.schedule.EachVote
	for skipped, first := uint64(0), s.began-s.schedule.Behind; ; {
		err := s.whileRead(ctx, u.Polls(missed.With(ctx, &s.dropped), s.schedule), skipped)
		s.schedule.Missed, s.schedule.Behind = 0, 0
		s.share.settleAll()
		if err != nil {
			return err
		}
		// The quickest votes are no fair sample, so their reader is told that the rest will not come.
		for _, number := range slices.Sorted(maps.Keys(s.owed)) {
			if err := s.deliver(ctx, peersample.PollEvent{Number: number, Elapsed: s.owed[number], Refusal: peersample.ErrExpired}); err != nil {
				return err
			}
		}
		skipped = uint64((s.service.now()-first)/s.schedule.Interval) + 1
		if sleep(ctx, first+time.Duration(skipped)*s.schedule.Interval-s.service.now()); ctx.Err() != nil {
			return whyEnded(ctx)
		}
	}
}

// whileRead delivers a schedule's events, numbered after those skipped. If one takes so long that all behind it
// are stale, a large schedule ends at once and frees them: it may hold hundreds. The result is then nil.
// A small one runs on, since its successor might need newly drawn peers.
func (s *pollStream) whileRead(ctx context.Context, events iter.Seq2[peersample.PollEvent, error], skipped uint64) error {
	// Pull would keep each event until the next has come, which can be an hour later.
	var pulled peersample.PollEvent
	next, stop := iter.Pull(func(yield func(error) bool) {
		events(func(event peersample.PollEvent, err error) bool { pulled = event; return yield(err) })
	})
	stop = sync.OnceFunc(stop)
	defer stop()
	stale := s.schedule.Timeout + fresh.Grace
	held, longestReply := s.schedule.Count*int(stale/s.schedule.Interval+1), 0
	for before := s.service.now() - s.began; ; {
		err, _ := next() // only an error ends a schedule
		event := pulled
		if pulled = (peersample.PollEvent{}); err != nil {
			s.countUnused()
			return failure(ctx, err)
		}
		event.Number, event.Elapsed = event.Number+skipped, event.Elapsed+before
		if event.Arrived == nil {
			s.share.settle(event.Votes)
		}
		inTime := func() bool { return true }
		for i := range event.Votes {
			longestReply = max(longestReply, len(event.Votes[i].Reply))
		}
		if held*(voteBytes+longestReply) > mostKept {
			inTime = time.AfterFunc(stale, stop).Stop
		}
		if err = s.deliver(ctx, event); err != nil {
			s.countUnused()
		}
		if !inTime() || err != nil {
			return err
		}
	}
}

// countUnused completes dropped, at the stream's end. Counting too many only has seats rest for longer.
func (s *pollStream) countUnused() {
	s.stopListening()
	s.dropped.Add(max(len(s.unsure)-1, 0))
}

// deliver sends an event, and waits until the reader can take another. No poll starts meanwhile, so a stream that nobody reads asks nobody.
func (s *pollStream) deliver(ctx context.Context, event peersample.PollEvent) error {
	c, isVote := s.call, event.Arrived != nil
	staleAt := fresh.PollEnd(s.began+event.Elapsed, s.schedule.Timeout)
	if err := s.service.prepareVotes(ctx, &event, staleAt, &s.dropped); err != nil {
		return err
	}
	switch {
	case !isVote:
		delete(s.owed, event.Number)
	case event.Refusal != nil:
		return nil // the vote has expired, and the poll's outcome will say so
	default:
		s.owed[event.Number] = event.Elapsed
	}
	if err := sendEvent(c, s.send, c.encoder().PollEvent(event), fresh.Grace); err != nil {
		if event.Votes != nil {
			s.dropped.Add(1)
		}
		return err
	}
	if c.ready != nil && !isVote {
		c.awaitReady(ctx, s.schedule.Interval)
		return nil
	}
	if event.Votes != nil {
		s.unsure = append(slices.DeleteFunc(s.unsure, func(sent time.Time) bool { return time.Since(sent) > readerSlack }), time.Now())
	}
	c.awaitReader(ctx, readerCheck, func() bool { return c.behind(0) || c.lag.stuck(readerSlack) })
	return nil
}
