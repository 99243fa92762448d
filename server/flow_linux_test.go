package server

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/test/bubble"
)

// The node keeps a caller's rounds independent as it deals them, so each that it deals must be seen.
func TestNoRoundsAreDealtInVainForASlowReaderOfTheGoClient(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads, busy = 4, 30 * peersample.MinInterval
		streams := map[string]peersample.StreamRequest{"plain": {}, "ahead": {Ahead: 100 * time.Millisecond}, "in bunches": {Bunch: 8}}
		var readers sync.WaitGroup
		defer readers.Wait()
		for name, request := range streams {
			r := newRig(t)
			request.Count, request.Interval = 1, peersample.MinInterval
			readers.Go(func() { readSlowly(t, name, r, r.client.Stream(t.Context(), request), reads, busy) })
		}
		r := newRig(t)
		schedule := peersample.PollSchedule{PollRequest: asking(1, ""), Interval: peersample.MinInterval}
		schedule.Timeout = peersample.MaxPollTimeout
		readSlowly(t, "polls", r, r.client.Polls(t.Context(), schedule), reads, busy)
	})
}

func readSlowly[Event any](t *testing.T, name string, r *rig, events iter.Seq2[Event, error], reads int, busy time.Duration) {
	seen := 0
	for _, err := range events {
		time.Sleep(busy)
		if seen++; err != nil || r.fake.drawn() != seen {
			t.Errorf("%s: %d rounds were dealt, and the reader has seen %d, with the error %v", name, r.fake.drawn(), seen, err)
			return
		}
		if seen == reads {
			return
		}
	}
}

// overlappingPolls has a vote of each of three polls come before any result, as when a peer of each is silent.
type overlappingPolls struct{ user }

func (overlappingPolls) Polls(ctx context.Context, _ peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		round, _ := new(fakeNode).draw(peersample.Request{Count: 1})
		votes := []peersample.Vote{{Peer: round.Peers[0]}}
		startOf := func(number uint64) time.Duration { return time.Duration(number-1) * peersample.DefaultInterval }
		for number := uint64(1); ctx.Err() == nil; number++ {
			if !yield(peersample.PollEvent{Number: number, Elapsed: startOf(number), Arrived: &votes[0]}, nil) ||
				number > 2 && !yield(peersample.PollEvent{Number: number - 2, Elapsed: startOf(number - 2), PollResult: peersample.PollResult{Votes: votes}}, nil) {
				return
			}
			time.Sleep(peersample.DefaultInterval)
		}
		yield(peersample.PollEvent{}, ctx.Err())
	}
}

func TestPollWhoseVotesWereSentHasAnOutcome(t *testing.T) {
	// The shorter stall holds the schedule up, and the longer one ends it.
	for _, stall := range []time.Duration{time.Second, 3 * time.Second} {
		bubble.Run(t, fmt.Sprint(stall), func(t *testing.T) {
			r := newRig(t, func(s *service) { s.users.create = func() user { return overlappingPolls{} } })
			receive := r.unbufferedPipe(t, "StreamPolls", `{"poll":{"count":100,"timeout":"0.01s"},"eachVote":true}`)
			time.Sleep(stall)
			var open []uint64
			for outcomes := 0; outcomes < 8; {
				var event struct {
					Number  uint64 `json:",string"`
					Arrived any
				}
				text, _ := receive()
				check(t, json.Unmarshal([]byte(text), &event))
				if event.Arrived != nil {
					open = append(open, event.Number)
				} else if len(open) == 0 || open[0] != event.Number {
					t.Fatalf("the outcome of poll %d came while %v were open", event.Number, open)
				} else {
					open, outcomes = open[1:], outcomes+1
				}
			}
		})
	}
}

func TestUsualScheduleOutlastsItsReadersStall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, err := range r.client.Polls(t.Context(), peersample.PollSchedule{PollRequest: asking(20, "")}) {
			check(t, err)
			if time.Sleep(peersample.DefaultPollTimeout + fresh.Grace + readerSlack); r.fake.schedules.Load() != 1 {
				t.Error("the schedule has been ended")
			}
			break
		}
	})
}

func TestAPacedReaderThatHangsCanBeDisplaced(t *testing.T) {
	for _, interval := range []time.Duration{peersample.MinInterval, time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			afterEpoch()
			ready := make(chan struct{})
			c := &call{ready: ready}
			c.conn = new(conn)
			go c.awaitReady(t.Context(), interval)
			for _, step := range []struct {
				after   time.Duration
				stalled bool
			}{{interval + peersample.MaxAhead, false}, {hungAfter, true}} {
				time.Sleep(step.after)
				if synctest.Wait(); (c.waitingSince.Load() != 0 && c.waitingSince.Load() < int64(time.Since(epoch))) != step.stalled {
					t.Errorf("at an interval of %v, stalled is %v", interval, !step.stalled)
				}
			}
			ready <- struct{}{}
			if synctest.Wait(); c.waitingSince.Load() != 0 {
				t.Error("it is still stalled once it wants more")
			}
		})
	}
}
