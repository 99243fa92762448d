package gossip

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/connmgr"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/x/simlibp2p"
	"github.com/marcopolo/simnet"
)

const (
	topic       = "blocks"
	port        = 9651
	longestTrip = 150 * time.Millisecond
	never       = time.Duration(math.MaxInt64)
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// inBubble runs a test in virtual time, on one processor. Go 1.26 gives all of a bubble's timers
// one context in the race detector, which can crash if two processors fire timers at once.
func inBubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

// newInternet carries packets in memory, with round trips of 20 to 300 ms. It needs a synctest bubble.
func newInternet(t *testing.T) *simnet.Simnet { return newInternetOf(t, usualDelay) }

func usualDelay(p *simnet.Packet) time.Duration {
	place := func(addr net.Addr) int {
		return int(binary.BigEndian.Uint32(addr.(*net.UDPAddr).IP.To4()) * 2654435761 >> 8 % 141)
	}
	return 10*time.Millisecond + (time.Duration(place(p.From)-place(p.To)) * time.Millisecond).Abs()
}

func newInternetOf(t *testing.T, delay func(*simnet.Packet) time.Duration) *simnet.Simnet {
	internet := &simnet.Simnet{Logger: quiet, LatencyFunc: delay}
	internet.Start()
	t.Cleanup(internet.Close)
	return internet
}

// newHost is the nth host of a /16, with 50 Mbit/s each way.
func newHost(t *testing.T, internet *simnet.Simnet, prefix, nth int, options ...libp2p.Option) host.Host {
	return newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: 50e6}, prefix, nth, options...)
}

func newHostOn(t *testing.T, internet *simnet.Simnet, link simnet.LinkSettings, prefix, nth int, options ...libp2p.Option) host.Host {
	ip := netip.AddrFrom4([4]byte{byte(20 + prefix>>8), byte(prefix), byte(nth), 1})
	h, err := libp2p.New(append(options,
		libp2p.ListenAddrStrings(fmt.Sprintf("/ip4/%v/udp/%d/quic-v1", ip, port)), libp2p.Transport(quic.NewTransport),
		simlibp2p.QUICSimnet(internet, simnet.NodeBiDiLinkSettings{Downlink: link, Uplink: link}),
		libp2p.DisableIdentifyAddressDiscovery(), libp2p.DisableMetrics(), unlimitedByDefault)...)
	must(t, err)
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func unlimitedByDefault(config *libp2p.Config) error {
	if config.ResourceManager == nil {
		config.ResourceManager = &network.NullResourceManager{}
	}
	return nil
}

// scene is a network in which attackers hold a tenth of the prefixes, and so of the neighbours.
type scene struct {
	// crowds has the number of honest hosts in each honest prefix.
	crowds []int
	// Each of the attackers dials every honest host. With wide, each calls from a prefix of its own,
	// as they could in a large network.
	attackers int
	wide      bool
	// greedy attackers ask for every block that is announced to them.
	greedy bool
	// room, unless zero, is how many connections an honest host trims its own to.
	room int

	slots, blocks, blockSize int
	warmUp                   time.Duration
	seed                     uint64
	// join starts gossipsub on an honest host.
	join func(t *testing.T, h host.Host, neighbours []host.Host, options ...pubsub.Option) *pubsub.PubSub
}

// member is what one honest host has seen.
type member struct {
	host.Host
	mu     sync.Mutex
	mesh   map[peer.ID]bool
	copies int
	delays []time.Duration
}

func (m *member) Trace(event *pb.TraceEvent) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case event.Graft != nil:
		m.mesh[peer.ID(event.Graft.PeerID)] = true
	case event.Prune != nil:
		delete(m.mesh, peer.ID(event.Prune.PeerID))
	case event.SendRPC != nil:
		m.copies += len(event.SendRPC.Meta.Messages)
	}
}

// outcome is taken over every block and honest host.
type outcome struct {
	median, slowest time.Duration // slowest is the 99th percentile
	lost            int
	// hostile is the attackers' share of the meshes. eclipsed counts the hosts that ever had no honest peer in theirs.
	hostile  float64
	eclipsed int
	// copies is how often a host sends a block.
	copies float64
}

func (o outcome) String() string {
	return fmt.Sprintf("median %v, slowest 1%% %v, lost %d, mesh %.0f%% hostile, eclipsed %d, copies %.1f",
		o.median.Round(time.Millisecond), o.slowest.Round(time.Millisecond), o.lost, 100*o.hostile, o.eclipsed, o.copies)
}

func (s scene) run(t *testing.T) (o outcome) {
	inBubble(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(s.seed, 0))
		members, topics := s.build(t, random)
		time.Sleep(s.warmUp)
		o = s.publish(t, members, topics)
	})
	return o
}

func (s scene) build(t *testing.T, random *rand.Rand) (members []*member, topics []*pubsub.Topic) {
	internet := newInternet(t)
	prefixes := make([][]host.Host, len(s.crowds))
	for i, crowd := range s.crowds {
		for nth := range crowd {
			room := cmp.Or(s.room, 160) // libp2p's default
			manager, err := connmgr.NewConnManager(room, room*6/5)
			must(t, err)
			m := &member{Host: newHost(t, internet, i, nth, libp2p.ConnectionManager(manager)), mesh: map[peer.ID]bool{}}
			members, prefixes[i] = append(members, m), append(prefixes[i], m)
		}
	}
	hostile := make([][]host.Host, min(s.attackers, (len(s.crowds)+8)/9))
	var attackers []*attacker
	for i := range s.attackers {
		prefix, nth := i%len(hostile), i/len(hostile)
		if s.wide {
			prefix, nth = i, 0
		}
		a := newAttacker(t, newHost(t, internet, len(s.crowds)+prefix, nth), s.greedy)
		attackers, hostile[i%len(hostile)] = append(attackers, a), append(hostile[i%len(hostile)], a)
	}
	prefixes = append(prefixes, hostile...)

	for _, m := range members {
		var neighbours []host.Host
		for _, i := range random.Perm(len(prefixes)) {
			if h := prefixes[i][random.IntN(len(prefixes[i]))]; h.ID() != m.ID() && len(neighbours) < s.slots {
				neighbours = append(neighbours, h)
			}
		}
		joined, err := s.join(t, m.Host, neighbours, pubsub.WithEventTracer(m), pubsub.WithLogger(quiet)).Join(topic)
		must(t, err)
		blocks, err := joined.Subscribe()
		must(t, err)
		go m.read(t.Context(), blocks)
		topics = append(topics, joined)
		for turn, i := range random.Perm(len(attackers)) {
			// Enough graft at once to fill the mesh, and the rest in turn, so that some are always free of backoff.
			wait := pubsub.GossipSubPruneBackoff * time.Duration(max(0, turn-pubsub.GossipSubDhi)) / time.Duration(len(attackers)-pubsub.GossipSubDhi)
			go attackers[i].besiege(m, wait)
		}
		time.Sleep(time.Duration(random.Int64N(int64(100 * time.Millisecond)))) // so that heartbeats are not in step
	}
	return members, topics
}

func (m *member) read(ctx context.Context, blocks *pubsub.Subscription) {
	for {
		block, err := blocks.Next(ctx)
		if err != nil {
			return
		}
		m.mu.Lock()
		if block.ReceivedFrom != m.ID() {
			m.delays = append(m.delays, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(block.Data)))))
		}
		m.mu.Unlock()
	}
}

// publish has the hosts take turns at making a block, one a second.
func (s scene) publish(t *testing.T, members []*member, topics []*pubsub.Topic) (o outcome) {
	eclipsed := map[*member]bool{}
	var links, honestLinks int
	for i := range s.blocks {
		block := make([]byte, s.blockSize)
		binary.BigEndian.PutUint64(block, uint64(time.Now().UnixNano()))
		must(t, topics[i%len(topics)].Publish(t.Context(), block))
		time.Sleep(time.Second)
		for _, m := range members {
			m.mu.Lock()
			honest := 0
			for _, other := range members {
				if m.mesh[other.ID()] {
					honest++
				}
			}
			links, honestLinks = links+len(m.mesh), honestLinks+honest
			m.mu.Unlock()
			if honest == 0 {
				eclipsed[m] = true
			}
		}
	}
	time.Sleep(10 * time.Second)
	var delays []time.Duration
	for _, m := range members {
		m.mu.Lock()
		delays = append(delays, m.delays...)
		o.copies += float64(m.copies) / float64(s.blocks*len(members))
		m.mu.Unlock()
	}
	o.lost = s.blocks*(len(members)-1) - len(delays)
	delays = append(delays, slices.Repeat([]time.Duration{never}, o.lost)...)
	slices.Sort(delays)
	o.median, o.slowest = delays[len(delays)/2], delays[len(delays)*99/100]
	o.hostile, o.eclipsed = 1-float64(honestLinks)/float64(links), len(eclipsed)
	return o
}
