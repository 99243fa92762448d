// Package links manages an application's connections: those that it makes to its neighbours, and its places
// for peers who dial in. The root package's Follow and InboundGate say what they promise.
package links

import (
	"context"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
)

const (
	// A change must not leave an application without peers while the new ones connect. So former peers make up
	// the number to enough, for handover. More of them, or for longer, would pay attackers for leaving.
	enough   = 4
	handover = 10 * time.Second
)

// Outbound has a goroutine for each peer that is being dialled. It is not safe for concurrent use.
type Outbound[Peer any] struct {
	// Dial and HangUp are those of the root package's Follower.
	Dial   func(context.Context, Peer)
	HangUp func(Peer)
	// Same reports whether a connection to the first peer is one to the second.
	// Succeeds reports whether the second must not be dialled while the first is.
	Same, Succeeds func(*Peer, Peer) bool

	links []link[Peer]
}

// link is a peer that has been dialled.
type link[Peer any] struct {
	peer    Peer
	dialled time.Time
	stop    context.CancelFunc
	done    chan struct{}
	// leaving ends the link of a former peer at until. It is nil for a present one.
	leaving *time.Timer
	until   time.Time
}

// Len returns the number of peers.
func (o *Outbound[Peer]) Len() int { return len(o.links) }

// Replace hangs up on those who are not among the peers, at once or after the handover, and then dials the new ones.
func (o *Outbound[Peer]) Replace(ctx context.Context, peers []Peer) {
	var kept, former, gone []link[Peer]
	for _, l := range o.links {
		stays := slices.ContainsFunc(peers, func(p Peer) bool { return o.Same(&l.peer, p) })
		switch {
		case l.leaving != nil && (!time.Now().Before(l.until) || stays && !l.leaving.Stop()):
			gone = append(gone, l)
		case stays:
			l.leaving = nil
			kept = append(kept, l)
		case slices.ContainsFunc(peers, func(p Peer) bool { return o.Succeeds(&l.peer, p) }):
			gone = append(gone, l)
		default:
			former = append(former, l)
		}
	}
	// The peers that have been dialled lately don't count, since they may not have connected yet.
	wanted := enough
	for _, l := range kept {
		if time.Since(l.dialled) >= handover {
			wanted--
		}
	}
	wanted = min(max(wanted, 0), len(former))
	hangUp(ctx, append(gone, former[wanted:]...))
	for _, l := range former[:wanted] {
		if l.leaving == nil {
			awaitTurn := clock.TurnsOf(ctx).Take()
			l.until, l.leaving = time.Now().Add(handover), time.AfterFunc(handover, func() { awaitTurn(); l.stop() })
		}
		kept = append(kept, l)
	}
	for _, p := range peers {
		if !slices.ContainsFunc(kept, func(l link[Peer]) bool { return o.Same(&l.peer, p) }) {
			kept = append(kept, o.dial(ctx, p))
		}
	}
	o.links = kept
}

// Close hangs up on all.
func (o *Outbound[Peer]) Close(ctx context.Context) {
	hangUp(ctx, o.links)
	o.links = nil
}

func hangUp[Peer any](ctx context.Context, links []link[Peer]) {
	for _, l := range links {
		if l.stop(); l.leaving != nil {
			l.leaving.Stop()
		}
	}
	for _, l := range links {
		awaitClosed(ctx, l.done)
	}
}

func (o *Outbound[Peer]) dial(ctx context.Context, p Peer) link[Peer] {
	term, stop := context.WithCancel(ctx)
	done, awaitTurn := make(chan struct{}), clock.TurnsOf(ctx).Take()
	go func() {
		defer close(done)
		awaitTurn()
		o.Dial(term, p)
		if awaitClosed(ctx, term.Done()); o.HangUp != nil {
			o.HangUp(p)
		}
	}()
	return link[Peer]{peer: p, dialled: time.Now(), stop: stop, done: done}
}

func awaitClosed(ctx context.Context, c <-chan struct{}) {
	defer clock.TurnsOf(ctx).Take()()
	<-c
}
