package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/apiconv"
	"github.com/tessellate/peersample/internal/clock"
)

const (
	maxStreams = 64
	// defaultInterval gives the four rounds a second that a node is tuned for.
	defaultInterval = 250 * time.Millisecond
	minInterval     = 10 * time.Millisecond
	maxInterval     = time.Hour
)

// streamRounds keeps no queue: a round is drawn when it is due and the reader
// has caught up, or never.
func (s *service) streamRounds(ctx context.Context, m *pb.StreamRoundsRequest, stream *connect.ServerStream[apiconv.Event]) error {
	request, interval := apiconv.DecodeRequest(m.GetRound()), defaultInterval
	if m.Interval != nil {
		interval = m.GetInterval().AsDuration()
	}
	if interval < minInterval || interval > maxInterval {
		return invalid(fmt.Sprintf("interval is %v, and must be from %v to %v", interval, minInterval, maxInterval))
	}
	defer s.streams.Add(-1)
	if s.streams.Add(1) > maxStreams {
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%d streams are open, which is the limit", maxStreams))
	}

	sleeper, err := clock.NewSleeper()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, sleeper.Stop)

	start := clock.Now()
	var sent uint64
	var event apiconv.Event
	for number := uint64(1); ; number = 1 + uint64((clock.Now()-start)/interval) {
		if number > sent && (sent == 0 || !readerIsBehind(ctx)) {
			if err := s.draw(&event, request, number); err != nil {
				return err
			}
			s.droppedRounds.Add(number - sent - 1)
			sent = number
			if err := stream.Send(&event); err != nil {
				return err
			}
		}
		if !sleeper.Sleep(interval - (clock.Now()-start)%interval) {
			// Only a client that has not left will read this.
			return connect.NewError(connect.CodeUnavailable, errors.New("the daemon is stopping, or the stream's deadline has passed"))
		}
	}
}

// draw overwrites the last event, peers included.
func (s *service) draw(event *apiconv.Event, request peersample.Request, number uint64) error {
	round, err := s.node.SampleInto(event.Round.Peers, request)
	refusal, refused := errors.AsType[*peersample.Refusal](err)
	if err != nil && !refused {
		return apiconv.EncodeError(err)
	}
	*event = apiconv.Event{Number: number, Round: round, Refusal: refusal}
	return nil
}

// readerIsBehind reports whether the last round still lies in the socket, which
// would otherwise take dozens before Send blocked. Where the socket cannot tell,
// flow control holds the stream back.
func readerIsBehind(ctx context.Context) bool {
	conn, ok := ctx.Value(connKey{}).(*shortcutConn)
	if !ok {
		return false
	}
	socket, ok := conn.socket.(*net.UnixConn)
	return ok && hasUnread(socket)
}
