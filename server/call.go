package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
)

// call is a request that is being served, or a pipe.
type call struct {
	occupant
	rooms *rooms
	// stopping is closed when the server stops.
	stopping <-chan struct{}
	// name is what the client calls itself, or empty.
	name string
	// multiplexed says that other calls share the connection.
	multiplexed bool
	// late says that the call waited long at the door, so its caller may be about to give up.
	late bool
	// holdsLarge says that a large reply is on its way.
	holdsLarge bool
	// more says that a stream's next message follows at once, so this one need not be flushed.
	more bool
	// header is that of the reply.
	header http.Header
	// last says that the connection ends with this call.
	last bool
	kept *apiconv.Encoder
	lag  lag
	// flow is set for a paced pipe. During its stream, ready has a token for each event that the reader has asked for.
	flow  *flow
	ready chan struct{}
	// eachVote says that the stream also sends single votes, which the reader does not ask for.
	eachVote bool
	// heartbeats says that the client has asked for those.
	heartbeats bool
}

type callKey struct{}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// admit gives each request its call.
func (s *service) admit(serving context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &call{
			rooms: &s.rooms, stopping: serving.Done(), header: w.Header(),
			name: r.Header.Get(endpoint.ClientHeader), multiplexed: r.ProtoMajor > 1, heartbeats: r.Header.Get(endpoint.HeartbeatHeader) != "",
		}
		c.conn = r.Context().Value(connKey{}).(*conn)
		c.late = c.conn.late.Swap(false)
		c.waitingSince.Store(int64(time.Since(epoch)))
		if c.multiplexed {
			if !s.rooms.multiplexed.enter(&c.occupant) {
				c.refuse(w, r)
				return
			}
			defer s.rooms.multiplexed.leave(&c.occupant)
		}
		c.takeTurns()
		defer c.sent()
		defer func() { c.waiting(time.Now()) }()
		ctx := r.Context()
		if !c.multiplexed {
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(serving)
			defer cancel()
			defer context.AfterFunc(r.Context(), func() { c.awaitHangUp(ctx); cancel() })()
			if r.Method == http.MethodPost { // a pipe watches for itself
				defer time.AfterFunc(watchEvery, func() { c.watch(ctx); cancel() }).Stop()
			}
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, callKey{}, c)))
		if c.multiplexed {
			c.flush(w)
		}
	})
}

// awaitHangUp follows the end of a client's input, which net/http takes for a hang-up. But the client may still read, as socat does.
func (c *call) awaitHangUp(ctx context.Context) {
	for ctx.Err() == nil && c.conn.StillReads() {
		time.Sleep(endpoint.RefusalDelay)
	}
}

// watch returns when the client of a call that lasts has hung up. net/http stops looking at the first byte that follows the request.
func (c *call) watch(ctx context.Context) {
	for ctx.Err() == nil && !c.conn.HungUp() {
		time.Sleep(watchEvery)
	}
}

// flush sends the rest of a reply while its call has a place. After the handler net/http would wait for the client uncounted.
func (c *call) flush(w http.ResponseWriter) {
	c.waiting(time.Now())
	_ = http.NewResponseController(w).Flush() // the client sees any failure
}

// refuse ends a call over HTTP/2 that has found no place. It is reset if its client has left too many refusals unread.
func (c *call) refuse(w http.ResponseWriter, r *http.Request) {
	if !c.rooms.refused.enter(&c.occupant) {
		panic(http.ErrAbortHandler)
	}
	defer c.rooms.refused.leave(&c.occupant)
	_ = connect.NewErrorWriter().Write(w, r, full("too many calls are open")) // the client sees any failure
	c.flush(w)
}

// lasting keeps the calls that a channel leaves open beside its others, for health and reflection, from counting
// as stalled. Those beyond their room are served too, but can be displaced.
func lasting(path string, next http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := callOf(r.Context()); c.rooms.watches.enter(&c.occupant) {
			defer c.rooms.watches.leave(&c.occupant)
			c.waiting(time.Time{})
		}
		next.ServeHTTP(w, r)
	})
}

func full(problem string) error {
	return connect.NewError(connect.CodeResourceExhausted, errors.New(problem))
}

// waiting says since when the server has waited for the client. The zero time means that it does not.
func (c *call) waiting(since time.Time) {
	mark := max(0, int64(since.Sub(epoch)))
	busy := 0
	if mark == 0 {
		busy++
	}
	if c.waitingSince.Swap(mark) == 0 {
		busy--
	}
	c.conn.mark(busy, mark)
}

// onClient runs something that waits for the client.
func (c *call) onClient(wait func()) {
	c.waiting(time.Now())
	wait()
	c.waiting(time.Time{})
}

// takeTurns ends a connection that has had its turn, if others of its process keep newcomers out.
// Busy connections never stall, so nothing else would make room.
func (c *call) takeTurns() {
	if time.Since(c.conn.opened) > connectionTurn && c.rooms.connections.crowdedBy(c.conn.process) {
		c.beLast()
	}
}

// beLast has the connection end with this call, unless others share it.
func (c *call) beLast() {
	if !c.multiplexed {
		c.last = true
		c.header.Set("Connection", "close")
	}
}

// turnAway holds back a call that has found no place, so that a caller that asks again at once costs
// little. The connection ends with the reply, or a crowd of such callers would hold them all.
func (c *call) turnAway(ctx context.Context) {
	c.beLast()
	sleep(ctx, endpoint.RefusalDelay)
}

// prepare waits until the server has the memory for a reply of so many peers.
func (c *call) prepare(ctx context.Context, peers int) error {
	switch placed := c.place(ctx, peers, largeWait); {
	case peers > smallRound && ctx.Err() != nil:
		return whyEnded(ctx)
	case !placed:
		return full("too many large replies are on their way")
	}
	return nil
}

// place reports whether it has got that memory within so long.
func (c *call) place(ctx context.Context, peers int, within time.Duration) bool {
	if peers <= smallRound {
		return true
	}
	wait, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	c.holdsLarge = c.rooms.large.await(wait, &c.occupant, max(peers, leastLarge))
	// On one thread each call would otherwise run to its end, and find the place free. So hundreds would be ahead of others' calls.
	runtime.Gosched()
	return c.holdsLarge
}

// encoder returns one for the reply that has been prepared. Only the messages of a small one are kept for the next.
func (c *call) encoder() *apiconv.Encoder {
	if c.holdsLarge {
		return new(apiconv.Encoder)
	}
	if c.kept == nil {
		c.kept = new(apiconv.Encoder)
	}
	return c.kept
}

// sent gives back what prepare took.
func (c *call) sent() {
	if c.holdsLarge {
		c.holdsLarge = false
		c.rooms.large.leave(&c.occupant)
	}
}

// keptBytes is the largest buffer that a stream keeps for its next message.
const keptBytes = 16 << 10

// wholeMessages keeps Connect from ever waiting for a client: it gets the request
// once that is complete, and its writes are held until it flushes or returns.
//
// Connect waits with a pooled buffer in hand, and large replies leave large buffers
// in the pool. Each stalled call, however small, could thus pin half a megabyte.
func wholeMessages(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Connect refuses what is cut off here, as too large.
		body, err := io.ReadAll(io.LimitReader(r.Body, 2*maxRequestBytes))
		if err != nil {
			http.Error(w, "the request is incomplete: "+err.Error(), http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		held := &heldWriter{ResponseWriter: w, call: callOf(r.Context())}
		held.call.waiting(time.Time{})
		next.ServeHTTP(held, r)
		held.call.waiting(time.Now())
		held.release()
	})
}

type heldWriter struct {
	http.ResponseWriter
	call *call
	held []byte
	err  error
}

// Write reports the failure of an earlier one.
func (w *heldWriter) Write(p []byte) (int, error) {
	// A large write that fills half of its buffer pins about as much as a copy would.
	if w.err == nil && len(p) > keptBytes && 2*len(p) >= cap(p) {
		w.call.onClient(func() {
			w.release()
			_, w.err = w.ResponseWriter.Write(p)
		})
	} else if w.err == nil {
		w.held = append(w.held, p...)
	}
	return len(p), w.err
}

func (w *heldWriter) Flush() {
	if w.call.more {
		return
	}
	w.call.onClient(func() {
		w.release()
		if w.err == nil {
			w.err = http.NewResponseController(w.ResponseWriter).Flush()
		}
	})
}

func (w *heldWriter) release() {
	if len(w.held) > 0 {
		_, w.err = w.ResponseWriter.Write(w.held)
		w.held = reusable(w.held)
	}
}

// reusable returns an empty buffer.
func reusable(b []byte) []byte {
	if cap(b) > keptBytes {
		return nil
	}
	return b[:0]
}
