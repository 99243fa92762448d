package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/protocol/core"
)

var _ peersample.NeighbourSource = (*Client)(nil)

// Neighbours does what [peersample.NeighbourSource] says. An error also ends the sequence when the daemon
// stops. If it is paused until a neighbour expires, the last ones come again with [peersample.ErrCatchingUp].
func (c *Client) Neighbours(ctx context.Context, request peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
	return func(yield func(peersample.Neighbourhood, error) bool) {
		var reader sync.WaitGroup
		defer reader.Wait()
		ctx, cancel := c.untilClosed(ctx)
		defer cancel()

		latest := make(chan report, 1)
		failed := make(chan error, 1)
		reader.Go(func() {
			defer close(latest)
			failed <- c.receiveNeighbours(ctx, request, latest)
		})
		var known []peersample.Peer
		for hood := range c.refusingExpired(latest) {
			if c.ended(ctx) != nil {
				break
			}
			hood, known = hood.Since(known), slices.Clone(hood.Peers)
			if !yield(hood, nil) {
				return
			}
		}
		err := <-failed
		yield(peersample.Neighbourhood{}, cmp.Or(c.ended(ctx), err))
	}
}

// report is a neighbourhood, and the reading of clock.Now at which the daemon made it.
type report struct {
	peersample.Neighbourhood
	made time.Duration
}

// newReport dates one that has just been read. The wall clock tells how long it lay in the socket.
func newReport(hood peersample.Neighbourhood, now time.Duration, wall time.Time) report {
	r := report{hood, now}
	for _, p := range hood.Peers {
		r.made = min(r.made, now+p.ExpiresAt.Sub(wall)+p.Age-core.Validity)
	}
	return r
}

// refusingExpired passes on each neighbourhood, and adds a refusal if a peer expires before the next has come.
func (c *Client) refusingExpired(latest <-chan report) iter.Seq[peersample.Neighbourhood] {
	return func(yield func(peersample.Neighbourhood) bool) {
		for r, open := <-latest; open; {
			var expiry <-chan time.Time
			expired := report{Neighbourhood: peersample.Neighbourhood{Peers: slices.Clone(r.Peers), Refusal: silenceError{}}}
			if r.Refusal == nil && len(r.Peers) > 0 {
				if peers := peersOf(peersample.Round{Peers: r.Peers}); c.admit(peers, r.made) {
					expiry = time.After(timeLeft(peers, r.made, c.WallClock()))
				} else {
					r = expired
				}
			}
			if !yield(r.Neighbourhood) {
				return
			}
			if len(latest) > 0 {
				expiry = nil // it was the application that was slow
			}
			select {
			case r, open = <-latest:
			case <-expiry:
				r = expired
			}
		}
	}
}

// silenceError is the refusal that a paused daemon can't send.
type silenceError struct{}

func (silenceError) Error() string { return "the daemon has not verified them again in time" }
func (silenceError) Unwrap() error { return &peersample.Refusal{Reason: peersample.ErrCatchingUp} }

// receiveNeighbours reads even while the application is busy, so that it is never given
// neighbours that have waited in the socket. It returns why the stream ended.
func (c *Client) receiveNeighbours(ctx context.Context, request peersample.NeighboursRequest, latest chan report) error {
	if err := request.Validate(); err != nil {
		return err
	}
	for {
		if err := c.receiveUntilSetBack(ctx, request, latest); err != nil {
			return err
		}
	}
}

// receiveUntilSetBack reads one of the daemon's streams. It returns nil once the wall clock has been set back,
// since nothing then tells the age of a report.
func (c *Client) receiveUntilSetBack(ctx context.Context, request peersample.NeighboursRequest, latest chan report) error {
	var fault error
	opened := c.WallClock().Round(0)
	asked, begun := clock.Now(), false
	use := func(m *pb.StreamNeighboursResponse) bool {
		now := clock.Now()
		wall := c.WallClock().Round(0)
		var hood peersample.Neighbourhood
		if hood, fault = apiconv.DecodeNeighbourhood(m); fault != nil || wall.Sub(opened) < now-asked-stampSlack {
			return false
		}
		select {
		case <-latest:
		default:
		}
		latest <- newReport(hood, now, wall)
		begun = true
		return true
	}
	ended := c.persist(ctx, func() (bool, error) {
		err := streamOverHTTP(ctx, c.api.StreamNeighbours, &pb.StreamNeighboursRequest{Count: int32(request.Count)}, use)
		return begun, err
	})
	return c.explain(cmp.Or(ended, fault))
}
