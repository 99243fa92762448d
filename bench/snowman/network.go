package snowman

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	shortestTrip, longestTrip = 25 * time.Millisecond, 310 * time.Millisecond
	// socketRoom is how many full-size packets a stock Linux socket holds.
	socketRoom = 184
)

// network carries packets in memory. It has no timers, so it costs virtual time nothing.
type network struct {
	hosts []*host
	at    map[netip.AddrPort]*host
	loss  float64
}

// host is a node's place in the network, and its Transport.
type host struct {
	*network
	addr netip.AddrPort
	// delay is the host's part of each packet's way.
	delay time.Duration
	// A silent host gets no queries, though it is still sampled. A dead one gets nothing, and sends nothing.
	silent, dead atomic.Bool
	// random belongs to the node's loop.
	random *rand.Rand

	mu sync.Mutex
	// coming is in the order of arrival, and socket has what has arrived.
	coming []letter
	socket []peersample.Packet
}

type letter struct {
	at time.Time
	peersample.Packet
}

// newNetwork gives each host a prefix of its own, so that a sampler and a list draw from the same delays.
func newNetwork(hosts int, loss float64, random *rand.Rand) *network {
	n := &network{at: map[netip.AddrPort]*host{}, loss: loss}
	for i := range hosts {
		h := &host{
			network: n, random: fork(random),
			addr:  netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(20 + i%64), byte(i / 64), 0, 1}), 7946),
			delay: (shortestTrip + time.Duration(random.Int64N(int64(longestTrip-shortestTrip)))) / 4,
		}
		n.hosts, n.at[h.addr] = append(n.hosts, h), h
	}
	return n
}

func fork(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

func (h *host) oneWay(to *host) time.Duration { return h.delay + to.delay }
func (h *host) LocalAddr() netip.AddrPort     { return h.addr }
func (h *host) Close() error                  { h.dead.Store(true); return nil }

func (h *host) WriteBatch(packets []peersample.Packet) (int, error) {
	now := time.Now()
	for _, p := range packets {
		to := h.at[p.Remote]
		if to == nil || to.dead.Load() || h.random.Float64() < h.loss || to.silent.Load() && wire.KindOf(p.Data).IsQuery() {
			continue
		}
		l := letter{now.Add(h.oneWay(to)), peersample.Packet{Remote: h.addr, Local: to.addr, Data: bytes.Clone(p.Data)}}
		to.mu.Lock()
		to.coming = slices.Insert(to.coming, to.arrivedBy(l.at), l)
		to.mu.Unlock()
	}
	return len(packets), nil
}

func (h *host) arrivedBy(at time.Time) int {
	return sort.Search(len(h.coming), func(i int) bool { return h.coming[i].at.After(at) })
}

func (h *host) ReadBatch(packets []peersample.Packet) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	arrived := h.arrivedBy(time.Now())
	for _, l := range h.coming[:min(arrived, socketRoom-len(h.socket))] {
		h.socket = append(h.socket, l.Packet)
	}
	count := copy(packets, h.socket)
	h.coming, h.socket = slices.Delete(h.coming, 0, arrived), slices.Delete(h.socket, 0, count)
	return count, nil
}
