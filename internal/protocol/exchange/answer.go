package exchange

import (
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// maxBatches are open at once. Callers can bring about a dozen kinds of Answer at one address.
const maxBatches = 16

// answerer holds the challenges of a step, so that they share signatures.
type answerer struct {
	batches []batch
	tree    wire.Tree
}

// batch holds challenges whose Answers say the same.
type batch struct {
	statement
	// The first anchored of them each start a chain, which takes a second leaf.
	count, anchored int
	callers         [wire.MaxLeaves]caller
	nonces          [wire.MaxLeaves]wire.Nonce
	anchors         [wire.MaxLeaves / 2]wire.Nonce
}

type caller struct {
	host  prefix.Host
	facts wire.Facts
}

type statement struct {
	target, local prefix.Host
	flags         wire.Flags
}

// Answer has a challenge answered, by the end of the step. The caller has checked that its target is the node's own address.
func (x *Exchange) Answer(from, local prefix.Host, p *wire.Packet, flags wire.Flags) {
	x.Counters.Signatures++
	if x.keys.ring != nil {
		flags |= wire.Chains
	}
	s := statement{p.Host, local, flags}
	if x.answerUnsigned(from, &s, p) {
		return
	}
	b, leaves := x.batchOf(s), wire.Leaves(x.ServiceKey)
	at := b.count
	if anchor, ok := x.anchorFor(&s, p); ok {
		if b.count+b.anchored+2 > leaves {
			x.answerBatch(b)
		}
		at = b.anchored
		b.callers[b.count], b.nonces[b.count], b.anchors[at] = b.callers[at], b.nonces[at], anchor
		b.anchored++
	}
	b.callers[at], b.nonces[at] = caller{from, x.factsFor(p)}, p.Nonce
	if b.count++; b.count+b.anchored == leaves {
		x.answerBatch(b)
	}
}

func (x *Exchange) batchOf(s statement) *batch {
	a := &x.answerer
	for i := range a.batches {
		if a.batches[i].statement == s {
			return &a.batches[i]
		}
	}
	if len(a.batches) == maxBatches {
		x.answerAll()
	}
	a.batches = append(a.batches, batch{statement: s})
	return &a.batches[len(a.batches)-1]
}

func (x *Exchange) answerAll() {
	a := &x.answerer
	for i := range a.batches {
		x.answerBatch(&a.batches[i])
	}
	a.batches = a.batches[:0]
}

func (x *Exchange) answerBatch(b *batch) {
	tree, answer := &x.answerer.tree, x.newAnswer(&b.statement)
	tree.Build(b.nonces[:b.count], b.anchors[:b.anchored]...)
	for i, caller := range b.callers[:b.count] {
		if tree.Address(&answer, i); i == 0 {
			x.sign(&answer, b.target)
		}
		answer.Host, answer.Facts = caller.host, caller.facts
		x.Send(b.local, caller.host, &answer)
	}
	b.count, b.anchored = 0, 0
}

func (x *Exchange) newAnswer(s *statement) wire.Packet {
	return wire.Packet{Kind: wire.Answer, Flags: s.flags, Key: x.Signer.Key(), ServicePort: x.ServicePort, ServiceKey: x.ServiceKey}
}

func (x *Exchange) sign(answer *wire.Packet, target prefix.Host) {
	x.transcript = x.network.AppendTranscript(x.transcript[:0], answer, target)
	answer.Signature = x.Signer.Sign(x.transcript)
}
