package wire

import (
	"bytes"
	"errors"
	"testing"
)

func pollExamples() []*PollPacket {
	longest := bytes.Repeat([]byte{7}, MaxPollData)
	return []*PollPacket{
		{Kind: Retry, Cookie: 5, Nonce: repeat(0xaa)},
		{Kind: ShareQuery, Cookie: 5, Nonce: Nonce{1}, Target: responder, Share: Share{9}},
		{Kind: ShareQuery, Target: wide, Data: longest},
		{Kind: TicketQuery, Cookie: 5, Nonce: Nonce{1}, Ticket: Ticket{2}},
		{Kind: TicketQuery, Data: longest},
		{Kind: KeptQuery, Cookie: 5, Nonce: Nonce{1}, Ticket: Ticket{2}},
		{Kind: KeptQuery, Data: longest},
		{Kind: SealedReply, Nonce: Nonce{1}, Salt: Salt{3}, Data: make([]byte, leastBox)},
		{Kind: SealedReply, Data: make([]byte, mostBox)},
		{Kind: TaggedReply, Nonce: Nonce{1}, Data: make([]byte, leastBox)},
		{Kind: TaggedReply, Data: make([]byte, leastBox+MaxPollData)},
	}
}

func TestAPollPacketOfAWrongSizeOrNetworkIsRefused(t *testing.T) {
	var p PollPacket
	for _, example := range pollExamples() {
		packet := network.AppendPoll(nil, example)
		if err := network.ParsePoll(packet, &p); err != nil || len(packet) > MaxPacket {
			t.Errorf("kind %d of %d bytes: %v", example.Kind, len(packet), err)
		}
		least, most := 0, MaxPollData
		switch example.Kind {
		case SealedReply:
			least, most = leastBox, mostBox
		case TaggedReply:
			least, most = leastBox, leastBox+MaxPollData
		}
		short := packet[:len(packet)-len(example.Data)+least-1]
		long := append(bytes.Clone(packet), make([]byte, most-len(example.Data)+1)...)
		for _, bad := range [][]byte{short, long} {
			if err := network.ParsePoll(bad, &p); !errors.Is(err, ErrMalformed) {
				t.Errorf("kind %d of %d bytes: %v", example.Kind, len(bad), err)
			}
		}
		if err := NewNetwork("other").ParsePoll(packet, &p); example.Kind < ShareQuery && !errors.Is(err, ErrOtherNetwork) {
			t.Errorf("kind %d in another network: %v", example.Kind, err)
		}
	}
}

// Or anyone could have a transcript of its choice sealed as an Answer's box.
func TestAnOfferIsNoQuery(t *testing.T) {
	packet := network.AppendPoll(nil, &PollPacket{Kind: ShareQuery, Target: responder, Share: Share{9}})
	packet[1] = byte(OfferQuery)
	if err := network.ParsePoll(packet, new(PollPacket)); !errors.Is(err, ErrMalformed) || OfferQuery.IsPoll() {
		t.Errorf("got %v", err)
	}
}

// Whatever parses must encode to the same bytes.
func FuzzParsePoll(f *testing.F) {
	for _, p := range pollExamples() {
		f.Add(network.AppendPoll(nil, p))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		var p PollPacket
		if network.ParsePoll(packet, &p) != nil {
			return
		}
		if p.Kind == Retry {
			packet = bytes.Clone(packet)
			packet[markAt+markSize] = 0 // it has no flags, and those that a kind lacks are ignored
		}
		if encoded := network.AppendPoll(nil, &p); !bytes.Equal(encoded, packet) || len(packet) > MaxPacket || !p.Kind.IsPoll() {
			t.Fatalf("%x came back as %x", packet, encoded)
		}
	})
}
