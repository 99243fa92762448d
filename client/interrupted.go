package client

import (
	"slices"
	"sync"

	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/term"
)

// interrupted has the terms of the answerers that have lost their daemons. When their loops call AnswerQueries again they go on
// with those, since a new clear would undo a reply that has replaced them meanwhile. A loop may make a new client for each try,
// so the process keeps them. Each client also keeps its own, so that no other client's call leaves its answerer to clear again.
//
// A list has no more terms than there have been answerers at once, since each new one takes one out.
var interrupted = struct {
	sync.Mutex
	at map[endpoint.Endpoint][]term.Term
}{at: map[endpoint.Endpoint][]term.Term{}}

func (c *Client) interrupt(t term.Term) {
	interrupted.Lock()
	defer interrupted.Unlock()
	c.interrupted, interrupted.at[c.at] = append(c.interrupted, t), append(interrupted.at[c.at], t)
}

// resume reports whether there was a term to give.
func (c *Client) resume(t *term.Term) bool {
	interrupted.Lock()
	defer interrupted.Unlock()
	all := interrupted.at[c.at]
	switch {
	case len(c.interrupted) > 0:
		*t, c.interrupted = c.interrupted[0], c.interrupted[1:]
	case len(all) > 0:
		*t = all[0]
	default:
		return false
	}
	if i := slices.Index(all, *t); len(all) == 1 && i == 0 {
		delete(interrupted.at, c.at)
	} else if i >= 0 {
		interrupted.at[c.at] = slices.Delete(all, i, i+1)
	}
	return true
}

// forgetInterrupted follows the application's own clear, by which it says that it wants to take queries.
func (c *Client) forgetInterrupted() {
	interrupted.Lock()
	defer interrupted.Unlock()
	c.interrupted = nil
	delete(interrupted.at, c.at)
}
