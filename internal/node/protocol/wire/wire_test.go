package wire

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

var (
	network   = NewNetwork("example")
	caller    = prefix.V4(0xc0000201, 7946) // 192.0.2.1
	responder = prefix.V4(0xc6336402, 7946) // 198.51.100.2
	wide      = prefix.Host{Hi: 0x20010db8 << 32, Lo: 3, Port: 7946}
)

func repeat(b byte) Nonce { return Nonce(bytes.Repeat([]byte{b}, nonceSize)) }

// examples has a packet of each form.
func examples() map[string]*Packet {
	const cookie = 0x0102030405060708
	nonce, other, signer := repeat(0xaa), repeat(0xbb), sign.Ed25519{}.Signer([32]byte{})
	answer := &Packet{
		Kind: Answer, Cookie: cookie, Nonce: nonce, Host: caller,
		Key: signer.Key(), ServicePort: 9651, ServiceKey: []byte{0xca, 0xfe}, Path: other[:],
	}
	answer.Signature = signer.Sign(network.AppendTranscript(nil, answer, responder))
	packed := AppendTips(appendPackedPart(nil, []prefix.Host{responder, caller}, 7946), nil)
	return map[string]*Packet{
		"Ping":      {Kind: Ping, Nonce: nonce},
		"Cookie":    {Kind: Cookie, Cookie: cookie, Nonce: nonce, Host: caller},
		"Challenge": {Kind: Challenge, Flags: Seat, Nonce: nonce, Host: responder},
		"Answer":    answer,
		"Pull":      {Kind: Pull, Flags: Announce, Cookie: cookie, Nonce: nonce},
		"Offer":     {Kind: Challenge, Nonce: other, Share: Share{9}},
		"AskFacts":  {Kind: Challenge, Flags: WantsFacts, Nonce: nonce, Host: responder, Terms: Terms{ShrunkAt: 7}},
		"Facts":     {Kind: Answer, Nonce: other, Host: caller, Facts: Facts{Clock: 1 << 31, Size: 900}},
		"BriefPull": {Kind: Pull, Flags: Announce, Cookie: cookie, Nonce: nonce, Brief: true},
		"Peers":     {Kind: Peers, Cookie: cookie, Nonce: nonce, Tips: AppendTips(nil, []prefix.Host{wide, caller})},
		"Packed":    {Kind: Peers, Cookie: cookie, Nonce: nonce, Tips: packed},
		"Push":      {Kind: Push, Flags: Introduce, Cookie: cookie, Host: wide},
	}
}

func TestEveryCutOrForeignPacketIsRefused(t *testing.T) {
	var p Packet
	for name, example := range examples() {
		packet := network.AppendMarshal(nil, example)
		if err := network.Parse(packet, &p); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for _, bad := range [][]byte{packet[:len(packet)-1], packet[:headerSize], append(slices.Clone(packet), 0)} {
			if err := network.Parse(bad, &p); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s of %d bytes: %v", name, len(bad), err)
			}
		}
		// An Answer's mark may hold facts. TestAnAnswerOfAnotherNetworkProvesNothing, in package exchange, covers it.
		if err := NewNetwork("other").Parse(packet, &p); example.Kind != Answer && !errors.Is(err, ErrOtherNetwork) {
			t.Errorf("%s in another network: %v", name, err)
		}
		if packet[0]++; !errors.Is(network.Parse(packet, &p), ErrVersion) {
			t.Errorf("%s of another version was read", name)
		}
	}
}

func TestACrawlMustPayForItsList(t *testing.T) {
	packet := network.AppendMarshal(nil, examples()["BriefPull"])
	packet[8] |= byte(Crawl)
	if err := network.Parse(packet, new(Packet)); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestAnAnswerWithoutItsLengthsMarkIsRefused(t *testing.T) {
	for length := range lengthMark {
		for size := AnswerSize; size <= ChallengeSize; size++ {
			packet := append(network.AppendMarshal(nil, &Packet{Kind: Answer})[:AnswerSize-1], byte(length))
			if err := network.Parse(append(packet, zeros[:size-AnswerSize]...), new(Packet)); !errors.Is(err, ErrMalformed) {
				t.Fatalf("a length of %d in %d bytes: %v", length, size, err)
			}
		}
	}
}

func TestTipsFillButNeverOverflowAPacket(t *testing.T) {
	for _, c := range []struct {
		hosts []prefix.Host
		fit   int
	}{{nil, 0}, {slices.Repeat([]prefix.Host{caller}, 300), 194}, {slices.Repeat([]prefix.Host{caller, wide}, 300), 97}} {
		var p Packet
		if err := network.Parse(network.AppendMarshal(nil, &Packet{Kind: Peers, Tips: AppendTips(nil, c.hosts)}), &p); err != nil {
			t.Fatal(err)
		}
		if got := len(p.Tips.AppendHosts(nil)); got != c.fit {
			t.Errorf("%d tips came through, want %d", got, c.fit)
		}
	}
}

func TestNoOtherNonceReachesAPathsRoot(t *testing.T) {
	for hashes := range MaxServiceKey/nonceSize + 1 {
		path := bytes.Repeat([]byte{37}, hashes*nonceSize)
		if climb(repeat(0), path) == climb(repeat(1), path) || climb(repeat(200), path) == climb(repeat(201), path) {
			t.Errorf("a path of %d hashes does not tell a nonce from a stranger", hashes)
		}
	}
}

// Whatever parses must encode to the same length, and to something that parses the same.
func FuzzParse(f *testing.F) {
	for _, p := range append(slices.Collect(maps.Values(examples())), shortExamples()...) {
		f.Add(network.AppendMarshal(nil, p))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		var p, again Packet
		if network.Parse(packet, &p) != nil {
			return
		}
		if p.Kind == Peers && len(p.Tips.AppendHosts(nil)) > MaxPacked || len(network.AppendTranscript(nil, &p, caller)) > MaxTranscript {
			t.Fatal("a part is larger than its bound")
		}
		if _, boxed := p.Box(); boxed && (p.Kind != Answer || p.Short) {
			t.Fatal("a box outside a long Answer")
		}
		encoded := network.AppendMarshal(nil, &p)
		if err := network.Parse(encoded, &again); err != nil || len(encoded) != len(packet) || !bytes.Equal(network.AppendMarshal(nil, &again), encoded) {
			t.Fatalf("%x came back as %x: %v", packet, encoded, err)
		}
	})
}
