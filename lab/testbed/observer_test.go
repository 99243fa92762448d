package testbed

import (
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// received is the time at which a watched node begins.
const received = 100 * time.Second

var (
	dealtPeer  = prefix.V4(20<<24|1, 7946)
	otherPeer  = prefix.V4(30<<24|1, 7946)
	dealtRound = peersample.Round{Peers: []peersample.Peer{{Addr: dealtPeer.AddrPort()}}}
)

// watched is an observer of one node.
type watched struct {
	*observer
	node *subject
}

func newWatched() watched {
	world := &check.World{Duration: time.Hour, Nodes: []check.Node{{Up: []check.Span{{To: check.Forever}}}}}
	h := &host{plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}
	h.Scenario, h.Zero = new(scenario.Scenario), clock.Now()-received
	o := &observer{host: h, world: world, judge: check.New(world), subjects: map[*subject]struct{}{}, awake: received}
	return watched{o, o.up(0, new(tap), check.FirstStart)}
}

func (w watched) shake(at time.Duration, peer prefix.Host) {
	w.node.tap.handshakes.put(handshake{at, check.Handshake{Peer: peer, Sent: at}})
}

func (w watched) wantStale(t *testing.T, stale uint64) {
	t.Helper()
	got, err := check.Summarize(w.world, w.judge.Part(0, w.world.Duration, check.HostInfo{}))
	if err != nil {
		t.Fatal(err)
	}
	if got.StaleSamples != stale || got.UnverifiedSamples != 0 {
		t.Errorf("a peer is judged %.1f s old, stale %d times and unverified %d; want %d and 0", got.MaxHandshakeAgeSeconds, got.StaleSamples, got.UnverifiedSamples, stale)
	}
}

// On a full core a round waits for the observer's lock, while its node goes on with handshakes.
func TestLaterHandshakesChangeNoRoundsAge(t *testing.T) {
	for age, c := range map[time.Duration]struct {
		laterPeer prefix.Host
		stale     uint64
	}{time.Second: {otherPeer, 0}, 31 * time.Second: {dealtPeer, 1}} {
		w := newWatched()
		w.shake(received-age, dealtPeer)
		w.shake(received+time.Minute, c.laterPeer)
		came := w.date(w.node)
		w.host.Zero -= 2 * time.Minute
		w.tick()
		w.round(w.node, received, came, &dealtRound)
		w.wantStale(t, c.stale)
	}
}

func TestALateRoundIsStaleAndNotUnverified(t *testing.T) {
	w := newWatched()
	w.shake(received-20*time.Second, dealtPeer)
	w.round(w.node, received, received, &dealtRound)
	w.shake(received+time.Second, otherPeer)
	w.round(w.node, received, received+14*time.Second, &dealtRound)
	w.wantStale(t, 1)
}
