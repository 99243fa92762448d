package server

import (
	"context"
	"sync"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/missed"
)

// A round that is sent and never used counts as rest for the peers of the reader's other rounds, unless the
// reader reports it. A stream therefore waits for its reader before it takes the node's next event, and
// leaves it to the node to skip intervals and to drop what has gone stale.

const (
	// readerCheck is how often a stream looks whether its reader has caught up.
	readerCheck = 50 * time.Millisecond
	// A paced reader has stalled once it is hungAfter late for its next event. That is more than any looks ahead.
	hungAfter = 5 * time.Second
	// mostAhead is more events than any reader needs to ask for at once.
	mostAhead = 1024
)

// flow reads the frames in which a paced reader asks for events. A far reader sends several in advance.
// They are read at once, so that a report of missed rounds, or a hang-up, does not wait behind them.
type flow struct {
	// began is raised when a stream does.
	began clock.Signal

	mu sync.Mutex
	// ready and dropped are the stream's, or nil.
	ready   chan struct{}
	dropped *missed.Rounds
	usage   usage
}

// usage bounds how many of a paced stream's rounds are lost if its pipe breaks. Its reader can then report none of them.
type usage struct {
	interval time.Duration
	// The stream has waited so often for its reader, which has asked so often. It has asked for up to early events before it had the last.
	waits, asks, early int
	// holds says that the reader looks ahead, and settled that its last frame was a report that asks for nothing.
	holds, settled bool
}

// unconfirmed returns that bound. To count too many only has seats rest for longer.
func (u usage) unconfirmed() int {
	switch {
	case u.settled || u.waits == 0:
		return 0
	case u.holds || u.early > 1:
		return min(u.waits, int((peersample.MaxAhead+fresh.Margin)/u.interval)+2)
	}
	return 1 + u.early
}

// end counts those rounds as missed. It comes before the stream's context ends, since another stream can then carry on from it.
func (f *flow) end() {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.dropped != nil {
		f.dropped.Add(f.usage.unconfirmed())
	}
	f.ready, f.dropped = nil, nil
}

// take reports whether a frame was for a stream. A pipe that is not paced has a nil flow.
func (f *flow) take(frame []byte) bool {
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.dropped == nil {
		return false
	}
	said, u := pipe.ParseAsk(frame), &f.usage
	if u.settled = !said.WantsMore; said.WantsMore {
		u.asks++
		u.early = max(u.early, u.asks-u.waits)
	}
	if f.dropped.Add(said.Missed); said.WantsMore && len(f.ready) < cap(f.ready) {
		f.ready <- struct{}{}
	}
	return true
}

func (f *flow) feed(ready chan struct{}, dropped *missed.Rounds, holds bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ready, f.dropped, f.usage = ready, dropped, usage{holds: holds}
}

func (f *flow) noteWait(interval time.Duration) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.usage.waits, f.usage.interval = f.usage.waits+1, interval
}

// listen gives a stream the frames of a paced pipe, until stop is called. Holds says that its reader looks ahead.
func (c *call) listen(dropped *missed.Rounds, holds bool) (stop func()) {
	if c.flow == nil {
		return func() {}
	}
	c.ready = make(chan struct{}, mostAhead)
	c.flow.feed(c.ready, dropped, holds)
	c.flow.began.Raise()
	return c.flow.end
}

// awaitReady returns once the reader of a paced pipe wants more, or ctx has ended.
// A reader may take its time, so the wait counts only from when it would have hung.
func (c *call) awaitReady(ctx context.Context, interval time.Duration) {
	c.flow.noteWait(interval)
	c.waiting(time.Now().Add(interval + hungAfter))
	defer c.waiting(time.Time{})
	select {
	case <-c.ready:
	case <-ctx.Done():
	}
}

// awaitReader returns once the reader is not behind, or ctx has ended.
func (c *call) awaitReader(ctx context.Context, every time.Duration, behind func() bool) {
	for ctx.Err() == nil && behind() {
		sleep(ctx, every)
	}
	c.waiting(time.Time{})
}

func sleep(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
