package sim

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/standin"
)

func TestLettersKeepEveryByte(t *testing.T) {
	var pad [wire.MaxPacket]byte // shared, so that one letter leaking into the next shows
	rapid.Check(t, func(t *rapid.T) {
		packet := rapid.SliceOfN(rapid.Byte(), 0, 2*unpadded).Draw(t, "content")
		packet = append(packet, make([]byte, rapid.IntRange(0, wire.MaxPacket).Draw(t, "padding"))...)
		e := envelope{
			arrival: time.Duration(rapid.Int64Min(0).Draw(t, "arrival")),
			from:    rapid.Make[prefix.Host]().Draw(t, "from"),
			node:    rapid.IntRange(0, hostileBit-1).Draw(t, "node"),
			port:    rapid.Uint16().Draw(t, "port"),
			hostile: rapid.Bool().Draw(t, "hostile"),
		}
		l, rest := letter(appendLetter(nil, &e, packet)).cut()
		got := envelope{arrival: l.arrival(), from: l.from(), node: l.node(), port: l.port(), hostile: l.hostile()}
		if got != e || len(rest) != 0 || !bytes.Equal(l.packet(&pad), packet) {
			t.Fatalf("got %+v with %x and %d bytes over", got, l.packet(&pad), len(rest))
		}
	})
}

func TestPaddingIsNotStored(t *testing.T) {
	for _, kind := range []wire.Kind{wire.Pull, wire.Challenge} {
		request := wire.Packet{Kind: kind, Host: prefix.V4(1, 0xffff)}
		l := appendLetter(nil, &envelope{}, wire.NewNetwork("n").AppendMarshal(nil, &request))
		if len(l) != letterHead+unpadded {
			t.Errorf("a letter of kind %d takes %d bytes", kind, len(l))
		}
	}
}

func TestStandInFailsAsARealSignatureWould(t *testing.T) {
	signer, other := standin.Scheme{}.Signer([32]byte{1}), standin.Scheme{}.Signer([32]byte{2})
	message := []byte("a message that is longer than a few words, and odd")
	signature := signer.Sign(message)
	claims := []sign.Signed{
		{Key: signer.Key(), Signature: signature, Message: message},
		{Key: other.Key(), Signature: signature, Message: message},
		{Key: signer.Key(), Signature: other.Sign(message), Message: message},
		{Key: signer.Key(), Message: message},
		{Key: signer.Key(), Signature: signature, Message: append(bytes.Clone(message), 0)},
	}
	for i := range message {
		altered := bytes.Clone(message)
		altered[i] ^= 0x80
		claims = append(claims, sign.Signed{Key: signer.Key(), Signature: signature, Message: altered})
	}
	standin.Scheme{}.Verify(claims)
	for i, c := range claims {
		if c.Valid != (i == 0) {
			t.Errorf("claim %d: valid is %v", i, c.Valid)
		}
	}
}
