package core

import (
	"bytes"
	"cmp"
	"crypto/sha512"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const testNetwork = "test"

var testWire = wire.NewNetwork(testNetwork)

var reseed = flag.Uint64("reseed", 0, "add this to the seed of every modelled network")

// hashScheme is a quick stand-in that still binds key and message.
type hashScheme struct{}

type hashSigner sign.Key

func (hashScheme) Signer(seed [32]byte) sign.Signer { return hashSigner(seed) }
func (s hashSigner) Key() sign.Key                  { return sign.Key(s) }

func (s hashSigner) Sign(message []byte) sign.Signature {
	return sha512.Sum512(append(s[:], message...))
}

func (hashScheme) Verify(claims []sign.Signed) {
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
	// floor is that of every node that is given none.
	floor int
	// onePort puts every node on a custom transport, and knocking gives each a socket.
	onePort, knocking bool
}

type node struct {
	*Core
	world *world
	host  prefix.Host
	cfg   Config
	down  bool
	// client is the user of sample, which needs its peers for so long.
	client Client
	needed time.Duration
}

const (
	// byAPoll is how long a poll needs its peers at the default timeout.
	byAPoll = 1950 * time.Millisecond
	// briefly is what the shortest poll needs. The margin for unseen freezes then ends no seat early.
	briefly = 1250 * time.Millisecond
)

func newWorld(t testing.TB) *world {
	if testing.Short() {
		t.Skip("a core has one thread, so the race detector would only slow its simulations")
	}
	return &world{t: t, now: time.Hour, random: rand.New(rand.NewPCG(1+*reseed, 2)), at: map[prefix.Host]func(datagram){}}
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
	cfg.MinPrefixes = cmp.Or(cfg.MinPrefixes, w.floor, MinPeers)
	cfg.OnePort = w.onePort
	if w.knocking {
		cfg.Knock = func(to prefix.Host) {
			from := host
			from.Port = 50_000 + uint16(w.random.IntN(10_000))
			w.inject(from, to, &wire.Packet{Kind: wire.Ping, Host: to})
		}
	}
	if cfg.Signer == nil {
		cfg.Signer = hashSigner(w.secret())
	}
	n := &node{Core: New(cfg, w.now), world: w, host: host, cfg: cfg}
	w.nodes, w.at[host] = append(w.nodes, n), n.receive
	return n
}

// found starts a network of one node in each of count prefixes, with the right floor,
// and waits until all serve.
func (w *world) found(count int) []*node {
	w.t.Helper()
	w.floor = RightFloor(count - 1)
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

func (n *node) Send(from, to prefix.Host, packet []byte) {
	n.world.flying = append(n.world.flying, datagram{cmp.Or(from, n.host), to, bytes.Clone(packet)})
}

// sample returns a round of 20, or nil if the node refuses.
func (n *node) sample() []*Peer {
	round, _ := n.Sample(n.world.now, Request{Count: 20, Client: &n.client, Needed: n.needed}, nil)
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

func (n *node) status() Status { return n.Status(n.world.now) }

// mailbox collects what a node sends, in place of its world.
type mailbox []datagram

func (m *mailbox) Send(from, to prefix.Host, packet []byte) {
	*m = append(*m, datagram{from, to, bytes.Clone(packet)})
}

// tell hands the node a packet, and returns what it sends at once.
func (n *node) tell(from prefix.Host, p *wire.Packet) (sent mailbox) {
	n.Receive(n.world.now, from, n.host, testWire.AppendMarshal(nil, p), &sent)
	return sent
}

// cookie fetches the cookie that the node gives an address, if it admits that.
func (n *node) cookie(caller prefix.Host) uint64 {
	for _, d := range n.tell(caller, &wire.Packet{Kind: wire.Ping}) {
		return d.parse().Cookie
	}
	return 0
}

// push hands the node a Push from a caller that has its cookie.
func (n *node) push(from prefix.Host, flags wire.Flags, subject prefix.Host) {
	n.receive(datagram{from, n.host, testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Push, Flags: flags, Cookie: n.cookie(from), Host: subject})})
}

// pull returns the node's reply to a caller that has its cookie, or nil.
func (n *node) pull(from prefix.Host, flags wire.Flags) *wire.Packet {
	for _, d := range n.tell(from, &wire.Packet{Kind: wire.Pull, Flags: flags, Cookie: n.cookie(from)}) {
		return d.parse()
	}
	return nil
}

// announce has a host tell every node of itself.
func (w *world) announce(host prefix.Host, flags wire.Flags) {
	for _, n := range w.nodes {
		w.inject(host, n.host, &wire.Packet{Kind: wire.Push, Flags: flags, Cookie: n.cookie(host)})
	}
}

// puppet is a peer played by the test. It answers like a node, names the given
// tips, and lets tamper change each Answer or where it comes from.
func (w *world) puppet(host prefix.Host, tips []prefix.Host, tamper func(from *prefix.Host, p *wire.Packet)) {
	signer := hashSigner(w.secret())
	w.at[host] = func(d datagram) {
		request, from := d.parse(), host
		reply := wire.Packet{Nonce: request.Nonce, Host: d.from, Cookie: 1}
		switch request.Kind {
		case wire.Ping:
			reply.Kind = wire.Cookie
		case wire.Pull:
			reply.Kind, reply.Tips = wire.Peers, wire.AppendTips(nil, tips)
		case wire.Challenge:
			reply.Kind, reply.Key = wire.Answer, signer.Key()
			reply.Signature = signer.Sign(testWire.AppendTranscript(nil, &reply, host))
			if tamper != nil {
				tamper(&from, &reply)
			}
		default:
			return
		}
		w.inject(from, d.from, &reply)
	}
}

// strangers returns hosts in prefixes that no founder has.
func strangers(count int) (hosts []prefix.Host) {
	for i := range count {
		hosts = append(hosts, public(1000+i))
	}
	return hosts
}

// inPrefix returns hosts in the first count /24s of a prefix.
func inPrefix(i, count int) (hosts []prefix.Host) {
	for subnet := range uint64(count) {
		h := public(i)
		h.Lo += subnet << 8
		hosts = append(hosts, h)
	}
	return hosts
}

// share counts hostile samples.
type share struct{ hostile, all int }

func (s *share) add(peers []*Peer, hostile func(prefix.Host) bool) {
	for _, p := range peers {
		if s.all++; hostile(p.Host) {
			s.hostile++
		}
	}
}

func (s share) percent() float64 { return 100 * float64(s.hostile) / float64(s.all) }

// wantAtMost fails the test if there are no samples, or too many are hostile.
func (s share) wantAtMost(t testing.TB, percent float64) {
	t.Helper()
	if t.Logf("%.1f%% of %d samples are hostile", s.percent(), s.all); s.all == 0 || s.percent() > percent {
		t.Errorf("that is not at most %v%%", percent)
	}
}

// addView counts the rounds that go once through a first view.
func (s *share) addView(n *node, hostile func(prefix.Host) bool) {
	client := new(Client)
	for range 16 {
		round, _ := n.Sample(n.world.now, Request{Count: 20, Client: client}, nil)
		s.add(round.Peers, hostile)
	}
}
