package gossip

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/marcopolo/simnet"
)

// joiner starts gossipsub on a host that has these neighbours.
type joiner func(t *testing.T, h host.Host, neighbours []host.Host, options ...pubsub.Option) *pubsub.PubSub

// place is a host's link, in bits a second each way, and the numbers of its neighbours.
type place struct {
	rate       int
	neighbours []int
	// join, if set, is what this host runs, whatever the others do.
	join          joiner
	options       []pubsub.Option
	publishesOnly bool
}

// load is some hosts, and what they publish.
type load struct {
	places  []place
	options []pubsub.Option
	publish func(w *world)
}

// world is a load's running hosts.
type world struct {
	t      *testing.T
	topics []*pubsub.Topic
	busy   atomic.Bool
	// The last host's packets are held until stalledUntil.
	stalledUntil atomic.Int64

	mu   sync.Mutex
	sent uint64
	deliveries
}

// deliveries are what the applications got from others.
type deliveries struct {
	// delays has those of each host's first copies, the shortest first.
	delays  [][]time.Duration
	repeats int
}

// send has a host publish blocks, which begin with the time and a number of their own.
func (w *world) send(from int, gap time.Duration, count, size int) {
	for range count {
		w.mu.Lock()
		w.sent++
		block := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, size), uint64(time.Now().UnixNano())), w.sent)
		w.mu.Unlock()
		must(w.t, w.topics[from].Publish(w.t.Context(), block[:size]))
		time.Sleep(gap)
	}
}

func (w *world) stallLast(long time.Duration) { w.stalledUntil.Store(time.Now().Add(long).UnixNano()) }

func (w *world) read(at int, self peer.ID, blocks *pubsub.Subscription) {
	had := map[string]bool{}
	for block, err := blocks.Next(w.t.Context()); err == nil; block, err = blocks.Next(w.t.Context()) {
		w.mu.Lock()
		if had[nameOf(block.Message)] {
			w.repeats++
		} else if block.ReceivedFrom != self {
			w.delays[at] = append(w.delays[at], time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(block.Data)))))
		}
		had[nameOf(block.Message)] = true
		w.mu.Unlock()
	}
}

func nameOf(m *pb.Message) string { return string(m.GetData()[:16]) }

func (w *world) Trace(event *pb.TraceEvent) {
	bare := event.RecvRPC != nil && event.GetRecvRPC().GetMeta().GetControl() == nil // as is left of a copy that was dropped as late
	if bare || event.DeliverMessage != nil || event.DuplicateMessage != nil {
		w.busy.Store(true)
	}
}

// run ends once no copy has come for a minute, or after half an hour: with plain gossipsub, blocks can circle for ever.
func (l load) run(t *testing.T, join joiner) (got deliveries) {
	inBubble(t, func(t *testing.T) {
		w := &world{t: t, deliveries: deliveries{delays: make([][]time.Duration, len(l.places))}}
		isLast := func(addr net.Addr) bool { return int(addr.(*net.UDPAddr).IP.To4()[1]) == len(l.places)-1 }
		internet := newInternetOf(t, func(p *simnet.Packet) time.Duration {
			if isLast(p.From) || isLast(p.To) {
				return usualDelay(p) + max(0, time.Until(time.Unix(0, w.stalledUntil.Load())))
			}
			return usualDelay(p)
		})
		var hosts []host.Host
		for i, p := range l.places {
			hosts = append(hosts, newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: p.rate}, i, 0))
		}
		for i, p := range l.places {
			var neighbours []host.Host
			for _, n := range p.neighbours {
				neighbours = append(neighbours, hosts[n])
			}
			if p.join == nil {
				p.join = join
			}
			joined, blocks := subscribe(t, p.join(t, hosts[i], neighbours, slices.Concat(l.options, p.options, []pubsub.Option{pubsub.WithLogger(quiet), pubsub.WithEventTracer(w)})...), topic)
			w.topics = append(w.topics, joined)
			if p.publishesOnly {
				blocks.Cancel()
			}
			go w.read(i, hosts[i].ID(), blocks)
			time.Sleep(37 * time.Millisecond) // so that heartbeats are not in step
		}
		time.Sleep(time.Minute)
		for i, p := range l.places {
			if linked := len(w.topics[i].ListPeers()); linked < len(p.neighbours) {
				t.Fatalf("host %d has %d peers, and %d neighbours", i, linked, len(p.neighbours))
			}
		}
		l.publish(w)
		w.busy.Store(true)
		for end := time.Now().Add(30 * time.Minute); w.busy.Swap(false) && time.Now().Before(end); {
			time.Sleep(time.Minute)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		got.repeats = w.repeats
		for _, delays := range w.delays {
			got.delays = append(got.delays, slices.Sorted(slices.Values(delays)))
		}
	})
	return got
}

func (d deliveries) all() []time.Duration {
	return slices.Sorted(slices.Values(slices.Concat(d.delays...)))
}

func (d deliveries) String() string {
	all := d.all()
	return fmt.Sprintf("%d came, median %v, slowest %v, %d again", len(all), all[len(all)/2].Round(time.Millisecond), all[len(all)-1].Round(time.Millisecond), d.repeats)
}

const sound = 50e6

// mixed returns hosts on sound links, each with eight of the others for its neighbours.
func mixed(count int) (places []place) {
	random := rand.New(rand.NewPCG(*seed, 0))
	for i := range count {
		others := slices.DeleteFunc(random.Perm(count), func(n int) bool { return n == i })
		places = append(places, place{rate: sound, neighbours: others[:DefaultCount]})
	}
	return places
}

// withHome adds a host that is nobody's neighbour.
func withHome(places []place, rate int) []place {
	return append(places, place{rate: rate, neighbours: []int{0, 1, 2, 3, 4, 5, 6, 7}})
}

// withFirstOn changes the first host's link.
func withFirstOn(rate int, places []place) []place {
	places[0].rate = rate
	return places
}

// inRow returns hosts of which each is the neighbour of the one before.
func inRow(rates ...int) (places []place) {
	for i, rate := range rates {
		places = append(places, place{rate: rate, neighbours: []int{i + 1}})
	}
	places[len(places)-1].neighbours = nil
	return places
}

func sends(from int, gap time.Duration, count, size int) func(*world) {
	return func(w *world) { w.send(from, gap, count, size) }
}

func subscribe(t *testing.T, ps *pubsub.PubSub, name string) (*pubsub.Topic, *pubsub.Subscription) {
	joined, err := ps.Join(name)
	must(t, err)
	blocks, err := joined.Subscribe(pubsub.WithBufferSize(4096))
	must(t, err)
	return joined, blocks
}

var longQueues = []pubsub.Option{pubsub.WithPeerOutboundQueueSize(4096)}
