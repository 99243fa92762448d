package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/test/bubble"
)

var catchingUp = &peersample.Refusal{Reason: peersample.ErrCatchingUp}

func (r *rig) watches() int {
	held, _ := r.rooms.watches.usage()
	return held
}

func TestWaitReadyIsHeldUntilTheNodeServes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.fake.refuse(catchingUp)
		grpc, plain := r.grpc(t), r.httpClient(t, false)
		done := make(chan error, 3)
		go func() { done <- r.client.WaitReady(t.Context()) }()
		go func() {
			_, err := grpc.WaitReady(t.Context(), &pb.WaitReadyRequest{})
			done <- err
		}()
		go func() {
			var err error
			if code, body := postJSON(t, plain, "WaitReady", "{}"); code != http.StatusOK {
				err = fmt.Errorf("%d %s", code, body)
			}
			done <- err
		}()
		await(t, "all three wait", func() bool { return r.watches() == 3 })
		time.Sleep(500 * time.Millisecond)
		if calls := r.fake.waits.Load(); len(done) > 0 || calls > 5 {
			t.Fatalf("%d have returned, and the node has been asked %d times", len(done), calls)
		}
		r.fake.refuse(nil)
		check(t, errors.Join(<-done, <-done, <-done))
	})
}

func TestWaitReadyEndsWithTheRefusal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.fake.refuse(catchingUp)
		plain := r.httpClient(t, false)
		if code, body := postJSON(t, plain, "WaitReady", `{"timeout":"0.01s"}`); code != http.StatusServiceUnavailable || !strings.Contains(body, `"message":"catching_up`) {
			t.Errorf("at the timeout: %d %s", code, body)
		}
		if code, body := postJSON(t, plain, "WaitReady", `{"timeout":"-1s"}`); code != http.StatusBadRequest {
			t.Errorf("a negative timeout: %d %s", code, body)
		}
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error, r.rooms.watches.share)
		for range cap(done) {
			go func() { done <- r.client.WaitReady(ctx) }()
		}
		await(t, "the process has its share", func() bool { return r.watches() == cap(done) && int(r.fake.waits.Load()) > 2*cap(done) })
		if code, body := postJSON(t, plain, "WaitReady", "{}"); code != http.StatusServiceUnavailable {
			t.Errorf("beyond the limit: %d %s", code, body)
		}
		cancel()
		if err := <-done; !errors.Is(err, context.Canceled) || !errors.Is(err, peersample.ErrCatchingUp) {
			t.Errorf("a caller that gives up: %v", err)
		}
		await(t, "the places are free", func() bool { return r.watches() == 0 })
	})
}
