package client

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/bubble"
)

// lateDaemon gives a number of rounds whose last peer has expired, and then good ones.
type lateDaemon struct {
	peersamplev1connect.UnimplementedSamplerServiceHandler
	late atomic.Int32
}

func roundExpiringIn(left time.Duration) peersample.Round {
	good := peersample.Peer{Addr: netip.MustParseAddrPort("192.0.2.1:7946"), Prefix: peersample.Prefix{AS: 64496}, ExpiresAt: time.Now().Add(time.Hour)}
	last := good
	last.Age, last.ExpiresAt = max(0, core.Validity-left), time.Now().Add(left)
	return peersample.Round{Peers: []peersample.Peer{good, last}}
}

func (d *lateDaemon) Sample(context.Context, *pb.SampleRequest) (*pb.SampleResponse, error) {
	if d.late.Add(-1) >= 0 {
		return apiconv.EncodeRound(roundExpiringIn(-time.Millisecond)), nil
	}
	return apiconv.EncodeRound(roundExpiringIn(time.Hour)), nil
}

func (d *lateDaemon) StreamRounds(ctx context.Context, _ *pb.StreamRoundsRequest, stream *connect.ServerStream[pb.StreamRoundsResponse]) (err error) {
	for number := uint64(1); number <= 4 && err == nil; number++ {
		round, _ := d.Sample(ctx, nil)
		err = stream.Send(&pb.StreamRoundsResponse{Number: number, ElapsedMs: new(0.0), Result: &pb.StreamRoundsResponse_Round{Round: round}})
	}
	<-ctx.Done()
	return err
}

func (d *lateDaemon) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Serving: d.late.Add(-1) < 0, Refusal: apiconv.EncodeRefusal(&peersample.Refusal{Reason: peersample.ErrCatchingUp})}, nil
}

func lateClient(t *testing.T, late int32) *Client {
	daemon := &lateDaemon{}
	daemon.late.Store(late)
	return clientOf(t, daemon)
}

func newClient(t *testing.T, address string) *Client {
	c, err := New(address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestExpiredRoundIsNeverReturned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if peers, err := lateClient(t, 1).Sample(2); err != nil || len(peers) != 2 || time.Until(peers[1].ExpiresAt) < 0 {
			t.Errorf("after one late round: %v, %v", peers, err)
		}
		if peers, err := lateClient(t, 2).Sample(2); !errors.Is(err, ErrExpired) || peers != nil {
			t.Errorf("after two late rounds: %v, %v", peers, err)
		}
	})
}

func TestStreamMarksAnExpiredRoundAndEndsWithClose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := lateClient(t, 2) // the round that is asked for in its place is late too
		var events []Event
		var end error
		for event, err := range c.Rounds(t.Context(), peersample.Request{Count: 2}, 0) {
			if end = err; err == nil {
				events = append(events, event)
			}
			c.Close()
		}
		if len(events) != 1 || !errors.Is(events[0].Refusal, ErrExpired) || events[0].Peers != nil || !errors.Is(end, peersample.ErrClosed) {
			t.Errorf("got %+v, and then %v", events, end)
		}
	})
}

func TestClockSetBackDoesNotFreshenARound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		round := roundExpiringIn(time.Hour)
		round.Peers[1].Age = 20 * time.Second
		c := newClient(t, "unix:none")
		now := c.now()
		if !c.admit(peersOf(round), now, time.Now()) || c.admit(peersOf(round), moment{at: now.at - 11*time.Second}, time.Now()) {
			t.Error("a peer 20 s old should pass at once, and not after 11 s")
		}
	})
}

func TestWaitReadyAsksAnOlderDaemonForItsStatusTenTimesASecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if err := lateClient(t, 2).WaitReady(t.Context()); err != nil {
			t.Error(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := lateClient(t, 13).WaitReady(ctx); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, peersample.ErrCatchingUp) {
			t.Errorf("a daemon that never serves: %v", err)
		}
	})
}

func TestErrorsWithoutADaemon(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	c := newClient(t, "unix:"+path)
	// The count would wrap around to 20 in the message.
	if _, err := c.Sample(1<<32 + 20); !errors.Is(err, peersample.ErrInvalidRequest) {
		t.Errorf("a huge count: %v", err)
	}
	_, err := c.Sample(20)
	if _, refused := errors.AsType[*peersample.Refusal](err); err == nil || refused || !strings.Contains(err.Error(), path) {
		t.Errorf("no daemon: %v", err)
	}
	c.Close()
	if _, err := c.Sample(20); !errors.Is(err, peersample.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
