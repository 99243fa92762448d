package gossip

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/marcopolo/simnet"
)

// Its link carries over two copies of each block, but not four.
func TestAnOverloadedHostGetsEachOfItsBlocksToSomeNeighbour(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const blocks = 400
		seats := []seat{{200e3, []int{1, 2, 3, 4}}, {50e6, []int{2}}, {50e6, []int{3}}, {50e6, []int{4}}, {50e6, []int{1}}}
		if came := len(delaysAmong(t, seats, time.Second/4, blocks, 2500)[1]); came != blocks {
			t.Errorf("%d of %d came", came, blocks)
		}
	})
}

// Its own blocks are a minute of its link, and its neighbour keeps a message for half of that.
func TestAHostsRequestsDoNotWaitForItsOwnBlocks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		neighbour := newHost(t, internet, 0, 0)
		home := &member{Host: newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: 100e3}, 1, 0)}
		from, _ := subscribe(t, joinOurs(t, neighbour, nil), topic)
		own, blocks := subscribe(t, joinOurs(t, home.Host, []host.Host{neighbour}), topic)
		go home.read(t.Context(), blocks)
		settle()
		const sent = 100
		publishEvery(t, own, 0, 45, 16e3)
		publishEvery(t, from, time.Second/2, sent, 200)
		time.Sleep(time.Minute)
		home.mu.Lock()
		defer home.mu.Unlock()
		if len(home.delays) != sent {
			t.Errorf("%d of %d came", len(home.delays), sent)
		}
	})
}

// One copy of the burst is 80 s of its link, and the chatter that it passes on keeps each of its queues long.
func TestASmallBurstOfOwnBlocksGetsOutAmidChatter(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		talker, reader := newHost(t, internet, 0, 0), newHost(t, internet, 1, 0)
		home := newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: 100e3}, 2, 0)
		chatter, _ := subscribe(t, joinOurs(t, talker, []host.Host{home}), topic)
		own, _ := subscribe(t, joinOurs(t, home, []host.Host{reader}), topic)
		_, read := subscribe(t, joinOurs(t, reader, nil), topic)
		const blocks, size = 20, 50e3
		var came atomic.Int64
		go func() {
			for m, err := read.Next(t.Context()); err == nil; m, err = read.Next(t.Context()) {
				if len(m.GetData()) >= size {
					came.Add(1)
				}
			}
		}()
		settle()
		publishEvery(t, own, 0, blocks, size)
		publishEvery(t, chatter, time.Second/4, 400, 20)
		if time.Sleep(3 * time.Minute); came.Load() != blocks {
			t.Errorf("%d of %d came", came.Load(), blocks)
		}
	})
}
