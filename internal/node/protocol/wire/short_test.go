package wire

import (
	"reflect"
	"testing"
)

func shortExamples() []*Packet {
	edition := Edition{Serial: 9, Digest: [16]byte{15: 1}}
	return []*Packet{
		{Kind: Challenge, Short: true, Cookie: 5, Nonce: Nonce{1}, Ticket: Ticket{2}, Terms: Terms{3, 4}, Edition: edition, Host: responder, Room: LeastChallenge},
		{Kind: Challenge, Short: true, Flags: Seat, Host: wide, Room: maxShort},
		{Kind: Answer, Short: true, Nonce: Nonce{1}, Tag: Tag{2}, Facts: Facts{3, 4}, Host: caller, ServiceKey: []byte{}, Room: ShortAnswerSize(caller, 0)},
		{Kind: Answer, Short: true, Host: wide, ServicePort: 9651, ServiceKey: make([]byte, MaxServiceKey), Room: maxShort},
	}
}

func TestAShortPacketIsReadWholeIntoAUsedOne(t *testing.T) {
	for _, want := range shortExamples() {
		got := Packet{Nonce: repeat(7)}
		if want.Kind == Answer {
			got.Path = make([]byte, nonceSize)
		} else {
			got.Share, got.Edition.Digest = Share{7}, repeat(7)
		}
		packet := network.AppendMarshal(nil, want)
		if err := network.Parse(packet, &got); err != nil || len(packet) != want.Room || !reflect.DeepEqual(&got, want) {
			t.Errorf("%+v has %d bytes, and came back as %+v: %v", want, len(packet), got, err)
		}
	}
}

func TestAShortHandshakeTakes114BytesAndNoCutPacketIsRead(t *testing.T) {
	total := 0
	for _, kind := range []Kind{Challenge, Answer} {
		packet := network.AppendMarshal(nil, &Packet{Kind: kind, Short: true, Host: caller})
		total += len(packet)
		for size := range packet {
			if network.Parse(packet[:size], new(Packet)) == nil {
				t.Errorf("kind %d is read from %d bytes", kind, size)
			}
		}
	}
	if total != 114 || LeastChallenge < PingSize || maxShort >= AnswerSize {
		t.Errorf("%d bytes, and short packets have up to %d", total, maxShort)
	}
}
