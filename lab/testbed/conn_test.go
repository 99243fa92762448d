package testbed

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func planOf(text string, hosts int) *plan.Plan {
	return must(plan.New(must(scenario.Parse([]byte(text))), hosts))
}

var testHeader = header{mark: 7}

// rig is two nodes' connections and the attackers' socket, on a clock that the
// test moves. A datagram sent over loopback has arrived when the call returns.
type rig struct {
	now       time.Duration
	a, b      *conn
	attackers *carrier
}

func newRig(t *testing.T, nat network.NATKind, windows ...network.Window) *rig {
	p, hosts := planOf("nodes = 20\nchurn = 0\nlinks = {loss = 0, poor = 0}", 1), Loopback(1)
	pl := must(placeNodes(p, hosts))
	file, sizes, err := writeRoutes(p, hosts, pl.places)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	open := func(port int) *carrier {
		c := must(listen(offset(hosts[0], port), testHeader, maxDatagram))
		t.Cleanup(func() { _ = c.socket.Close() })
		return c
	}
	r := &rig{attackers: open(pl.ports[0])}
	connect := func(node int, nat network.NATKind, faults uint32) *conn {
		at := station{uint32(node), p.Nodes[node].Addr, p.Nodes[node].Link, nil}
		at.Link.Faults = faults
		spec := &nodeSpec{
			Attackers: r.attackers.socket.LocalAddr(), Model: network.Model{Windows: windows},
			Stations: []station{at}, NAT: nat, NATTimeout: time.Minute,
		}
		return newConn(spec, func() time.Duration { return r.now }, open(node), must(openRoutes(file, sizes)), new(tap))
	}
	r.a, r.b = connect(0, network.Open, 1), connect(1, nat, 0)
	return r
}

func (c *conn) write(to prefix.Host, packet []byte) {
	must(c.WriteBatch([]peersample.Packet{{Remote: to.AddrPort(), Data: packet}}))
}

func (c *conn) readAll() (all []peersample.Packet) {
	for {
		var batch [8]peersample.Packet
		n := must(c.ReadBatch(batch[:]))
		for _, p := range batch[:n] {
			p.Data = slices.Clone(p.Data)
			all = append(all, p)
		}
		if n < len(batch) {
			return all
		}
	}
}

// carries reports whether a packet from one node reaches the other within a second.
func (r *rig) carries(from, to *conn) bool {
	from.write(to.station.Addr, []byte("hello"))
	r.now += time.Second
	return len(to.readAll()) == 1
}

func TestPacketIsHeldForTheLinksDelay(t *testing.T) {
	r := newRig(t, network.Open)
	r.a.write(r.b.station.Addr, []byte("hello"))
	r.now = r.a.station.Link.Delay() + r.b.station.Link.Delay() - 1
	if early := r.b.readAll(); len(early) > 0 {
		t.Fatal("it arrived early")
	}
	r.now++
	if got := r.b.readAll(); len(got) != 1 || got[0].Remote != r.a.station.Addr.AddrPort() || string(got[0].Data) != "hello" {
		t.Fatalf("got %v", got)
	}
}

func TestSplitStopsPacketsWhileItLasts(t *testing.T) {
	r := newRig(t, network.Open, network.Window{Effect: network.Split, From: time.Second, To: 2 * time.Second, Bit: 1})
	if got := []bool{r.carries(r.a, r.b), r.carries(r.a, r.b), r.carries(r.a, r.b)}; !slices.Equal(got, []bool{true, false, true}) {
		t.Errorf("before, during and after the split: %v", got)
	}
}

func TestRouterAdmitsOnlyThoseCalled(t *testing.T) {
	r := newRig(t, network.Cone)
	if got := []bool{r.carries(r.a, r.b), r.carries(r.b, r.a), r.carries(r.a, r.b)}; !slices.Equal(got, []bool{false, true, true}) {
		t.Errorf("a stranger's call, a call out, and the reply: %v", got)
	}
}

func TestEmulatedAddressNeverReachesTheKernel(t *testing.T) {
	r := newRig(t, network.Open)
	// The emulated destination is also a real socket of this test's.
	bystander := must(listen(netip.MustParseAddrPort("127.0.0.1:0"), testHeader, maxDatagram))
	defer bystander.socket.Close()
	to := prefix.From(bystander.socket.LocalAddr())
	r.a.write(to, []byte("hello"))
	r.a.spec.PlainFlood = true
	r.a.write(to, []byte("hello"))
	if n := must(bystander.socket.ReadBatch(bystander.in[:])); n > 0 {
		t.Error("the packet went to the real address")
	}
	var got []prefix.Host
	note := func(l letter) { got = append(got, l.to()) }
	r.a.tap.toAttackers.drain(note)
	must(r.attackers.receive(note))
	if !slices.Equal(got, []prefix.Host{to, to}) {
		t.Errorf("the attackers got letters for %v", got)
	}
}

// A short answer that is held back can come after the box of the fake's next key.
func TestAFakesShortAnswerIsPutDownToTheKeyThatMadeIt(t *testing.T) {
	r, n, fake := newRig(t, network.Open), newNotary(), prefix.V4(20<<24, 1)
	answers := []wire.Packet{{Key: sign.Key{1}}, {Key: sign.Key{2}}, {Key: sign.Key{1}, Short: true}, {Key: sign.Key{3}, Short: true}}
	for i, answer := range answers {
		if answer.Kind, answer.Nonce = wire.Answer, (wire.Nonce{byte(i)}); !answer.Short {
			answer.SetBox(&wire.PollPacket{Data: answer.Nonce[:]})
		}
		r.a.write(fake, n.codec.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Nonce: answer.Nonce}))
		n.Saw(&answer, fake)
		e, packet := envelope{from: fake, to: r.a.station.Addr}, n.codec.AppendMarshal(nil, &answer)
		r.a.tap.fromAttackers.put(new(packer).pack(&e, n.stamp(&e, packet)))
		if got := r.a.readAll(); len(got) != 1 || !bytes.Equal(got[0].Data, packet) {
			t.Fatalf("for answer %d the node got %v", i, got)
		}
		var seen sign.Key
		if r.a.tap.handshakes.drain(func(h *handshake) { seen = h.Key }); seen != answer.Key {
			t.Errorf("answer %d is put down to key %d", i, seen[0])
		}
	}
}

func TestHandshakeIsReportedBeforeTheNodeSeesIt(t *testing.T) {
	r, codec := newRig(t, network.Open), wire.NewNetwork(networkName)
	exchange := func(nonce byte) (delivered int) {
		r.a.write(r.b.station.Addr, codec.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Nonce: wire.Nonce{nonce}}))
		r.b.write(r.a.station.Addr, codec.AppendMarshal(nil, &wire.Packet{Kind: wire.Answer, Nonce: wire.Nonce{nonce}}))
		r.now += time.Second
		return len(r.a.readAll())
	}
	r.now = time.Second
	exchange(1)
	var seen []handshake
	r.a.tap.handshakes.drain(func(h *handshake) { seen = append(seen, *h) })
	if len(seen) != 1 || seen[0].Peer != r.b.station.Addr || seen[0].Sent != time.Second || seen[0].at != 2*time.Second {
		t.Fatalf("the tap saw %+v", seen)
	}
	for r.a.tap.handshakes.put(handshake{}) {
	}
	if exchange(2) != 0 {
		t.Error("an answer that the full tap could not report was delivered")
	}
}

func TestFloodArrivesWholeWhetherPackedOrNot(t *testing.T) {
	r, codec := newRig(t, network.Open), wire.NewNetwork(networkName)
	h := must(newHose(r.a.carrier.socket.LocalAddr().Addr(), testHeader.mark))
	defer h.close()
	h.aim(r.a.carrier.socket.LocalAddr())
	pack := func(e *envelope, packet []byte) { r.a.tap.fromAttackers.put(new(packer).pack(e, packet)) }
	for name, send := range map[string]func(*envelope, []byte){"plain": h.send, "packed": pack} {
		var want, got [][]byte
		for i := range 120 {
			packet := codec.AppendMarshal(nil, &wire.Packet{Kind: wire.Kind(1 + i%7), Nonce: wire.Nonce{byte(i)}, Tips: bytes.Repeat([]byte{1}, i)})
			want = append(want, packet)
			send(&envelope{hostile: true, from: prefix.V4(1, 1), to: r.a.station.Addr}, packet)
		}
		if h.flush(); h.err != nil {
			t.Fatal(h.err)
		}
		for _, p := range r.a.readAll() {
			got = append(got, p.Data)
		}
		slices.SortFunc(want, bytes.Compare)
		if slices.SortFunc(got, bytes.Compare); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: %d packets arrived of %d, or some changed", name, len(got), len(want))
		}
	}
}

func TestDatagramOfAnotherRunIsDropped(t *testing.T) {
	r := newRig(t, network.Open)
	if r.a.carrier.mark++; r.carries(r.a, r.b) {
		t.Error("it was delivered")
	}
}

func FuzzLetters(f *testing.F) {
	f.Add(appendLetter(appendLetter(nil, &envelope{hostile: true}, zeros[:], 5), &envelope{due: 1, from: prefix.V4(1, 2), to: prefix.V4(3, 4)}, []byte("abc"), 3))
	f.Fuzz(func(t *testing.T, b []byte) {
		eachLetter(b, func(l letter) {
			e, packet := l.open(new([maxPacket]byte))
			again, _ := cutLetter(appendLetter(nil, &e, packet, unpadded(packet)))
			if e2, packet2 := again.open(new([maxPacket]byte)); e2 != e || !bytes.Equal(packet, packet2) {
				t.Errorf("%x changed on its way", []byte(l))
			}
		})
	})
}

func TestOverflowOfASocketIsSeen(t *testing.T) {
	r := newRig(t, network.Open)
	r.a.spec.PlainFlood = true
	socket := r.attackers.socket.LocalAddr()
	if lost := socketDrops(socket); lost > 0 {
		t.Fatalf("a new socket lost %d", lost)
	}
	before := machineDrops()
	for range 10_000 { // more than the largest buffer holds
		r.a.write(prefix.V4(1, 1), bytes.Repeat([]byte{1}, maxPacket))
	}
	if socketDrops(socket) == 0 || machineDrops() == before {
		t.Error("no loss is reported")
	}
}

func TestNotaryVouchesOnlyForWhatVerifies(t *testing.T) {
	n, fake := newNotary(), prefix.V4(1, 1)
	signer := n.Signer([32]byte{1})
	answer := wire.Packet{Kind: wire.Answer, Nonce: wire.Nonce{1}, Key: signer.Key()}
	answer.Signature = signer.Sign(n.codec.AppendTranscript(nil, &answer, fake))
	for name, change := range map[string]func(*wire.Packet, *prefix.Host){
		"none":      func(*wire.Packet, *prefix.Host) {},
		"source":    func(_ *wire.Packet, from *prefix.Host) { from.Port++ },
		"nonce":     func(p *wire.Packet, _ *prefix.Host) { p.Nonce[0]++ },
		"key":       func(p *wire.Packet, _ *prefix.Host) { p.Key[0]++ },
		"signature": func(p *wire.Packet, _ *prefix.Host) { p.Signature[0]++ },
	} {
		p, from := answer, fake
		change(&p, &from)
		claims := []sign.Signed{{Key: p.Key, Signature: p.Signature, Message: n.codec.AppendTranscript(nil, &p, from)}}
		n.Verify(claims)
		if got := n.genuine(from, n.codec.AppendMarshal(nil, &p)); got != claims[0].Valid || got != (name == "none") {
			t.Errorf("change %q: genuine is %v, and valid %v", name, got, claims[0].Valid)
		}
	}
}
