package spread

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const step = 250 * time.Millisecond

var (
	network           = wire.NewNetwork("test")
	secret, public, _ = netfile.NewKey(rand.NewChaCha8([32]byte{}))
	highest           = wire.Rank{Edition: wire.Edition{Serial: netfile.MaxSerial}}
)

// fileText is three pieces long.
func fileText(serial int) []byte {
	return fmt.Appendf(nil, "%snetwork = \"test\"\nserial = %d\npublishers = [%q]\nmin-prefixes = 8\n", strings.Repeat("#\n", wire.PieceRoom), serial, public)
}

// hostIn returns the nth address of a private /16. No packet leaves the test.
func hostIn(slash16, n int) prefix.Host { return prefix.V4(uint32(10<<24|slash16<<16|n+1), 7946) }

type letter struct {
	from, to prefix.Host
	data     []byte
}

// world carries each letter for one step. One to an address that no node has goes to the liar.
type world struct {
	now    time.Duration
	nodes  map[prefix.Host]*node
	flying []letter
	liar   func(letter, *wire.Packet)
}

func newWorld() *world {
	return &world{nodes: map[prefix.Host]*node{}, liar: func(letter, *wire.Packet) {}}
}

type node struct {
	*Spreader
	world    *world
	host     prefix.Host
	readings []Reading
}

// add starts a node that holds a serial.
func (w *world) add(t testing.TB, host prefix.Host, serial int) *node {
	local, err := netfile.Parse(fileText(1))
	if err != nil {
		t.Fatal(err)
	}
	n := &node{world: w, host: host}
	config := exchange.Config{Network: "test", Rules: prefix.Rules{Private: true}, Routed: prefix.IPv4, Called: func(prefix.Host) {}}
	x := exchange.New(config, rand.New(rand.NewPCG(host.Lo, 0)), w.now)
	x.Begin(w.now, n)
	n.Spreader = New(x, Config{Chain: netfile.NewChain(local, false, nil), Read: func(_ time.Duration, r Reading) { n.readings = append(n.readings, r) }})
	if serial > 1 {
		signed, _ := netfile.Sign(fileText(serial), secret) // Take refuses nil
		if err := n.publish(signed); err != nil {
			t.Fatal(err)
		}
	}
	w.nodes[host] = n
	return n
}

func (n *node) publish(signed []byte) error {
	try, keep := n.Chain.Fork()
	_, err := try(signed)
	keep()
	n.SetChain(n.Chain)
	return err
}

func (n *node) Send(_, to prefix.Host, packet []byte) {
	n.world.flying = append(n.world.flying, letter{n.host, to, bytes.Clone(packet)})
}

func (n *node) receive(l letter) {
	n.x.Receive(l.from, n.host, l.data, n)
}

func (n *node) Serve(from, local prefix.Host, p *wire.Packet) exchange.Fate {
	// The core passes on no other kind.
	if p.Kind == wire.Fetch {
		n.OnFetch(from, local, p)
	}
	return exchange.Taken
}

// draw has the node draw a peer, which is a liar unless it is a node.
func (n *node) draw(host prefix.Host) {
	reply := exchange.Reply{Flags: wire.HasFile, Contact: exchange.Contact{Host: host}}
	if peer := n.world.nodes[host]; peer != nil {
		reply.Flags, reply.Cookie = peer.AnswerFlags(n.version), peer.x.CookieFor(n.host)
	}
	n.Drawn(&reply)
}

func (w *world) send(from, to prefix.Host, p wire.Packet) {
	w.flying = append(w.flying, letter{from, to, network.AppendMarshal(nil, &p)})
}

// run calls each before every step.
func (w *world) run(span time.Duration, each func()) {
	for end := w.now + span; w.now < end; {
		each()
		arriving := w.flying
		w.flying, w.now = nil, w.now+step
		for _, n := range w.nodes {
			n.x.Begin(w.now, n)
		}
		for _, l := range arriving {
			var p wire.Packet
			if n := w.nodes[l.to]; n != nil {
				n.receive(l)
			} else if network.Parse(l.data, &p) == nil {
				w.liar(l, &p)
			}
		}
		for _, n := range w.nodes {
			n.x.Advance(false)
		}
	}
}

// giveJunk makes the liar answer each Fetch, several times, with junk of a size.
func (w *world) giveJunk(size int) {
	w.liar = func(l letter, p *wire.Packet) {
		if p.Kind != wire.Fetch {
			return
		}
		piece := wire.PieceBody{Rank: highest, Size: size, Bytes: make([]byte, wire.ReadFetch(p.Flags, p.Body).Room)}
		for range 3 {
			w.send(l.to, l.from, wire.Packet{Kind: wire.Piece, Flags: highest.Flags(), Nonce: p.Nonce, Body: piece.Marshal()})
		}
	}
}

func (w *world) offer(from prefix.Host, to *node, cookie uint64) {
	w.send(from, to.host, wire.Packet{Kind: wire.Fetch, Flags: highest.Flags(), Cookie: cookie, Body: wire.FetchBody{Rank: highest}.Marshal()})
}

func TestNodesThatAgreeSendNothing(t *testing.T) {
	w := newWorld()
	a, b := w.add(t, hostIn(1, 0), 2), w.add(t, hostIn(2, 0), 2)
	w.run(time.Minute, func() { a.draw(b.host) })
	if sent := a.x.Counters.Sent + b.x.Counters.Sent; sent > 0 || len(a.readings) == 0 {
		t.Errorf("%d packets for %d readings", sent, len(a.readings))
	}
	challenge := func(e wire.Edition) int {
		return len(network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Edition: e}))
	}
	if challenge(a.rank.Edition) != wire.ChallengeSize || challenge(wire.Edition{}) != wire.ChallengeSize {
		t.Error("an edition changes the size of a challenge")
	}
}

func TestEitherEndOfADrawCatchesUp(t *testing.T) {
	for _, serials := range [][2]int{{1, 2}, {2, 1}} {
		w := newWorld()
		a, b := w.add(t, hostIn(1, 0), serials[0]), w.add(t, hostIn(2, 0), serials[1])
		w.run(10*time.Second, func() { a.draw(b.host) })
		if a.rank != b.rank || a.rank.Serial != 2 {
			t.Errorf("from serials %v: %v and %v", serials, a.rank, b.rank)
		}
	}
}

// Few peers may still hold an old change of publishers, so one meeting must be enough.
func TestOneMeetingBringsEveryMissedFile(t *testing.T) {
	w := newWorld()
	behind, ahead := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 1)
	ahead.publishAs(t, 2, 1, change(1))
	ahead.publishBy(t, 3, 1, "rotation = 1\n", 1)
	behind.compare(exchange.Contact{Host: ahead.host}, behind.Read)
	w.run(5*time.Second, func() {})
	if giver := behind.Giver(); behind.rank.Serial != 3 || giver != ahead.host {
		t.Errorf("it holds %v, from %v", behind.rank, giver)
	}
}

func TestLoudOffersDoNotShutOutAQuietOne(t *testing.T) {
	w := newWorld()
	w.giveJunk(netfile.MaxSize)
	victim, publisher := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 2)
	shout := func() {
		for i := range 200 {
			liar := hostIn(100+i%20, int(w.now/step))
			w.offer(liar, victim, victim.x.CookieFor(liar))
		}
		// Nor can a forged source spend the publisher's offer.
		w.offer(publisher.host, victim, 1)
	}
	w.run(10*time.Second, shout)
	// One or two of the 20 prefixes may have had their offer back.
	if refused := victim.x.Counters.RefusedFiles; refused == 0 || refused > fetchBurst+2 {
		t.Errorf("it followed %d offers", refused)
	}
	w.run(10*time.Second, func() { shout(); publisher.draw(victim.host) })
	if victim.rank != publisher.rank {
		t.Error("the file did not get through")
	}
}

func TestLiarsBuyABoundedAmountOfWork(t *testing.T) {
	const seconds, drawsPerStep = 60, 20
	for size, want := range map[int]uint64{netfile.MaxSize: fetchRate*seconds + fetchBurst, netfile.MaxSize + 1: 0} {
		w := newWorld()
		w.giveJunk(size)
		n := w.add(t, hostIn(1, 0), 2)
		w.run(seconds*time.Second, func() {
			for i := range drawsPerStep {
				n.draw(hostIn(100+i, 0))
			}
		})
		if got := n.x.Counters.RefusedFiles; got > want || got < want/2 || n.rank.Serial != 2 {
			t.Errorf("with junk of %d bytes it fetched %d files, and holds %v", size, got, n.rank)
		}
	}
}

func TestReadingsFollowTheDraws(t *testing.T) {
	w := newWorld()
	n := w.add(t, hostIn(1, 0), 3)
	n.Ignore = true
	same, older, bare := w.add(t, hostIn(2, 0), 3), w.add(t, hostIn(3, 0), 2), w.add(t, hostIn(4, 0), 1)
	older.Ignore = true
	bare.SetChain(nil)
	loud, silent := hostIn(5, 0), hostIn(6, 0)
	w.giveJunk(1)
	junk := w.liar
	w.liar = func(l letter, p *wire.Packet) {
		if l.to == loud {
			junk(l, p)
		}
	}
	want := []Reading{
		{same.host, HoldsFile, same.rank}, {older.host, HoldsFile, older.rank}, {loud, HoldsFile, highest},
		{Host: bare.host, Holding: NoFile}, {Host: silent, Holding: Silent},
	}
	const draws = 4000
	w.run(draws*step, func() {
		for _, r := range want {
			n.draw(r.Host)
		}
		w.offer(loud, n, n.x.CookieFor(loud))
	})
	counts := map[Reading]float64{}
	for _, r := range n.readings {
		counts[r]++
	}
	for _, r := range want {
		// That is over four standard deviations.
		if math.Abs(counts[r]*drawOdds/draws-1) > 0.12 || len(counts) != len(want) {
			t.Fatalf("readings: %v", counts)
		}
	}
}

// No packet makes a node fail, change its file, or send more than it has received.
func FuzzReceive(f *testing.F) {
	for _, body := range []wire.FetchBody{{}, {Room: wire.PieceRoom}, {Offset: math.MaxUint16, Room: 1}, {Rank: highest, Room: 9}} {
		for _, kind := range []wire.Kind{wire.Fetch, wire.Piece} {
			f.Add(network.AppendMarshal(nil, &wire.Packet{Kind: kind, Body: body.Marshal()}))
		}
	}
	w := newWorld()
	n := w.add(f, hostIn(1, 0), 2)
	f.Fuzz(func(t *testing.T, data []byte) {
		w.flying = nil
		n.receive(letter{hostIn(2, 0), n.host, data})
		if len(w.flying) > 1 || len(w.flying) == 1 && len(w.flying[0].data) > len(data) || n.rank.Serial != 2 {
			t.Fatalf("%x brought %v", data, w.flying)
		}
	})
}
