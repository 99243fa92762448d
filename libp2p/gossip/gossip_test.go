package gossip

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/marcopolo/simnet"

	"github.com/tessellate/peersample"
)

const burst = 200

// gossiper is a member whose neighbours the test names.
type gossiper struct {
	member
	t        *testing.T
	source   script
	internet *simnet.Simnet
	topic    *pubsub.Topic
	blocks   *pubsub.Subscription
}

// withThree runs a test in virtual time. Only the first host has the options, and it rejects blocks of over 8 bytes.
func withThree(t *testing.T, options Options, test func(t *testing.T, a, b, c *gossiper)) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		start := func(prefix int, options Options) *gossiper {
			g := &gossiper{member: member{Host: newHost(t, internet, prefix, 0), mesh: map[peer.ID]bool{}}, t: t, internet: internet, source: make(script)}
			options.Logger = quiet
			valid := func(_ context.Context, _ peer.ID, m *pubsub.Message) bool { return prefix > 0 || len(m.Data) <= 8 }
			ps, err := New(t.Context(), g.Host, g.source, options, pubsub.WithEventTracer(g), pubsub.WithDefaultValidator(valid))
			must(t, err)
			g.topic, err = ps.Join(topic)
			must(t, err)
			g.blocks, err = g.topic.Subscribe(pubsub.WithBufferSize(burst))
			must(t, err)
			go g.read(t.Context(), g.blocks)
			return g
		}
		test(t, start(0, options), start(1, Options{}), start(2, Options{}))
	})
}

func settle() { time.Sleep(10 * time.Second) }

func (g *gossiper) tell(event any) {
	g.source <- event
	settle()
}

func (g *gossiper) publish(size int) {
	must(g.t, g.topic.Publish(g.t.Context(), make([]byte, size)))
	settle()
}

func (g *gossiper) expect(blocks int, mesh ...*gossiper) {
	g.t.Helper()
	want := map[peer.ID]bool{}
	for _, other := range mesh {
		want[other.ID()] = g.connected(other)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !maps.Equal(g.mesh, want) || len(g.delays) != blocks {
		g.t.Fatalf("%d blocks and the mesh %v, want %d and %v", len(g.delays), g.mesh, blocks, want)
	}
}

func (g *gossiper) connected(to *gossiper) bool {
	return g.Network().Connectedness(to.ID()) == network.Connected
}

func TestTheMeshFollowsTheNeighbours(t *testing.T) {
	withThree(t, Options{Count: 1}, func(t *testing.T, a, b, c *gossiper) {
		for range 3 {
			a.tell(hoodOf(t, b))
			if a.expect(0, b); a.connected(c) || a.ConnManager().IsProtected(c.ID(), "") {
				t.Fatal("a former neighbour is still held")
			}
			b, c = c, b
		}
	})
}

func TestANeighbourCannotEnterTheMeshByChangingItsHostOrID(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		g := &gossiper{member: member{Host: newHost(t, internet, 0, 0), mesh: map[peer.ID]bool{}}, t: t, source: make(script)}
		ps, err := New(t.Context(), g.Host, g.source, Options{Count: outsideMesh}, pubsub.WithEventTracer(g))
		must(t, err)
		subscribe(t, ps, topic)
		hosts, outside := make([]host.Host, outsideMesh), -1
		for nth := range 8 {
			for i := range hosts {
				if nth == 0 || i == outside {
					hosts[i] = newHost(t, internet, 1+i, nth)
					subscribe(t, joinOurs(t, hosts[i], nil), topic)
				}
			}
			g.tell(hoodOf(t, hosts...))
			g.mu.Lock()
			now := slices.IndexFunc(hosts, func(h host.Host) bool { return !g.mesh[h.ID()] })
			if g.mu.Unlock(); now < 0 || nth > 0 && now != outside {
				t.Fatalf("with ID %d, neighbour %d is outside, for %d", nth, now, outside)
			}
			outside = now
		}
	})
}

func TestAHostThatIsNobodysNeighbourGetsBlocks(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, b, c *gossiper) {
		a.tell(hoodOf(t, b))
		c.tell(hoodOf(t, b))
		c.publish(8)
		a.expect(1, b)
		b.expect(1)
	})
}

func TestABurstFromAHostThatIsNobodysNeighbourArrivesWhole(t *testing.T) {
	for name, l := range map[string]load{
		"by way of eight neighbours":    {places: withHome(withHome(mixed(9), sound), sound)},
		"by way of one, if it has room": {places: []place{{rate: sound}, {rate: sound, neighbours: []int{0}}, {rate: sound, neighbours: []int{0}}}, options: longQueues},
	} {
		for _, size := range []int{16, 2048} {
			others := len(l.places) - 1
			l.publish = sends(others, 0, burst, size)
			if came := len(l.run(t, joinOurs).all()); came != others*burst {
				t.Errorf("%s, %d bytes each: %d of %d came", name, size, came, others*burst)
			}
		}
	}
}

func TestAHostThatHasNotSubscribedPublishesOnlyToItsPresentNeighbours(t *testing.T) {
	withThree(t, Options{}, func(_ *testing.T, a, b, c *gossiper) {
		a.blocks.Cancel()
		b.tell(hoodOf(t, a))
		c.tell(hoodOf(t, a))
		a.tell(hoodOf(t, b))
		a.publish(8)
		c.expect(0)
		a.tell(hoodOf(t, c))
		a.publish(8)
		b.expect(1)
		c.expect(1)
	})
}

func TestANeighbourStaysInTheMeshAfterItHasDroppedThisHost(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, b, c *gossiper) {
		b.tell(hoodOf(t, a))
		a.tell(hoodOf(t, b))
		b.tell(hoodOf(t, c))
		b.publish(8)
		a.expect(1, b)
		must(t, b.Network().ClosePeer(a.ID()))
		settle()
		b.publish(8)
		a.expect(2, b)
	})
}

func TestNeighboursOutlastARestartOfTheDaemon(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, b, c *gossiper) {
		for _, event := range []any{hoodOf(t, b), io.ErrUnexpectedEOF, peersample.Neighbourhood{Refusal: peersample.ErrCatchingUp}, hoodOf(t)} {
			a.tell(event)
			a.expect(0, b)
		}
		for _, event := range []any{hoodOf(t, c), peersample.ErrClosed} {
			a.tell(event)
			a.expect(0, c)
		}
	})
}

func TestANeighbourCannotGiveItsPlaceToAnIDThatItDoesNotHold(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, liar, named *gossiper) {
		named.tell(hoodOf(t, a))
		hood := hoodOf(t, liar, liar)
		hood.Peers[0].ServiceKey, hood.Peers[1].ServiceKey = hoodOf(t, named).Peers[0].ServiceKey, peersample.ServiceKey{}
		a.tell(hood)
		a.expect(0)
	})
}

func TestAScoreCanLoseAPlaceButNotEarnOne(t *testing.T) {
	score := pubsub.PeerScoreParams{
		AppSpecificScore: func(peer.ID) float64 { return 100 }, AppSpecificWeight: 1,
		Topics: map[string]*pubsub.TopicScoreParams{topic: {
			SkipAtomicValidation: true, TopicWeight: 1, TimeInMeshQuantum: time.Second,
			FirstMessageDeliveriesWeight: 10, FirstMessageDeliveriesDecay: 0.99, FirstMessageDeliveriesCap: 10,
			InvalidMessageDeliveriesWeight: -10, InvalidMessageDeliveriesDecay: 0.99,
		}},
	}
	withThree(t, Options{Score: score}, func(t *testing.T, a, neighbour, caller *gossiper) {
		a.tell(hoodOf(t, neighbour))
		neighbour.tell(hoodOf(t, a))
		caller.tell(hoodOf(t, a))
		caller.publish(8)
		a.expect(1, neighbour)
		neighbour.publish(9)
		a.expect(1)
	})
}

func TestDirectPeersGetBlocksWithoutBeingNeighbours(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		a, b := newHost(t, internet, 1, 0), newHost(t, internet, 2, 0)
		join := func(h, direct host.Host) *pubsub.Topic {
			ps, err := New(t.Context(), h, make(script), Options{Logger: quiet}, pubsub.WithDirectPeers([]peer.AddrInfo{*host.InfoFromHost(direct)}))
			must(t, err)
			joined, err := ps.Join(topic)
			must(t, err)
			return joined
		}
		from, to := join(a, b), join(b, a)
		blocks, err := to.Subscribe()
		must(t, err)
		for range 2 {
			time.Sleep(time.Minute)
			must(t, from.Publish(t.Context(), []byte("block")))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err = blocks.Next(ctx)
			cancel()
			must(t, errors.Join(err, a.Network().ClosePeer(b.ID())))
		}
	})
}

func TestABadCountIsRefused(t *testing.T) {
	for _, count := range []int{-1, peersample.MaxNeighbours + 1} {
		if _, err := New(t.Context(), nil, nil, Options{Count: count}); !errors.Is(err, peersample.ErrInvalidRequest) {
			t.Errorf("%d: got %v", count, err)
		}
	}
}

func TestAHostWithAllItsNeighboursIsReadyToPublish(t *testing.T) {
	for _, size := range []int{0, 6} { // gossipsub takes zero for a full mesh
		load{withHome(mixed(9), sound), nil, func(w *world) {
			ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
			defer cancel()
			must(w.t, w.topics[9].Publish(ctx, make([]byte, 16), pubsub.WithReadiness(pubsub.MinTopicSize(size))))
		}}.run(t, joinOurs)
	}
}
