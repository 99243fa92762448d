package poll

import (
	"errors"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// queryKinds are asked of a new peer, of one that has voted before, and of one whose handshake has left a key.
var queryKinds = []wire.Kind{wire.ShareQuery, wire.TicketQuery, wire.KeptQuery}

// tapped is a poll of one peer, whose packets an attacker holds. A silent second peer keeps it open.
type tapped struct {
	*world
	kind                wire.Kind
	caller, peer, other *node
	poll                *Poll
	sent                *[]datagram
	query, reply        datagram
}

func newTapped(t testing.TB, kind wire.Kind) *tapped {
	w := newWorld(t)
	x := &tapped{world: w, kind: kind, caller: w.start(public(0)), peer: w.start(public(1)), other: w.start(public(2)), sent: w.capture()}
	x.begin()
	return x
}

// begin starts a poll whose query is of the tapped kind.
func (x *tapped) begin() {
	clear(x.peer.sessions)
	if x.kind == wire.TicketQuery {
		x.ask()
		x.caller.receive(x.reply)
		x.caller.Cancel(x.now, x.poll)
	}
	if x.kind == wire.KeptQuery {
		share, answer := seal.NewShare(x.secret()), wire.Packet{Key: x.peer.signer.Key()}
		x.peer.config.Sealer.Box(&answer, share.Public, x.peer.host)
		secret, _ := x.caller.opener.Unbox(&answer, &share, x.peer.host)
		*x.caller.sampled(x.peer)[0].Session = secret.Session(seal.TicketOf(share.Public))
	}
	x.caller.Counters, x.peer.Counters = Counters{}, Counters{}
	if x.ask(); wire.KindOf(x.query.data) != x.kind {
		x.t.Fatalf("want a query of kind %d: %x", x.kind, x.query.data)
	}
}

func (x *tapped) ask() {
	*x.sent = nil
	x.poll = x.caller.poll(Request{Peers: x.caller.sampled(x.peer, x.other)})
	x.query = (*x.sent)[0]
	x.reply = x.replyOf(x.peer, x.query)
}

// replyOf returns what a node sends back, which is empty if it sends nothing.
func (x *tapped) replyOf(n *node, query datagram) datagram {
	*x.sent = nil
	n.receive(query)
	if len(*x.sent) == 0 {
		return datagram{}
	}
	return (*x.sent)[0]
}

// outcome gives the caller these packets, and returns the peer's ballot after the timeout.
func (x *tapped) outcome(packets ...datagram) *Ballot {
	for _, d := range packets {
		x.caller.receive(d)
	}
	x.finish()
	if !x.poll.Done() || len(x.poll.Settled) != 2 {
		x.t.Fatalf("settled: %v", x.poll.Settled)
	}
	return &x.poll.Ballots[0]
}

// lie returns what the owner of a seed would reply in a network to the query, once that is changed, as if from the peer.
func (x *tapped) lie(seed [32]byte, network string, change func(query *wire.PollPacket)) datagram {
	query := parse(x.t, x.query)
	change(query)
	reply, _ := seal.NewResponder(wire.NewNetwork(network), seed).Seal(query, 0, []byte("a lie"))
	return datagram{x.peer.host, x.caller.host, testWire.AppendPoll(nil, &reply)}
}

func asAsked(*wire.PollPacket) {}

var forgeries = map[string]func(*tapped) datagram{
	"by another peer of the poll": func(x *tapped) datagram { return x.lie(x.other.seed, testNetwork, asAsked) },
	"by the caller's own key":     func(x *tapped) datagram { return x.lie(x.caller.seed, testNetwork, asAsked) },
	"for another network":         func(x *tapped) datagram { return x.lie(x.peer.seed, "other", asAsked) },
	"for another address or ticket": func(x *tapped) datagram {
		return x.lie(x.peer.seed, testNetwork, func(q *wire.PollPacket) { q.Target.Port++; q.Ticket[0]++ })
	},
	"to a relay's own share": func(x *tapped) datagram {
		return x.lie(x.peer.seed, testNetwork, func(q *wire.PollPacket) {
			q.Kind, q.Target, q.Share = wire.ShareQuery, x.peer.host, seal.NewShare(x.secret()).Public
		})
	},
	"to another kind of ticket": func(x *tapped) datagram {
		return x.lie(x.peer.seed, testNetwork, func(q *wire.PollPacket) {
			if q.Kind = wire.KeptQuery; x.kind == wire.KeptQuery {
				q.Kind = wire.TicketQuery
			}
		})
	},
	"to another query with the same nonce": func(x *tapped) datagram {
		return x.lie(x.peer.seed, testNetwork, func(q *wire.PollPacket) { q.Data = []byte("red or green?") })
	},
	"from another address": func(x *tapped) datagram {
		lie := x.lie(x.peer.seed, testNetwork, asAsked)
		lie.from.Port++
		return lie
	},
	"of an earlier poll": func(x *tapped) datagram {
		earlier := x.lie(x.peer.seed, testNetwork, asAsked)
		x.ask()
		return earlier
	},
	"of an earlier poll, with this one's nonce": func(x *tapped) datagram {
		earlier := parse(x.t, x.lie(x.peer.seed, testNetwork, asAsked))
		x.ask()
		earlier.Nonce = parse(x.t, x.query).Nonce
		return datagram{x.peer.host, x.caller.host, testWire.AppendPoll(nil, earlier)}
	},
	"the query itself": func(x *tapped) datagram { return datagram{x.peer.host, x.caller.host, x.query.data} },
}

func TestAForgeryIsNoVoteAndKeepsNoneOut(t *testing.T) {
	for _, kind := range queryKinds {
		x := newTapped(t, kind)
		if b := x.outcome(x.lie(x.peer.seed, testNetwork, asAsked)); string(b.Reply) != "a lie" {
			t.Fatalf("kind %d: the peer's own lie gives error %v, so no forgery proves anything", kind, b.Err)
		}
		for name, forge := range forgeries {
			x = newTapped(t, kind)
			if b := x.outcome(forge(x)); b.Err == nil {
				t.Errorf("kind %d: a reply %s counts as %q", kind, name, b.Reply)
			}
			x = newTapped(t, kind)
			forgery := forge(x)
			if b := x.outcome(forgery, x.reply, forgery); !b.isTrueVote() {
				t.Errorf("kind %d: between replies %s, the true one gives %q, error %v", kind, name, b.Reply, b.Err)
			}
		}
	}
}

func TestNoChangedBitOfAReplyChangesAVote(t *testing.T) {
	for _, kind := range queryKinds {
		x := newTapped(t, kind)
		for bit := range 8 * len(x.reply.data) {
			x.begin()
			x.reply.data[bit/8] ^= 1 << (bit % 8)
			if b := x.outcome(x.reply); b.Err == nil || errors.Is(b.Err, ErrDeclined) {
				t.Fatalf("kind %d, with bit %d changed: %q, error %v", kind, bit, b.Reply, b.Err)
			}
		}
	}
}

func TestNoChangedBitOfAQueryGetsAVoteCounted(t *testing.T) {
	for _, kind := range queryKinds {
		x := newTapped(t, kind)
		for bit := range 8 * len(x.query.data) {
			x.begin()
			x.query.data[bit/8] ^= 1 << (bit % 8)
			if b := x.outcome(x.replyOf(x.peer, x.query)); b.Err == nil {
				t.Fatalf("kind %d, with bit %d changed: %q", kind, bit, b.Reply)
			}
		}
	}
}

func TestOnlyAPeersFirstReplyCounts(t *testing.T) {
	for _, kind := range queryKinds {
		x := newTapped(t, kind)
		if b := x.outcome(x.reply, x.reply, x.lie(x.peer.seed, testNetwork, asAsked)); !b.isTrueVote() || x.caller.Counters.Votes != 1 {
			t.Errorf("kind %d: %d votes, and %q", kind, x.caller.Counters.Votes, b.Reply)
		}
	}
}

func TestARestartedPeerCostsOneRetryAndNoVote(t *testing.T) {
	for _, kind := range queryKinds {
		x := newTapped(t, kind)
		x.peer.restart()
		retry := x.replyOf(x.peer, x.query)
		*x.sent = nil
		x.caller.receive(retry)
		if b := x.outcome(x.replyOf(x.peer, (*x.sent)[0])); !b.isTrueVote() {
			t.Errorf("kind %d: %q, error %v", kind, b.Reply, b.Err)
		}
	}
}

func TestATicketThatFailsOrWhoseSeatHasEndedIsReplaced(t *testing.T) {
	for name, spoil := range map[string]func(*tapped){
		"a bad reply": func(x *tapped) { x.outcome(x.lie(x.other.seed, testNetwork, asAsked)) },
		"a new seat":  func(x *tapped) { x.outcome(x.reply); clear(x.peer.sessions) },
		"a new ID":    func(x *tapped) { x.outcome(x.reply); x.peer = x.start(x.peer.host) },
	} {
		for _, kind := range queryKinds[1:] {
			x := newTapped(t, kind)
			spoil(x)
			if x.ask(); wire.KindOf(x.query.data) != wire.ShareQuery || !x.outcome(x.reply).isTrueVote() {
				t.Errorf("kind %d, after %s: %x", kind, name, x.query.data)
			}
		}
	}
}

func TestAShareServesOnePollAndIsThenWiped(t *testing.T) {
	x := newTapped(t, wire.ShareQuery)
	first, cancelled := parse(t, x.query).Share, x.poll
	x.caller.Cancel(x.now, cancelled)
	x.ask()
	x.outcome()
	if parse(t, x.query).Share == first || cancelled.share != (seal.Share{}) || x.poll.share != (seal.Share{}) {
		t.Error("a share has outlasted its poll")
	}
}

func TestAReplyAfterTheTimeoutChangesNothing(t *testing.T) {
	x := newTapped(t, wire.ShareQuery)
	x.now += testTimeout
	x.caller.advance()
	x.caller.receive(x.reply)
	if b := &x.poll.Ballots[0]; !errors.Is(b.Err, ErrNoReply) || x.caller.Counters.Votes != 0 {
		t.Errorf("%q, error %v", b.Reply, b.Err)
	}
}

func TestAReplyThatWaitedWhileTheCallerStoodStillCounts(t *testing.T) {
	for _, behindOthers := range []bool{false, true} {
		x := newTapped(t, wire.ShareQuery)
		x.now += testTimeout + 3*GatherTime
		if behindOthers {
			x.caller.BeginStep(x.poll.began, x.poll.began)
			x.caller.Advance(x.now)
		}
		x.caller.receive(x.reply)
		if b := &x.poll.Ballots[0]; !b.isTrueVote() {
			t.Errorf("behind other packets (%v): %q, error %v", behindOthers, b.Reply, b.Err)
		}
	}
}

func TestAHostilePeerCostsBoundedWork(t *testing.T) {
	for _, kind := range queryKinds {
		x := newTapped(t, kind)
		nonce, lie := parse(t, x.query).Nonce, x.lie(x.other.seed, testNetwork, asAsked)
		*x.sent = nil
		for i := range uint64(1000) {
			x.caller.receive(datagram{x.peer.host, x.caller.host, testWire.AppendPoll(nil, &wire.PollPacket{Kind: wire.Retry, Nonce: nonce, Cookie: i})})
			x.caller.receive(lie)
		}
		if checked := x.caller.Counters.BadReplies; checked != maxBadReplies || len(*x.sent) != maxRetries {
			t.Errorf("kind %d: it had %d replies checked and %d queries sent", kind, checked, len(*x.sent))
		}
		if err := x.outcome().Err; !errors.Is(err, ErrBadReply) {
			t.Error(kind, err)
		}
	}
}

func TestAMisaddressedOrInadmissibleQueryGetsNothing(t *testing.T) {
	x := newTapped(t, wire.ShareQuery)
	relayed := parse(t, x.query)
	relayed.Cookie = x.other.cookieFor(x.caller.host)
	for _, query := range []datagram{{x.caller.host, x.other.host, testWire.AppendPoll(nil, relayed)}, x.other.queryFrom(prefix.V4(10<<24|1, 7946))} {
		if reply := x.replyOf(x.other, query); reply.data != nil {
			t.Errorf("%v got %x", query.from, reply.data)
		}
	}
}

// No packet settles a ballot with anything but the peer's vote, or draws more bytes to an unproven source than it had.
func FuzzReceive(f *testing.F) {
	for i, kind := range queryKinds {
		seed := newTapped(f, kind)
		f.Add(uint8(i), seed.query.data)
		f.Add(uint8(i), seed.reply.data)
		f.Add(uint8(i), testWire.AppendPoll(nil, &wire.PollPacket{Kind: kind, Target: seed.peer.host}))
		f.Add(uint8(i), testWire.AppendPoll(nil, &wire.PollPacket{Kind: wire.Retry, Nonce: parse(f, seed.query).Nonce}))
	}
	f.Fuzz(func(t *testing.T, kind uint8, packet []byte) {
		x := newTapped(t, queryKinds[int(kind)%len(queryKinds)])
		x.peer.SetReply(make([]byte, wire.MaxPollData), Never)
		reply := x.replyOf(x.peer, datagram{public(9), x.peer.host, packet})
		if len(reply.data) > len(packet) || len(*x.sent) > 1 || x.peer.Counters.Replies != 1 {
			t.Errorf("%d bytes from a stranger drew %d packets, of %d bytes", len(packet), len(*x.sent), len(reply.data))
		}
		x.replyOf(x.peer, datagram{x.caller.host, x.peer.host, packet}) // whose cookie may be valid
		if b := x.outcome(datagram{x.peer.host, x.caller.host, packet}); b.Err == nil && !b.isTrueVote() {
			t.Errorf("%q counts", b.Reply)
		}
	})
}
