package wire

import "github.com/tessellate/peersample/internal/node/protocol/sign"

// A long Challenge may offer, after its nonce, to agree a key:
//
//	OfferQuery(1) share(32)
//
// An Answer that takes it up has a box in the signature's place: that of an empty vote, to a query
// whose data is the Answer's transcript. The box follows its salt, and then come zeros and boxMark.
const (
	// answerBox holds flags, the secret that is to be kept, and the cipher's tag.
	answerBox = leastBox + 16
	// No signature ends with boxMark, since its S would exceed the group's order.
	boxMark = 0xff
)

func appendOffer(b []byte, share Share) []byte {
	if share == (Share{}) {
		return b
	}
	return append(append(b, byte(OfferQuery)), share[:]...)
}

func readOffer(b []byte) Share {
	if Kind(b[0]) != OfferQuery {
		return Share{}
	}
	return Share(b[1:])
}

// SetBox puts a sealed reply in the place of an Answer's signature.
func (p *Packet) SetBox(reply *PollPacket) {
	p.Signature = sign.Signature{len(p.Signature) - 1: boxMark}
	copy(p.Signature[copy(p.Signature[:], reply.Salt[:]):], reply.Data)
}

// Box returns the sealed reply of an Answer, if it has one. That points into p.
func (p *Packet) Box() (reply PollPacket, ok bool) {
	reply = PollPacket{Kind: SealedReply, Salt: Salt(p.Signature[:]), Data: p.Signature[len(Salt{}):][:answerBox]}
	return reply, !p.Short && p.Signature[len(p.Signature)-1] == boxMark
}
