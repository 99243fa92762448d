package peersample

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// A stream's refusal comes only in place of a round. At a long interval none may come while a round is held, so WhenDue asks.

// It asks from askBefore until a round is due, and leaves replyBefore for the answer to take effect.
const askBefore, replyBefore = 650 * time.Millisecond, 50 * time.Millisecond

// After a stall it still asks for leastAsk, and the round waits for the answer.
const leastAsk = 250 * time.Millisecond

type waiter interface {
	WaitReady(ctx context.Context) error
}

// waiterFor returns the source, if it must and can be asked. A node that does not serve may still give partial rounds.
func waiterFor(source Streamer, request StreamRequest) waiter {
	if request.Interval <= core.Rest || request.Ahead <= replyBefore || request.AllowPartial {
		return nil
	}
	w, _ := source.(waiter)
	return w
}

// withdrawIfRefused puts a refusal in place of a round that is held, if its source has ceased to serve shortly before it is due.
func (h *held) withdrawIfRefused(ctx context.Context, source waiter, round Event, due time.Time) {
	came, awaitTurn := time.Now(), h.turns.Take()
	select {
	case <-time.After(time.Until(due) - askBefore):
	case <-ctx.Done():
	}
	awaitTurn()
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(due)-replyBefore, leastAsk))
	defer cancel()
	refusal, refused := errors.AsType[*Refusal](source.WaitReady(ctx)) // any other failure is for the stream to find
	h.change(func() {
		switch at := slices.IndexFunc(h.rounds, func(r heldRound) bool { return r.Number == round.Number }); {
		case at < 0:
		case refused:
			h.refuse(Event{Number: round.Number, Elapsed: round.Elapsed + time.Since(came), Round: Round{DueAt: round.DueAt}, Refusal: refusal})
		default:
			h.rounds[at].asking = false
		}
	})
}
