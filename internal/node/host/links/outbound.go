// Package links manages an application's connections: those that it makes to its neighbours, and its places
// for peers who dial in. The root package's Follow and InboundGate say what they promise.
package links

import (
	"context"
	"slices"

	"github.com/tessellate/peersample/internal/node/host/clock"
)

// Outbound has a goroutine for each peer that is being dialled. It is not safe for concurrent use.
type Outbound[Peer any] struct {
	// Dial and HangUp are those of the root package's Follower.
	Dial   func(context.Context, Peer)
	HangUp func(Peer)
	// Same reports whether a connection to the first peer is one to the second.
	Same func(*Peer, Peer) bool

	links []link[Peer]
}

// link is a peer that has been dialled.
type link[Peer any] struct {
	peer Peer
	stop context.CancelFunc
	done chan struct{}
}

// Len returns the number of peers.
func (o *Outbound[Peer]) Len() int { return len(o.links) }

// Replace hangs up on those who are not among the peers, and then dials the new ones.
func (o *Outbound[Peer]) Replace(ctx context.Context, peers []Peer) {
	var kept, gone []link[Peer]
	for _, l := range o.links {
		if slices.ContainsFunc(peers, func(p Peer) bool { return o.Same(&l.peer, p) }) {
			kept = append(kept, l)
		} else {
			l.stop()
			gone = append(gone, l)
		}
	}
	for _, l := range gone {
		awaitClosed(ctx, l.done)
	}
	for _, p := range peers {
		if !slices.ContainsFunc(kept, func(l link[Peer]) bool { return o.Same(&l.peer, p) }) {
			kept = append(kept, o.dial(ctx, p))
		}
	}
	o.links = kept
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
	return link[Peer]{p, stop, done}
}

func awaitClosed(ctx context.Context, c <-chan struct{}) {
	defer clock.TurnsOf(ctx).Take()()
	<-c
}
