package exchange

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyring"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// Beyond maxRequests open ones a request fails unsent, which costs only a list or a file. A challenge
	// never does, since a live host would be forgotten for it. Those are bounded by the view's rate of draws.
	maxRequests = 8192
	// slowLastWait lets the last try of a request that insists be answered over a round trip of three seconds too.
	slowLastWait = 3 * time.Second
	// A request that is sent Twice sits out its second try, so that a slow link is not asked again too soon.
	repeatTry = 3
	// Room for keptRequests serves a steady node. A start or an outage needs many times that, in bursts, so more is kept for spareTime.
	keptRequests, spareTime = 64, 10 * time.Second
)

// waits is how long each try of a request is given. A reply to any try counts
// until the last wait ends, so a round trip of three seconds is still in time.
var waits = [...]time.Duration{time.Second, 750 * time.Millisecond, 750 * time.Millisecond, time.Second}

// Tries says how often a request is sent.
type Tries uint8

const (
	// Twice is usual.
	Twice Tries = iota
	// Once is for a host that is one of many.
	Once
	// Insist is four times. That misses a live peer 0.1% of the time at 10% loss,
	// which matters where attackers, who lose nothing, would take its place.
	Insist
)

// Request is a Ping, a Challenge, a Pull or a Fetch.
type Request struct {
	Kind   wire.Kind
	To     prefix.Host
	Flags  wire.Flags
	Cookie uint64
	// Body is that of a Fetch.
	Body  []byte
	Tries Tries
	// Patience keeps the request open for so long, if its tries end sooner.
	Patience time.Duration
	// Aside keeps the request from counting toward Slow. Many quick ones would hide that the others are late.
	Aside bool
	// Unchecked takes a challenge's first Answer on trust, for counting who is there. Its Peer has no Key, and must not be seated.
	Unchecked bool
	// Moot, if set, reports that a reply is no longer worth a repeat.
	Moot func() bool
	// Done is called once: with the reply, which is good until it returns, or with nil.
	Done func(*Reply)
}

// Reply is how a peer has answered a request.
type Reply struct {
	Flags wire.Flags
	// Took is how long after the first try it was read. Late is set if a repeat had fallen
	// due by then, which a reply that has only waited for a busy node does not bring about.
	Took time.Duration
	Late bool
	Contact
	// Peer and Facts are set for a challenge, and Tips for a pull.
	Peer  Peer
	Facts wire.Facts
	Tips  wire.Tips
	// Body is that of a Piece.
	Body []byte
}

// Contact is a peer that has just replied, and so may be sent a large packet.
type Contact struct {
	Host prefix.Host
	// Cookie proves the node's address to the peer.
	Cookie uint64
	// Observed is where the peer says that the request came from; a list does not say.
	// Direct is set if that is the local address at which the reply arrived.
	Observed prefix.Host
	Direct   bool
}

// requests holds what the node has asked.
type requests struct {
	open []request
	// marks has the low bits of each one's address, so that a search reads a fiftieth of the memory.
	marks []uint32
	// The room in open is not given back until neededUntil.
	neededUntil time.Duration
	// lateness is the share of recent requests that were settled after the first wait.
	lateness lateness
	load
	edition wire.Edition
}

type request struct {
	Request
	// echo is that of a long challenge, which a Cookie repeats. ShortNonce is that of a short one.
	nonce, echo, shortNonce wire.Nonce
	// kept is the host's key, and short is set while the challenge is sent with that. Otherwise it offers a share, or starts a chain.
	kept                  *keyring.Key
	share                 *keyring.Share
	chain                 seal.Chain
	short, offers, chains bool
	tries                 uint8
	// redirected is set once the peer has asked for a retry with its cookie.
	redirected bool
	// putOff is set while it is owed a try that a starved node has sat out. That comes after the others, when few requests are left.
	putOff bool
	// answered holds the timers while a signature waits to be checked.
	answered  bool
	sent, due time.Duration
}

// Ask sends a request.
func (x *Exchange) Ask(ask Request) {
	if len(x.requests.open) >= maxRequests && ask.Kind != wire.Challenge {
		ask.Done(nil)
		return
	}
	r := request{Request: ask, nonce: x.newNonce(), sent: x.now, due: x.now + waits[0], tries: 1}
	if r.Kind == wire.Challenge {
		r.Flags |= wire.WantsFacts
		x.chooseProof(&r)
	}
	x.requests.open, x.requests.marks = append(x.requests.open, r), append(x.requests.marks, uint32(r.To.Lo))
	x.transmit(&x.requests.open[len(x.requests.open)-1])
}

func (x *Exchange) newNonce() (nonce wire.Nonce) {
	binary.LittleEndian.PutUint64(nonce[:], x.Random.Uint64())
	binary.LittleEndian.PutUint64(nonce[8:], x.Random.Uint64())
	return nonce
}

// NameEdition sets the edition of the network's file that every challenge names.
func (x *Exchange) NameEdition(edition wire.Edition) { x.requests.edition = edition }

func (x *Exchange) transmit(r *request) {
	p := wire.Packet{Kind: r.Kind, Flags: r.Flags, Cookie: r.Cookie, Brief: true, Nonce: r.nonce, Host: r.To, Edition: x.requests.edition, Terms: x.stated.terms, Body: r.Body}
	if r.Kind == wire.Challenge {
		x.Counters.Challenges++
		x.addProof(r, &p)
	}
	x.Call(r.To, &p)
}

// AbandonPing gives up a ping at once, and reports whether the node had it open.
func (x *Exchange) AbandonPing(nonce wire.Nonce, peer prefix.Host) bool {
	i := x.requests.find(nonce, peer)
	if i < 0 || x.requests.open[i].Kind != wire.Ping {
		return false
	}
	x.requests.close(i).Done(nil)
	return true
}

// find returns the position of the open request with this peer to which a reply with this nonce may belong, or -1.
func (q *requests) find(nonce wire.Nonce, peer prefix.Host) int {
	for i, mark := range q.marks {
		if mark != uint32(peer.Lo) {
			continue
		}
		if r := &q.open[i]; r.To == peer && (r.nonce == nonce || r.echo == nonce && nonce != wire.Nonce{} || r.kept != nil && r.shortNonce == nonce) {
			return i
		}
	}
	return -1
}

// close removes and returns the request at a position.
func (q *requests) close(i int) request {
	r, last := q.open[i], len(q.open)-1
	q.open[i], q.open[last], q.marks[i] = q.open[last], request{}, q.marks[last]
	q.open, q.marks = q.open[:last], q.marks[:last]
	return r
}

// OnReply matches a reply to its request. One that fits none changes nothing.
func (x *Exchange) OnReply(from, local prefix.Host, p *wire.Packet) Fate {
	i := x.requests.find(p.Nonce, from)
	if i < 0 || x.reflected(from, p) {
		return Unrequested
	}
	r, reply := &x.requests.open[i], &x.reply
	*reply = Reply{Flags: p.Flags, Took: x.now - r.sent, Contact: Contact{Host: from, Cookie: p.Cookie}}
	if p.Kind == wire.Cookie || p.Kind == wire.Answer {
		reply.Observed, reply.Direct = p.Host, p.Host == local
	}
	switch {
	case r.answered || !r.isRepeatedBy(p):
		return Unrequested
	case r.Kind == wire.Challenge && p.Kind == wire.Answer:
		x.onAnswer(r, reply, p)
	case r.Kind == wire.Pull && p.Kind == wire.Peers:
		x.Counters.PullsAnswered++
		reply.Tips = p.Tips
		x.settle(i, reply)
	case r.Kind == wire.Fetch && p.Kind == wire.Piece:
		reply.Body = p.Body
		x.settle(i, reply)
	case r.Kind == wire.Ping && p.Kind == wire.Cookie:
		x.Counters.PingsAnswered++
		x.settle(i, reply)
	case p.Kind == wire.Cookie && !r.redirected:
		r.redirected, r.Cookie = true, p.Cookie
		r.due = max(r.due, x.now+waits[0])
		x.transmit(r)
	default:
		return Unrequested
	}
	return Taken
}

// isRepeatedBy reports whether a reply has the form of the nonce that its kind needs. Only the peer knows the whole, or its short part.
func (r *request) isRepeatedBy(p *wire.Packet) bool {
	if p.Short {
		return r.kept != nil && p.Nonce == r.shortNonce
	}
	return p.Nonce == r.nonce || p.Kind == wire.Cookie
}

// reflected reports whether a reply is the node's own. A host that only echoes returns a request, and
// then the node's reply to that, which has the right nonce. But it also has a cookie that the node made.
// An Answer is told by its key.
func (x *Exchange) reflected(from prefix.Host, p *wire.Packet) bool {
	return p.Kind != wire.Answer && (x.made(p.Cookie, from) || p.Kind == wire.Cookie && x.made(p.Cookie, p.Host))
}

// settle ends a request with its reply. Only this moves lateness, so a peer has
// one say for each time that it is asked.
func (x *Exchange) settle(i int, reply *Reply) {
	r := x.requests.close(i)
	if !x.Rules.Counts(r.To) {
		if r.Kind != wire.Fetch { // the family has changed since it was asked; a file is good from anywhere
			reply = nil
		}
		r.Done(reply)
		return
	}
	reply.Late = r.tries > 1
	if !r.Aside {
		x.requests.lateness.note(x.now, r.sent, reply.Late)
	}
	x.replied[r.To.Family()/prefix.IPv6] = x.now + familyTime
	if x.Settled != nil {
		x.Settled(reply)
	}
	r.Done(reply)
}

// Slow reports whether most replies are late. Requests that insist then stay open for longer.
func (x *Exchange) Slow() bool { return x.requests.lateness.reaches(0.5) }

// Repeating reports whether so many replies take a repeat that more requests could fill the link.
// Attackers in a tenth of the network are too few to make it seem so, short of a deep cut.
func (x *Exchange) Repeating() bool { return x.requests.lateness.reaches(1.0 / 3) }

// retryRequests repeats or ends the requests that are due. Each wait counts
// from the actual try, so a node that runs late becomes more patient.
func (x *Exchange) retryRequests() {
	q := &x.requests
	// When most replies are late, an early retry would only add to the queue.
	// On a full host the peers are as late as the node, and the repeats alone would keep it full.
	slow := x.Slow() || q.starved()
	for i := len(q.open) - 1; i >= 0; i-- {
		r := &q.open[i]
		switch {
		case r.answered || x.now < r.due:
		case int(r.tries) == len(waits) && r.putOff:
			r.putOff, r.due = false, max(r.due+slowLastWait-waits[len(waits)-1], x.now+waits[0])
			if r.Moot == nil || !r.Moot() {
				x.transmit(r)
			}
		case int(r.tries) == len(waits) && x.now < r.sent+r.Patience:
			r.due = r.sent + r.Patience
		case int(r.tries) == len(waits):
			if r.Kind == wire.Pull {
				x.Counters.PullsLost++
			} else if r.short {
				x.dropKey(r, sign.Key{}) // no long try has followed
			}
			q.close(i).Done(nil)
		default:
			r.due = x.now + waits[r.tries]
			r.tries++
			last := int(r.tries) == len(waits)
			if last && r.Tries == Insist && slow && !r.putOff {
				r.due = x.now + slowLastWait
			}
			repeats := r.Tries != Once && r.tries == repeatTry
			insists := r.Tries == Insist && (last || !slow)
			r.putOff = r.putOff || r.Tries == Insist && !repeats && !insists && !x.Slow()
			if (repeats || insists) && (r.Moot == nil || !r.Moot()) {
				x.transmit(r)
			}
		}
	}
	if cap(q.open) <= keptRequests || len(q.open) >= cap(q.open)/4 {
		q.neededUntil = x.now + spareTime
	} else if x.now >= q.neededUntil {
		q.open, q.marks = slices.Clone(q.open), slices.Clone(q.marks)
	}
}
