// Package user is the application of the benchmarks: what it does with a node, and what it reports.
//
// A node's cost depends on its client, so bench/build compiles this package within each release that is
// measured. It may therefore use only public names that all of them have.
package user

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tessellate/peersample"
)

// Ahead is how far ahead a stream is read, as a consensus client should.
const Ahead = time.Second

// Query is that of every poll.
var Query = make([]byte, 40)

// Node is the library's, or the Go client.
type Node interface {
	peersample.Sampler
	peersample.Streamer
	peersample.Voter
}

// Job says what to do.
type Job struct {
	// Use is one of Uses.
	Use                string
	Count, Quorum, Nth int
	Every              time.Duration
	// Reply is set after each poll, unless it is nil.
	Reply []byte
}

// Report is of one round or poll.
type Report struct {
	Wait time.Duration
	// A poll has had so many votes from so many peers.
	Votes, Peers int32
	// Refused is only for the use "start". The others fail.
	Refused bool
}

// Uses each run until ctx ends or they fail.
var Uses = map[string]func(*Job, context.Context, Node, func(Report)) error{
	"stream": (*Job).stream, "call": (*Job).call, "vote": (*Job).vote, "poll": (*Job).poll, "start": (*Job).start,
}

// Tally counts a poll's votes.
func Tally(wait time.Duration, votes []peersample.Vote) Report {
	r := Report{Wait: wait}
	for _, vote := range votes {
		if !errors.Is(vote.Err, peersample.ErrNotAwaited) {
			r.Peers++
		}
		if vote.Err == nil {
			r.Votes++
		}
	}
	return r
}

// EachRound makes a call at each interval, and times it. Calls may overlap.
func (j *Job) EachRound(ctx context.Context, report func(Report), call func() ([]peersample.Vote, error)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for tick := time.Tick(j.Every); ctx.Err() == nil; <-tick {
		go func() {
			began := time.Now()
			votes, err := call()
			if report(Tally(time.Since(began), votes)); err != nil {
				fail(err)
			}
		}()
	}
	return context.Cause(ctx)
}

func (j *Job) call(ctx context.Context, n Node, report func(Report)) error {
	return j.EachRound(ctx, report, func() ([]peersample.Vote, error) {
		_, err := n.Sample(j.Count)
		return nil, err
	})
}

func (j *Job) poll(ctx context.Context, n Node, report func(Report)) error {
	return j.EachRound(ctx, report, func() ([]peersample.Vote, error) {
		result, err := n.Poll(ctx, j.Schedule().PollRequest)
		return result.Votes, cmp.Or(err, n.SetReply(ctx, j.Reply, 0))
	})
}

// stream reports as the wait how much of its lead a round has lost.
func (j *Job) stream(ctx context.Context, n Node, report func(Report)) error {
	request := peersample.StreamRequest{Request: peersample.Request{Count: j.Count}, Interval: j.Every, Ahead: Ahead}
	for event, err := range n.Stream(ctx, request) {
		if err := cmp.Or(err, event.Refusal); err != nil {
			return err
		}
		report(Report{Wait: Ahead - time.Until(event.DueAt)})
	}
	return errors.New("the stream has ended")
}

// Schedule is that of a voter's polls.
func (j *Job) Schedule() (s peersample.PollSchedule) {
	s.Count, s.Query, s.Interval, s.Quorum, s.EachVote = j.Count, Query, j.Every, j.Quorum, j.Nth > 0
	return s
}

func (j *Job) vote(ctx context.Context, n Node, report func(Report)) error {
	began, arrived, waits := time.Now(), map[uint64]int{}, map[uint64]time.Duration{}
	for event, err := range n.Polls(ctx, j.Schedule()) {
		wait := time.Since(began) - time.Duration(event.Number-1)*j.Every
		if event.Arrived != nil {
			if arrived[event.Number]++; arrived[event.Number] == j.Nth {
				waits[event.Number] = wait
			}
			continue
		}
		if err == nil && j.Reply != nil {
			err = n.SetReply(ctx, j.Reply, 0)
		}
		if err := cmp.Or(context.Cause(ctx), err, event.Refusal); err != nil {
			return err
		}
		report(Tally(cmp.Or(waits[event.Number], wait), event.Votes))
		delete(arrived, event.Number)
		delete(waits, event.Number)
	}
	return errors.New("the polls have ended")
}

// start waits until the node serves, and takes rounds until it refuses, again and again. It reports each change.
func (j *Job) start(ctx context.Context, n Node, report func(Report)) error {
	for refused := true; ; time.Sleep(j.Every) {
		if refused {
			if err := n.WaitReady(ctx); err != nil {
				return err
			}
		}
		if _, err := n.Sample(j.Count); refused != (err != nil) {
			refused = !refused
			report(Report{Refused: refused})
		}
	}
}
