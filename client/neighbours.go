package client

import (
	"cmp"
	"context"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
)

var _ peersample.NeighbourSource = (*Client)(nil)

// Neighbours does what [peersample.NeighbourSource] says. An error also ends the sequence when the daemon
// stops, or is silent for 13 s. If a neighbour expires before that, the last ones come again with [peersample.ErrCatchingUp].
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

// report is a neighbourhood, and the earliest that the daemon can have made it.
type report struct {
	peersample.Neighbourhood
	made moment
}

// refusingExpired passes on each neighbourhood, and adds a refusal if a peer expires before the next has come.
func (c *Client) refusingExpired(latest <-chan report) iter.Seq[peersample.Neighbourhood] {
	return func(yield func(peersample.Neighbourhood) bool) {
		for r, open := <-latest; open; {
			var expiry <-chan time.Time
			peers := peersOf(peersample.Round{Peers: r.Peers})
			// A refusal's peers are dated too.
			if valid := c.admit(peers, r.made, c.dateOf(r.made.at)); r.Refusal == nil && len(r.Peers) > 0 {
				if valid {
					expiry = time.After(timeLeft(peers, r.made))
				} else {
					r.Refusal = silenceError{}
				}
			}
			expired := r
			expired.Peers, expired.Refusal = slices.Clone(r.Peers), silenceError{}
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
	var silence atomic.Int32
	for began := clock.Now(); ; {
		err := c.persist(ctx, func() (begun bool, err error) { return c.receiveReports(ctx, request, began, &silence, latest) })
		if err != nil {
			return c.explain(err)
		}
	}
}

// receiveReports reads one of the daemon's streams. It returns no error once the age of its reports is in doubt.
func (c *Client) receiveReports(ctx context.Context, request peersample.NeighboursRequest, began time.Duration, silence *atomic.Int32, latest chan report) (begun bool, err error) {
	ctx, w := c.watchTry(ctx, 0, silence)
	defer w.end()
	defer func() { err = w.blame(err) }()
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set(endpoint.HeartbeatHeader, "1")
	origin, askedOn := origin{earliest: c.now()}, c.WallClock()
	stream, err := c.api.StreamNeighbours(ctx, &pb.StreamNeighboursRequest{Count: int32(request.Count)})
	if err != nil {
		return false, err
	}
	// Close reads the stream to its end, which only the end of the watch brings about.
	defer stream.Close()
	defer w.end()
	for beats := false; stream.Receive(); {
		beats = beats || stream.Msg().GetHeartbeat() // a daemon before 0.9.2 sends none
		if w.expect(beats, endpoint.HeartbeatEvery); stream.Msg().GetHeartbeat() {
			continue
		}
		begun = true
		hood, err := apiconv.DecodeNeighbourhood(stream.Msg())
		if stream.Msg().ElapsedMs == nil {
			hood.Elapsed = elapsedByExpiry(hood.Peers, askedOn, clock.Now()-origin.earliest.at)
		}
		made := origin.date(hood.Elapsed)
		if err != nil || c.frozenSince(made) {
			return true, err
		}
		select {
		case <-latest:
		default:
		}
		hood.Elapsed = made.at - began
		// The stream may have begun late, and then all its reports would look old.
		if latest <- (report{hood, made}); clock.Now()-made.at > fresh.Grace {
			return true, c.sleep(ctx, fresh.Grace)
		}
	}
	return begun, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
}
