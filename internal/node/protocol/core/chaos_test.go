package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// meddle delivers a packet as a spiteful peer or path might: twice, late, as a
// demand for a cookie, declined, spoilt, or not at all.
func (w *world) meddle(d *datagram, late *[]datagram) bool {
	switch p := d.parse(); w.random.IntN(12) {
	case 0:
		w.flying = append(w.flying, *d)
	case 1:
		*late = append(*late, *d)
		return false
	case 2:
		w.inject(d.to, d.from, &wire.Packet{Kind: wire.Cookie, Nonce: p.Nonce, Cookie: w.random.Uint64(), Host: public(w.random.IntN(50))})
	case 3:
		p.Flags = wire.Flags(w.random.Uint32())
		d.data = testWire.AppendMarshal(nil, p)
	case 4:
		p.Signature[0] ^= 1
		w.inject(d.from, d.to, p)
	case 5:
		return false
	}
	return true
}

func TestNothingStaysWedgedAfterChaos(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(24)
	var late []datagram
	w.filter = func(d *datagram) bool { return w.meddle(d, &late) }
	dead := strangers(100)
	w.puppet(public(24), dead, nil)
	w.announce(public(24), wire.Announce)
	w.run(5*time.Minute, func() {
		n := nodes[w.random.IntN(len(nodes))]
		switch w.random.IntN(8) {
		case 0:
			n.down = true
		case 1:
			n.SetSeeds(w.now, []prefix.Host{n.host, public(w.random.IntN(30)), public(0)})
		case 2:
			n.SetServing(false, w.now+5*time.Second)
		case 3:
			w.flying, late = append(w.flying, late...), nil
		default:
			n.down = false
		}
		for _, p := range n.sample() {
			if w.now-p.Challenged > MaxAge || slices.Contains(dead, p.Host) || p.Host == n.host {
				t.Fatalf("at %v, %v returned %+v", w.now, n.host, p)
			}
		}
	})
	w.filter = nil
	delete(w.at, public(24))
	for _, n := range nodes {
		n.down = false
	}
	w.run(time.Minute, nil)
	for _, n := range nodes {
		if !n.Serving(w.now) {
			t.Errorf("%v says %v", n.host, n.status().Refusal)
		}
	}
	// A slot that is stuck draws no more, and a request that is stuck is awaited for ever.
	before := make([]Counters, len(nodes))
	for i, n := range nodes {
		before[i] = n.status().Counters
	}
	w.run(42*time.Second, nil)
	for i, n := range nodes {
		after := n.status().Counters
		if seated := after.Seatings - before[i].Seatings; seated < 42*DefaultDraws-5 {
			t.Errorf("%v seated %d peers in two tenures", n.host, seated)
		}
		if pulls := after.PullsAnswered - before[i].PullsAnswered; pulls > 2*42 {
			t.Errorf("%v still crawls: it made %d pulls", n.host, pulls)
		}
		n.Overflowed(w.now)
		silent := slices.DeleteFunc(n.Awaited(nil), func(peer prefix.Host) bool {
			return slices.ContainsFunc(w.flying, func(d datagram) bool { return d.from == n.host && d.to == peer || d.from == peer && d.to == n.host })
		})
		// Only a lost host or a seed that is no node may be tried now and then.
		if len(silent) > 3 || slices.ContainsFunc(silent, func(peer prefix.Host) bool { return w.at[peer] != nil }) {
			t.Errorf("%v still waits for %v", n.host, silent)
		}
	}
}
