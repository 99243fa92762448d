package gossip

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/marcopolo/simnet"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Gossipsub forgets a block after two minutes, and takes a later copy for a new block.
func TestASlowHostBringsNoOldBlocksBack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		hosts := []host.Host{newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: 100e3}, 0, 0)}
		for prefix := range 4 {
			hosts = append(hosts, newHost(t, internet, 1+prefix, 0))
		}
		var members []*member
		var last *pubsub.Topic
		for i, h := range hosts {
			joined, blocks := subscribe(t, joinOurs(t, h, slices.Delete(slices.Clone(hosts), i, i+1), pubsub.WithLogger(quiet)), topic)
			members, last = append(members, &member{Host: h}), joined
			go members[i].read(t.Context(), blocks)
		}
		settle()
		const blocks = 900
		for range blocks {
			block := make([]byte, 4096)
			binary.BigEndian.PutUint64(block, uint64(time.Now().UnixNano()))
			must(t, last.Publish(t.Context(), block))
			time.Sleep(time.Second / 2)
		}
		settle()
		for i, m := range members[:len(members)-1] {
			m.mu.Lock()
			came, oldest := len(m.delays), slices.Max(append(m.delays, 0))
			m.mu.Unlock()
			t.Logf("host %d got %d of %d blocks, the oldest after %v", i, came, blocks, oldest)
			if slow := i == 0; oldest >= pubsub.TimeCacheDuration || slow && came < blocks/4 || !slow && came != blocks {
				t.Errorf("host %d got old blocks, or too few", i)
			}
		}
	})
}

func TestASlowPeerMissesNoChangeOfTopicsAndThenGetsBurstsWholeAgain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		fast := newHost(t, internet, 0, 0)
		slow := &member{Host: newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: 500e3}, 1, 0)}
		sender, receiver := joinOurs(t, fast, []host.Host{slow}), joinOurs(t, slow.Host, []host.Host{fast})
		from, _ := subscribe(t, sender, topic)
		_, blocks := subscribe(t, receiver, topic)
		go slow.read(t.Context(), blocks)
		send := func(count, size int) {
			for range count {
				must(t, from.Publish(t.Context(), make([]byte, size)))
			}
		}
		arrived := func() int {
			time.Sleep(time.Minute)
			slow.mu.Lock()
			defer slow.mu.Unlock()
			came := len(slow.delays)
			slow.delays = nil
			return came
		}
		settle()
		for _, other := range []string{"votes", "proofs", "receipts"} {
			send(burst, 16<<10)
			subscribe(t, sender, other)
			send(burst, 16<<10)
			if came := arrived(); came < shortQueue || came >= burst {
				t.Fatalf("%d blocks came, of 100 seconds' worth", came)
			}
			if len(receiver.ListPeers(other)) == 0 {
				t.Fatalf("the subscription to %s was dropped", other)
			}
			send(burst, 1024)
			if came := arrived(); came != burst {
				t.Fatalf("%d of %d blocks came after the peer had caught up", came, burst)
			}
		}
	})
}

func subscribe(t *testing.T, ps *pubsub.PubSub, name string) (*pubsub.Topic, *pubsub.Subscription) {
	joined, err := ps.Join(name)
	must(t, err)
	blocks, err := joined.Subscribe(pubsub.WithBufferSize(burst))
	must(t, err)
	return joined, blocks
}

func TestASlowHostsOwnBlocksAreDroppedLast(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		b, own, other := backlog{self: "self"}, frameBy(t, "self"), frameBy(t, "other")
		b.add(shortQueue)
		for range 100 {
			b.add(5)
			time.Sleep(time.Second)
			b.add(-5)
		}
		if b.add(5); b.drops(own) || !b.drops(other) {
			t.Error("dropping the others' blocks keeps the queue short, so only they should go")
		}
		if time.Sleep(time.Minute); !b.drops(own) {
			t.Error("its own blocks can grow old in the queue")
		}
	})
}

func frameBy(t *testing.T, author string) []byte {
	body, err := proto.Marshal(&pb.RPC{Publish: []*pb.Message{{From: []byte(author)}}})
	must(t, err)
	return protowire.AppendBytes(nil, body)
}
