package exchange

import (
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Answer signs a challenge. The caller has checked that its target is the node's own address.
//
// Each challenge gets a signature of its own. One that several shared would show each
// challenger something of another's exchange.
func (x *Exchange) Answer(from, local prefix.Host, p *wire.Packet, flags wire.Flags) {
	answer := wire.Packet{Kind: wire.Answer, Flags: flags, Nonce: p.Nonce, Host: from, Key: x.Signer.Key(), ServicePort: x.ServicePort, ServiceKey: x.ServiceKey}
	answer.ReturnToken(p)
	x.transcript = x.network.AppendTranscript(x.transcript[:0], &answer, p.Host)
	answer.Signature = x.Signer.Sign(x.transcript)
	x.Counters.Signatures++
	x.Send(local, from, &answer)
}
