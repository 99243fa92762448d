package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/poller"
)

// overlap is the most polls that can be under way, or waiting to be counted.
const overlap = 8

// A voter answers other nodes' polls with the colour that it prefers.
type voter struct {
	preference atomic.Uint32
	log        *slog.Logger
}

func (v *voter) options() poller.Options {
	return poller.Options{
		Protocol: "/snowball/1",
		Answer:   func(peer.ID, []byte) []byte { return []byte{byte(v.preference.Load())} },
		Stream:   peersample.StreamRequest{Request: peersample.Request{Count: pollSize, MinDistinct: pollSize}},
		Logger:   v.log,
	}
}

// tally is the outcome of one round.
type tally struct {
	votes [colours]int
	// fault is the refusal, or why one of the missing votes is missing.
	fault error
}

// decide polls until one colour has won enough rounds in a row. Polls overlap, and
// are counted in the order of their rounds.
func (v *voter) decide(ctx context.Context, p *poller.Poller) (colour, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	polls := make(chan chan tally, overlap)
	var ended error
	go func() {
		defer close(polls)
		for round, err := range p.Rounds(ctx) {
			if ended = err; err != nil {
				return
			}
			result := make(chan tally, 1)
			go func() { result <- poll(ctx, p, round) }()
			select {
			case polls <- result:
			case <-ctx.Done():
			}
		}
	}()

	state := snowball{preferred: colour(v.preference.Load())}
	var last tally
	for count := 1; ; count++ {
		result, open := <-polls
		if !open {
			return 0, fmt.Errorf("undecided: %w", errors.Join(ended, last.fault))
		}
		last = <-result
		decided := state.record(last.votes)
		v.preference.Store(uint32(state.preferred))
		if decided {
			return state.preferred, nil
		}
		if count%20 == 0 && last.fault != nil {
			v.log.Info("undecided", "red", last.votes[red], "blue", last.votes[blue], "missing", last.fault)
		}
	}
}

// poll counts a round's votes. A refused round has none, which ends a streak, and a
// missing vote stays missing: drawing again would favour whoever answers fastest.
func poll(ctx context.Context, p *poller.Poller, round poller.Round) tally {
	t := tally{fault: round.Refusal}
	for _, vote := range p.Poll(ctx, round, nil) {
		if vote.Err != nil {
			t.fault = vote.Err
		} else if len(vote.Reply) == 1 && colour(vote.Reply[0]) < colours {
			t.votes[vote.Reply[0]]++
		}
	}
	return t
}
