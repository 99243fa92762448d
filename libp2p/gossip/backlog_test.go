package gossip

import (
	"testing"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
)

// unsubscribed has the last host publish without subscribing.
func unsubscribed(places []place) []place {
	places[len(places)-1].publishesOnly = true
	return places
}

func TestWithTheDefaultQueuesNoBlockIsLostThatNobodyElseHas(t *testing.T) {
	twoHomes := []place{{rate: sound}, {rate: sound, neighbours: []int{0}}, {rate: sound, neighbours: []int{0}}}
	three := append(mixed(9), place{rate: sound, neighbours: []int{0, 1, 2}})
	stalled := func(from, count, size int) func(*world) {
		return func(w *world) {
			w.stallLast(8 * time.Second)
			w.send(from, time.Second/20, count, size)
		}
	}
	for name, c := range map[string]struct {
		load
		sent, readers int
	}{
		"a burst from home to home":            {load{twoHomes, nil, sends(1, 0, burst, 2048)}, burst, 2},
		"a burst along a row":                  {load{inRow(sound, sound, 2e6, sound), nil, sends(0, 0, burst, 8000)}, burst, 3},
		"a burst to three neighbours":          {load{three, nil, sends(9, 0, burst, 2048)}, burst, 9},
		"a burst without subscribing":          {load{unsubscribed(withHome(mixed(9), sound)), nil, sends(9, 0, burst, 10e3)}, burst, 9},
		"a stall without subscribing":          {load{unsubscribed(withHome(mixed(9), sound)), nil, stalled(9, 160, 10e3)}, 160, 9},
		"a stall of a home with one neighbour": {load{[]place{{rate: sound}, {rate: 1e6, neighbours: []int{0}}}, nil, stalled(0, 400, 3000)}, 400, 1},
		"an author with minutes to send":       {load{withHome(mixed(9), 200e3), nil, sends(9, time.Second/2, 100, 8000)}, 100, 9},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && len(c.places) > DefaultCount {
				t.Skip("the race detector takes long over so many hosts")
			}
			if got := c.run(t, joinOurs); len(got.all()) != c.sent*c.readers || got.repeats > 0 {
				t.Errorf("of %d, %v", c.sent*c.readers, got)
			} else {
				t.Log(got)
			}
		})
	}
}

func TestABacklogIsBoundedAndForgets(t *testing.T) {
	for size, holds := range map[int]int{1: maxOwed, 1<<20 - 100: maxOwedBytes >> 20} {
		inBubble(t, func(t *testing.T) {
			var b backlog
			rpc := &pb.RPC{Publish: []*pb.Message{{Data: make([]byte, size)}}}
			for _, c := range []struct {
				wait time.Duration
				want int
			}{{0, holds}, {keepTime, 0}, {keepTime / 2, holds}} {
				for range 2 * maxOwed {
					b.add(newOwed(rpc))
				}
				time.Sleep(c.wait)
				got := 0
				for ; b.next() != nil; got++ {
				}
				if got != c.want {
					t.Errorf("after %v it has %d of %d bytes", c.wait, got, size)
				}
			}
		})
	}
}
