package check

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/check/measure"
)

func TestEdgeMatchesAnswersToChallenges(t *testing.T) {
	network, signer := wire.NewNetwork("lab"), sign.Ed25519{}.Signer([32]byte{1})
	peer, other := prefix.V4(20<<24, 1), prefix.V4(21<<24, 1)
	challenge := network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Nonce: wire.Nonce{1}, Host: peer})
	answer := func(nonce byte, signedFor prefix.Host) []byte {
		p := &wire.Packet{Kind: wire.Answer, Nonce: wire.Nonce{nonce}, Key: signer.Key()}
		p.Signature = signer.Sign(network.AppendTranscript(nil, p, signedFor))
		return network.AppendMarshal(nil, p)
	}
	e := NewEdge("lab", false)
	e.Scheme = sign.Ed25519{}
	e.Out(1*sec, peer, challenge)
	e.Out(2*sec, peer, challenge)
	for name, c := range map[string]struct {
		from   prefix.Host
		packet []byte
	}{
		"another address": {other, answer(1, other)},
		"another nonce":   {peer, answer(2, peer)},
		"relayed":         {peer, answer(1, other)},
		"cut short":       {peer, answer(1, peer)[:60]},
	} {
		if _, ok := e.In(3*sec, c.from, c.packet, true); ok {
			t.Errorf("%s: taken for a handshake", name)
		}
	}
	if h, ok := e.In(3*sec, peer, answer(1, peer), true); !ok || h != (Handshake{peer, signer.Key(), 1 * sec}) {
		t.Errorf("got %+v, %v", h, ok)
	}
}

func TestShortAnswerIsOfTheKeyThatFirstAnsweredTheLastOffer(t *testing.T) {
	network, e, peer := wire.NewNetwork("lab"), NewEdge("lab", false), prefix.V4(20<<24, 1)
	shake := func(answer wire.Packet) sign.Key {
		answer.Kind = wire.Answer
		if !answer.Short {
			answer.SetBox(&wire.PollPacket{Data: answer.Nonce[:]})
		}
		e.Out(sec, peer, network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Nonce: answer.Nonce, Host: peer}))
		h, _ := e.In(sec, peer, network.AppendMarshal(nil, &answer), false)
		return h.Key
	}
	for offer := byte(1); offer <= 2; offer++ {
		shake(wire.Packet{Nonce: wire.Nonce{offer}, Key: sign.Key{offer}})
		shake(wire.Packet{Nonce: wire.Nonce{offer}, Key: sign.Key{9}})
		if got := shake(wire.Packet{Nonce: wire.Nonce{offer + 10}, Short: true}); got != (sign.Key{offer}) {
			t.Errorf("after offer %d a short answer is put down to %x", offer, got)
		}
	}
}

func TestAnswerThatIsTooLateProvesNothingButNamesTheKey(t *testing.T) {
	network, e, peer := wire.NewNetwork("lab"), NewEdge("lab", false), prefix.V4(20<<24, 1)
	ask := func(at time.Duration, nonce byte) {
		e.Out(at, peer, network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Nonce: wire.Nonce{nonce}, Host: peer}))
	}
	ask(sec, 1)
	ask(40*sec, 2)
	late := wire.Packet{Kind: wire.Answer, Nonce: wire.Nonce{1}, Key: sign.Key{7}}
	late.SetBox(&wire.PollPacket{Data: late.Nonce[:]})
	if _, ok := e.In(40*sec, peer, network.AppendMarshal(nil, &late), false); ok {
		t.Error("an answer after 39 s is a handshake")
	}
	short := wire.Packet{Kind: wire.Answer, Nonce: wire.Nonce{2}, Short: true}
	if h, _ := e.In(40*sec, peer, network.AppendMarshal(nil, &short), false); h != (Handshake{peer, late.Key, 40 * sec}) {
		t.Errorf("the short answer is taken for %+v", h)
	}
}

// Other requests make the table drop what it may. A second answer must count, and
// must never make the handshake younger than its first challenge.
func TestLateAnswerIsAsOldAsItsFirstChallenge(t *testing.T) {
	network, e, peer := wire.NewNetwork("lab"), NewEdge("lab", false), prefix.V4(20<<24, 1)
	challenge := network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Nonce: wire.Nonce{1}, Host: peer})
	answer := network.AppendMarshal(nil, &wire.Packet{Kind: wire.Answer, Nonce: wire.Nonce{1}})
	for _, at := range []time.Duration{1 * sec, 10 * sec, 29 * sec} {
		for i := range uint32(at / time.Millisecond) {
			e.Out(at, prefix.V4(i, uint16(at/sec)), challenge)
		}
		e.Out(at, peer, challenge)
		if h, ok := e.In(at, peer, answer, false); !ok || h.Sent != 1*sec {
			t.Errorf("at %v: got %+v, %v", at, h, ok)
		}
	}
}

// A full-size run sends 10 billion challenges, so it meets such a pair.
func TestChallengesWhoseHashesShare47BitsKeepTheirOwnAges(t *testing.T) {
	network, e, peer := wire.NewNetwork("lab"), NewEdge("lab", false), prefix.V4(20<<24, 1)
	for i, number := range []uint64{0x4bddb7a26d327bc1, 0xbf878f948fbb3b32} {
		at, nonce := time.Duration(i)*20*sec, wire.Nonce{}
		binary.LittleEndian.PutUint64(nonce[:], number)
		e.Out(at, peer, network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Nonce: nonce, Host: peer}))
		if h, ok := e.In(at, peer, network.AppendMarshal(nil, &wire.Packet{Kind: wire.Answer, Nonce: nonce}), false); !ok || h.Sent != at {
			t.Errorf("at %v: got %+v, %v", at, h, ok)
		}
	}
}

func TestEdgeCountsTrafficInBoundedMemory(t *testing.T) {
	network, e := wire.NewNetwork("lab"), NewEdge("lab", true)
	push := network.AppendMarshal(nil, &wire.Packet{Kind: wire.Push})
	const packets = 60000 // 100 a second, none answered
	for i := range packets {
		to, at := prefix.V4(uint32(i), 1), time.Duration(i)*10*time.Millisecond
		e.Out(at, to, network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Host: to}))
		e.In(at, to, push, i%10 != 0)
	}
	got := e.Take()
	if got.BytesOut != packets*uint64(wire.ChallengeSize) || got.HostileGossip != 9*got.HonestGossip || e.Take() != (measure.Traffic{}) {
		t.Errorf("%+v", got)
	}
	if flows := got.FlowSum / got.FlowWindows; flows < 2900 || flows > 3100 || len(e.pending.entries) > 7000 {
		t.Errorf("%d flows, %d entries", flows, len(e.pending.entries))
	}
}

func TestReplyToAForgedPullIsNotHonestGossip(t *testing.T) {
	network, e, peer := wire.NewNetwork("lab"), NewEdge("lab", false), prefix.V4(20<<24, 1)
	e.Out(0, peer, network.AppendMarshal(nil, &wire.Packet{Kind: wire.Pull, Nonce: wire.Nonce{1}}))
	for nonce := range byte(3) {
		e.In(sec, peer, network.AppendMarshal(nil, &wire.Packet{Kind: wire.Peers, Nonce: wire.Nonce{nonce}, Tips: wire.AppendTips(nil, nil)}), false)
	}
	if got := e.Take(); got.HonestGossip != 1 || got.HostileGossip != 0 || e.HonestGossip() != 1 {
		t.Errorf("%+v", got)
	}
}

func TestInHostileCountsAsInDoes(t *testing.T) {
	network, quick, plain := wire.NewNetwork("lab"), NewEdge("lab", false), NewEdge("lab", false)
	for kind := range wire.Push + 2 {
		whole := network.AppendMarshal(nil, &wire.Packet{Kind: kind})
		for _, packet := range [][]byte{whole, whole[:3]} {
			if !quick.InHostile(packet) {
				quick.In(sec, prefix.Host{}, packet, true)
			} else if wire.KindOf(packet) == wire.Answer {
				t.Error("an answer was not left to In")
			}
			plain.In(sec, prefix.Host{}, packet, true)
			if got, want := quick.Take(), plain.Take(); got != want {
				t.Errorf("kind %d, %d bytes: counted %+v, want %+v", kind, len(packet), got, want)
			}
		}
	}
}
