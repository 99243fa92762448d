package exchange

import (
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// maxBatches are open at once. Callers can bring about two dozen kinds of Answer at one address.
const maxBatches = 32

// answerer holds the challenges of a step, so that they share signatures.
type answerer struct {
	batches []batch
	tree    wire.Tree
}

// batch holds challenges whose Answers say the same.
type batch struct {
	statement
	count   int
	callers [wire.MaxLeaves]prefix.Host
	leaves  [wire.MaxLeaves]wire.Nonce
	facts   [wire.MaxLeaves]wire.Facts
	anchors [wire.MaxLeaves]wire.Nonce
}

type statement struct {
	target, local prefix.Host
	flags         wire.Flags
	// anchored says that each starts a chain.
	anchored bool
}

// Answer has a challenge answered, by the end of the step. The caller has checked that its target is the node's own address.
func (x *Exchange) Answer(from, local prefix.Host, p *wire.Packet, flags wire.Flags) {
	x.Counters.Signatures++
	s := statement{target: p.Host, local: local, flags: flags}
	if x.answerUnsigned(from, &s, p) {
		return
	}
	room := wire.Leaves(x.ServiceKey)
	anchor, anchored := x.anchorFor(&s, p)
	if anchored {
		s.anchored, room = true, room/2
	}
	b := x.batchOf(s)
	b.callers[b.count], b.leaves[b.count], b.facts[b.count], b.anchors[b.count] = from, p.Nonce, x.factsFor(p), anchor
	if b.count++; b.count == room {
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
		x.AnswerAll()
	}
	a.batches = append(a.batches, batch{statement: s})
	return &a.batches[len(a.batches)-1]
}

// AnswerAll signs and sends the Answers that wait for the end of the step.
func (x *Exchange) AnswerAll() {
	a := &x.answerer
	for i := range a.batches {
		x.answerBatch(&a.batches[i])
	}
	a.batches = a.batches[:0]
}

func (x *Exchange) answerBatch(b *batch) {
	tree, answer := &x.answerer.tree, x.newAnswer(&b.statement)
	if b.anchored {
		tree.Build(b.leaves[:b.count], b.anchors[:b.count]...)
	} else {
		tree.Build(b.leaves[:b.count])
	}
	for i, caller := range b.callers[:b.count] {
		if tree.Address(&answer, i); i == 0 {
			x.sign(&answer, b.target)
		}
		answer.Host, answer.Facts = caller, b.facts[i]
		x.Send(b.local, caller, &answer)
	}
	b.count = 0
}

func (x *Exchange) newAnswer(s *statement) wire.Packet {
	return wire.Packet{Kind: wire.Answer, Flags: s.flags, Key: x.Signer.Key(), ServicePort: x.ServicePort, ServiceKey: x.ServiceKey}
}

func (x *Exchange) sign(answer *wire.Packet, target prefix.Host) {
	x.transcript = x.network.AppendTranscript(x.transcript[:0], answer, target)
	answer.Signature = x.Signer.Sign(x.transcript)
}
