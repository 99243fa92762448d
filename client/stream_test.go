package client

import (
	"context"
	"errors"
	"iter"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/missed"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/bubble"
)

var (
	cutOff   = &peersample.Refusal{Reason: peersample.ErrCutOff}
	farAhead = peersample.StreamRequest{Request: peersample.Request{Count: 2}, Ahead: peersample.MaxAhead}
)

// scriptedDaemon streams its messages as they are asked for, and then nothing.
type scriptedDaemon struct {
	peersamplev1connect.UnimplementedSamplerServiceHandler
	script []*pb.StreamRoundsResponse
}

func (d *scriptedDaemon) StreamRounds(ctx context.Context, _ *pb.StreamRoundsRequest, stream *connect.ServerStream[pb.StreamRoundsResponse]) (err error) {
	for _, m := range d.script {
		err = errors.Join(err, stream.Send(m))
	}
	<-ctx.Done()
	return errors.Join(err, ctx.Err())
}

func scripted(t *testing.T, script ...*pb.StreamRoundsResponse) *Client {
	return clientOf(t, &scriptedDaemon{script: script})
}

func dueIn(left time.Duration, number uint64, refusal error) *pb.StreamRoundsResponse {
	round := roundExpiringIn(time.Hour)
	round.DueAt = time.Now().Add(left)
	for i := range round.Peers {
		round.Peers[i].KeepUntil = round.Peers[i].ExpiresAt.Add(round.Peers[i].Age - core.Validity + 5*time.Second)
	}
	return new(apiconv.Encoder).Event(Event{Number: number, Round: round, Refusal: refusal})
}

func first(events iter.Seq2[Event, error]) (Event, error) {
	next, stop := iter.Pull2(events)
	defer stop()
	event, err, _ := next()
	return event, err
}

func TestRefusalWithdrawsHeldRounds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := scripted(t, dueIn(time.Hour, 1, nil), dueIn(time.Hour, 2, nil), dueIn(time.Hour, 3, cutOff), dueIn(time.Second, 4, nil))
		var got []uint64
		for event, err := range peersample.WhenDue(t.Context(), c, farAhead, nil) {
			if got = append(got, event.Number); err != nil || event.Refusal == nil {
				break
			}
		}
		if !slices.Equal(got, []uint64{3, 4}) {
			t.Errorf("got events %v, want the refusal and the round after it", got)
		}
	})
}

func TestClockSetBackDoesNotPostponeARound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		asked := time.Now()
		event, err := first(scripted(t, dueIn(time.Hour, 1, nil)).Stream(t.Context(), farAhead))
		if err != nil || time.Until(event.DueAt) > farAhead.Ahead || event.Peers[0].KeepUntil.Sub(asked) < 5*time.Second || time.Until(event.Peers[0].KeepUntil) > 5*time.Second {
			t.Errorf("got %+v, %v", event, err)
		}
	})
}

func TestBadLookAheadNamesTheCause(t *testing.T) {
	for ahead, want := range map[time.Duration]string{-time.Second: "must not be negative", 30 * time.Second: "must be at most"} {
		_, err := first(scripted(t).Stream(t.Context(), peersample.StreamRequest{Request: farAhead.Request, Ahead: ahead}))
		if !errors.Is(err, peersample.ErrInvalidRequest) || !strings.Contains(err.Error(), want) {
			t.Errorf("ahead %v: %v", ahead, err)
		}
	}
}

func TestStreamEndsWithItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		if _, err := first(scripted(t).Stream(ctx, farAhead)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestTheStockLeavesTimeToDial(t *testing.T) {
	for ahead := time.Duration(0); ahead <= peersample.MaxAhead; ahead += peersample.DefaultInterval {
		closed, _ := net.Pipe()
		closed.Close()
		request := peersample.StreamRequest{Interval: peersample.DefaultInterval, Ahead: ahead}
		s := &stock{client: newClient(t, "unix:none"), request: request, theirs: new(missed.Rounds), end: &pipeEnd{socket: socket{Conn: closed}, watch: &pacedWatch{watch: new(watch), owed: 1}}}
		table, now := timetable{stock: s, start: time.Hour, next: 1}, time.Hour
		var longest time.Duration
		for range 10 {
			wait := table.order(now)
			longest = max(longest, table.turn(uint64(len(s.asked)))-now)
			now += wait
		}
		left := core.Validity - core.MaxAge - longest
		if want := max(1500*time.Millisecond, ahead+500*time.Millisecond); left != want {
			t.Errorf("%v ahead: the oldest peer is handed over with %v left, want %v", ahead, left, want)
		}
	}
}
