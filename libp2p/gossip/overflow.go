package gossip

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"google.golang.org/protobuf/proto"
)

const (
	// The overflow holds so many messages and bytes, each for keepTime, and drops the rest.
	maxOverflow, maxOverflowBytes = 16384, 32 << 20
	// Once the oldest has waited for burstTime, the validators are too slow for all, and the newest goes first.
	burstTime = 500 * time.Millisecond
)

// overflow has the messages that found gossipsub's queue for validation full. Their sender may be the only one that has
// them, and sends none twice. Each is shown to gossipsub again, as that sender's, when another has left the queue.
// A longer queue would do that too, but behind a slow validator every message would then be minutes late.
type overflow struct {
	// nudge has gossipsub read an RPC from a peer.
	nudge func(peer.ID)

	mu sync.Mutex
	// waiting has the oldest first. Those that are due go with their sender's next RPC.
	waiting      []spilled
	due          map[peer.ID][]spilled
	count, bytes int
	// senders counts each peer's.
	senders map[peer.ID]int
	// shown has when the messages that went with the latest RPC first came, in case they find no room again.
	shown map[*pb.Message]time.Time
}

type spilled struct {
	message *pb.Message
	from    peer.ID
	size    int
	since   time.Time
}

func newOverflow(nudge func(peer.ID)) *overflow {
	return &overflow{nudge: nudge, senders: map[peer.ID]int{}, due: map[peer.ID][]spilled{}, shown: map[*pb.Message]time.Time{}}
}

func (o *overflow) add(from peer.ID, m *pb.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := spilled{m, from, proto.Size(m), time.Now()}
	if since, again := o.shown[m]; again {
		s.since = since
	}
	if o.count < maxOverflow && o.bytes+s.size <= maxOverflowBytes {
		at, _ := slices.BinarySearchFunc(o.waiting, s.since.Add(1), func(other spilled, t time.Time) int { return other.since.Compare(t) })
		o.waiting = slices.Insert(o.waiting, at, s)
		o.tally(s, 1)
	}
}

// tally needs mu.
func (o *overflow) tally(s spilled, change int) {
	o.count, o.bytes = o.count+change, o.bytes+change*s.size
	if o.senders[s.from] += change; o.senders[s.from] == 0 {
		delete(o.senders, s.from)
	}
}

// holds reports whether any of a peer's messages are due, and whether it has any at all.
func (o *overflow) holds(from peer.ID) (due, some bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.due[from]) > 0, o.senders[from] > 0
}

// admitOne makes a message due, since the queue may have room for it.
func (o *overflow) admitOne() {
	o.mu.Lock()
	defer o.mu.Unlock()
	last := len(o.waiting) - 1
	if last < 0 {
		return
	}
	next := o.waiting[0]
	if time.Since(next.since) < burstTime {
		o.waiting[0], o.waiting = spilled{}, o.waiting[1:]
	} else {
		next = o.waiting[last]
		o.waiting = slices.Delete(o.waiting, last, last+1)
	}
	o.due[next.from] = append(o.due[next.from], next)
	o.nudge(next.from)
}

// take returns the messages to add to a peer's RPC.
func (o *overflow) take(from peer.ID) (messages []*pb.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.shown)
	for _, s := range o.due[from] {
		messages, o.shown[s.message] = append(messages, s.message), s.since
		o.tally(s, -1)
	}
	delete(o.due, from)
	return messages
}

func (o *overflow) forgetOld() {
	o.mu.Lock()
	defer o.mu.Unlock()
	forget := func(s spilled) bool {
		old := time.Since(s.since) >= keepTime
		if old {
			o.tally(s, -1)
		}
		return old
	}
	o.waiting = slices.DeleteFunc(o.waiting, forget)
	for from, due := range o.due {
		o.due[from] = slices.DeleteFunc(due, forget)
	}
	maps.DeleteFunc(o.due, func(_ peer.ID, due []spilled) bool { return len(due) == 0 })
}

// run keeps it moving until ctx ends. A message whose sender stalls leaves no place in the queue for the next.
func (o *overflow) run(ctx context.Context) {
	for wait(ctx, heartbeat) {
		o.forgetOld()
		o.admitOne()
	}
}
