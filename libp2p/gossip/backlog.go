package gossip

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// A message is sent or announced to a peer only once, so its queue must hold a whole burst.
	// longQueue is how many RPCs may wait for one peer.
	longQueue = 4096
	// A peer that has had more than shortQueue waiting for burstTime is slow, and gets only the newest.
	// Gossipsub forgets a message after two minutes, so everyone would take a copy that late for a new message.
	shortQueue = 32
	burstTime  = 15 * time.Second
)

// backlog follows the length of gossipsub's queue for one stream, to tell a burst from a slow peer.
type backlog struct {
	self peer.ID

	mu      sync.Mutex
	waiting int
	// longSince is when the queue outgrew shortQueue. It is zero once the peer has caught up.
	longSince time.Time
	// overSince is when it last did so. Dropping has not brought it back since.
	overSince time.Time
	// own has the hashes of the host's latest messages, for those that don't name it as their author.
	own     [4 * shortQueue]uint64
	nextOwn int
}

var hashSeed = maphash.MakeSeed()

func (b *backlog) noteOwn(m *pb.Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own[b.nextOwn] = maphash.Bytes(hashSeed, m.GetData())
	b.nextOwn = (b.nextOwn + 1) % len(b.own)
}

func (b *backlog) isOwn(m *pb.Message) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return peer.ID(m.GetFrom()) == b.self || slices.Contains(b.own[:], maphash.Bytes(hashSeed, m.GetData()))
}

// add counts RPCs that have joined the queue, or left it if n is negative.
func (b *backlog) add(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting <= shortQueue && b.waiting+n > shortQueue {
		b.overSince = time.Now()
	}
	b.waiting = max(0, b.waiting+n) // a stream's first RPCs leave without having been counted
	switch {
	case b.waiting <= shortQueue/2:
		b.longSince = time.Time{}
	case b.waiting > shortQueue && b.longSince.IsZero():
		b.longSince = time.Now()
	}
}

// overdue reports whether the peer is slow, and whether dropping others' messages has failed to help.
func (b *backlog) overdue() (slow, stuck bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting > shortQueue && time.Since(b.longSince) >= burstTime, time.Since(b.overSince) >= 2*burstTime
}

// drops reports whether to skip frame, the oldest RPC. Like gossipsub, it gives up no change of topics or of a mesh.
// The host's own messages go last, since nobody else has them.
func (b *backlog) drops(frame []byte) bool {
	slow, stuck := b.overdue()
	if !slow {
		return false
	}
	var rpc pb.RPC
	if body, n := protowire.ConsumeBytes(frame); n != len(frame) || proto.Unmarshal(body, &rpc) != nil {
		return false
	}
	changes := len(rpc.GetSubscriptions()) + len(rpc.GetControl().GetGraft()) + len(rpc.GetControl().GetPrune())
	own := slices.ContainsFunc(rpc.GetPublish(), b.isOwn)
	return changes == 0 && (!own || stuck)
}
