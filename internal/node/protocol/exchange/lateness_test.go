package exchange

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestOnlyManyPeersMakeRepliesSeemLateHoweverTheyTimeThem(t *testing.T) {
	for _, perStep := range []int{5, 20, 80} {
		for tenths, want := range map[int]bool{1: false, 2: false, 6: true} {
			asker, peer, asked := newEnd(1), newEnd(2), 0
			var held []letter
			for asker.Now() < 2*time.Second {
				for range perStep {
					asker.Ask(Request{Kind: wire.Ping, To: peer.host, Done: func(*Reply) {}})
					replies := peer.receive(asker.take()...)
					if asked++; asked%10 < tenths {
						held = append(held, replies...)
					} else {
						asker.receive(replies...)
					}
				}
				asker.pass(step)
				asker.take()
			}
			asker.pass(time.Second)
			if asker.receive(held...); asker.Repeating() != want {
				t.Errorf("%d tenths of %d requests a step are answered late and together: want %v", tenths, perStep, want)
			}
		}
	}
}
