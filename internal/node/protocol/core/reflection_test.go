package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestUnprovenSourceGetsNoMoreThanItSent(t *testing.T) {
	t.Parallel()
	s, victim := newSiege(t, 2000, 1), public(5000)
	s.settle(Config{ServiceKey: make([]byte, wire.MaxServiceKey)})
	n := s.victim
	for kind := wire.Ping; kind <= wire.Push; kind++ {
		request := &wire.Packet{Kind: kind, Flags: 0xff, Cookie: 7, Host: n.host, Tips: wire.AppendTips(nil, []prefix.Host{victim})}
		got := 0
		s.sent = func(d datagram) {
			if d.to == victim {
				got += len(d.data)
			}
		}
		s.send(victim, Step, request)
		s.pass(20 * time.Second)
		if sent := len(testWire.AppendMarshal(nil, request)); got > sent {
			t.Errorf("kind %d: %d bytes drew %d", kind, sent, got)
		}
	}
}

func TestForgedCallerIsNotPulled(t *testing.T) {
	t.Parallel()
	w, bystander := newWorld(t), public(2000)
	n := w.start(public(0), Config{Advertise: public(0), Seeds: []prefix.Host{public(999)}})
	var got []wire.Kind
	w.at[bystander] = func(d datagram) { got = append(got, d.parse().Kind) }
	w.run(time.Minute, func() {
		for _, kind := range []wire.Kind{wire.Challenge, wire.Pull} {
			w.inject(bystander, n.host, &wire.Packet{Kind: kind, Host: n.host, Cookie: w.random.Uint64()})
		}
	})
	if slices.Sort(got); !slices.Contains(got, wire.Cookie) || slices.Contains(got, wire.Pull) {
		t.Errorf("it was sent %v", slices.Compact(got))
	}
}

func TestCookieProvesOneAddressForAFewMinutes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, honest, forger := w.start(public(0), Config{}), public(1), public(2)
	cookie, otherPort := n.cookie(honest), honest
	otherPort.Port++
	for _, guess := range []uint64{0, cookie ^ 1, cookie ^ 2, cookie ^ 1<<20, n.cookie(forger), n.cookie(otherPort)} {
		n.tell(honest, &wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: guess})
	}
	if status := n.status(); status.Remembered != 0 || status.Counters.BadCookie != 6 {
		t.Fatalf("forgeries left %d prefixes and %d bad cookies", status.Remembered, status.Counters.BadCookie)
	}
	for _, want := range []wire.Kind{wire.Peers, wire.Cookie} {
		w.now += 2 * time.Minute
		if got := n.tell(honest, &wire.Packet{Kind: wire.Pull, Cookie: cookie})[0].parse().Kind; got != want {
			t.Errorf("at %v a pull is answered by kind %d, want %d", w.now, got, want)
		}
	}
}

func TestNamedThirdPartyGetsNoFullSizePackets(t *testing.T) {
	t.Parallel()
	w, liar, bystander := newWorld(t), public(1000), public(2000)
	w.puppet(liar, []prefix.Host{bystander}, nil)
	w.start(public(0), Config{Seeds: []prefix.Host{liar}})
	sent, got := 0, 0
	w.at[bystander] = func(d datagram) { got += len(d.data) }
	w.filter = func(d *datagram) bool {
		if d.from == liar && d.parse().Kind == wire.Peers {
			if sent > 0 {
				return false
			}
			sent = len(d.data)
		}
		return true
	}
	w.run(time.Minute, nil)
	if got == 0 || got > 2*wire.MaxPacket {
		t.Errorf("a list of %d bytes drew %d", sent, got)
	}
}
