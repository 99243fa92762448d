package apiconv

import (
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func someRound() peersample.Round {
	key, _ := peersample.NewServiceKey([]byte{0, 1, 0xff})
	expires := time.Unix(1_800_000_000, 123_456_789).UTC()
	return peersample.Round{Distinct: 2, TooSoon: 1, Reach: 0.5, Partial: true, Peers: []peersample.Peer{
		{
			ID: peersample.ID{1, 31: 0xfe}, Addr: netip.MustParseAddrPort("[2001:db8::1]:7946"),
			Prefix: peersample.Prefix{Range: netip.MustParsePrefix("2001:db8::/32")},
			Age:    4100 * time.Millisecond, ExpiresAt: expires, ServicePort: 9651, ServiceKey: key,
		},
		{ID: peersample.ID{2}, Addr: netip.MustParseAddrPort("192.0.2.1:1"), Prefix: peersample.Prefix{AS: 64496}, ExpiresAt: expires},
	}}
}

func TestEventsSurviveTheTrip(t *testing.T) {
	streamed := someRound()
	streamed.DueAt = time.Unix(1_799_999_990, 5).UTC()
	for i := range streamed.Peers {
		streamed.Peers[i].KeepUntil = streamed.DueAt.Add(time.Duration(i+1) * time.Second)
	}
	// Nothing of one round may show in the next.
	swapped := streamed
	swapped.Peers = []peersample.Peer{streamed.Peers[1], streamed.Peers[0]}
	var encoder Encoder
	for _, want := range []peersample.Event{
		{Number: 300, Round: streamed},
		{Number: 301, Round: swapped},
		{Number: 1, Round: peersample.Round{DueAt: streamed.DueAt}, Refusal: &peersample.Refusal{Reason: peersample.ErrCutOff, Have: 3, Need: 9}},
	} {
		if got, err := DecodeEvent(overTheWire(t, encoder.Event(want))); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
}

func TestRoundsWithRepeatsSurviveTheTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		round := someRound()
		round.Peers = slices.Repeat(round.Peers, 10)[:rapid.IntRange(1, 20).Draw(t, "count")]
		// Neither a wrong count of distinct peers nor a broken cycle may mislead.
		round.Distinct = rapid.IntRange(0, 4).Draw(t, "distinct")
		if odd := rapid.IntRange(0, 40).Draw(t, "odd"); odd < len(round.Peers) {
			p := &round.Peers[odd]
			p.Age += time.Second
			p.ServicePort = rapid.Uint16().Draw(t, "port")
			p.ServiceKey, _ = peersample.NewServiceKey(make([]byte, rapid.IntRange(0, peersample.MaxServiceKey).Draw(t, "key")))
		}
		if got, err := DecodeRound(overTheWire(t, EncodeRound(round))); err != nil || !reflect.DeepEqual(got, round) {
			t.Fatalf("got %+v, %v\nwant %+v", got, err, round)
		}
	})
}

func TestVotesSurviveTheTrip(t *testing.T) {
	peers := someRound().Peers
	want := peersample.PollResult{Query: []byte("which?"), Distinct: 2, TooSoon: 1, Reach: 0.5, Partial: true, Votes: []peersample.Vote{
		{Peer: peers[0], Reply: []byte("blue")}, {Peer: peers[1], Err: peersample.ErrDeclined}, {Peer: peers[0], Reply: []byte("blue")},
	}}
	if got, err := DecodePollResult(overTheWire(t, EncodePollResult(want))); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func overTheWire[M proto.Message](t rapid.TB, m M) M {
	got := m.ProtoReflect().New().Interface()
	// A byte that is already in the buffer must stay out of the message.
	b, err := Proto{}.MarshalAppend([]byte{0xff}, m)
	if err = errors.Join(err, proto.Unmarshal(b[1:], got)); err != nil {
		t.Fatal(err)
	}
	return got.(M)
}

func TestDamagedPeersAreRefused(t *testing.T) {
	for name, damage := range map[string]func(*pb.Peer){
		"id":                  func(p *pb.Peer) { p.Id = "01" },
		"address":             func(p *pb.Peer) { p.Address = "somewhere" },
		"prefix":              func(p *pb.Peer) { p.Prefix = "" },
		"service on other IP": func(p *pb.Peer) { p.ServiceAddress = new("192.0.2.9:9651") },
		"service key":         func(p *pb.Peer) { p.ServiceKey = new("xyz") },
	} {
		m := EncodeRound(someRound())
		damage(m.GetPeers()[0])
		if _, err := DecodeRound(m); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
