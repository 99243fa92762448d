package core

import (
	"fmt"
	"testing"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// pushAt hands the node a push at once, and returns what it sends for it.
func (n *node) pushAt(from prefix.Host, flags wire.Flags, cookie uint64, subject prefix.Host) []datagram {
	before := len(n.world.flying)
	n.receive(datagram{from, n.host, testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Push, Flags: flags, Cookie: cookie, Host: subject})})
	return n.world.flying[before:]
}

func TestForgersCannotHaveAPushDropped(t *testing.T) {
	n := newWorld(t).start(public(0), Config{})
	honest, forger := public(1), public(2)
	cookie := n.cookieFor(honest)
	for _, guess := range []uint64{0, cookie ^ 2, cookie ^ 1<<20, n.cookieFor(forger)} {
		n.pushAt(honest, wire.Announce, guess, honest)
	}
	n.pushAt(forger, wire.Announce, cookie, honest)
	if n.pool.Len() != 0 || n.counters.BadCookie != 5 {
		t.Fatalf("forgeries left %d prefixes and %d bad cookies", n.pool.Len(), n.counters.BadCookie)
	}
	// Enough proven sources to pass through every cell.
	for port := range uint16(5000) {
		forger.Port = port + 1
		n.pushAt(forger, wire.Announce, n.cookieFor(forger), forger)
	}
	if n.pushAt(honest, wire.Announce, cookie, honest); n.pool.Len() != 2 {
		t.Error("the honest push was dropped")
	}
}

func TestOnlyRepeatsThatCanGainNothingAreDropped(t *testing.T) {
	w := newWorld(t)
	n, caller := w.start(public(0), Config{}), public(1)
	cookie := n.cookieFor(caller)
	dropped := func(flags wire.Flags) bool { return n.isEcho(caller, &wire.Packet{Flags: flags, Cookie: cookie}) }

	n.pushAt(caller, wire.Announce, cookie, caller)
	if !dropped(wire.Announce) || dropped(wire.Announce|wire.Beg) {
		t.Error("an announcement must stand for its repeats, and for nothing else")
	}
	if n.pushAt(caller, wire.Beg, cookie, caller); !dropped(wire.Announce | wire.Beg) {
		t.Error("a beggar is heard twice in one step")
	}
	if w.step(); dropped(wire.Beg) || !dropped(wire.Announce) {
		t.Error("a step must renew begging, and only that")
	}
	if w.run(echoTime, nil); dropped(wire.Announce) {
		t.Errorf("an announcement is remembered beyond %v", echoTime)
	}

	pings := 0
	for i := range 20 {
		pings += len(n.pushAt(caller, wire.Introduce, cookie, public(10+i)))
	}
	if pings != 5 || !dropped(wire.Introduce) {
		t.Errorf("%d introductions were followed; want the prefix's turn and the 4 for anyone", pings)
	}
}

// BenchmarkPushFlood times a proven push at a node with a full-size memory.
// Many sources defeat the echoes, as a flooder who knew of them would.
func BenchmarkPushFlood(b *testing.B) {
	for _, sources := range []int{64, 20_000} {
		b.Run(fmt.Sprint(sources, " sources"), func(b *testing.B) {
			w := newWorld(b)
			var saved Snapshot
			for i := range fullMemory {
				saved.Hosts = append(saved.Hosts, public(i))
			}
			n := w.start(public(fullMemory), Config{Saved: saved})
			flood := make([]datagram, 1<<16)
			for i := range flood {
				from := public(i % sources % 1200)
				from.Lo += uint64(i%sources/1200) << 8
				flags := [...]wire.Flags{wire.Announce, wire.Beg, wire.Check, wire.Introduce}[w.random.IntN(4)]
				flood[i] = datagram{from, n.host, testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Push, Flags: flags, Cookie: n.cookieFor(from), Host: from})}
			}
			for i := 0; b.Loop(); i++ {
				d := &flood[i%len(flood)]
				// Echoes fade as at 4,000 packets a second. The clock stands still, so that cookies stay good.
				if i%1000 == 0 {
					n.advanced++
				}
				if i%8000 == 0 {
					n.echoes.until = 0
				}
				n.Receive(w.now, d.from, d.to, d.data, n)
			}
		})
	}
}
