package test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

func TestPollVectorsAndSizes(t *testing.T) {
	_, doc, _ := strings.Cut(protocolDoc(t), "\n## Polls\n")
	_, section, _ := strings.Cut(doc, "### Test vectors")
	shown := vectorsIn(t, section)

	const cookie = 0x0102030405060708
	nonce, signer := wire.Nonce(bytes.Repeat([]byte{0xaa}, 16)), sign.Ed25519{}.Signer([32]byte{})
	query := wire.PollPacket{Kind: wire.Query, Cookie: cookie, Nonce: nonce, Target: responder, Data: []byte("colour?")}
	retry := wire.PollPacket{Kind: wire.Retry, Cookie: cookie, Nonce: nonce}
	reply := wire.PollPacket{Kind: wire.Reply, Nonce: nonce, Data: []byte("blue")}
	declined := wire.PollPacket{Kind: wire.Reply, Flags: wire.Declined, Nonce: nonce}
	signed := example.AppendReplyTranscript(nil, &query, &reply)
	reply.Signature = signer.Sign(signed)
	declined.Signature = signer.Sign(example.AppendReplyTranscript(nil, &query, &declined))
	encode := func(p wire.PollPacket) []byte { return example.AppendPoll(nil, &p) }
	for name, want := range map[string][]byte{
		"Query": encode(query), "Retry": encode(retry), "Reply": encode(reply), "Declined": encode(declined), "Transcript": signed,
	} {
		if !bytes.Equal(shown[name], want) {
			t.Errorf("the document should show\n%s %x", name, want)
		}
	}

	for _, kind := range []wire.Kind{wire.Query, wire.Reply} {
		least := len(encode(wire.PollPacket{Kind: kind}))
		if sizes := english.Sprintf("| %d to %d |", least, least+wire.MaxPollData); !strings.Contains(doc, sizes) {
			t.Errorf("the document should say %q", sizes)
		}
	}
}
