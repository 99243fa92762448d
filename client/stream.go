package client

import (
	"cmp"
	"context"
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
			err = c.receive(ctx, request, interval, newest)
		}()
		for a := range newest {
			if expired(a.Round, a.at) {
				a.Event = Event{Number: a.Number, Refusal: ErrExpired}
			}
			if !yield(a.Event, nil) {
				return
			}
		}
		yield(Event{}, err)
	}
}

// arrival is an event and when it was read, by clock.Now.
type arrival struct {
	Event
	at time.Duration
}

// receive reads the stream as fast as it comes, so that no round waits in a
// buffer, and returns why it ended.
func (c *Client) receive(ctx context.Context, request peersample.Request, interval time.Duration, newest chan arrival) error {
	if err := request.Validate(); err != nil {
		return err
	}
	m := &pb.StreamRoundsRequest{Round: apiconv.EncodeRequest(request)}
	if interval != 0 {
		m.Interval = durationpb.New(interval)
	}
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
		select {
		case <-newest:
		default:
		}
		newest <- a
	}
	return c.explain(cmp.Or(stream.Err(), io.ErrUnexpectedEOF))
}
