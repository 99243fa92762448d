package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// These tests hold docs/protocol.md to the code.

var (
	example   = wire.NewNetwork("example")
	english   = message.NewPrinter(language.English)
	caller    = hostOf("192.0.2.1")
	responder = hostOf("198.51.100.2")
)

func hostOf(ip string) prefix.Host {
	return prefix.From(netip.AddrPortFrom(netip.MustParseAddr(ip), 7946))
}

func protocolDoc(t *testing.T) string {
	doc, err := os.ReadFile("../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	return strings.ReplaceAll(string(doc), "\r\n", "\n")
}

// vectorsIn reads a file's named lines of hex, and their "+ N zero bytes".
func vectorsIn(t *testing.T, name string) map[string][]byte {
	text, err := os.ReadFile("testdata/vectors/" + name)
	if err != nil {
		t.Fatal(err)
	}
	vectors := map[string][]byte{}
	block := strings.ReplaceAll(string(text), "\r\n", "\n")
	for _, m := range regexp.MustCompile(`(?m)^(\w+)((?: +[0-9a-f ]+\n)+)(?: +\+ (\d+) zero bytes?\n)?`).FindAllStringSubmatch(block, -1) {
		b, err := hex.DecodeString(strings.Join(strings.Fields(m[2]), ""))
		if err != nil {
			t.Fatalf("%s: %v", m[1], err)
		}
		zeros, _ := strconv.Atoi(m[3]) // absent means none
		vectors[m[1]] = append(b, make([]byte, zeros)...)
	}
	return vectors
}

func transcript(answer *wire.Packet) []byte { return example.AppendTranscript(nil, answer, responder) }

// examples makes each vector from what the document says of it.
func examples(t *testing.T) map[string][]byte {
	const cookie = 0x0102030405060708
	nonce, wide := nonceOf(0xaa), hostOf("2001:db8::3")
	signer := sign.Ed25519{}.Signer([32]byte{})
	plain := wire.Packet{Kind: wire.Answer, Flags: wire.NotServing, Cookie: cookie, Nonce: nonce, Host: caller, Key: signer.Key()}
	answer, cofactored, weak := plain, plain, plain
	plain.Signature, cofactored.Signature = signer.Sign(transcript(&plain)), withTorsion(t, &plain)
	// With the identity as both the key and R, zero is a signature of anything.
	weak.Key, weak.Signature = sign.Key{1}, sign.Signature{1}
	facts := plain
	facts.Facts = wire.Facts{Clock: 0x01020304, Size: 900}

	answer.Flags, answer.Nonce, answer.ServicePort, answer.ServiceKey = wire.Seals, nonceOf(0xbb), 9651, []byte{0xca, 0xfe}
	boxed, short := answer, answer
	secret, ticket := keep(t, &boxed)
	short.Short, short.Nonce = true, short.Nonce.Short()
	seal.NewResponder(example, [32]byte{}).Tag(&short, ticket, responder)
	anchored, askLink, linked := chain(signer, answer)
	var tree wire.Tree
	tree.Build([]wire.Nonce{answer.Nonce, nonceOf(0xcc), nonceOf(0xdd)})
	tree.Address(&answer, 0)
	answer.Signature = signer.Sign(transcript(&answer))

	vectors := map[string][]byte{"Transcript": transcript(&answer), "Kept": append(secret[:], ticket[:]...)}
	for name, p := range map[string]wire.Packet{
		"Ping":      {Kind: wire.Ping, Nonce: nonce},
		"Cookie":    {Kind: wire.Cookie, Cookie: cookie, Nonce: nonce, Host: caller},
		"Challenge": {Kind: wire.Challenge, Flags: wire.Seat, Nonce: answer.Nonce, Host: responder},
		"Offer":     {Kind: wire.Challenge, Nonce: answer.Nonce, Host: responder, Share: exampleShare.Public},
		"AskShort":  {Kind: wire.Challenge, Short: true, Nonce: answer.Nonce, Host: responder, Ticket: ticket},
		"BriefPull": {Kind: wire.Pull, Flags: wire.Announce, Cookie: cookie, Nonce: nonce, Brief: true},
		"Answer":    answer, "Boxed": boxed, "Short": short, "Plain": plain, "Facts": facts, "Cofactored": cofactored, "WeakKey": weak,
		"Anchored": anchored, "AskLink": askLink, "Link": linked,
		"Pull":  {Kind: wire.Pull, Flags: wire.Announce, Cookie: cookie, Nonce: nonce},
		"Peers": {Kind: wire.Peers, Cookie: cookie, Nonce: nonce, Tips: wire.AppendTips(nil, []prefix.Host{wide, caller})},
		"Push":  {Kind: wire.Push, Flags: wire.Introduce, Cookie: cookie, Host: wide},
	} {
		vectors[name] = example.AppendMarshal(nil, &p)
	}
	return vectors
}

// chain works out the challenger's links as the document says.
func chain(signer sign.Signer, answer wire.Packet) (anchored, ask, linked wire.Packet) {
	links := [3]seal.Link{2: seal.Link(nonceOf(0xdd))}
	links[2][0] = 2
	for n := 1; n >= 0; n-- {
		sum := sha256.Sum256(append(wire.AppendHost([]byte("peersample link 1\x00"), responder), links[n+1][:]...))
		links[n] = seal.Link(sum[:])
		links[n][0] = byte(n)
	}
	sealer := seal.NewResponder(example, [32]byte{})
	anchor, _ := sealer.Link(&answer, links[0], responder)
	link, _ := sealer.Link(&answer, links[1], responder)
	anchored, linked = answer, answer
	anchored.Anchored, anchored.Nonce, anchored.Path = true, wire.Nonce(links[0]), anchor[:]
	anchored.Signature = signer.Sign(transcript(&anchored))
	linked.Short, linked.Nonce, linked.Tag = true, answer.Nonce.Short(), wire.Tag(link)
	return anchored, wire.Packet{Kind: wire.Challenge, Flags: wire.Chained, Short: true, Nonce: answer.Nonce, Host: responder, Ticket: wire.Ticket(links[1])}, linked
}

func nonceOf(b byte) wire.Nonce { return wire.Nonce(bytes.Repeat([]byte{b}, 16)) }

var exampleShare = seal.NewShare([32]byte(bytes.Repeat([]byte{0xcc}, 32)))

// keep boxes an answer, and returns what its challenger keeps.
func keep(t *testing.T, answer *wire.Packet) (seal.Secret, wire.Ticket) {
	seal.NewResponder(example, [32]byte{}).Box(answer, exampleShare.Public, responder)
	secret, opens := seal.NewCaller(example).Unbox(answer, &exampleShare, responder)
	if !opens {
		t.Fatal("the box does not open")
	}
	return secret, seal.TicketOf(exampleShare.Public)
}

// withTorsion signs an answer again with the zero seed, after adding a point of order 8 to R.
func withTorsion(t *testing.T, answer *wire.Packet) (signature sign.Signature) {
	secret := sha512.Sum512(make([]byte, 32))
	secret[0], secret[31] = secret[0]&248, secret[31]&127|64
	a, errA := scalar.NewFromBytesModOrder(secret[:32])
	r := scalar.NewFromUint64(7)
	var point curve.EdwardsPoint
	point.Add(point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, r), curve.EIGHT_TORSION[1])
	copy(signature[:], curve.NewCompressedEdwardsY().SetEdwardsPoint(&point)[:])
	digest := sha512.Sum512(slices.Concat(signature[:32], answer.Key[:], transcript(answer)))
	k, errK := scalar.NewFromBytesModOrderWide(digest[:])
	if errA != nil || errK != nil {
		t.Fatal(errA, errK)
	}
	if err := k.Add(k.Mul(k, a), r).ToBytes(signature[32:]); err != nil {
		t.Fatal(err)
	}
	return signature
}

func TestProtocolVectors(t *testing.T) {
	shown := vectorsIn(t, "packets.txt")
	// The code packs only lists too long to show, so this one is read and not written.
	var p wire.Packet
	if err := example.Parse(shown["Packed"], &p); err != nil || !p.Tips.Packed() || !slices.Equal(p.Tips.AppendHosts(nil), []prefix.Host{caller, responder}) {
		t.Errorf("Packed is not a packed list of the caller and the responder (%v)", err)
	}
	delete(shown, "Packed")
	for name, want := range examples(t) {
		if !bytes.Equal(shown[name], want) {
			t.Errorf("packets.txt should show\n%s %x", name, want)
		}
		delete(shown, name)
	}
	for name := range shown {
		t.Errorf("nothing checks the vector %s", name)
	}
}

func TestProtocolVerification(t *testing.T) {
	shown := vectorsIn(t, "packets.txt")
	for name, want := range map[string]struct{ valid, cofactorless bool }{
		"Answer": {true, true}, "Plain": {true, true}, "Cofactored": {true, false}, "WeakKey": {false, true},
	} {
		var p wire.Packet
		if err := example.Parse(shown[name], &p); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for _, batch := range []int{1, 16} {
			claims := slices.Repeat([]sign.Signed{{Key: p.Key, Signature: p.Signature, Message: transcript(&p)}}, batch)
			if (sign.Ed25519{}).Verify(claims); claims[0].Valid != want.valid {
				t.Errorf("%s in a batch of %d: valid is %v", name, batch, claims[0].Valid)
			}
		}
		if got := ed25519.Verify(p.Key[:], transcript(&p), p.Signature[:]); got != want.cofactorless {
			t.Errorf("%s: the standard library says %v", name, got)
		}
	}
}

func TestProtocolReceipt(t *testing.T) {
	sum := sha256.Sum256(append([]byte("peersample receipt 1\x00abcdefgh"), make([]byte, 8)...))
	if got := wire.Receipt(binary.BigEndian.Uint64([]byte("abcdefgh"))); got != binary.BigEndian.Uint64(sum[:]) {
		t.Errorf("it is %x", got)
	}
}

// acceptedSizes cuts and pads packets to every length, and says which the parser takes.
func acceptedSizes(packets ...wire.Packet) string {
	var sizes []int
	for _, p := range packets {
		padded := append(example.AppendMarshal(nil, &p), make([]byte, wire.MaxPacket)...)
		for size := range len(padded) {
			if read := new(wire.Packet); example.Parse(padded[:size], read) == nil && read.Short == p.Short {
				sizes = append(sizes, size)
			}
		}
	}
	least, most := slices.Min(sizes), slices.Max(sizes)
	if least == most {
		return english.Sprint(least)
	}
	if len(sizes) == 2 {
		return english.Sprintf("%d or %d", least, most)
	}
	return english.Sprintf("%d to %d", least, most)
}

// Each statement is made from the code, and must be in the document. No size may be left over.
func TestProtocolSizes(t *testing.T) {
	var p wire.Packet
	size := func(p wire.Packet) int { return len(example.AppendMarshal(nil, &p)) }
	hosts := func(n int, h prefix.Host) []prefix.Host { return slices.Repeat([]prefix.Host{h}, n) }
	packed := func(n int) wire.Tips {
		tips, _ := wire.AppendList(nil, hosts(n, caller), wire.TipRoom, true)
		return tips
	}
	row := func(kind wire.Kind, name, body string, more ...wire.Packet) string {
		return fmt.Sprintf("| %d | %s | %s | %s |", kind, name, body, acceptedSizes(append(more, wire.Packet{Kind: kind})...))
	}
	var (
		host     = wire.TipSize(hostOf("2001:db8::3"))
		port     = binary.Size(caller.Port)
		nonce    = fmt.Sprintf("nonce (%d)", len(p.Nonce))
		header   = size(wire.Packet{Kind: wire.Push}) - host
		cookie   = binary.Size(p.Cookie)
		flags    = binary.Size(p.Flags)
		service  = fmt.Sprintf("service port (%d)", binary.Size(p.ServicePort))
		length   = size(wire.Packet{Kind: wire.Answer}) - size(wire.Packet{Kind: wire.Cookie}) - len(p.Key) - len(p.Signature) - port
		fullest  = packed(1000)
		plainest = wire.AppendTips(nil, hosts(1000, caller))
		// Eight more addresses take their tails, and one byte of bits.
		tail   = (len(packed(308)) - len(packed(300)) - 1) / 8
		digest = len(transcript(&p)) - len("peersample answer 1\x00") - len(p.Nonce) - host - flags - port
	)
	statements := []string{
		english.Sprintf("No packet is over %d bytes", wire.MaxPacket),
		fmt.Sprintf("an address (%d) and a port (%d). IPv4", host-port, port),
		fmt.Sprintf("these %d bytes", header),
		fmt.Sprintf("| version (1) | %d |\n| kind (%d) |", wire.Version, binary.Size(p.Kind)),
		fmt.Sprintf("| network (%d) |", header-1-binary.Size(p.Kind)-flags-cookie),
		fmt.Sprintf("| flags (%d) |", flags),
		fmt.Sprintf("| cookie (%d) |", cookie),
		fmt.Sprintf("*receipt*, which is the first %d bytes", cookie),
		row(wire.Ping, "Ping", fmt.Sprintf("%s, target host (%d)", nonce, host)),
		row(wire.Cookie, "Cookie", fmt.Sprintf("%s, observed host (%d)", nonce, host)),
		row(wire.Challenge, "Challenge", fmt.Sprintf("echo (%d), target host (%d), %s, [offer](#kept-keys), padding, [terms](#facts) (%d), [version](#signed-files) (%d)",
			len(p.Echo()), host, nonce, binary.Size(p.Terms), binary.Size(p.Edition))),
		fmt.Sprintf("| clock (%d) |", binary.Size(p.Facts.Clock)),
		fmt.Sprintf("| size (%d) |", binary.Size(p.Facts.Size)),
		row(wire.Answer, "Answer", fmt.Sprintf("%s, observed host (%d), key (%d), signature (%d), %s, length (%d), service key, path", nonce, host, len(p.Key), len(p.Signature), service, length)),
		row(wire.Pull, "Pull", nonce+", padding"),
		row(wire.Peers, "Peers", nonce+", a [list](#lists)", wire.Packet{Kind: wire.Peers, Tips: fullest}),
		row(wire.Push, "Push", fmt.Sprintf("subject host (%d)", host)),
		fmt.Sprintf("up to %d bytes that are opaque", wire.MaxServiceKey),
		fmt.Sprintf("A *brief* Pull has %d bytes", size(wire.Packet{Kind: wire.Pull, Brief: true})),
		fmt.Sprintf("the mark %d (%d) and a [share](#polls) (%d)", wire.OfferQuery, binary.Size(p.Kind), len(p.Share)),
		fmt.Sprintf("the secret (%d)", len(seal.Secret{})),
		fmt.Sprintf("its size (1), and then an IPv4 address and a port (%d), or else the whole (%d)", wire.TipSize(caller), host),
		fmt.Sprintf("| nonce (%d), ticket (%d), terms (%d), the version's first and last four bytes (8), target host, padding | %s |",
			wire.ShortNonce, len(p.Ticket), binary.Size(p.Terms), acceptedSizes(wire.Packet{Kind: wire.Challenge, Short: true, Host: caller})),
		fmt.Sprintf("| nonce (%d), tag (%d), %s, observed host, service key | %s |",
			wire.ShortNonce, len(p.Tag), service, acceptedSizes(wire.Packet{Kind: wire.Answer, Short: true, Host: caller}, wire.Packet{Kind: wire.Answer, Short: true})),
		fmt.Sprintf("its number (1), which is at most %d, and a hash (%d)", seal.Links, len(seal.Link{})-1),
		fmt.Sprintf("hashes of %d bytes", len(p.Nonce)),
		fmt.Sprintf("the first %d bytes of", len(p.Nonce)),
		fmt.Sprintf("a zero (1), digest (%d), root (%d), target host (%d), the Answer's flags (%d), %s, service key", digest, len(p.Nonce), host, flags, service),
		fmt.Sprintf("count (%d), that many times an IPv4 address (%d) and a port (%d), then hosts (%d)", len(wire.AppendTips(nil, nil)), wire.TipSize(caller)-port, port, host),
		fmt.Sprintf("the mark %d (1), port (%d), n (2), n times the tail of an IPv4 address (%d)", fullest[0], port, tail),
		fmt.Sprintf("up to %d plain addresses, or up to %d packed", len(plainest.AppendHosts(nil)), len(fullest.AppendHosts(nil))),
		fmt.Sprintf("first %d bits of an IPv4 address, or the first %d bits of an IPv6", prefix.DefaultBits4, prefix.DefaultBits6),
		fmt.Sprintf("hold a request for %d ms", core.Rest.Milliseconds()),
		fmt.Sprintf("*verified* for %v s", core.Validity.Seconds()),
	}
	for name, bit := range map[string]wire.Flags{
		"Seat": wire.Seat, "Long": wire.Long, "NotServing": wire.NotServing, "CatchingUp": wire.CatchingUp, "Announce": wire.Announce,
		"Wanted": wire.Wanted, "Check": wire.Check, "Introduce": wire.Introduce, "Crawl": wire.Crawl,
		"Sector": wire.Sector, "Chained": wire.Chained, "Seals": wire.Seals, "Standby": wire.Standby, "Warning": wire.Warning, "Braced": wire.Braced, "Knocks": wire.Knocks, "OnePort": wire.OnePort, "Met": wire.Met, "Overloaded": wire.Overloaded,
		"Unmet": wire.Unmet, "Attests": wire.Attests, "WantsFacts": wire.WantsFacts, "Growing": wire.Growing, "Small": wire.Small,
	} {
		statements = append(statements, fmt.Sprintf("| 0x%02x | %s |", byte(bit), name))
	}

	// The sections on polls and on signed files have tests of their own.
	var rest string
	for section := range strings.SplitSeq(protocolDoc(t), "\n## ") {
		if !strings.HasPrefix(section, "Polls\n") && !strings.HasPrefix(section, "Signed files\n") {
			rest += section
		}
	}
	for _, statement := range statements {
		if !strings.Contains(rest, statement) {
			t.Errorf("the document should say %q", statement)
		}
		rest = strings.ReplaceAll(rest, statement, "")
	}
	for _, left := range regexp.MustCompile(`.{0,30}(\(\d+\)|\d[ -]byte|\| 0x)`).FindAllString(rest, -1) {
		t.Errorf("nothing checks %q", left)
	}
}
