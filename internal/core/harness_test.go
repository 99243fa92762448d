package core

import (
	"bytes"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/sign"
	"github.com/tessellate/peersample/internal/wire"
)

const testNetwork = "test"

var testWire = wire.NewNetwork(testNetwork)

// hashScheme is a quick stand-in that still binds key and message.
type hashScheme struct{}

type hashSigner sign.Key

func (hashScheme) Signer(seed [32]byte) sign.Signer { return hashSigner(seed) }
func (s hashSigner) Key() sign.Key                  { return sign.Key(s) }

func (s hashSigner) Sign(message []byte) sign.Signature {
	return sha512.Sum512(append(s[:], message...))
}

func (hashScheme) Verify(claims []sign.Claim) {
	for i := range claims {
		claims[i].Valid = hashSigner(claims[i].Key).Sign(claims[i].Message) == claims[i].Signature
	}
}

type datagram struct {
	from, to prefix.Host
	data     []byte
}

func (d datagram) parse() *wire.Packet {
	var p wire.Packet
	if err := testWire.Parse(d.data, &p); err != nil {
		panic(err)
	}
	return &p
}

// world is a network in memory, in which every packet takes one step.
type world struct {
	t      testing.TB
	now    Instant
	random *rand.Rand
	nodes  []*node
	// at maps an address to whatever receives packets there.
	at     map[prefix.Host]func(datagram)
	flying []datagram
	// filter, if set, sees every packet and may change or drop it.
	filter func(*datagram) bool
}

type node struct {
	*Core
	world *world
	host  prefix.Host
	down  bool
}

func newWorld(t testing.TB) *world {
	return &world{t: t, now: time.Hour, random: rand.New(rand.NewPCG(1, 2)), at: map[prefix.Host]func(datagram){}}
}

// public returns a public address in the i-th /16.
func public(i int) prefix.Host { return prefix.V4(uint32(20<<8+i)<<16|1, 7946) }

func mustParse(text string) prefix.Host {
	h, err := prefix.Parse(text)
	if err != nil {
		panic(err)
	}
	return h
}

func (w *world) secret() (b [32]byte) {
	for i := range b {
		b[i] = byte(w.random.Uint32())
	}
	return b
}

// start adds a node, filling in what cfg leaves out.
func (w *world) start(host prefix.Host, cfg Config) *node {
	cfg.Network, cfg.Scheme, cfg.Entropy = testNetwork, hashScheme{}, w.secret()
	if cfg.Signer == nil {
		cfg.Signer = hashSigner(w.secret())
	}
	n := &node{Core: New(cfg, w.now), world: w, host: host}
	w.nodes, w.at[host] = append(w.nodes, n), n.receive
	return n
}

// found starts a network of one node in each of count prefixes, and waits until all serve.
func (w *world) found(count int) []*node {
	w.t.Helper()
	for i := range count {
		w.start(public(i), Config{Seeds: []prefix.Host{public(0)}})
	}
	nodes := slices.Clone(w.nodes)
	w.await("every founder serves", time.Minute, func() bool { return allServe(nodes) })
	return nodes
}

func allServe(nodes []*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.Serving(n.world.now) })
}

func (n *node) receive(d datagram) {
	if !n.down {
		n.Receive(n.world.now, d.from, n.host, d.data, n)
	}
}

func (n *node) Send(_, to prefix.Host, packet []byte) {
	n.world.flying = append(n.world.flying, datagram{n.host, to, bytes.Clone(packet)})
}

// sample returns a round of 20, or nil if the node refuses.
func (n *node) sample() []*Peer {
	round, _ := n.Sample(n.world.now, Request{Count: 20}, nil)
	return round.Peers
}

// inject sends a packet that no node made.
func (w *world) inject(from, to prefix.Host, p *wire.Packet) {
	w.flying = append(w.flying, datagram{from, to, testWire.AppendMarshal(nil, p)})
}

func (w *world) step() {
	w.now += Step
	arriving := w.flying
	w.flying = nil
	for _, d := range arriving {
		if w.filter != nil && !w.filter(&d) {
			continue
		}
		if receive := w.at[d.to]; receive != nil {
			receive(d)
		}
	}
	for _, n := range w.nodes {
		if !n.down {
			n.Advance(w.now, n)
		}
	}
}

// run steps for a time, calling each, if given, after every step.
func (w *world) run(duration time.Duration, each func()) {
	for end := w.now + duration; w.now < end; {
		if w.step(); each != nil {
			each()
		}
	}
}

// await steps until done, and fails the test if that takes longer than limit.
func (w *world) await(what string, limit time.Duration, done func() bool) {
	w.t.Helper()
	start := w.now
	for !done() {
		if w.now-start >= limit {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
		w.step()
	}
	w.t.Logf("after %v: %s", w.now-start, what)
}

// tally counts the samples of the nodes over a time, by address.
func (w *world) tally(duration time.Duration, nodes []*node) map[prefix.Host]int {
	counts := map[prefix.Host]int{}
	w.run(duration, func() {
		for _, n := range nodes {
			for _, p := range n.sample() {
				counts[p.Host]++
			}
		}
	})
	return counts
}
