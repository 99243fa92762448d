package share

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// Call is a request that is being served. Its methods are for its handler.
type Call struct {
	conn *Conn
	hold hold
	// alone says that no other call shares the connection.
	alone bool
	// sent ends the large reply that is on its way, if there is one.
	sent func()

	// These are for a stream.
	end context.CancelCauseFunc
	// caughtUp is when its socket was last found empty.
	caughtUp time.Time
	// waiting is since when it has waited for its reader, or nil.
	waiting atomic.Pointer[time.Time]
}

type callKey struct{}

// CallOf returns the call of a request that came through Ledger.Serve.
func CallOf(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

func admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*Conn).begin(r.ProtoMajor == 1)
		defer c.finish()
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, c)))
	})
}

func (c *Conn) begin(alone bool) *Call {
	call := &Call{conn: c, alone: alone, hold: hold{conn: c, size: 1}}
	c.ledger.mu.Lock()
	c.calls++
	c.ledger.mu.Unlock()
	c.ledger.take(&c.ledger.calls, &call.hold)
	return call
}

func (c *Call) finish() {
	c.endReply()
	l := c.conn.ledger
	l.release(&l.calls, &c.hold)
	l.mu.Lock()
	defer l.mu.Unlock()
	c.conn.calls--
	l.connections.renew(&c.conn.hold)
}
