package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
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
	dead := attackers(100)
	w.puppet(public(24), dead, nil)
	w.announce(public(24), wire.Announce)
	w.run(5*time.Minute, func() {
		n := nodes[w.random.IntN(len(nodes))]
		switch w.random.IntN(8) {
		case 0:
			n.down = true
		case 1:
			n.SetSeeds(w.now, []prefix.Host{n.host, public(w.random.IntN(30)), public(0)}, false)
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
			t.Errorf("%v says %v", n.host, n.Status(w.now).Refusal)
		}
		for i := range n.slots {
			if n.view.Holder(w.now, i) == nil {
				t.Errorf("%v: slot %d is stuck at %+v", n.host, i, n.slots[i])
			}
		}
		if i := slices.IndexFunc(n.requests, func(r request) bool { return w.now-r.sent > 10*time.Second }); i >= 0 {
			t.Errorf("%v still waits for %+v", n.host, n.requests[i])
		}
	}
	for _, n := range nodes {
		w.await("its crawls and audits end", 30*time.Second, func() bool {
			return !n.crawling() && !slices.ContainsFunc(n.audits[:], func(a *audit) bool { return a != nil })
		})
	}
}
