package gossip

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/marcopolo/simnet"

	"github.com/tessellate/peersample/internal/knownbug"
)

// row is three hosts, each the neighbour of the one before. The middle one has the options.
// Their blocks name no author, and begin with the time.
type row struct {
	first, middle *pubsub.Topic
	last          *pubsub.Subscription
}

func newRow(t *testing.T, middleRate, lastRate int, options ...pubsub.Option) (r row) {
	internet := newInternet(t)
	a, b := newHost(t, internet, 0, 0), newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: middleRate}, 1, 0)
	c := newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: lastRate}, 2, 0)
	nameless := []pubsub.Option{pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(func(m *pb.Message) string { return string(m.GetData()[:8]) })}
	r.first, _ = subscribe(t, joinOurs(t, a, []host.Host{b}, nameless...), topic)
	r.middle, _ = subscribe(t, joinOurs(t, b, []host.Host{c}, slices.Concat(nameless, options)...), topic)
	_, r.last = subscribe(t, joinOurs(t, c, nil, nameless...), topic)
	settle()
	return r
}

func publishEvery(t *testing.T, to *pubsub.Topic, gap time.Duration, count, size int) {
	for range count {
		block := make([]byte, size)
		binary.BigEndian.PutUint64(block, uint64(time.Now().UnixNano()))
		must(t, to.Publish(t.Context(), block))
		time.Sleep(gap)
	}
}

// showsLateBlocks reports whether publish makes some block arrive after gossipsub would have forgotten it.
func (r row) showsLateBlocks(t *testing.T, publish func()) (bool, time.Duration) {
	m := &member{Host: newHost(t, newInternet(t), 3, 0)}
	go m.read(t.Context(), r.last)
	publish()
	time.Sleep(4 * time.Minute)
	m.mu.Lock()
	defer m.mu.Unlock()
	oldest := slices.Max(m.delays)
	return oldest >= pubsub.TimeCacheDuration, oldest
}

func TestAHostWithASlowInlineValidatorPassesOnNoOldBlocks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		slow := func(ctx context.Context, _ peer.ID, _ *pubsub.Message) bool { return wait(ctx, time.Second) }
		r := newRow(t, 50e6, 50e6, pubsub.WithValidateWorkers(1), pubsub.WithDefaultValidator(slow, pubsub.WithValidatorInline(true)))
		late, oldest := r.showsLateBlocks(t, func() { publishEvery(t, r.first, heartbeat, burst, 8) })
		if late {
			t.Errorf("a block came after %v", oldest)
		}
	})
}

func TestASlowHostWithFewLargeBlocksSendsNoOldOnes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		r := newRow(t, 200e3, 50e6)
		late, oldest := r.showsLateBlocks(t, func() { publishEvery(t, r.middle, 2*time.Second, 30, 250e3) })
		knownbug.Shows(t, "gossip-rare-blocks-come-back", late, "a block came after %v", oldest)
	})
}

func TestAHostKeepsItsOwnBlocksForASlowPeerThoughTheyNameNoAuthor(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		r := newRow(t, 50e6, 200e3)
		const own = 40
		for range own {
			publishEvery(t, r.first, heartbeat, 9, 16e3)
			publishEvery(t, r.middle, heartbeat, 1, 8)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		sizes := map[int]int{}
		for block, err := r.last.Next(ctx); err == nil; block, err = r.last.Next(ctx) {
			sizes[len(block.Data)]++
		}
		if sizes[8] != own {
			t.Errorf("%d of its %d came, and %d of the others", sizes[8], own, sizes[16e3])
		}
	})
}
