package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// Releases that send no Long flag can't read a packed list.
func TestOnlyALongPullGetsAPackedList(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, asker := w.found(30)[4], public(900)
	w.run(20*time.Second, nil)
	for _, flags := range []wire.Flags{0, wire.Long, wire.Crawl, wire.Crawl | wire.Long} {
		tips := 0
		w.at[asker] = func(d datagram) { tips = len(d.parse().Tips.AppendHosts(nil)) }
		w.inject(asker, n.host, &wire.Packet{Kind: wire.Pull, Flags: flags})
		if w.run(time.Second, nil); tips < usualSlots || (tips > wire.MaxTips) != (flags == wire.Crawl|wire.Long) {
			t.Errorf("a pull with flags %#x got %d tips", flags, tips)
		}
	}
}

func TestPackedListThatWasNotAskedForIsDropped(t *testing.T) {
	t.Parallel()
	w, seed := newWorld(t), public(900)
	n, tips, asked := w.start(public(0), Config{Seeds: []prefix.Host{seed}}), attackers(wire.MaxPacked), wire.Nonce{}
	w.at[seed] = func(d datagram) { asked = d.parse().Nonce }
	w.await("the seed is pulled", time.Second, func() bool { return asked != wire.Nonce{} })
	for _, list := range []wire.Tips{wire.AppendPacked(nil, tips), wire.AppendTips(nil, tips)} {
		w.inject(seed, n.host, &wire.Packet{Kind: wire.Peers, Nonce: asked, Tips: list})
		if w.step(); n.seeds[0].heard == list.Packed() {
			t.Errorf("a list that is packed (%v) was taken: %v", list.Packed(), n.seeds[0].heard)
		}
	}
}

// Hosts of one prefix share a quota, and a crowd of them may have just one seed.
func TestCallerOverItsQuotaIsStillToldOfSomePeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(60)
	seed, asker, lists, shortest := nodes[0], public(900), 0, wire.MaxTips
	w.at[asker] = func(d datagram) {
		if p := d.parse(); p.Kind == wire.Peers {
			tips := p.Tips.AppendHosts(nil)
			lists, shortest = lists+1, min(shortest, len(tips))
			if slices.ContainsFunc(tips, func(h prefix.Host) bool { return w.at[h] == nil }) {
				t.Errorf("it names a stranger in %v", tips)
			}
		}
	}
	const pulls = 4 * openPulls
	for range pulls {
		w.inject(asker, seed.host, &wire.Packet{Kind: wire.Pull, Flags: wire.Crawl, Cookie: seed.cookieFor(asker)})
	}
	if w.run(time.Second, nil); lists != pulls || shortest != briefRoom {
		t.Errorf("%d of %d pulls got a list, the shortest of %d tips", lists, pulls, shortest)
	}
}
