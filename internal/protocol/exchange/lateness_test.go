package exchange

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestOnlyManyPeersMakeRepliesSeemLateHoweverTheyTimeThem(t *testing.T) {
	misled := 0
	for _, perStep := range []int{5, 20, 80} {
		for tenths, want := range map[int]bool{1: false, 2: false, 6: true} {
			asker, peer, asked := newEnd(1), newEnd(2), 0
			var held []letter
			for asker.Now() < 2*time.Second {
				for range perStep {
					asker.Ping(peer.host, func(*Reply) {})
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
			if asker.receive(held...); asker.Repeating() && !want {
				misled++
			} else if asker.Repeating() != want {
				t.Errorf("%d tenths of %d requests a step are answered late and together: want %v", tenths, perStep, want)
			}
		}
	}
	knownbug.Shows(t, "bunched-replies-seem-late", misled > 0, "a fifth or less makes the link seem full in %d cases of 6", misled)
}
