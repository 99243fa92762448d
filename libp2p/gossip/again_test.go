package gossip

import (
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/marcopolo/simnet"

	"github.com/tessellate/peersample/internal/knownbug"
)

// seat is a host's link, in bits a second, and the numbers of its neighbours.
type seat struct {
	rate       int
	neighbours []int
}

// delaysAmong has the first host publish, and returns the delay of each delivery at each host.
func delaysAmong(t *testing.T, seats []seat, gap time.Duration, count, size int) [][]time.Duration {
	return delaysAfter(t, seats, func(first *pubsub.Topic) { publishEvery(t, first, gap, count, size) })
}

func delaysAfter(t *testing.T, seats []seat, publish func(first *pubsub.Topic)) [][]time.Duration {
	internet := newInternet(t)
	var hosts []host.Host
	for i, s := range seats {
		hosts = append(hosts, newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: s.rate}, i, 0))
	}
	var members []*member
	var topics []*pubsub.Topic
	for i, s := range seats {
		var neighbours []host.Host
		for _, n := range s.neighbours {
			neighbours = append(neighbours, hosts[n])
		}
		joined, blocks := subscribe(t, joinOurs(t, hosts[i], neighbours, pubsub.WithLogger(quiet)), topic)
		members, topics = append(members, &member{Host: hosts[i]}), append(topics, joined)
		go members[i].read(t.Context(), blocks)
	}
	settle()
	publish(topics[0])
	time.Sleep(5 * time.Minute)
	var delays [][]time.Duration
	for _, m := range members {
		m.mu.Lock()
		delays = append(delays, slices.Clone(m.delays))
		m.mu.Unlock()
	}
	return delays
}

// Each block takes 10 s to reach the slow host, so 30 of them make no long queue, and yet five minutes.
func TestASlowPeerGetsNoBlockThatOthersHaveForgotten(t *testing.T) {
	for name, seats := range map[string][]seat{
		"from its author": {{50e6, []int{1, 2}}, {50e6, nil}, {40e3, []int{1}}},
		"passed on":       {{50e6, []int{1}}, {50e6, []int{2}}, {40e3, []int{0}}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				const blocks = 30
				delays := delaysAmong(t, seats, 2*time.Second, blocks, 50e3)
				if oldest := slices.Max(delays[2]); oldest >= pubsub.TimeCacheDuration || len(delays[1]) != blocks {
					t.Errorf("the slow host got a block after %v, and the sound one %d of %d", oldest, len(delays[1]), blocks)
				}
			})
		})
	}
}

func TestBlocksThatNobodyElseHasWaitForASlowLink(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const blocks = 20
		delays := delaysAmong(t, []seat{{40e3, []int{1}}, {50e6, nil}}, 0, blocks, 50e3)
		if len(delays[1]) != blocks {
			t.Errorf("%d of %d came", len(delays[1]), blocks)
		}
	})
}

func TestARowOfEverSlowerHostsPassesOnNoOldBlocks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		seats := []seat{{50e6, []int{1}}}
		for i, rate := range []int{640e3, 320e3, 160e3, 80e3, 40e3} {
			seats = append(seats, seat{rate, []int{i + 2}})
		}
		seats[len(seats)-1].neighbours = nil
		oldest := slices.Max(delaysAmong(t, seats, 300*time.Millisecond, 600, 50e3)[len(seats)-1])
		knownbug.Shows(t, "gossip-rare-blocks-come-back", oldest >= pubsub.TimeCacheDuration, "a block came after %v", oldest)
	})
}

// Gossipsub reports an RPC only after it has queued it, so its writer may be done first.
func TestAnRPCThatLeavesBeforeItIsNotedMakesNoLaterOneOld(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		b, quick := backlog{spread: newSpread()}, &pubsub.RPC{RPC: pb.RPC{Publish: []*pb.Message{{}}}}
		b.leave(quick)
		b.join(quick)
		time.Sleep(time.Hour)
		if b.drops(frameBy(t, "other")) {
			t.Error("a fresh message was dropped")
		}
	})
}
