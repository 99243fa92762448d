package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/apiconv"
	"github.com/tessellate/peersample/internal/clock"
)

const defaultInterval = 250 * time.Millisecond

// Event is one interval of a stream: a round, or the reason for none.
type Event struct {
	// Number counts intervals from 1. A gap means that rounds were dropped.
	Number uint64
	// Round is empty if Refusal is set.
	peersample.Round
	// Refusal is the error that Sample would have returned: the library's
	// refusal, or ErrExpired. The stream goes on.
	Refusal error
}

// Rounds yields an event at once and then at each interval; zero means four a
// second. A loop that falls behind gets the newest round and misses the others.
// An error ends the sequence, as when ctx ends or the daemon stops.
func (c *Client) Rounds(ctx context.Context, request peersample.Request, interval time.Duration) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.open, cancel)()

		newest := make(chan arrival, 1)
		var err error
		go func() {
			defer close(newest)
			err = c.receive(ctx, request, cmp.Or(interval, defaultInterval), newest)
		}()
		for a := range newest {
			event, err := c.vet(ctx, request, a)
			if !yield(event, err) || err != nil {
				return
			}
		}
		yield(Event{}, err)
	}
}

// arrival is an event, with when it was due and when it was read, by clock.Now.
// It was drawn between the two.
type arrival struct {
	Event
	due, at time.Duration
}

// dueAt returns the earliest that an event can have been drawn. The daemon counts
// intervals from when it got the request, by a clock that is never stepped. On
// another host that clock may run fast, so the answer is held to the reading.
func dueAt(asked, interval time.Duration, number uint64, read time.Duration) time.Duration {
	return min(read, asked+time.Duration(number-1)*interval)
}

// vet returns what the application gets for an arrival.
func (c *Client) vet(ctx context.Context, request peersample.Request, a arrival) (Event, error) {
	if c.admit(a.Round, a.due) {
		return a.Event, nil
	}
	if expired(a.Round, a.at, c.WallClock()) {
		return Event{Number: a.Number, Refusal: ErrExpired}, nil
	}
	// Either the daemon was late and the round is good, or it lay in the socket
	// while the wall clock was set back. A new one is right in both cases.
	round, err := c.SampleContext(ctx, request)
	if _, refused := errors.AsType[*peersample.Refusal](err); err != nil && !refused && !errors.Is(err, ErrExpired) {
		return Event{}, err
	}
	return Event{Number: a.Number, Round: round, Refusal: err}, nil
}

// receive reads the stream as fast as it comes, so that no round waits in a
// buffer, and returns why it ended.
func (c *Client) receive(ctx context.Context, request peersample.Request, interval time.Duration, newest chan arrival) error {
	if err := request.Validate(); err != nil {
		return err
	}
	m := &pb.StreamRoundsRequest{Round: apiconv.EncodeRequest(request), Interval: durationpb.New(interval)}
	asked := clock.Now()
	stream, err := call(ctx, c, c.streams.CallServerStream, connect.NewRequest(m))
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		a := arrival{at: clock.Now()}
		if a.Number, a.Round, a.Refusal, err = apiconv.ParseEvent(*stream.Msg()); err != nil {
			return err
		}
		a.due = dueAt(asked, interval, a.Number, a.at)
		select {
		case <-newest:
		default:
		}
		newest <- a
	}
	return c.explain(cmp.Or(stream.Err(), io.ErrUnexpectedEOF))
}
