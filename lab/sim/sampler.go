package sim

import (
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Node is what the simulator drives. *core.Core is one, and the methods mean
// what they mean there. Calls on one Node never overlap, but different Nodes
// run at the same time, so they may share nothing that they write.
type Node interface {
	// Receive takes one packet, which is good only until it returns.
	Receive(now core.Instant, from, local prefix.Host, packet []byte, out core.Outbox)
	// Advance is called once a step, after the step's packets.
	Advance(now core.Instant, out core.Outbox)
	// Sample serves a client's round, using buf for the peers.
	Sample(now core.Instant, request core.Request, buf []*core.Peer) (core.Round, error)
	// Serving is asked after each step, and decides when the memory is saved.
	Serving(now core.Instant) bool
	// Snapshot is what the node would find on its disk after a restart.
	Snapshot() core.Snapshot
}

// floored is a Node whose floor can change while it runs. *core.Core is one.
type floored interface {
	SetFloors(now core.Instant, floors core.Floors)
}

var _ floored = (*core.Core)(nil)

// Sampler starts a Node. It must take all its randomness from config.Entropy,
// or the run can't be replayed.
type Sampler func(config core.Config, now core.Instant) Node
