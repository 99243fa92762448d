package peersample

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/term"
)

// DefaultReplyExpiry is how long a reply stands unless SetReply is told otherwise.
const DefaultReplyExpiry = 10 * time.Second

// ErrReplyStands refuses TakeQueries while a reply that was set with SetReply answers every query.
// A reply also ends with it the calls of TakeQueries and AnswerQueries that began before, however briefly it stands.
var ErrReplyStands = driver.ErrReplyStands

// SetReply has the node give this reply, of up to MaxPollBytes, to every query, until it is replaced,
// is cleared or expires. An expiry of zero means DefaultReplyExpiry. Meanwhile TakeQueries fails with ErrReplyStands.
//
// Once it expires the node declines queries until the next call, and goes on standby if the
// network votes. So call it after every poll, and a node whose application has stopped stops voting.
//
// A reply that ends the answering of another process returns once that is saved, so that no restart undoes it.
// A disk that fails, or takes over 4 seconds, is then an error, and nothing has changed.
func (n *Node) SetReply(ctx context.Context, reply []byte, expiry time.Duration) error {
	if expiry < 0 {
		return fmt.Errorf("%w: the expiry is %v, and must not be negative", ErrInvalidRequest, expiry)
	}
	if err := cmp.Or(checkPollSize("reply", reply), ctx.Err()); err != nil {
		return err
	}
	return n.driver.Terms.Reply(ctx, func() error { return n.driver.SetReply(reply, cmp.Or(expiry, DefaultReplyExpiry)) })
}

// SetReply is [Node.SetReply]: all clients of a node share one reply.
func (c *Client) SetReply(ctx context.Context, reply []byte, expiry time.Duration) error {
	return c.node.SetReply(ctx, reply, expiry)
}

// ClearReply ends the reply of SetReply, if one stands, so that the application can take queries.
// They then wait for it, as after a call of TakeQueries.
func (n *Node) ClearReply(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return n.driver.Terms.Clear(ctx, func() error { return n.driver.ClearReply(ctx) })
}

// ClearReply is [Node.ClearReply].
func (c *Client) ClearReply(ctx context.Context) error { return c.node.ClearReply(ctx) }

// Query is a question from another node.
type Query struct {
	// ID names the query in its Answer.
	ID uint64
	// From is the caller's address. The caller receives packets there, and nothing else
	// is known of it: anyone may ask, and may ask anything.
	From netip.AddrPort
	// Data is the caller's PollRequest.Query.
	Data []byte
}

// Answer is an application's response to a Query.
type Answer struct {
	ID uint64
	// Reply has up to MaxPollBytes.
	Reply []byte
	// Decline gives the caller ErrDeclined in place of a reply.
	Decline bool
}

// Validate reports why no node would send the answer.
func (a Answer) Validate() error { return checkPollSize("reply", a.Reply) }

// QuerySource lets an application answer each query itself. Most use it through [AnswerQueries].
type QuerySource interface {
	// TakeQueries sends the answers to earlier queries, and waits for more. It returns
	// none after two seconds.
	TakeQueries(ctx context.Context, answers []Answer) ([]Query, error)
}

// TakeQueries implements [QuerySource]. For five seconds after each call, queries wait for
// the next one. After that the application is taken to have stopped, as if a reply had expired.
// While a reply of SetReply stands, it sends its answers and fails with ErrReplyStands: call ClearReply first.
//
// It returns as many as the application answers in about 50 ms, or in up to 350 if each call has a cost of its own,
// such as a round trip. That is at most eight, so calls that take over 100 ms need several goroutines.
// If the application falls behind, the
// excess is shed, first from callers that ask beyond their quotas. Several goroutines may call it, and each query goes to one of them.
//
// An answer to a query
// that is unknown, answered or too old is ignored. If a reply is too long, none is sent.
func (n *Node) TakeQueries(ctx context.Context, answers []Answer) ([]Query, error) {
	checked := make([]driver.PollAnswer, len(answers))
	for i, answer := range answers {
		if err := answer.Validate(); err != nil {
			return nil, err
		}
		checked[i] = driver.PollAnswer(answer)
	}
	taken, err := n.driver.TakeQueries(ctx, checked)
	queries := make([]Query, len(taken))
	for i, query := range taken {
		queries[i] = Query{ID: query.ID, From: query.From.AddrPort(), Data: query.Data}
	}
	return queries, err
}

// TakeQueries is [Node.TakeQueries].
func (c *Client) TakeQueries(ctx context.Context, answers []Answer) ([]Query, error) {
	return c.node.TakeQueries(ctx, answers)
}

// AnswerQueries calls answer for each query, one at a time, and sends its reply. If ok is
// false it declines the query. The reply is copied. One of over MaxPollBytes declines its
// query too, and the first such is reported to the default logger.
//
// It first calls the source's ClearReply, which a node, its clients and the client of a daemon have.
// After a call has lost its daemon, the next for that daemon in this process carries on from it instead, and so undoes no reply. To begin anew, call ClearReply first.
// It runs until ctx ends or something fails, and returns why: ErrReplyStands if a reply has been set since.
// Callers wait for under a second as a rule, so answer must be quick. It may be asked the same query twice.
func AnswerQueries(ctx context.Context, source QuerySource, answer func(Query) (reply []byte, ok bool)) error {
	ctx = term.With(ctx, new(term.Term))
	if source, ok := source.(interface{ ClearReply(context.Context) error }); ok {
		if err := source.ClearReply(ctx); err != nil {
			return err
		}
	}
	var answers []Answer
	var warning sync.Once
	for {
		queries, err := source.TakeQueries(ctx, answers)
		if err != nil {
			return err
		}
		answers = answers[:0]
		for _, query := range queries {
			reply, ok := answer(query)
			if err := checkPollSize("reply", reply); ok && err != nil {
				warning.Do(func() { slog.Warn("peersample declines queries whose reply is too long", "error", err) })
				ok = false
			}
			if !ok {
				reply = nil
			}
			answers = append(answers, Answer{ID: query.ID, Reply: bytes.Clone(reply), Decline: !ok})
		}
	}
}
