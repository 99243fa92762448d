package test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestPollVectorsAndSizes(t *testing.T) {
	_, doc, _ := strings.Cut(protocolDoc(t), "\n## Polls\n")
	shown := vectorsIn(t, "polls.txt")

	const cookie = 0x0102030405060708
	nonce, signer, query, reply := nonceOf(0xaa).Short(), sign.Ed25519{}.Signer([32]byte{}), []byte("colour?"), []byte("blue")
	encode := func(p wire.PollPacket) []byte { return example.AppendPoll(nil, &p) }

	share, opener, sealer := exampleShare, seal.NewCaller(example), seal.NewResponder(example, [32]byte{})
	agreed, _ := opener.Agree(&share, signer.Key(), responder)
	first := wire.PollPacket{Kind: wire.ShareQuery, Cookie: cookie, Nonce: nonce, Target: responder, Share: share.Public, Ticket: agreed.Ticket, Data: query}
	later, kept := first, first
	later.Kind, kept.Kind, kept.Ticket = wire.TicketQuery, wire.KeptQuery, seal.TicketOf(share.Public)
	sealed := func(query wire.PollPacket, flags wire.Flags, text []byte) []byte {
		reply, _ := sealer.Seal(&query, flags, text)
		return encode(reply)
	}
	box, _ := sealer.Seal(&first, 0, nil)
	opened, _ := opener.Open(agreed, &first, &box)

	for name, want := range map[string][]byte{
		"Retry": encode(wire.PollPacket{Kind: wire.Retry, Cookie: cookie, Nonce: nonce}), "KeptQuery": encode(kept), "KeptReply": sealed(kept, 0, reply),
		"ShareQuery": encode(first), "TicketQuery": encode(later), "Agreed": append(agreed.Key[:], agreed.Ticket[:]...), "TicketKey": opened.Next.Key[:],
		"FirstReply": sealed(first, 0, reply), "LaterReply": sealed(later, 0, reply), "NoReply": sealed(later, wire.Declined, nil),
	} {
		if !bytes.Equal(shown[name], want) {
			t.Errorf("polls.txt should show\n%s %x", name, want)
		}
	}

	longest := make([]byte, wire.MaxPollData)
	sizes := [][2]int{{len(sealed(later, 0, nil)), len(sealed(first, 0, longest))}, {len(sealed(kept, 0, nil)), len(sealed(kept, 0, longest))}}
	for _, kind := range []wire.Kind{wire.ShareQuery, wire.TicketQuery, wire.KeptQuery} {
		sizes = append(sizes, [2]int{len(encode(wire.PollPacket{Kind: kind})), len(encode(wire.PollPacket{Kind: kind, Data: longest}))})
	}
	for _, size := range sizes {
		if cell := english.Sprintf("| %d to %d |", size[0], size[1]); !strings.Contains(doc, cell) {
			t.Errorf("the document should say %q", cell)
		}
	}
}
