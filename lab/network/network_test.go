package network_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
)

const (
	ms  = time.Millisecond
	sec = time.Second
)

func TestRoundTripsSpanTheTarget(t *testing.T) {
	var m network.Model
	var attacker network.Link
	fast, slow, worst := network.NewLink(0, 0, false), network.NewLink(1, 0, false), network.NewLink(1, 0, true)
	for _, c := range []struct {
		a, b network.Link
		want time.Duration
	}{
		{attacker, attacker, 2 * network.MinDelay},
		{fast, fast, 20 * ms},
		{slow, slow, 300 * ms},
		{slow, attacker, 160 * ms},
		{slow, worst, sec},
	} {
		there, _ := m.Fate(0, c.a, c.b, 0)
		back, _ := m.Fate(0, c.b, c.a, 0)
		if there+back != c.want {
			t.Errorf("%+v to %+v and back takes %v, want %v", c.a, c.b, there+back, c.want)
		}
	}
}

func TestLossAndFaults(t *testing.T) {
	var attacker network.Link
	rest, poor := network.NewLink(0, 0.01, false), network.NewLink(0, 0.1, true)
	picked := rest
	picked.Faults = 1
	other := rest
	other.Faults = 2
	m := network.Model{Windows: []network.Window{
		{Effect: network.Split, From: 10 * sec, To: 20 * sec, Bit: 1},
		{Effect: network.OneWay, From: 30 * sec, To: 40 * sec, Bit: 1},
		{Effect: network.Isolate, From: 50 * sec, To: 60 * sec, Bit: 1},
		{Effect: network.Lossy, From: 70 * sec, To: 80 * sec, Bit: 1, Loss: 0.2},
		{Effect: network.Slow, From: 75 * sec, To: 90 * sec, Bit: 1, Delay: sec},
	}}
	rng := rand.New(rand.NewPCG(1, 2))
	for i, c := range []struct {
		at       time.Duration
		from, to network.Link
		loss     float64
	}{
		{0, rest, picked, 0.01}, {0, rest, poor, 0.1}, {0, poor, attacker, 0},
		{10 * sec, rest, picked, 1}, {10 * sec, picked, other, 1}, {10 * sec, picked, picked, 0.01},
		{10 * sec, rest, other, 0.01}, {10 * sec, attacker, picked, 0}, {20 * sec, rest, picked, 0.01},
		{30 * sec, picked, rest, 1}, {30 * sec, rest, picked, 0.01},
		{50 * sec, picked, picked, 1}, {50 * sec, picked, attacker, 0},
		{77 * sec, rest, picked, 0.2}, {77 * sec, rest, other, 0.01},
	} {
		const packets = 100_000
		lost := 0.0
		for range packets {
			if _, delivered := m.Fate(c.at, c.from, c.to, rng.Uint64()); !delivered {
				lost++
			}
		}
		if math.Abs(lost-c.loss*packets) > 4*math.Sqrt(packets*c.loss*(1-c.loss)) {
			t.Errorf("case %d: lost %v of %d, want a share of %v", i, lost, packets, c.loss)
		}
	}
	if delay, _ := m.Fate(77*sec, rest, picked, 0); delay != sec+network.MinDelay {
		t.Errorf("a slowed packet takes %v", delay)
	}
	if m.Connected(30*sec, rest, picked) || !m.Connected(40*sec, rest, picked) {
		t.Error("a one-way split must disconnect, until it ends")
	}
	if allocs := testing.AllocsPerRun(10, func() { m.Fate(77*sec, rest, picked, 1) }); allocs != 0 {
		t.Errorf("Fate allocates %v times", allocs)
	}
}

var home, peer, stranger = prefix.V4(0x01010101, 7946), prefix.V4(0x02020202, 7946), prefix.V4(0x03030303, 7946)

func TestNATFiltering(t *testing.T) {
	for kind := network.Open; kind <= network.Symmetric; kind++ {
		t.Run(kind.String(), func(t *testing.T) {
			n := network.NewNAT(kind, home, 30*sec)
			seen := n.Send(0, peer)
			if again := n.Send(sec, peer); again != seen || (seen != home) != (kind == network.Symmetric) {
				t.Errorf("the peer sees %v, then %v", seen, again)
			}
			if !n.Admit(30*sec, peer, seen) {
				t.Error("a reply is dropped")
			}
			otherPort := peer
			otherPort.Port++
			for who, admitted := range map[string]bool{
				"a stranger":            n.Admit(30*sec, stranger, seen),
				"the peer's other port": n.Admit(30*sec, otherPort, seen),
				"the peer, too late":    n.Admit(60*sec, peer, seen),
			} {
				if admitted != kind.Reachable() {
					t.Errorf("%s: admitted = %v", who, admitted)
				}
			}
			seen = n.Send(61*sec, peer)
			if toOther := n.Send(61*sec, stranger); (toOther != seen) != (kind == network.Symmetric) {
				t.Errorf("two peers see %v and %v", seen, toOther)
			}
			moved := prefix.V4(0x04040404, 7946)
			if n.Move(moved); n.Send(62*sec, peer).Addr() != moved.Addr() || n.Admit(62*sec, peer, seen) {
				t.Error("the old address still works after a move")
			}
		})
	}
}

func TestFlowsAreCountedAndBounded(t *testing.T) {
	n := network.NewNAT(network.Cone, home, 30*sec)
	for i := range 300 {
		n.Send(time.Duration(i)*sec, prefix.V4(uint32(i), 1))
	}
	if short, long := n.Flows(299 * sec); short != 30 || long != 120 {
		t.Errorf("one new peer a second gives %d and %d flows", short, long)
	}
	for i := range 100_000 {
		n.Send(300*sec, prefix.V4(uint32(i), 2))
	}
	if _, long := n.Flows(300 * sec); long != 1<<16 {
		t.Errorf("a flood leaves %d flows", long)
	}
	if n.Send(500*sec, peer); !n.Admit(500*sec, peer, home) {
		t.Error("the table does not drain after a flood")
	}
}
