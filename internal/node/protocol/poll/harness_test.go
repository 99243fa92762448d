package poll

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	testNetwork = "test"
	testTimeout = 500 * time.Millisecond
)

var testWire = wire.NewNetwork(testNetwork)

type datagram struct {
	from, to prefix.Host
	data     []byte
}

// world is a network in virtual time.
type world struct {
	t      testing.TB
	now    time.Duration
	random *rand.Rand
	nodes  map[prefix.Host]*node
	// carry is given each packet that is sent. It delivers it at once unless a test replaces it.
	carry func(datagram)
	// events are sorted by time.
	events []event
	// queries counts those that queryFrom has made.
	queries uint64
}

type event struct {
	at time.Duration
	do func()
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, now: time.Hour, random: rand.New(rand.NewPCG(1, 2)), nodes: map[prefix.Host]*node{}}
	w.carry = func(d datagram) { w.deliverAfter(0, d) }
	return w
}

func (w *world) after(wait time.Duration, do func()) {
	at := w.now + wait
	position, _ := slices.BinarySearchFunc(w.events, at, func(e event, at time.Duration) int {
		if e.at <= at {
			return -1
		}
		return 1
	})
	w.events = slices.Insert(w.events, position, event{at, do})
}

func (w *world) deliverAfter(wait time.Duration, d datagram) {
	w.after(wait, func() {
		if n := w.nodes[d.to]; n != nil {
			n.receive(d)
		}
	})
}

// finish runs until nothing is left to happen.
func (w *world) finish() {
	for len(w.events) > 0 {
		next := w.events[0]
		w.events, w.now = w.events[1:], next.at
		next.do()
	}
}

// capture keeps the packets that are sent from now on, and delivers none.
func (w *world) capture() *[]datagram {
	var sent []datagram
	w.carry = func(d datagram) { sent = append(sent, d) }
	return &sent
}

func (w *world) secret() (b [32]byte) {
	for i := range b {
		b[i] = byte(w.random.Uint32())
	}
	return b
}

// node is a core, with a stand-in for its sampler.
type node struct {
	// sessions has those of its callers' seats.
	sessions map[*node]*seal.Session
	*Core
	world  *world
	host   prefix.Host
	seed   [32]byte
	signer sign.Signer
	// session is that of queryFrom.
	session seal.Session
	cookies keyed.Hash
	due     time.Duration
}

// public returns a public address in the i-th /16.
func public(i int) prefix.Host { return prefix.V4(uint32(20<<8+i)<<16|1, 7946) }

// start adds a node that replies with its address.
func (w *world) start(host prefix.Host) *node {
	n := &node{world: w, host: host, seed: w.secret()}
	n.signer = sign.Ed25519{}.Signer(n.seed)
	w.nodes[host] = n
	n.restart()
	return n
}

// restart keeps only the key.
func (n *node) restart() {
	w := n.world
	n.cookies, n.due = keyed.New(w.random), Never
	n.Core = New(Config{Network: testNetwork, Sealer: seal.NewResponder(testWire, n.seed), Random: rand.New(rand.NewChaCha8(w.secret())), Sampler: n, Outbox: n}, w.now)
	n.SetReply([]byte(n.host.String()), Never)
}

func (n *node) cookieFor(h prefix.Host) uint64 { return n.cookies.Sum(h.Hi, h.Lo, uint64(h.Port)) }

func (n *node) Vet(from, _ prefix.Host, query *wire.PollPacket) Source {
	var rules prefix.Rules
	cookie := n.cookieFor(from)
	return Source{Admitted: rules.Admits(from), Proven: query.Cookie == cookie, Misaddressed: query.Kind.HasShare() && query.Target != n.host, Cookie: cookie, Prefix: rules.Of(from)}
}

func (n *node) KeepCookie(prefix.Host, uint64) {}

func (n *node) Send(_, to prefix.Host, packet []byte) {
	n.world.carry(datagram{n.host, to, bytes.Clone(packet)})
}

func (n *node) receive(d datagram) {
	n.Receive(n.world.now, d.from, n.host, d.data)
	n.advance()
}

func (n *node) advance() {
	if next := n.Advance(n.world.now); next < n.due {
		n.due = next
		n.world.after(next-n.world.now, func() {
			n.due = Never
			n.advance()
		})
	}
}

// sampled returns the peers as the sampler would have just dealt them.
func (n *node) sampled(peers ...*node) (dealt []Peer) {
	for _, p := range peers {
		if p.sessions == nil {
			p.sessions = map[*node]*seal.Session{}
		}
		if p.sessions[n] == nil {
			p.sessions[n] = new(seal.Session)
		}
		dealt = append(dealt, Peer{Host: p.host, Key: p.signer.Key(), Cookie: p.cookieFor(n.host), Session: p.sessions[n]})
	}
	return dealt
}

// poll fills in what the request leaves out.
func (n *node) poll(request Request) *Poll {
	request.Places, request.Query = len(request.Peers), []byte("red or blue?")
	if request.Timeout == 0 {
		request.Timeout = testTimeout
	}
	if request.Changed == nil {
		request.Changed = func() {}
	}
	p, err := n.Start(n.world.now, request)
	if err != nil {
		n.world.t.Fatal(err)
	}
	n.advance()
	return p
}

// queryFrom returns a query that proves its source.
func (n *node) queryFrom(from prefix.Host) datagram {
	query := n.ticketQuery()
	query.Cookie = n.cookieFor(from)
	n.world.queries++
	binary.LittleEndian.PutUint64(query.Nonce[:], n.world.queries)
	return datagram{from, n.host, testWire.AppendPoll(nil, &query)}
}

// ticketQuery is in the session that a first query has left.
func (n *node) ticketQuery() wire.PollPacket {
	if n.session == (seal.Session{}) {
		share := seal.NewShare([32]byte{1})
		first := wire.PollPacket{Kind: wire.ShareQuery, Target: n.host, Share: share.Public}
		reply, _ := n.config.Sealer.Seal(&first, 0, nil)
		session, _ := n.opener.Agree(&share, n.signer.Key(), n.host)
		vote, _ := n.opener.Open(session, &first, &reply)
		n.session = vote.Next
	}
	return wire.PollPacket{Kind: wire.TicketQuery, Ticket: n.session.Ticket, Data: []byte("red or blue?")}
}

// voteIn opens the node's reply to a query that queryFrom has made.
func (n *node) voteIn(d datagram) seal.Vote {
	query, reply := n.ticketQuery(), parse(n.world.t, d)
	query.Nonce = reply.Nonce
	vote, opens := n.opener.Open(n.session, &query, reply)
	if !opens {
		n.world.t.Fatalf("%x is no vote", d.data)
	}
	return vote
}

func (b *Ballot) isTrueVote() bool { return b.Err == nil && string(b.Reply) == b.peer.Host.String() }

func parse(t testing.TB, d datagram) *wire.PollPacket {
	t.Helper()
	var p wire.PollPacket
	if err := testWire.ParsePoll(d.data, &p); err != nil {
		t.Fatal(err)
	}
	return &p
}
