package presence

import (
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// The node draws a peer at each step, and keeps the latest slots of them.
	step  = 50 * time.Millisecond
	slots = 420
	// holeTime is how long Linux keeps a UDP flow that has had a reply.
	holeTime = 2 * time.Minute
	// promised is how soon a reachable node is sampled.
	promised = 2 * time.Minute
	port     = 7946
)

var (
	testWire = wire.NewNetwork("test")
	// home is the node's outside address, and other is in somebody else's prefix.
	home  = peerAt(20_000)
	other = peerAt(20_001)
)

// peerAt returns a public address in the i-th /16.
func peerAt(i int) prefix.Host { return prefix.V4(uint32(20<<8+i)<<16|1, port) }

// line is one node, the way to it, and a model of peers that reply at once.
type line struct {
	*Presence
	t      *testing.T
	random *rand.Rand
	now    time.Duration

	// peers is the network's size. Knocking says that they can knock, and liars of them see the node at other.
	peers, liars int
	knocking     bool
	// onePort says that the peers say that they can't.
	onePort bool
	// forgetful peers are too busy to know whom they have met, and the first unattesting are of 0.8.0.
	forgetful   bool
	unattesting int
	// forging has each ping that is asked for come by the node's source port too, without its receipt.
	forging bool
	// knocksUnder is tinyNetwork for peers of 0.7.1.
	knocksUnder int
	// outside is where the node's packets leave by, from a port for each peer if it is scattering.
	// Direct says that this is a local address, and fair is what Advance is told.
	outside                  prefix.Host
	scattering, direct, fair bool
	// forwarded is an address at which anyone reaches the node.
	forwarded prefix.Host
	// calledFirst peers have come in there before the node called them, so its packets to them leave by it.
	calledFirst int
	// byAddress has the router let in every port of a peer that the node has called.
	byAddress bool
	// fleeting has the router forget a flow at once, so that a cookie is good only in its step.
	fleeting bool
	// diverted sends what peers send there from their own ports to another machine. It spares the first newcomers of them.
	diverted  bool
	newcomers int
	// lingering is a port that is no longer forwarded, but where the peers' own ports still have flows.
	lingering prefix.Host
	// losesKnocks drops what peers send from any port but their own.
	losesKnocks bool
	// drawnFrom is when peers begin to challenge it.
	drawnFrom time.Duration
	// meddle, if set, returns where a peer sends the ping that it was asked for.
	meddle func(peer, subject prefix.Host) prefix.Host

	// holes holds when each peer last exchanged a packet with the node.
	holes   map[prefix.Host]time.Duration
	holders []exchange.Reply
	// sent holds the pushes that peers have yet to act on, while pushes counts them all, and flags joins their flags.
	sent           []push
	pings          []push
	pushes, checks int
	flags          wire.Flags
	// known holds the addresses that the node has had announced, and named all that it has told.
	known, named map[prefix.Host]bool
	// sampled holds when each address last answered a challenge.
	sampled map[prefix.Host]time.Duration
	knocks  []prefix.Host
}

type push struct {
	to prefix.Host
	wire.Packet
}

// newLine starts a node behind a NAT that keeps its port, and lets no stranger in.
func newLine(t *testing.T, peers int, advertise prefix.Host) *line {
	l := &line{
		t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Hour, peers: peers, knocking: true, knocksUnder: knockNetwork, outside: home, fair: true,
		holes: map[prefix.Host]time.Duration{}, sampled: map[prefix.Host]time.Duration{},
		known: map[prefix.Host]bool{}, named: map[prefix.Host]bool{},
	}
	x := exchange.New(exchange.Config{
		Network: "test", Routed: prefix.IPv4 | prefix.IPv6, Called: func(h prefix.Host) { l.NoteCall(h) },
	}, l.random, l.now)
	l.Presence = New(x, l, Config{Advertise: advertise, Port: port, Knock: func(h prefix.Host) { l.knocks = append(l.knocks, h) }})
	x.Begin(l.now, l)
	return l
}

func (l *line) Holders() iter.Seq2[*exchange.Peer, exchange.Contact] {
	return func(yield func(*exchange.Peer, exchange.Contact) bool) {
		for i := len(l.holders) - 1; i >= 0; i-- {
			if !yield(&l.holders[i].Peer, l.holders[i].Contact) {
				return
			}
		}
	}
}

func (l *line) RandomHolder() (exchange.Contact, bool) {
	return l.holders[l.random.IntN(len(l.holders))].Contact, true
}

func (l *line) Send(_, to prefix.Host, packet []byte) {
	sent := push{to: to}
	if err := testWire.Parse(packet, &sent.Packet); err != nil {
		l.t.Fatal(err)
	}
	l.holes[to] = l.now
	if sent.Kind == wire.Ping && sent.Nonce != (wire.Nonce{}) {
		l.pings = append(l.pings, sent)
	}
	if sent.Kind == wire.Push && (!l.fleeting || sent.Cookie == l.cookie(to)) {
		l.sent = append(l.sent, sent)
		l.pushes++
		l.flags |= sent.Flags
	}
}

func (l *line) cookie(peer prefix.Host) uint64 {
	if l.fleeting {
		return uint64(l.now)
	}
	return peer.Lo
}

func (l *line) anyPeer() prefix.Host { return peerAt(l.random.IntN(l.peers)) }

// seenBy returns where a peer sees the node's packets come from.
func (l *line) seenBy(peer prefix.Host) prefix.Host {
	if peer.Lo < peerAt(l.calledFirst).Lo && peer.Is4() {
		return l.forwarded
	}
	if l.scattering {
		return withPort(l.outside, uint16(peer.Lo>>16)+20_000)
	}
	return l.outside
}

// passes reports whether a packet reaches the node.
func (l *line) passes(from, to prefix.Host) bool {
	if l.losesKnocks && from.Port != port {
		return false
	}
	if to == l.forwarded && from.Port == port && l.diverted && from.Lo >= peerAt(l.newcomers).Lo {
		return false
	}
	if !to.IsZero() && to == l.lingering && from.Port == port {
		return true
	}
	if l.byAddress {
		from.Port = port
	}
	used, hole := l.holes[from]
	if to != l.forwarded && (!hole || l.now-used >= holeTime || to != l.seenBy(from)) {
		return false
	}
	l.holes[from] = l.now
	return true
}

func (l *line) draw() {
	i := l.random.IntN(l.peers)
	peer := peerAt(i)
	l.x.Call(peer, &wire.Packet{Kind: wire.Challenge})
	contact := exchange.Contact{Host: peer, Cookie: l.cookie(peer), Observed: l.seenBy(peer), Direct: l.direct}
	if i < l.liars {
		contact.Observed, contact.Direct = other, false
	}
	l.holders = append(l.holders, exchange.Reply{Contact: contact, Peer: exchange.Peer{Host: peer, Challenged: l.now}})
	l.holders = l.holders[max(0, len(l.holders)-slots):]
	l.Greet(contact, l.ChallengeFlags()&wire.Announce != 0)
}

// met returns the flag of a peer that has lately exchanged a packet with the node. Those of 0.7.1 have none.
func (l *line) met(peer prefix.Host) wire.Flags {
	switch used, ok := l.holes[peer]; {
	case l.forgetful || l.knocksUnder != knockNetwork || peer.Port != port:
	case ok && l.now-used < contactPeriod/2:
		return wire.Met
	case l.attests(peer):
		return wire.Unmet
	}
	return 0
}

func (l *line) attests(peer prefix.Host) bool {
	return l.knocksUnder == knockNetwork && (!peer.Is4() || peer.Lo >= peerAt(l.unattesting).Lo)
}

func (l *line) arrive(from, target, local prefix.Host) {
	l.NoteArrival(from, local, &wire.Packet{Kind: wire.Challenge, Flags: l.met(from), Host: target})
}

func (l *line) knockAt(from, target, local prefix.Host) {
	l.NoteArrival(from, local, &wire.Packet{Kind: wire.Ping, Host: target})
}

// visit has a peer ping an address, and remember it if the reply asks for that.
func (l *line) visit(peer, subject prefix.Host) {
	flags := l.met(peer)
	if !l.passes(peer, subject) {
		return
	}
	ping := wire.Packet{Kind: wire.Ping, Flags: flags, Host: subject}
	if peer.Port == port {
		ping.Nonce[0] = 1
	}
	if l.attests(peer) {
		ping.Cookie = wire.Receipt(l.cookie(peer))
	}
	l.NoteArrival(peer, l.localAddress(), &ping)
	l.NoteCaller(peer)
	if l.PingFlags()&wire.Announce != 0 {
		l.known[subject] = true
	}
}

func (l *line) obey(p push) {
	source := l.seenBy(p.to)
	if p.Flags&wire.Announce != 0 {
		l.known[source] = true
	}
	if p.Flags&wire.Check != 0 {
		l.checks++
		l.visit(l.anyPeer(), source)
	}
	if p.Flags&wire.Check != 0 && l.knocking && l.peers < l.knocksUnder {
		l.visit(withPort(p.to, uint16(30_000+l.pushes%30_000)), source)
	}
	if p.Flags&wire.Knocks != 0 && l.knocking && l.knocksUnder == knockNetwork {
		l.visit(withPort(p.to, uint16(30_000+l.pushes%30_000)), p.Host)
	}
	if p.Flags&wire.Introduce != 0 && p.Host != source {
		l.named[p.Host] = true
		subject := p.Host
		if l.meddle != nil {
			subject = l.meddle(p.to, subject)
		}
		if l.forging {
			l.NoteArrival(p.to, none, &wire.Packet{Kind: wire.Ping, Nonce: wire.Nonce{1}, Host: subject})
		}
		l.visit(p.to, subject)
	}
}

// localAddress returns that at which packets arrive, or zero for one behind a NAT.
func (l *line) localAddress() prefix.Host {
	if l.direct {
		return l.outside
	}
	return none
}

func (l *line) challenge(peer, target prefix.Host) {
	flags := l.met(peer)
	if l.passes(peer, target) && l.Owns(target, l.localAddress()) {
		l.NoteArrival(peer, l.localAddress(), &wire.Packet{Kind: wire.Challenge, Flags: flags, Host: target})
		l.NoteCaller(peer)
		l.NoteChallenge(target)
		l.sampled[target] = l.now
	}
}

func (l *line) run(duration time.Duration) {
	for end := l.now + duration; l.now < end; {
		l.now += step
		l.x.Begin(l.now, l)
		l.Advance(l.peers, 0.8*float64(l.peers), l.fair)
		l.draw()
		var flags wire.Flags
		if l.knocking && l.knocksUnder == knockNetwork && l.peers < knockNetwork {
			flags |= wire.Knocks
		} else if l.onePort {
			flags |= wire.OnePort
		}
		l.NoteList(flags)
		for _, p := range l.pings {
			l.x.OnReply(p.to, l.localAddress(), &wire.Packet{Kind: wire.Cookie, Cookie: l.cookie(p.to), Nonce: p.Nonce, Host: l.seenBy(p.to)})
		}
		l.pings = l.pings[:0]
		for _, p := range l.sent {
			l.obey(p)
		}
		l.sent = l.sent[:0]
		challenger := l.anyPeer()
		for target := range l.known {
			if l.now >= l.drawnFrom {
				l.challenge(challenger, target)
			}
		}
	}
}

func (l *line) wantOutcome(address prefix.Host, outcome Outcome) {
	l.t.Helper()
	if at, got := l.Outcome(); at != address || got != outcome {
		l.t.Fatalf("among %d it is %v at %v, want %v at %v", l.peers, got, at, outcome, address)
	}
}

// wantSampled demands that the node is sampled at an address now, and knows it.
func (l *line) wantSampled(address prefix.Host) {
	l.t.Helper()
	l.wantSampledAs(address, Confirmed)
}

func (l *line) wantSampledAs(address prefix.Host, outcome Outcome) {
	l.t.Helper()
	if l.now-l.sampled[address] > time.Second {
		l.t.Fatalf("among %d it is not sampled at %v; peers know %v", l.peers, address, l.known)
	}
	l.wantOutcome(address, outcome)
}

// wantUnannounced demands that no peer has been asked to remember any address.
func (l *line) wantUnannounced() {
	l.t.Helper()
	if len(l.known) > 0 {
		l.t.Fatalf("among %d it is announced at %v", l.peers, l.known)
	}
}
