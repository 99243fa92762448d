package driver

import (
	"context"
	"errors"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/term"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// longestTake is how long TakeQueries waits. An application that calls it again at
// once is thus heard from twice within its lease.
const longestTake = 2 * time.Second

// ErrReplyStands refuses TakeQueries. A call that its caller gave up can arrive at any time, so none may displace a reply.
var ErrReplyStands = errors.New(`reply_stands: a reply has been set in place of taking queries; to take them again, end it first, with ClearReply, SetReply's "clear" or peersample set-reply --clear`)

// SetReply makes reply the answer to every query for so long. It ends the term of those who take queries.
func (d *Driver) SetReply(reply []byte, expiry time.Duration) error {
	return d.usePolls(func(p *polls, now core.Instant) error {
		p.SetReply(reply, now+min(expiry, poll.Never/2))
		d.Terms.End()
		p.queriesWait.Raise()
		return nil
	})
}

// ClearReply ends that reply, and has queries wait for TakeQueries. It tells the context's taker its term.
func (d *Driver) ClearReply(ctx context.Context) error {
	return d.usePolls(func(p *polls, now core.Instant) error {
		p.ClearReply(now)
		*term.Of(ctx) = d.Terms.Present()
		return nil
	})
}

// PollAnswer is an application's answer to a query that it has taken.
type PollAnswer struct {
	ID      uint64
	Reply   []byte
	Decline bool
}

// TakeQueries sends answers, and then waits for queries. It returns none after longestTake.
// A taker that has no term yet gets the present one.
func (d *Driver) TakeQueries(ctx context.Context, answers []PollAnswer) (queries []poll.Query, err error) {
	var queriesWait clock.Signal
	own := term.Of(ctx)
	exchange := func(p *polls, now core.Instant) error {
		for _, a := range answers {
			p.Answer(now, a.ID, a.Reply, a.Decline)
		}
		answers, queriesWait = nil, p.queriesWait
		if err := ctx.Err(); err != nil {
			return err
		}
		if !d.Terms.Admit(own) || p.ReplyStands(now) {
			queriesWait.Raise() // for the next that waits
			return ErrReplyStands
		}
		queries = p.Take(now)
		return nil
	}
	patience, giveUp := context.WithTimeout(ctx, longestTake)
	defer giveUp()
	for {
		if err := d.usePolls(exchange); err != nil || len(queries) > 0 || patience.Err() != nil {
			return queries, err
		}
		// However the wait ends, the next exchange says so, and the lease runs from then.
		_ = d.Await(patience, queriesWait)
	}
}
