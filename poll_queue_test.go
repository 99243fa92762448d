package peersample

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The replies take under a quarter of the link, but a trial's burst is longer than its queue.
func TestALinkWithRoomAndAShortQueueIsTakenForFull(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.voteFrom(0)
		setReply(t, p.Node, string(make([]byte, 200)), time.Hour)
		p.locked(func() { p.uplink = (&modem{bitsPerSecond: 1e6, queue: 30 * time.Millisecond}).carry })
		p.swingBy(wideSwing)
		share := p.shareIn(2 * time.Minute)
		knownbug.Shows(t, "false-proof-of-overflow", share < 0.99, "it gives %.0f%% of its votes", 100*share)
	})
}

// It is asked for four times what the link carries.
func TestALinkWithADeepQueueCollapses(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.locked(func() { p.uplink = (&modem{bitsPerSecond: 0.5e6, queue: 20 * time.Second}).carry })
		setReply(t, p.Node, string(make([]byte, 1000)), time.Hour)
		p.ask(50, 200)
		time.Sleep(30 * time.Second)
		const fits = 0.24
		used := p.shareIn(time.Minute) / fits
		knownbug.Shows(t, "deep-queue-collapses", used < 0.5, "%.0f%% of the votes that fit come in time", 100*used)
	})
}
