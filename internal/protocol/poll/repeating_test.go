package poll

import (
	"slices"
	"testing"
	"time"
)

// The last repeat must not move: it would have less time, and at the usual pace need a wake-up of its own.
func TestLingeringPutsOffOnlyTheFirstRepeat(t *testing.T) {
	for _, linger := range []time.Duration{0, 8 * time.Millisecond} {
		w := newWorld(t)
		n, began := w.start(public(0)), w.now
		var asked []time.Duration
		w.carry = func(datagram) { asked = append(asked, w.now-began) }
		n.poll(Request{Peers: n.sampled(w.start(public(1))), Timeout: usualTimeout, Linger: linger})
		w.finish()
		if want := []time.Duration{0, longestPatience + linger, longestPatience * 3 / 2}; !slices.Equal(asked, want) {
			t.Errorf("it asks at %v, want %v", asked, want)
		}
	}
}
