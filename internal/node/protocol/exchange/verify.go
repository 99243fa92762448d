package exchange

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// Answers are checked once in batchWait, or when there are batchSize, since a batch costs
	// little over half as much for each signature. A node that rests checks them at each step.
	batchWait = 500 * time.Millisecond
	batchSize = 16
	// Room for keptAnswers serves a node through an outage. A first view may need more, once.
	keptAnswers = 10 * batchSize
	// An answer is compared with the latest mostCompared signatures.
	mostCompared = 4 * batchSize
)

// Peer is a host that has answered a challenge.
type Peer struct {
	Host   prefix.Host
	Prefix prefix.Key
	// Challenged is when the challenge was first sent.
	Challenged time.Duration
	// Until is when its seat ends. It is not dealt later, unless it is drawn again.
	Until time.Duration
	Key   sign.Key
	// ServicePort is zero if the peer names none.
	ServicePort uint16
	// AS is the host's autonomous system, or zero if no map knows it.
	AS         uint32
	ServiceKey string
	// Cookie is that of the Contact, once the peer can be dealt.
	Cookie uint64
	// Session is where the key that is agreed with the peer is kept. It is nil, or points to zeros, until there is one.
	Session *seal.Session
}

// verifier holds answers until their signatures are checked. There is at most
// one for each open request.
type verifier struct {
	// unchecked is nil while no answer waits.
	*unchecked
	// due is when the next batch is checked.
	due     time.Duration
	checker sign.Checker
}

type unchecked struct {
	answers    []answer
	signatures []sign.Signed
}

// rooms holds empty lists. A node seldom needs its list between two steps, so those of one process share a few.
var rooms = sync.Pool{New: func() any { return new(unchecked) }}

type answer struct {
	Reply
	nonce      wire.Nonce
	signature  sign.Signature
	size       int
	transcript [wire.MaxTranscript]byte
	// place is its index in the verifier's signatures, if it is signed and to be checked.
	place int
	// anchored is set if it also starts a chain.
	signed, anchored bool
}

// onAnswer checks a tag, a link or a box at once. Every Answer then waits for the next batch, so that its form has no say in when it counts.
func (x *Exchange) onAnswer(r *request, reply *Reply, p *wire.Packet) {
	a := answer{Reply: *reply, nonce: r.nonce, signature: p.Signature}
	a.Facts = p.Facts
	a.Peer = Peer{Host: r.To, Challenged: r.sent, Key: p.Key, ServicePort: p.ServicePort, ServiceKey: string(p.ServiceKey)}
	_, boxed := p.Box()
	boxed = boxed && r.share != nil // any other fails as a signature
	switch {
	case r.Unchecked && p.Short:
		a.Peer.Key = r.kept.ID
	case r.Unchecked:
		x.dropKey(r, sign.Key{})
	case p.Short && !x.checkShort(r, p, &a.Peer), boxed && !x.checkBox(r, p, &a.Peer):
		x.Counters.BadSignatures++
		return
	case !p.Short && !boxed:
		a.signed, a.size = true, len(x.network.AppendTranscript(a.transcript[:0], p, r.To))
		a.anchored = r.chain != seal.Chain{} && x.keys.chains.Anchor(&r.chain, p, r.To)
	}
	r.answered = true
	if x.verifier.unchecked == nil {
		x.verifier.unchecked, _ = rooms.Get().(*unchecked)
	}
	x.verifier.answers = append(x.verifier.answers, a)
}

func (x *Exchange) verifyAnswers(hurry bool) {
	v := &x.verifier
	if v.unchecked == nil || !hurry && x.now < v.due && len(v.answers) < batchSize {
		return
	}
	v.due = x.now + batchWait
	v.signatures = slices.Grow(v.signatures[:0], len(v.answers))
	for i := range v.answers {
		if a := &v.answers[i]; a.signed {
			a.place = v.signatureOf(a)
		}
	}
	v.checker.Verify(x.Scheme, v.signatures)
	for i := range v.answers {
		a := &v.answers[i]
		x.settleAnswer(a, !a.signed || v.signatures[a.place].Valid)
	}
	if cap(v.answers) <= keptAnswers {
		clear(v.answers)
		v.answers = v.answers[:0]
		rooms.Put(v.unchecked)
	}
	v.unchecked = nil
}

// signatureOf adds an answer's signature, unless that is among the latest. A peer that is drawn
// twice in a step, as in a small network, has signed one root for both.
func (v *verifier) signatureOf(a *answer) int {
	message := a.transcript[:a.size]
	for i := max(0, len(v.signatures)-mostCompared); i < len(v.signatures); i++ {
		if c := &v.signatures[i]; c.Signature == a.signature && c.Key == a.Peer.Key && bytes.Equal(c.Message, message) {
			return i
		}
	}
	v.signatures = append(v.signatures, sign.Signed{Key: a.Peer.Key, Signature: a.signature, Message: message})
	return len(v.signatures) - 1
}

func (x *Exchange) settleAnswer(a *answer, valid bool) {
	i := x.requests.find(a.nonce, a.Host)
	r := &x.requests.open[i]
	if !valid {
		// The request stays open: the real peer may still answer it.
		r.answered = false
		x.Counters.BadSignatures++
		return
	}
	if a.Peer.Key == x.Signer.Key() {
		// A node never returns its own key. If it made the cookie too, it has called itself.
		a.Flags |= wire.NotServing
		if !r.Unchecked && !x.made(a.Cookie, a.Observed) {
			x.Counters.DuplicateKey++
		}
	} else if r.Unchecked {
		a.Peer.Key = sign.Key{}
	}
	a.Peer.Prefix, a.Peer.AS = x.Rules.Of(a.Host), x.Rules.ASOf(a.Host)
	if a.anchored {
		x.keepChain(r, &a.Peer)
	} else if a.signed {
		x.dropKey(r, a.Peer.Key)
	}
	x.settle(i, &a.Reply)
}
