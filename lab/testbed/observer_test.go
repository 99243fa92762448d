package testbed

import (
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
)

// On a full core a round waits for the observer's lock, while its node goes on with handshakes.
func TestLaterHandshakesChangeNoRoundsAge(t *testing.T) {
	const received, later = 100 * time.Second, 160 * time.Second
	peer := prefix.V4(20<<24|1, 7946)
	for age, c := range map[time.Duration]struct {
		laterPeer prefix.Host
		stale     uint64
	}{time.Second: {prefix.V4(30<<24|1, 7946), 0}, 31 * time.Second: {peer, 1}} {
		world := &check.World{Duration: time.Hour, Nodes: []check.Node{{Up: []check.Span{{To: check.Forever}}}}}
		h := &host{plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}
		h.Zero = clock.Now() - received
		o := &observer{host: h, judge: check.New(world), subjects: map[*subject]struct{}{}, awake: received}
		s := o.up(0, new(tap), check.FirstStart)
		s.tap.handshakes.put(handshake{received - age, check.Handshake{Peer: peer, Sent: received - age}})
		s.tap.handshakes.put(handshake{later, check.Handshake{Peer: c.laterPeer, Sent: later}})
		o.round(s, received, &peersample.Round{Peers: []peersample.Peer{{Addr: peer.AddrPort()}}})

		got, err := check.Summarize(world, o.judge.Part(0, world.Duration, check.HostInfo{}))
		if err != nil {
			t.Fatal(err)
		}
		if got.StaleSamples != c.stale || got.UnverifiedSamples != 0 {
			t.Errorf("a peer of %v is judged %.1f s old, stale %d times and unverified %d", age, got.MaxHandshakeAgeSeconds, got.StaleSamples, got.UnverifiedSamples)
		}
	}
}
