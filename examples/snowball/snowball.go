// Command snowball is a small consensus client on top of peersample. Nodes agree
// on one of two colours by polling 20 sampled peers four times a second.
//
// It shows the three things that an integration must get right: the peers of a
// round come from the sampler alone, a vote counts only if the sampled peer's
// service key signed it, and a peer that stays silent is never replaced.
package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample"
)

const (
	pollSize = 20
	// quorum is how many of a round's votes must agree for it to count.
	quorum = 15
	// streakToDecide is how many rounds in a row must count for one colour.
	streakToDecide = 12
	// roundTime is the gap between rounds, and so also the wait for a vote.
	roundTime = 250 * time.Millisecond
)

// A colour is what the nodes agree on.
type colour uint32

const (
	red colour = iota
	blue
	colours
)

func (c colour) String() string { return [colours]string{"red", "blue"}[c] }

// A voter answers other nodes' polls with the colour that it prefers.
type voter struct {
	conn       *net.UDPConn
	key        ed25519.PrivateKey
	preference atomic.Uint32
}

func (v *voter) preferred() colour { return colour(v.preference.Load()) }

// decide polls until one colour has won enough rounds in a row.
func (v *voter) decide(ctx context.Context, sampler peersample.Sampler) (colour, error) {
	state := snowball{preferred: v.preferred()}
	tick := time.NewTicker(roundTime)
	defer tick.Stop()
	for {
		var votes [colours]int
		round, err := sampler.SampleRound(peersample.Request{Count: pollSize, MinDistinct: pollSize})
		var refusal *peersample.Refusal
		switch {
		case errors.As(err, &refusal):
			// Reusing older peers would undo the refusal. A round without votes ends the streak.
			slog.Debug("no round", "reason", err)
		case err != nil:
			return 0, err
		default:
			if votes, err = v.poll(round.Peers, roundTime); err != nil {
				return 0, err
			}
		}
		decided := state.record(votes)
		v.preference.Store(uint32(state.preferred))
		if decided {
			return state.preferred, nil
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return 0, fmt.Errorf("undecided: %w", errors.Join(ctx.Err(), err))
		}
	}
}

// snowball is the decision rule, apart from any network.
type snowball struct {
	preferred, last colour
	wins            [colours]int
	streak          int
}

// record takes one round's votes, and reports whether the preferred colour is now final.
func (s *snowball) record(votes [colours]int) bool {
	for c := range colours {
		if votes[c] < quorum {
			continue
		}
		if s.wins[c]++; s.wins[c] > s.wins[s.preferred] {
			s.preferred = c
		}
		if c != s.last {
			s.last, s.streak = c, 0
		}
		s.streak++
		return s.streak >= streakToDecide && c == s.preferred
	}
	s.streak = 0
	return false
}
