package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/bubble"
)

// formerDaemon streams as 0.8.2 does: it states no times, and its numbers leap with its date.
type formerDaemon struct {
	eagerDaemon
	// leap is added to the numbers of its first stream, from the third on.
	leap uint64
	// reportAge is how long its first report of neighbours has been on its way.
	reportAge time.Duration
	streams   atomic.Int32
}

func (d *formerDaemon) numbered(ctx context.Context, send func(number uint64) error) error {
	isFirst := d.streams.Add(1) == 1
	return d.eachTick(ctx, func(number uint64, _ *float64) error {
		if isFirst && number >= 3 {
			number += d.leap
		}
		return send(number)
	})
}

func (d *formerDaemon) StreamPolls(ctx context.Context, _ *pb.StreamPollsRequest, stream *connect.ServerStream[pb.StreamPollsResponse]) error {
	return d.numbered(ctx, func(number uint64) error {
		return stream.Send(&pb.StreamPollsResponse{Number: number, Event: &pb.StreamPollsResponse_Result{Result: stamped()}})
	})
}

func (d *formerDaemon) StreamRounds(ctx context.Context, _ *pb.StreamRoundsRequest, stream *connect.ServerStream[pb.StreamRoundsResponse]) error {
	return d.numbered(ctx, func(number uint64) error {
		m := dueIn(0, number, nil)
		m.ElapsedMs = nil
		return stream.Send(m)
	})
}

func (d *formerDaemon) StreamNeighbours(ctx context.Context, _ *pb.StreamNeighboursRequest, stream *connect.ServerStream[pb.StreamNeighboursResponse]) error {
	peers := roundExpiringIn(core.Validity).Peers[1:]
	if d.streams.Add(1) == 1 {
		peers[0].ExpiresAt = peers[0].ExpiresAt.Add(-d.reportAge)
	}
	m := apiconv.EncodeNeighbourhood(peersample.Neighbourhood{Peers: peers})
	m.ElapsedMs = nil
	err := stream.Send(m)
	<-ctx.Done()
	return err
}

func TestPollsOfAFormerDaemonStayFreshThoughItsNumbersLeap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, leap := range []uint64{0, 10, 600} {
			d, results := &formerDaemon{leap: leap}, 0
			for event, err := range clientOf(t, d).Polls(t.Context(), quickPolls) {
				if err != nil || event.Refusal != nil {
					t.Fatal(err, event.Refusal)
				}
				made, _ := time.Parse(time.RFC3339Nano, string(event.Votes[0].Reply))
				if time.Since(made) > fresh.Grace+3*tick || event.AskedAt.After(made.Add(time.Millisecond)) {
					t.Errorf("after a leap of %d, a result of %v ago says %v", leap, time.Since(made), time.Since(event.AskedAt))
				}
				if results++; results == 6 {
					time.Sleep(2 * fresh.Grace)
				} else if results == 10 {
					break
				}
			}
		}
	})
}

func TestRoundsOfAFormerDaemonGoOnThoughItsNumbersLeap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, leap := range []uint64{0, 600} {
			d, rounds := &formerDaemon{leap: leap}, 0
			for event, err := range clientOf(t, d).Rounds(t.Context(), farAhead.Request, tick) {
				if err != nil || event.Refusal != nil || time.Until(event.DueAt) > 0 || event.Expired(time.Now()) {
					t.Fatalf("%+v, %v", event, err)
				}
				if rounds++; rounds == 6 {
					break
				}
			}
			if d.streams.Load() != 1 {
				t.Errorf("a leap of %d took %d streams", leap, d.streams.Load())
			}
		}
	})
}

func TestLateRoundsOfAFormerDaemonHardlyPutOffItsSchedule(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := clock.Now() - time.Minute
		o := origin{earliest: moment{at: began}, latest: began, heard: began}
		if o.dateByNumber(time.Second, 60); o.latest-began > 10*time.Millisecond {
			t.Errorf("by %v in a minute", o.latest-began)
		}
	})
}

func TestNeighboursOfAFormerDaemonAreDatedByTheirExpiry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, age := range []time.Duration{0, time.Minute} {
			refused := false
			for hood, err := range clientOf(t, &formerDaemon{reportAge: age}).Neighbours(t.Context(), peersample.NeighboursRequest{Count: 1}) {
				if err != nil || len(hood.Peers) != 1 {
					t.Fatalf("%+v, %v", hood, err)
				}
				if !errors.Is(hood.Refusal, peersample.ErrCatchingUp) {
					break
				}
				refused = true
			}
			if refused != (age > 0) {
				t.Errorf("a report that is %v old: refused %v", age, refused)
			}
		}
	})
}
