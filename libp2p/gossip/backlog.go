package gossip

import (
	"slices"
	"sync"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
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
	shortQueue = 32
	burstTime  = 15 * time.Second
	// Gossipsub forgets a message after two minutes, so everyone would take a copy that late for a new message.
	// One may wait for maxWait, and take 30 s to write, both on its way to a slow host and on its way from there.
	maxWait = 30 * time.Second
	// ownWait is how long the host's own message is sure of its place in a long queue, while no copy has left.
	// The newest shortQueue of those keep theirs for good.
	ownWait = 40 * time.Second
)

// backlog follows gossipsub's queue for one stream, to tell a burst from a slow peer, and old messages from new.
type backlog struct {
	self   peer.ID
	spread *spread

	mu      sync.Mutex
	waiting int
	// longSince is when the queue outgrew shortQueue. It is zero once the peer has caught up.
	longSince time.Time
	// overSince is when it last did so. Dropping has not brought it back since.
	overSince time.Time
	// parcels has the RPCs with messages. They leave in this order, though others may overtake them.
	parcels []parcel
	// early is an RPC that has left before it was noted.
	early *pubsub.RPC
	// skipped is whether the latest RPC was dropped.
	skipped bool
	// requests has copies of those that wait behind the host's own messages, since a peer answers only for keepTime.
	// It answers each once, so the originals do no harm.
	requests []byte
}

// parcel is an RPC with messages that waits for a peer.
type parcel struct {
	rpc    *pubsub.RPC
	queued time.Time
}

// join notes an RPC that gossipsub has just queued.
func (b *backlog) join(rpc *pubsub.RPC) {
	b.add(1)
	b.mu.Lock()
	defer b.mu.Unlock()
	if wanted := rpc.GetControl().GetIwant(); len(wanted) > 0 && b.ownIsNext() {
		if body, err := proto.Marshal(&pb.RPC{Control: &pb.ControlMessage{Iwant: wanted}}); err == nil {
			b.requests = protowire.AppendBytes(b.requests, body)
		}
	}
	if len(rpc.GetPublish()) > 0 && rpc != b.early {
		b.parcels = append(b.parcels, parcel{rpc, time.Now()})
	}
	b.early = nil
}

// leave notes an RPC that gossipsub has written, whether or not the stream dropped it.
func (b *backlog) leave(rpc *pubsub.RPC) {
	b.add(-1)
	if len(rpc.GetPublish()) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noteSent(rpc)
	i := slices.IndexFunc(b.parcels, func(p parcel) bool { return p.rpc == rpc })
	if i < 0 {
		b.early = rpc
	}
	clear(b.parcels[:i+1])
	b.parcels = b.parcels[i+1:]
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

// drops reports whether to skip frame, the next RPC. Like gossipsub, it gives up no change of topics or of a mesh.
// The host's own messages go last, since nobody else has them.
func (b *backlog) drops(frame []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.skipped = false
	slow := b.waiting > shortQueue && time.Since(b.longSince) >= burstTime
	old := len(b.parcels) > 0 && b.isOld(b.parcels[0])
	if !slow && !old {
		return false
	}
	var rpc pb.RPC
	if body, n := protowire.ConsumeBytes(frame); n != len(frame) || proto.Unmarshal(body, &rpc) != nil {
		return false
	}
	changes := len(rpc.GetSubscriptions()) + len(rpc.GetControl().GetGraft()) + len(rpc.GetControl().GetPrune())
	isParcel := len(rpc.GetPublish()) > 0 && len(b.parcels) > 0
	own := slices.ContainsFunc(rpc.GetPublish(), b.namesSelf) || isParcel && b.ownIsNext()
	stuck := time.Since(b.overSince) >= 2*burstTime // dropping others' messages has failed to help
	// All streams get stuck together, so each takes what no other has begun to send.
	onlyCopy := isParcel && b.isUnsent(b.parcels[0]) && (time.Since(b.parcels[0].queued) < ownWait || b.fewUnsent())
	b.skipped = changes == 0 && (isParcel && old || slow && (!own || stuck && !onlyCopy))
	if onlyCopy && stuck {
		b.noteSent(b.parcels[0].rpc)
	}
	return b.skipped
}

// noteSent does nothing if the RPC was dropped. The caller holds mu.
func (b *backlog) noteSent(rpc *pubsub.RPC) {
	if !b.skipped {
		for _, m := range rpc.GetPublish() {
			b.spread.note(m, false)
		}
	}
}

// takeRequests returns the frames that go ahead of the queue.
func (b *backlog) takeRequests() (frames []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	frames, b.requests = b.requests, nil
	return frames
}

// isOld reports whether a parcel has waited so long that some host may forget one of its messages before it arrives.
func (b *backlog) isOld(p parcel) bool {
	return time.Since(p.queued) >= maxWait && slices.ContainsFunc(p.rpc.GetPublish(), func(m *pb.Message) bool {
		return b.spread.age(m) >= maxWait
	})
}

// isUnsent reports whether a parcel has a message that no other host has.
func (b *backlog) isUnsent(p parcel) bool {
	return slices.ContainsFunc(p.rpc.GetPublish(), b.spread.isUnsent)
}

// fewUnsent reports whether at most shortQueue such parcels wait. The caller holds mu.
func (b *backlog) fewUnsent() bool {
	count := 0
	for i := 0; i < len(b.parcels) && count <= shortQueue; i++ {
		if b.isUnsent(b.parcels[i]) {
			count++
		}
	}
	return count <= shortQueue
}

// ownIsNext reports whether the first parcel has a message of the host's own. The caller holds mu.
func (b *backlog) ownIsNext() bool {
	return len(b.parcels) > 0 && slices.ContainsFunc(b.parcels[0].rpc.GetPublish(), b.spread.isOwn)
}

func (b *backlog) namesSelf(m *pb.Message) bool { return peer.ID(m.GetFrom()) == b.self }
