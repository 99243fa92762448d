package apiconv

import (
	"bytes"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func someRound() peersample.Round {
	key, _ := peersample.NewServiceKey([]byte{0, 1, 0xff})
	expires := time.Unix(1_800_000_000, 123_456_789).UTC()
	return peersample.Round{Distinct: 2, Reach: 0.5, Partial: true, Peers: []peersample.Peer{
		{
			ID: peersample.ID{1, 31: 0xfe}, Addr: netip.MustParseAddrPort("[2001:db8::1]:7946"),
			Prefix: peersample.Prefix{Range: netip.MustParsePrefix("2001:db8::/32")},
			Age:    4100 * time.Millisecond, ExpiresAt: expires, ServicePort: 9651, ServiceKey: key,
		},
		{ID: peersample.ID{2}, Addr: netip.MustParseAddrPort("192.0.2.1:1"), Prefix: peersample.Prefix{AS: 64496}, ExpiresAt: expires},
	}}
}

func TestRoundSurvivesTheTrip(t *testing.T) {
	b := AppendRound(nil, someRound())
	if got, err := ParseRound(b); err != nil || !reflect.DeepEqual(got, someRound()) {
		t.Errorf("%x gave %+v, %v", b, got, err)
	}
	if allocs := testing.AllocsPerRun(10, func() { _, _ = ParseRound(b) }); allocs > 3 {
		t.Errorf("%v allocations for a round with one service key", allocs)
	}
}

func marshal(t testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAppendRequestMatchesProtobuf(t *testing.T) {
	for _, r := range []peersample.Request{{Count: 1}, {Count: 1000, AllowPartial: true, MinDistinct: 200}} {
		if got, want := AppendRequest(nil, r), marshal(t, EncodeRequest(r)); !bytes.Equal(got, want) {
			t.Errorf("%+v: got %x, want %x", r, got, want)
		}
	}
}

// FuzzParseRound checks that whatever protobuf can read is read alike in any
// spelling, such as with unknown, repeated or reordered fields.
func FuzzParseRound(f *testing.F) {
	b := AppendRound(nil, someRound())
	f.Add(b)
	f.Add(b[:len(b)-3])
	f.Add(bytes.Repeat(b, 3))
	f.Add(append(appendNumber(appendBytes(nil, 9, []byte("new")), 2, 7), b...))
	f.Add(appendBytes(nil, 1, appendNumber(appendPeer(appendBytes(nil, 2, []byte("old")), &someRound().Peers[0]), 12, 1)))
	f.Fuzz(func(t *testing.T, b []byte) {
		got, err := ParseRound(b)
		var m pb.SampleResponse
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(b, &m) != nil {
			return
		}
		want, wantErr := ParseRound(marshal(t, &m))
		if (err == nil) != (wantErr == nil) || !bytes.Equal(AppendRound(nil, got), AppendRound(nil, want)) {
			t.Fatalf("got %+v, %v\nwant %+v, %v", got, err, want, wantErr)
		}
	})
}

func TestCutRepliesAreRefused(t *testing.T) {
	b := marshal(t, &pb.StreamRoundsResponse{Number: 300, Result: &pb.StreamRoundsResponse_Round{Round: EncodeRound(someRound())}})
	if number, round, refusal, err := ParseEvent(b); number != 300 || refusal != nil || err != nil || !reflect.DeepEqual(round, someRound()) {
		t.Errorf("got %d, %+v, %v, %v", number, round, refusal, err)
	}
	if _, _, _, err := ParseEvent(b[:len(b)-1]); err == nil {
		t.Error("a cut event gave no error")
	}
	b = AppendRound(nil, someRound())
	if _, err := ParseRound(b[:len(b)-1]); err == nil {
		t.Error("a cut round gave no error")
	}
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
		if _, err := ParseRound(marshal(t, m)); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestAppendRoundMatchesProtobuf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		round := someRound()
		round.Distinct = rapid.IntRange(0, peersample.MaxCount).Draw(t, "distinct")
		round.Reach = rapid.SampledFrom([]float64{0, 0.98, 1.2}).Draw(t, "reach")
		round.Partial = rapid.Bool().Draw(t, "partial")
		p := &round.Peers[rapid.IntRange(0, 1).Draw(t, "peer")]
		p.Age = time.Duration(rapid.Int64Range(0, 30e9).Draw(t, "age"))
		p.ExpiresAt = time.Unix(rapid.Int64Range(-100, 4e9).Draw(t, "seconds"), rapid.Int64Range(0, 1e9).Draw(t, "nanos"))
		p.ServicePort = rapid.Uint16().Draw(t, "port")
		p.ServiceKey, _ = peersample.NewServiceKey(make([]byte, rapid.IntRange(0, peersample.MaxServiceKey).Draw(t, "key")))
		want, err := proto.Marshal(EncodeRound(round))
		if got := AppendRound(nil, round); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("got %x\nwant %x, %v", got, want, err)
		}
		var read pb.SampleResponse
		text := AppendRoundJSON(nil, round)
		if err := JSON("json").Unmarshal(text, &read); err != nil || !proto.Equal(&read, EncodeRound(round)) {
			t.Fatalf("%s gave %v, %v", text, &read, err)
		}
	})
	round, buffer := someRound(), make([]byte, 0, 1024)
	round.Peers = round.Peers[:1]
	if allocs := testing.AllocsPerRun(10, func() { AppendRound(buffer, round) }); allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func TestRoundsWithRepeatsMatchProtobuf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		round := someRound()
		round.Peers = slices.Repeat(round.Peers, 10)[:rapid.IntRange(1, 20).Draw(t, "count")]
		// Neither a wrong count of distinct peers nor a broken cycle may mislead.
		round.Distinct = rapid.IntRange(0, 4).Draw(t, "distinct")
		if odd := rapid.IntRange(0, 40).Draw(t, "odd"); odd < len(round.Peers) {
			round.Peers[odd].Age += time.Second
		}
		event := &Event{Number: rapid.Uint64().Draw(t, "number"), Round: round}
		want := &pb.StreamRoundsResponse{Number: event.Number, Result: &pb.StreamRoundsResponse_Round{Round: EncodeRound(round)}}
		checkCodecs(t, &round, want.GetRound())
		checkCodecs(t, event, want)
		if got, err := ParseRound(AppendRound(nil, round)); err != nil || !reflect.DeepEqual(got, round) {
			t.Fatalf("got %+v, %v\nwant %+v", got, err, round)
		}
		event.Refusal = &peersample.Refusal{Reason: peersample.ErrCutOff, Have: 3, Need: 9}
		want.Result = &pb.StreamRoundsResponse_Refusal{Refusal: EncodeRefusal(event.Refusal)}
		checkCodecs(t, event, want)
	})
}

func checkCodecs(t *rapid.T, value any, want proto.Message) {
	for _, codec := range []connect.Codec{Proto{}, JSON("json")} {
		b, err := codec.Marshal(value)
		got := want.ProtoReflect().New().Interface()
		if err = errors.Join(err, codec.Unmarshal(b, got)); err != nil || !proto.Equal(got, want) {
			t.Fatalf("%s: got %v, %v\nwant %v", codec.Name(), got, err, want)
		}
	}
}
