package poll

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// tapped is a poll of one peer, whose packets an attacker holds. A silent second
// peer keeps it open, so that its replies wait for their check as they usually do.
type tapped struct {
	*world
	caller, peer *node
	poll         *Poll
	sent         *[]datagram
	query, reply datagram
}

func newTapped(t testing.TB, eager bool) *tapped {
	w := newWorld(t, sign.Ed25519{})
	x := &tapped{world: w, caller: w.start(public(0)), peer: w.start(public(1)), sent: w.capture()}
	x.begin(eager)
	return x
}

func (x *tapped) begin(eager bool) {
	*x.sent = nil
	x.poll = x.caller.poll(Request{Peers: x.caller.sampled(x.peer, x.start(public(2))), Eager: eager})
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

// resigned returns the peer's reply with other data, as a signer would send it for a query in a network.
func (x *tapped) resigned(signer sign.Signer, network string, query *wire.PollPacket) datagram {
	reply := parse(x.t, x.reply)
	reply.Data = []byte("a lie")
	reply.Signature = signer.Sign(wire.NewNetwork(network).AppendReplyTranscript(nil, query, reply))
	return datagram{x.peer.host, x.caller.host, testWire.AppendPoll(nil, reply)}
}

var forgeries = map[string]func(*tapped) datagram{
	"signed by another key": func(x *tapped) datagram {
		return x.resigned(x.scheme.Signer(x.secret()), testNetwork, parse(x.t, x.query))
	},
	"signed for another network": func(x *tapped) datagram {
		return x.resigned(x.peer.signer, "other", parse(x.t, x.query))
	},
	"signed for another address": func(x *tapped) datagram {
		query := parse(x.t, x.query)
		query.Target.Port++
		return x.resigned(x.peer.signer, testNetwork, query)
	},
	"from another address": func(x *tapped) datagram {
		lie := x.resigned(x.peer.signer, testNetwork, parse(x.t, x.query))
		lie.from.Port++
		return lie
	},
	"to another query with the same nonce": func(x *tapped) datagram {
		return x.replyOf(x.peer, datagram{x.query.from, x.query.to, append(bytes.Clone(x.query.data), '!')})
	},
	"of an earlier poll": func(x *tapped) datagram {
		earlier := x.reply
		x.begin(false)
		return earlier
	},
	"of an earlier poll, with this one's nonce": func(x *tapped) datagram {
		earlier := parse(x.t, x.reply)
		x.begin(false)
		earlier.Nonce = parse(x.t, x.query).Nonce
		return datagram{x.peer.host, x.caller.host, testWire.AppendPoll(nil, earlier)}
	},
	"the query itself": func(x *tapped) datagram { return datagram{x.peer.host, x.caller.host, x.query.data} },
}

func TestAForgeryIsNoVoteAndKeepsNoneOut(t *testing.T) {
	for name, forge := range forgeries {
		for _, eager := range []bool{false, true} {
			x := newTapped(t, eager)
			if b := x.outcome(forge(x)); b.Err == nil {
				t.Errorf("a reply %s counts as %q", name, b.Reply)
			}
			x = newTapped(t, eager)
			forgery := forge(x)
			if b := x.outcome(forgery, x.reply, forgery); !b.isTrueVote() {
				t.Errorf("between replies %s, the true one gives %q, error %v", name, b.Reply, b.Err)
			}
		}
	}
}

func TestNoChangedBitOfAReplyChangesAVote(t *testing.T) {
	// A Reply's cookie is not read, so it is the one part that can change to no effect.
	const cookieStart, cookieEnd = 9, 17
	x := newTapped(t, false)
	for bit := range 8 * len(x.reply.data) {
		x.begin(false)
		x.reply.data[bit/8] ^= 1 << (bit % 8)
		b, unread := x.outcome(x.reply), bit/8 >= cookieStart && bit/8 < cookieEnd
		if b.isTrueVote() != unread || !unread && (b.Err == nil || errors.Is(b.Err, ErrDeclined)) {
			t.Fatalf("with bit %d changed: %q, error %v", bit, b.Reply, b.Err)
		}
	}
}

func TestOnlyAPeersFirstReplyCounts(t *testing.T) {
	for _, eager := range []bool{false, true} {
		x := newTapped(t, eager)
		second := x.resigned(x.peer.signer, testNetwork, parse(t, x.query))
		if b := x.outcome(x.reply, x.reply, second); !b.isTrueVote() || x.caller.Counters.Votes != 1 {
			t.Errorf("%d votes, and %q", x.caller.Counters.Votes, b.Reply)
		}
	}
}

func TestAReplyAfterTheTimeoutChangesNothing(t *testing.T) {
	x := newTapped(t, false)
	x.now += testTimeout
	x.caller.advance()
	x.caller.receive(x.reply)
	if b := &x.poll.Ballots[0]; !errors.Is(b.Err, ErrNoReply) || x.caller.Counters.Votes != 0 {
		t.Errorf("%q, error %v", b.Reply, b.Err)
	}
}

func TestAReplyThatWaitedWhileTheCallerStoodStillCounts(t *testing.T) {
	for _, behindOthers := range []bool{false, true} {
		x := newTapped(t, false)
		x.now += testTimeout + 3*GatherTime
		if behindOthers {
			x.caller.SetBehind(true)
			x.caller.Advance(x.now)
		}
		x.caller.receive(x.reply)
		if b := &x.poll.Ballots[0]; !b.isTrueVote() {
			t.Errorf("behind other packets (%v): %q, error %v", behindOthers, b.Reply, b.Err)
		}
	}
}

func TestAHostilePeerCostsBoundedWork(t *testing.T) {
	x := newTapped(t, false)
	nonce := parse(t, x.query).Nonce
	*x.sent = nil
	for i := range uint64(1000) {
		for _, kind := range []wire.Kind{wire.Retry, wire.Reply} {
			x.caller.receive(datagram{x.peer.host, x.caller.host, testWire.AppendPoll(nil, &wire.PollPacket{Kind: kind, Nonce: nonce, Cookie: i})})
		}
	}
	if checked := x.caller.Counters.BadReplies; checked != maxBadReplies || len(*x.sent) != maxRetries {
		t.Errorf("it had %d signatures checked and %d queries sent", checked, len(*x.sent))
	}
	if err := x.outcome().Err; !errors.Is(err, ErrBadReply) {
		t.Error(err)
	}
}

func TestAMisaddressedOrInadmissibleQueryGetsNothing(t *testing.T) {
	x := newTapped(t, false)
	other := x.start(public(3))
	relayed := parse(t, x.query)
	relayed.Cookie = other.cookieFor(x.caller.host)
	for _, query := range []datagram{{x.caller.host, other.host, testWire.AppendPoll(nil, relayed)}, other.queryFrom(prefix.V4(10<<24|1, 7946))} {
		if reply := x.replyOf(other, query); reply.data != nil {
			t.Errorf("%v got %x", query.from, reply.data)
		}
	}
}

// No packet settles a ballot with anything but the peer's vote, or draws more bytes to an unproven source than it had.
func FuzzReceive(f *testing.F) {
	seed := newTapped(f, false)
	f.Add(seed.query.data)
	f.Add(seed.reply.data)
	f.Add(testWire.AppendPoll(nil, &wire.PollPacket{Kind: wire.Query, Target: seed.peer.host}))
	f.Add(testWire.AppendPoll(nil, &wire.PollPacket{Kind: wire.Retry, Nonce: parse(f, seed.query).Nonce}))
	f.Fuzz(func(t *testing.T, packet []byte) {
		x := newTapped(t, false)
		x.peer.SetReply(make([]byte, wire.MaxPollData), Never)
		reply := x.replyOf(x.peer, datagram{public(9), x.peer.host, packet})
		if len(reply.data) > len(packet) || len(*x.sent) > 1 || x.peer.Counters.Replies != 1 {
			t.Errorf("%d bytes from a stranger drew %d packets, of %d bytes", len(packet), len(*x.sent), len(reply.data))
		}
		if b := x.outcome(datagram{x.peer.host, x.caller.host, packet}); b.Err == nil && !b.isTrueVote() {
			t.Errorf("%q counts", b.Reply)
		}
	})
}
