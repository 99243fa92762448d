package blackbox

import (
	"context"
	"net/http"
	"sync"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// waysTrial has each way of polling at ten daemons, beside their usual Sample calls and stream.
// For 5 minutes nothing fails, so that chance is known exactly. Then polls are open over long freezes.
// Those are a minute apart, since together they would take a fifth of the network.
func waysTrial() *trial {
	const all = 60
	t := newTrial(18968, all, 48)
	t.mark(between(54, all)...)
	ways := [][]app{
		{as("Poll beside Sample", "", (*client).askForVotes)},
		{as("Poll beside another client's", "a", (*client).askForVotes), as("Poll beside another client's", "b", (*client).askForVotes)},
		{as("Poll on a new connection each time", "", (*client).askAfresh)},
		{as("a schedule with SetQuery", "", (*client).changeQueries)},
		{as("a new schedule each second", "", (*client).changeSchedules)},
		{as("a schedule beside another client's Poll", "a", (*client).schedule), as("Poll beside another client's schedule", "b", (*client).askForVotes)},
	}
	for i := range all {
		t.members[i].apps = append([]app{replyWith(0)}, ways[i%len(ways)]...)
	}
	t.launch(0, between(0, all)...)
	t.freeze(305, 359, between(6, 12)...)
	t.freeze(420, 452, between(12, 18)...)
	t.restart(400, syscall.SIGKILL, "good", between(18, 20)...)
	t.duration = 520
	return t
}

// as runs an app as a client with a name, if any, and labels its polls with a way.
func as(way, name string, run app) app {
	return func(c *client, ctx context.Context) {
		other := *c
		other.way, other.name = way, name
		run(&other, ctx)
	}
}

func (c *client) askAfresh(ctx context.Context) {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true
	c.http = &http.Client{Transport: transport}
	c.askForVotes(ctx)
}

// changeQueries sets a new query after each result. The reader does not wait for that
// call, since over a freeze it would leave results to go stale in its own buffer.
func (c *client) changeQueries(ctx context.Context) {
	const name = "votes"
	results := make(chan struct{}, 1)
	var setter sync.WaitGroup
	defer setter.Wait()
	defer close(results)
	setter.Go(func() {
		for range results {
			query := c.newQuery()
			if c.mustCall(ctx, "SetQuery", asJSON(map[string]any{"name": name, "query": []byte(query)})) != nil {
				c.trace.Write(record.Event{Kind: record.Ask, Node: c.node, Query: query})
			}
		}
	})
	c.readPolls(ctx, name, func([]byte) bool {
		select {
		case results <- struct{}{}:
		default:
		}
		return true
	})
}

// changeSchedules starts a new schedule after every fourth result, as earlier manuals advised for a new query.
func (c *client) changeSchedules(ctx context.Context) {
	for results := 0; ctx.Err() == nil; {
		c.readPolls(ctx, "", func([]byte) bool { results++; return results%4 != 0 })
	}
}
