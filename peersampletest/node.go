package peersampletest

import (
	"context"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// mostLateSleeps tells a loop that ignores the end of its context, which would stop virtual time for ever.
const mostLateSleeps = 10_000

// Node is an honest node, from a start until it is killed.
type Node struct {
	*peersample.Node
	// Index numbers the nodes from 0. One that restarts or moves keeps its number, and a newcomer gets another.
	Index int
	// Wiped says that it starts with an empty disk, as each does at first. A rule should then forget what it kept for this Index.
	Wiped bool
	// Rand is the node's own, and follows the seed.
	Rand *rand.Rand

	run     *run
	machine *machine
	lane    *lane
	// ctx is the rule's.
	ctx context.Context //nolint:containedctx // it is the life of the process
	// lateSleeps counts those that it has cut short.
	lateSleeps atomic.Int64
}

// Go runs f on a new goroutine, in its turn. Like the rule, f must return once the rule's context ends.
func (n *Node) Go(f func()) {
	awaitTurn := n.lane.take()
	n.run.rules.Add(1)
	go func() {
		defer n.run.rules.Add(-1)
		defer func() {
			if cause := recover(); cause != nil {
				n.run.t.Errorf("the rule of node %d panicked at %v: %v\n%s", n.Index, n.Elapsed(), cause, debug.Stack())
			}
		}()
		awaitTurn()
		f()
	}()
}

// Wait calls a function that does nothing but wait, as for a channel, and returns in its turn.
func (n *Node) Wait(wait func()) {
	defer n.lane.take()()
	wait()
}

// Sleep is Wait for a time. It returns an error as soon as the rule's context ends.
func (n *Node) Sleep(span time.Duration) error {
	n.Wait(func() {
		select {
		case <-time.After(span):
		case <-n.ctx.Done():
		}
	})
	if n.ctx.Err() != nil && n.lateSleeps.Add(1) > mostLateSleeps {
		panic("it sleeps on after its context has ended: return when Sleep gives an error")
	}
	return n.ctx.Err()
}

// Close stops the node until the scenario starts it again. A rule need not call it.
func (n *Node) Close() (err error) {
	n.Wait(func() { err = n.Node.Close() })
	return err
}

// Elapsed returns the time since the run began, by which the scenario dates its faults.
func (n *Node) Elapsed() time.Duration { return n.run.now() }

// Now returns the date on the node's machine, by which it dates what it returns. Only a clock-step sets that apart from time.Now.
func (n *Node) Now() time.Time { return time.Now().Add(time.Duration(n.machine.wallShift.Load())) }

// Hostile reports whether a peer is an attacker, which no real node could tell.
func (n *Node) Hostile(peer peersample.Peer) bool { return n.run.plan.Hostile(prefix.From(peer.Addr)) }
