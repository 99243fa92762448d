package gossip

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
)

// withNeighbour has a host with the options, and its one neighbour.
func withNeighbour(t *testing.T, options []pubsub.Option, test func(t *testing.T, ps *pubsub.PubSub, joined *pubsub.Topic, neighbour peer.ID)) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		h, neighbour := newHost(t, internet, 0, 0), newHost(t, internet, 1, 0)
		subscribe(t, joinOurs(t, neighbour, []host.Host{h}), topic)
		ps := joinOurs(t, h, []host.Host{neighbour}, options...)
		joined, _ := subscribe(t, ps, topic)
		settle()
		test(t, ps, joined, neighbour.ID())
	})
}

func TestATopicCanBeScoredLaterAndScoresCanBeInspected(t *testing.T) {
	var inspected atomic.Int64
	inspect := pubsub.WithPeerScoreInspect(func(scores map[peer.ID]float64) { inspected.Store(int64(len(scores))) }, time.Second)
	withNeighbour(t, []pubsub.Option{inspect}, func(t *testing.T, _ *pubsub.PubSub, joined *pubsub.Topic, _ peer.ID) {
		must(t, joined.SetScoreParams(&pubsub.TopicScoreParams{SkipAtomicValidation: true, TopicWeight: 1, TimeInMeshQuantum: time.Second}))
		if settle(); inspected.Load() != 1 {
			t.Errorf("the scores of %d peers were shown", inspected.Load())
		}
	})
}

func TestAnOptionThatGossipsubRefusesIsStillRefused(t *testing.T) {
	h, err := libp2p.New(libp2p.NoListenAddrs)
	must(t, err)
	defer h.Close()
	if _, err := New(t.Context(), h, make(script), Options{}, pubsub.WithPeerOutboundQueueSize(-1)); err == nil {
		t.Error("it is taken")
	}
}

// ban is a blacklist of everybody, which the test can lift.
type ban struct{ atomic.Bool }

func (b *ban) Add(peer.ID) bool      { return !b.Swap(true) }
func (b *ban) Contains(peer.ID) bool { return b.Load() }

// warnings counts gossipsub's lines on banned peers.
type warnings struct{ atomic.Int64 }

func (w *warnings) Write(line []byte) (int, error) {
	w.Add(int64(strings.Count(string(line), "blacklisted peer")))
	return len(line), nil
}

func TestABannedNeighbourCostsFewWarningsAndComesBackAfterItsBan(t *testing.T) {
	var warned warnings
	banned := new(ban)
	options := []pubsub.Option{pubsub.WithBlacklist(banned), pubsub.WithLogger(slog.New(slog.NewTextHandler(&warned, nil)))}
	withNeighbour(t, options, func(t *testing.T, ps *pubsub.PubSub, joined *pubsub.Topic, neighbour peer.ID) {
		ps.BlacklistPeer(neighbour)
		time.Sleep(10 * time.Minute)
		if lines := warned.Load(); lines > 15 || len(joined.ListPeers()) > 0 {
			t.Errorf("%d warnings, and the peers %v", lines, joined.ListPeers())
		}
		banned.Store(false)
		if time.Sleep(maxPromptGap + time.Minute); len(joined.ListPeers()) != 1 {
			t.Error("it has not come back")
		}
	})
}
