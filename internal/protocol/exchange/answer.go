package exchange

import (
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// answerer holds the challenges of one step, to answer them with one signature.
// Most challenges go to nodes that are alone in their prefix and get several a step.
type answerer struct {
	challengers []challenger
	// target is the address that they all challenged.
	target           prefix.Host
	path, transcript []byte
}

type challenger struct {
	from, local prefix.Host
	nonce       wire.Nonce
	flags       wire.Flags
}

// Answer signs a challenge, by the end of the step. The caller has checked that
// its target is the node's own address.
func (x *Exchange) Answer(from, local prefix.Host, p *wire.Packet, flags wire.Flags) {
	a := &x.answerer
	if p.Host != a.target || len(a.challengers) == wire.Leaves(x.ServiceKey) {
		x.answerChallenges()
	}
	a.target, a.challengers = p.Host, append(a.challengers, challenger{from, local, p.Nonce, flags})
}

// answerChallenges signs once for each set of flags, because flags are signed.
func (x *Exchange) answerChallenges() {
	for rest := x.answerer.challengers; len(rest) > 0; {
		alike := 0
		for i, caller := range rest {
			if caller.flags == rest[0].flags {
				rest[i], rest[alike] = rest[alike], caller
				alike++
			}
		}
		x.answerBatch(rest[:alike])
		rest = rest[alike:]
	}
	x.answerer.challengers = x.answerer.challengers[:0]
}

func (x *Exchange) answerBatch(batch []challenger) {
	var tree wire.Tree
	for i := range batch {
		tree.Add(batch[i].nonce)
	}
	tree.Seal()
	a := &x.answerer
	answer := wire.Packet{Kind: wire.Answer, Flags: batch[0].flags, Key: x.Signer.Key(), ServicePort: x.ServicePort, ServiceKey: x.ServiceKey}
	for i, caller := range batch {
		a.path = tree.AppendPath(a.path[:0], i)
		answer.Nonce, answer.Path, answer.Host, answer.Cookie = caller.nonce, a.path, caller.from, x.CookieFor(caller.from)
		if i == 0 {
			a.transcript = x.network.AppendTranscript(a.transcript[:0], &answer, a.target)
			answer.Signature = x.Signer.Sign(a.transcript)
			x.Counters.Signatures++
		}
		x.Send(caller.local, caller.from, &answer)
	}
}
