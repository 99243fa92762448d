package blackbox

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// app is one part of an application: it asks, or it answers.
type app func(*client, context.Context)

// vote gives daemons the application that the manual describes: one schedule, and a standing reply.
func (t *trial) vote(who ...int) {
	for _, i := range who {
		t.members[i].apps = []app{(*client).schedule, replyWith(0)}
	}
}

func (c *client) newQuery() string { return fmt.Sprintf("%s asks at %.6f", c.node, c.trace.Now()) }

// replyTerm is the seconds for which a reply stands by default.
const replyTerm = 10

// setReply records the reply first, since a daemon may take it and die before it says so.
func (c *client) setReply(ctx context.Context, reply string) {
	c.trace.Write(record.Event{Kind: record.Voice, Node: c.node, Reply: reply, For: replyTerm})
	if c.mustCall(ctx, "SetReply", asJSON(map[string][]byte{"reply": []byte(reply)})) != nil {
		c.trace.Write(record.Event{Kind: record.Confirm, Node: c.node, For: replyTerm})
	}
}

// replyWith sets a new reply every second, padded to a size.
func replyWith(size int) app {
	return func(c *client, ctx context.Context) {
		for ; ctx.Err() == nil; sleep(ctx, time.Second) {
			reply := fmt.Sprintf("%s says at %.6f", c.node, c.trace.Now())
			reply += strings.Repeat(".", max(0, size-len(reply)))
			c.setReply(ctx, reply)
		}
	}
}

// only runs an app between two times.
func only(from, to float64, run app) app {
	return func(c *client, ctx context.Context) {
		in := func(at float64) time.Duration { return time.Duration((at - c.trace.Now()) * float64(time.Second)) }
		ctx, cancel := context.WithTimeout(ctx, in(to))
		defer cancel()
		if sleep(ctx, in(from)) && ctx.Err() == nil {
			run(c, ctx)
		}
	}
}

// schedule reads one stream of polls for the process's whole life.
func (c *client) schedule(ctx context.Context) {
	c.readPolls(ctx, "", func([]byte) bool { return true })
}

// readPolls opens a stream of four polls a second, and reads it for as long as more wants.
func (c *client) readPolls(ctx context.Context, name string, more func(message []byte) bool) {
	request := map[string]any{"poll": map[string]any{"count": 20, "query": []byte(c.newQuery())}}
	if name != "" {
		request["name"] = name
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := c.trace.Now()
	response, err := c.post(ctx, "StreamPolls", "application/connect+json", envelope(asJSON(request)))
	if err != nil {
		c.broken(ctx, "StreamPolls", err)
		return
	}
	defer response.Body.Close()
	for {
		body, err := readMessage(response.Body)
		if err != nil {
			c.broken(ctx, "StreamPolls", err)
			return
		}
		c.trace.Write(record.Event{Kind: record.Poll, Node: c.node, Reason: c.way, ID: c.name, Call: &record.Call{
			Stream: true, Asked: asked, Status: response.StatusCode, Body: string(body),
		}})
		if !more(body) {
			cancel()
			_, _ = io.Copy(io.Discard, response.Body) // it fails once the connection is closed
			return
		}
	}
}
