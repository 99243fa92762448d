package peersample

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
)

// askAgainAfter paces the calls to a daemon that is away.
const askAgainAfter = 2 * time.Second

// Follower is how an application connects to its neighbours.
type Follower struct {
	// Count is the number of neighbours, from 1 to MaxNeighbours.
	Count int
	// Dial is called for each new neighbour, in a goroutine of its own. Its context ends when the peer
	// is a neighbour no more, and it must then return. Until then it, or the stack that it has told,
	// should dial again whenever the connection fails. Don't dial another peer instead.
	Dial func(context.Context, Peer)
	// HangUp, if set, is called after that context has ended and Dial has returned.
	// It comes before the Dial of a peer that has only moved.
	HangUp func(Peer)
	// Logger is told when the source fails, or the neighbours may be unfair. The default is slog.Default.
	Logger *slog.Logger
}

// Follow keeps an application connected to the neighbours from source. While that refuses, is away or
// has just restarted, the last neighbours stay. Once ctx ends or the source is closed, it hangs up on all, and returns that error.
func Follow(ctx context.Context, source NeighbourSource, f Follower) error {
	request := NeighboursRequest{Count: f.Count}
	if err := request.Validate(); err != nil {
		return err
	}
	if f.Dial == nil {
		return fmt.Errorf("%w: the follower has no Dial", ErrInvalidRequest)
	}
	var links []link
	defer func() { f.replace(ctx, links, nil) }()
	for warned := false; ; {
		for hood, err := range source.Neighbours(ctx, request) {
			if ctx.Err() != nil || errors.Is(err, ErrClosed) {
				return cmp.Or(ctx.Err(), err)
			}
			troubled := err != nil || hood.Refusal != nil && len(links) > 0 // every node refuses as it starts
			if troubled && !warned {
				cmp.Or(f.Logger, slog.Default()).Warn("no verified neighbours: the last ones are kept, and attackers' share of them has no bound",
					"kept", len(links), "error", cmp.Or(err, hood.Refusal))
			}
			if warned = troubled; len(hood.Peers) > 0 {
				links = f.replace(ctx, links, hood.Peers)
			}
		}
		select {
		case <-time.After(askAgainAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// link is a neighbour that has been dialled.
type link struct {
	peer Peer
	stop context.CancelFunc
	done chan struct{}
}

// replace hangs up on those who are not among the peers, and then dials the new ones.
func (f *Follower) replace(ctx context.Context, old []link, peers []Peer) (links []link) {
	var gone []link
	for _, l := range old {
		if slices.ContainsFunc(peers, l.peer.isDialledAs) {
			links = append(links, l)
		} else {
			l.stop()
			gone = append(gone, l)
		}
	}
	for _, l := range gone {
		awaitClosed(ctx, l.done)
	}
	for _, p := range peers {
		if !slices.ContainsFunc(links, func(l link) bool { return l.peer.isDialledAs(p) }) {
			links = append(links, f.dial(ctx, p))
		}
	}
	return links
}

func (f *Follower) dial(ctx context.Context, p Peer) link {
	term, stop := context.WithCancel(ctx)
	done, awaitTurn := make(chan struct{}), clock.TurnsOf(ctx).Take()
	go func() {
		defer close(done)
		awaitTurn()
		f.Dial(term, p)
		if awaitClosed(ctx, term.Done()); f.HangUp != nil {
			f.HangUp(p)
		}
	}()
	return link{p, stop, done}
}

func awaitClosed(ctx context.Context, c <-chan struct{}) {
	defer clock.TurnsOf(ctx).Take()()
	<-c
}
