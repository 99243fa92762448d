package server

import (
	"context"
	"errors"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// mostOpen is more polls than any schedule has open.
const mostOpen = 2 * int(peersample.MaxPollTimeout/peersample.MinInterval)

// pollShare counts a stream's open polls against its process's share of the node's, as calls of Poll are counted.
type pollShare struct {
	call    *call
	peers   int
	timeout time.Duration
	// open has the polls that have had no outcome, oldest first.
	open []*occupant
}

// await returns once another poll may start, or ctx has ended. So a process that asks for too much gets fewer polls.
func (s *pollShare) await(ctx context.Context) {
	// A poll ends at its timeout, whether or not the stream is there to see it.
	polled, own := s.call.rooms.polled, &occupant{conn: s.call.conn, stay: max(s.timeout, poll.AbandonedTime)}
	if !polled.take(own, s.peers) && !polled.await(ctx, own, s.peers) {
		return
	}
	// Polls whose results were dropped have no outcome. The oldest of so many has long timed out.
	s.open = append(s.open[max(0, len(s.open)-mostOpen):], own)
}

// settle gives back the places of the oldest poll, which has had these votes or was refused.
func (s *pollShare) settle(votes []peersample.Vote) {
	if len(s.open) > 0 {
		s.call.rooms.polled.leave(s.open[0])
		s.open = s.open[1:]
	}
	s.call.keepAbandoned(len(votes), votes)
}

// settleAll follows the end of a schedule.
func (s *pollShare) settleAll() {
	for len(s.open) > 0 {
		s.settle(nil)
		s.call.keepAbandoned(s.peers, nil)
	}
}

// keepAbandoned follows a poll of so many peers. The node keeps the places of its unanswered queries for a while,
// so the caller's process does too. A hasty one could otherwise use up the node's, and leave others none.
func (c *call) keepAbandoned(peers int, votes []peersample.Vote) {
	for i := range votes {
		if err := votes[i].Err; err == nil || errors.Is(err, peersample.ErrDeclined) {
			peers--
		}
	}
	if peers > 0 {
		c.rooms.polled.endStays()
		c.rooms.polled.take(&occupant{conn: c.conn, stay: poll.AbandonedTime}, peers)
	}
}
