package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

const (
	// readyWait is how long the daemon holds each call of WaitReady but the first. Its refusal keeps the obstacle fresh.
	readyWait = 2 * time.Second
	// retryEvery is the time between calls to a daemon that is absent, or that holds none.
	retryEvery = 100 * time.Millisecond
)

// WaitReady returns nil as soon as the daemon serves, waiting for it to start if need
// be. If ctx ends first, the error wraps both ctx's error and the last obstacle.
func (c *Client) WaitReady(ctx context.Context) error {
	var obstacle error
	ask := c.awaitServing
	for wait := time.Duration(0); ; wait = readyWait {
		began := time.Now()
		err := ask(ctx, wait)
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			ask = c.checkServing
			err = ask(ctx, wait)
		}
		if err == nil || errors.Is(err, peersample.ErrClosed) || errors.Is(err, fs.ErrPermission) {
			return err
		}
		if obstacle == nil || ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
			obstacle = err
		}
		if err := c.sleep(ctx, min(wait, retryEvery)-time.Since(began)); err != nil {
			return fmt.Errorf("%w: %w", err, obstacle)
		}
	}
}

// awaitServing returns why the daemon does not serve after so long, or nil once it does.
func (c *Client) awaitServing(ctx context.Context, wait time.Duration) error {
	_, err := callDueIn(ctx, c, wait, c.waitReady, &pb.WaitReadyRequest{Timeout: durationpb.New(wait)})
	return err
}

// checkServing is awaitServing for a daemon of release 0.8, which only says how it is now.
func (c *Client) checkServing(ctx context.Context, _ time.Duration) error {
	status, err := c.Status(ctx)
	if err == nil && !status.GetServing() {
		return apiconv.DecodeRefusal(status.GetRefusal())
	}
	return err
}
