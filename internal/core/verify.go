package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/sign"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// Answers wait up to batchWait for company, since a batch is checked at
	// little over half the cost for each signature.
	batchWait = 750 * time.Millisecond
	batchSize = 16
)

// verifier holds answers until their signatures are checked. There is at most
// one for each open request.
type verifier struct {
	answers []answer
	claims  []sign.Claim
	// verifyBy is when the oldest answer is due.
	verifyBy Instant
	checker  sign.Checker
}

type answer struct {
	nonce      wire.Nonce
	peer       Peer
	seen       sighting
	declined   bool
	wanted     bool
	signature  sign.Signature
	size       int
	transcript [wire.MaxTranscript]byte
}

func (c *Core) queueAnswer(r *request, local prefix.Host, p *wire.Packet) {
	if len(c.answers) == 0 {
		c.verifyBy, c.answers = c.now+batchWait, slices.Grow(c.answers, batchSize*3/2)
	}
	r.answered = true
	c.answers = append(c.answers, answer{
		nonce:     r.nonce,
		peer:      Peer{Host: r.to, Prefix: c.cfg.Rules.Of(r.to), Challenged: r.sent, Key: p.Key, ServicePort: p.ServicePort},
		seen:      c.sighting(local, p),
		declined:  p.Flags&wire.NotServing != 0,
		wanted:    p.Flags&wire.Wanted != 0,
		signature: p.Signature,
	})
	a := &c.answers[len(c.answers)-1]
	a.peer.ServiceKeyLen = uint8(copy(a.peer.ServiceKey[:], p.ServiceKey))
	a.size = len(c.network.AppendTranscript(a.transcript[:0], p, r.to))
	c.holdSearch(r.job)
}

func (c *Core) verifyAnswers() {
	if len(c.answers) == 0 || c.now < c.verifyBy && len(c.answers) < batchSize && c.phase == serving {
		return
	}
	c.claims = slices.Grow(c.claims[:0], cap(c.answers))
	for i := range c.answers {
		a := &c.answers[i]
		c.claims = append(c.claims, sign.Claim{Key: a.peer.Key, Signature: a.signature, Message: a.transcript[:a.size]})
	}
	c.checker.Verify(c.cfg.Scheme, c.claims)
	for i := range c.answers {
		c.settleAnswer(&c.answers[i], c.claims[i].Valid)
	}
	if c.answers = c.answers[:0]; cap(c.answers) > 2*batchSize {
		c.answers, c.claims = nil, nil
	}
}

func (c *Core) settleAnswer(a *answer, valid bool) {
	i := c.findRequest(a.nonce, a.peer.Host)
	if !valid {
		// The request stays open: the real peer may still answer it.
		c.requests[i].answered = false
		c.counters.BadSignatures++
		return
	}
	r := c.closeRequest(i)
	switch {
	case a.peer.Key == c.cfg.Signer.Key():
		if !a.seen.ours || a.seen.address != r.to {
			c.counters.DuplicateKey++
		}
		c.challengeFailed(&r, false)
	case a.declined:
		c.challengeFailed(&r, false)
	default:
		c.verified(r.job, &a.peer, a.seen)
		c.greetDrawn(r.to, a.seen, a.wanted)
	}
}
