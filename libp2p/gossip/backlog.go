package gossip

import (
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// A message is sent or announced to a peer only once, so the queues must hold a whole burst.
	// longQueue is how many RPCs may wait for one peer, and validateQueue how many messages for their check.
	longQueue     = 4096
	validateQueue = 1024
	// A peer that has had more than shortQueue waiting for burstTime is slow, and gets only the newest.
	// Gossipsub forgets a message after two minutes, so everyone would take a copy that late for a new message.
	shortQueue = 32
	burstTime  = 15 * time.Second
)

// backlog follows the length of gossipsub's queue for one stream, to tell a burst from a slow peer.
type backlog struct {
	mu      sync.Mutex
	waiting int
	// longSince is when the queue outgrew shortQueue. It is zero once the peer has caught up.
	longSince time.Time
}

// add counts RPCs that have joined the queue, or left it if n is negative.
func (b *backlog) add(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = max(0, b.waiting+n) // a stream's first RPCs leave without having been counted
	switch {
	case b.waiting <= shortQueue/2:
		b.longSince = time.Time{}
	case b.waiting > shortQueue && b.longSince.IsZero():
		b.longSince = time.Now()
	}
}

// tooLong reports whether the oldest RPC should be dropped.
func (b *backlog) tooLong() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting > shortQueue && time.Since(b.longSince) >= burstTime
}

// canDrop reports whether frame is one whole RPC that changes neither topics nor a mesh.
// Those are the RPCs that gossipsub itself gives up when a queue is full.
func canDrop(frame []byte) bool {
	var rpc pb.RPC
	body, n := protowire.ConsumeBytes(frame)
	if n != len(frame) || proto.Unmarshal(body, &rpc) != nil {
		return false
	}
	return len(rpc.GetSubscriptions())+len(rpc.GetControl().GetGraft())+len(rpc.GetControl().GetPrune()) == 0
}
