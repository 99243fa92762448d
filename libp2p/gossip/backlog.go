package gossip

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"google.golang.org/protobuf/proto"
)

const (
	// A peer is owed anything for keepTime. After that a link is overloaded, and only the host's own messages
	// are kept: until enoughCopies neighbours have them, or for ownTime, which is well within DefaultRemember.
	enoughCopies = 3
	ownTime      = DefaultRemember / 2
	// A peer's backlog holds so many RPCs and bytes, and drops the rest. All peers share a message's bytes.
	maxOwed, maxOwedBytes = 4096, 32 << 20
)

// owed is an RPC that gossipsub's queue for a peer has refused, though nobody else would make up for it.
type owed struct {
	rpc   *pb.RPC
	size  int
	since time.Time
	// lacking is how many more neighbours should get an own message. The backlogs of all that have refused it share that.
	lacking atomic.Int32
}

func newOwed(rpc *pb.RPC) *owed { return &owed{rpc: rpc, size: proto.Size(rpc), since: time.Now()} }

// take reports whether it should still be sent, and counts it as sent.
func (o *owed) take() bool {
	age, lacks := time.Since(o.since), o.lacking.Add(-1) >= 0
	return age < keepTime || lacks && age < ownTime
}

// backlog is what a peer is owed, which is written between the RPCs of gossipsub's queue.
// A longer queue would hold every relayed message too, and so put a thin link minutes behind.
type backlog struct {
	mu sync.Mutex
	// Announcements go first, since a message can be asked for only while it is young.
	announcements, messages []*owed
	bytes                   int
	// writing says that a goroutine takes from it, until next returns nil.
	writing bool
}

// add reports whether the caller must start that goroutine.
func (b *backlog) add(o *owed) (start bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.announcements)+len(b.messages) >= maxOwed || b.bytes+o.size > maxOwedBytes {
		return false
	}
	if b.bytes += o.size; len(o.rpc.GetPublish()) > 0 {
		b.messages = append(b.messages, o)
	} else {
		b.announcements = append(b.announcements, o)
	}
	start, b.writing = !b.writing, true
	return start
}

// next returns an RPC that is still wanted, or nil.
func (b *backlog) next() *pb.RPC {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, list := range []*[]*owed{&b.announcements, &b.messages} {
		for len(*list) > 0 {
			o := (*list)[0]
			(*list)[0], *list, b.bytes = nil, (*list)[1:], b.bytes-o.size
			if o.take() {
				return o.rpc
			}
		}
	}
	b.writing = false
	return nil
}
