package testbed

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// phases is how many groups a host's clients ask in. Asking together saves
	// wake-ups, and asking apart keeps them out of each other's latency.
	phases = 10
	// maxBacklog is how far a client that was kept waiting catches up.
	maxBacklog = 2 * time.Second
	// One client in plainEvery calls Sample. The others read a stream, lookAhead early.
	plainEvery = 10
	lookAhead  = 1500 * time.Millisecond
)

// calls reports whether a node's client calls Sample for each round.
func (h *host) calls(node *plan.Node) bool {
	return !node.NoClient && !h.votes() && node.Lineage%plainEvery == 0
}

// startClients starts the applications of a node's process. stop waits for them.
func (h *host) startClients(ctx context.Context, s *subject, node *plan.Node, port int, api string, started time.Duration) (stop func(), err error) {
	if node.NoClient {
		return func() {}, nil
	}
	c, err := client.New(api)
	if err != nil {
		return nil, err
	}
	c.WallClock = s.tap.wallClock
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	period := time.Second / time.Duration(node.RoundsPerSecond)
	use := h.stream
	if h.calls(node) {
		use = h.ask
	} else if h.votes() {
		use = h.vote
	}
	clients.Go(func() { use(ctx, c, s, period, period*time.Duration(port%phases)/phases) })
	if h.files.Local != nil {
		clients.Go(func() { h.publishFiles(ctx, c, node, started) })
	} else if later := h.plan.Floors.After(started); len(later) > 0 {
		clients.Go(func() { h.publish(ctx, c, later) })
	}
	if node.NeverReads {
		clients.Go(func() { neverRead(ctx, strings.TrimPrefix(api, "unix:")) })
	}
	return func() {
		cancel()
		clients.Wait()
		_ = c.Close() // its node is gone
	}, nil
}

// ask requests a round once a period. It has no timeout, so a request waits
// through a pause of its node, and the reply is judged when it comes.
func (h *host) ask(ctx context.Context, c *client.Client, s *subject, period, phase time.Duration) {
	request := peersample.Request{Count: scenario.RoundSize, Pace: int(scenario.RoundSize * time.Second / period)}
	next := h.clock().Truncate(period) + period + phase
	watch := newStopwatch(h.clock, s.queue.States)
	// A call that is late only for the one before it is timed from the end of that.
	received, stolen := h.clock(), h.vitals.stolen.Load()
	for answered := false; h.sleepUntil(ctx, next); next, stolen = next+period, h.vitals.stolen.Load() {
		asked := watch.start(max(next, received))
		round, err := c.SampleContext(ctx, request)
		var came time.Duration
		if err == nil {
			came = h.observer.date(s)
		}
		call := watch.stop()
		received = call.Due + call.Took
		switch reason := reasonOf(err); {
		case err == nil:
			answered = true
			h.observer.round(s, asked, came, &round)
			if received < h.plan.Duration && !h.observer.frozenSince(call.Due) {
				h.vitals.called(call, stolen)
			}
		case reason != "":
			answered = true
			h.observer.refusal(s, reason)
		case answered && ctx.Err() == nil && !s.stopping.Load():
			h.observer.failure(s, err)
		}
		if behind := received - next; behind > maxBacklog {
			next += behind.Truncate(period)
		}
	}
}

// stream takes a round each period from a look-ahead stream, and has it judged when
// it is due. It opens the stream at its phase, which the daemon then keeps.
func (h *host) stream(ctx context.Context, c *client.Client, s *subject, period, phase time.Duration) {
	request := peersample.StreamRequest{Request: peersample.Request{Count: scenario.RoundSize}, Interval: period, Ahead: lookAhead}
	for answered := false; h.sleepUntil(ctx, (h.clock()-phase).Truncate(period)+period+phase); {
		source, next := &trueClock{Client: c}, uint64(0)
		for event, err := range peersample.WhenDue(ctx, source, request, nil) {
			switch reason := reasonOf(event.Refusal); {
			case err == nil && event.Refusal == nil:
				came := h.observer.date(s)
				answered = true
				h.vitals.missed.Add(source.cameInTime(cmp.Or(next, event.Number), event.Number))
				next = event.Number + 1
				h.observer.round(s, h.clock()-time.Since(event.DueAt), came, &event.Round)
			case reason != "":
				answered, next = true, 0
				h.observer.refusal(s, reason)
			case answered && ctx.Err() == nil && !s.stopping.Load():
				h.observer.failure(s, cmp.Or(err, event.Refusal))
			}
		}
	}
}

// trueClock moves a stream's times from its node's emulated wall clock to this
// machine's, by which peersample.WhenDue goes.
type trueClock struct {
	*client.Client
	// inTime has the numbers of the latest rounds that came before they were due.
	inTime [peersample.MaxAhead / peersample.MinInterval]atomic.Uint64
}

// cameInTime counts such rounds from one number up to another.
func (c *trueClock) cameInTime(from, to uint64) (count uint64) {
	for number := from; number < to; number++ {
		if c.inTime[number%uint64(len(c.inTime))].Load() == number {
			count++
		}
	}
	return count
}

func (c *trueClock) Stream(ctx context.Context, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for event, err := range c.Client.Stream(ctx, request) {
			stated := event.DueAt
			event.DueAt = time.Now().Add(min(stated.Sub(c.WallClock()), request.Ahead))
			if event.Refusal == nil && stated.After(c.WallClock()) {
				c.inTime[event.Number%uint64(len(c.inTime))].Store(event.Number)
			}
			event.DrawnAt = event.DueAt.Add(event.DrawnAt.Sub(stated))
			for i := range event.Peers {
				p := &event.Peers[i]
				p.ExpiresAt = event.DueAt.Add(p.ExpiresAt.Sub(stated))
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// publish gives the node each of the floors when its time has come.
func (h *host) publish(ctx context.Context, c *client.Client, floors plan.Counts) {
	for _, floor := range floors {
		// The daemon may have yet to listen.
		for at := floor.From; h.sleepUntil(ctx, at) && h.setFloor(ctx, c, floor) != nil; {
			at = h.clock() + time.Second
		}
	}
}

// setFloor gives a node a floor. With a lower one it also accepts the loss.
func (h *host) setFloor(ctx context.Context, c *client.Client, floor plan.Count) error {
	err := c.SetMinPrefixes(ctx, peersample.Floors{All: floor.Prefixes})
	if err == nil && floor.Prefixes < h.plan.Floors.At(floor.From-1) {
		err = c.ResetReach(ctx)
	}
	return err
}

// neverRead opens a stream and leaves it to fill up. Package client can't do
// that, since it reads ahead.
func neverRead(ctx context.Context, socket string) {
	transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	api := peersamplev1connect.NewSamplerServiceClient(&http.Client{Transport: transport}, "http://localhost")
	request := &pb.StreamRoundsRequest{Round: &pb.SampleRequest{Count: scenario.RoundSize}}
	for {
		select {
		case <-time.After(time.Second): // the daemon has yet to listen
		case <-ctx.Done():
			return
		}
		if stream, err := api.StreamRounds(ctx, request); err == nil && stream.Receive() {
			<-ctx.Done()
			_ = stream.Close() // the error only repeats that ctx has ended
		}
	}
}

// reasonOf returns the reason of a refusal, and nothing for any other error.
func reasonOf(err error) string {
	for _, reason := range [...]error{peersample.ErrCatchingUp, peersample.ErrCutOff, peersample.ErrTooFewPeers} {
		if errors.Is(err, reason) {
			return reason.Error()
		}
	}
	return ""
}
