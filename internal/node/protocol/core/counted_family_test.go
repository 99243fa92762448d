package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// foundDual starts a host in each of count /16s, and gives the first dual of them IPv6 too.
func (w *world) foundDual(count, dual int, config func(i int) Config) []*node {
	also := map[prefix.Host]prefix.Host{}
	w.filter = func(d *datagram) bool {
		if d.from.Is4() && !d.to.Is4() {
			d.from = also[d.from]
		}
		return true
	}
	for i := range count {
		cfg := config(i)
		cfg.Seeds = []prefix.Host{public(0), public6(0)}
		if i >= dual {
			cfg.Families = prefix.IPv4
		}
		if n := w.start(public(i), cfg); i < dual {
			also[n.host] = public6(i)
			w.at[public6(i)] = func(d datagram) { n.Receive(w.now, d.from, d.to, d.data, n) }
		}
	}
	w.await("every founder serves", time.Minute, func() bool { return allServe(w.nodes) })
	return w.nodes
}

func TestHostWithBothFamiliesHasOneShareWhereOnlyOneCounts(t *testing.T) {
	t.Parallel()
	const hosts, dual = 24, 10
	w := newWorld(t)
	nodes := w.foundDual(hosts, dual, func(int) Config {
		return Config{MinPrefixes: RightFloor(hosts - 1), Rules: prefix.Rules{Family: prefix.IPv4}}
	})
	for i := range 40 {
		w.puppet(public6(100+i), []prefix.Host{public6(1)}, nil)
		w.announce(public6(100+i), wire.Announce)
		nodes[1].pull(public6(100+i), wire.Announce)
		nodes[1].push(public(2), wire.Introduce, public6(100+i))
	}
	w.run(30*time.Second, nil)
	var all, ofDual int
	for host, count := range w.tally(30*time.Second, nodes) {
		if all += count; !host.Is4() {
			t.Fatalf("%v is sampled", host)
		}
		if host.Lo < public(dual).Lo {
			ofDual += count
		}
	}
	if got, want := float64(ofDual)/float64(all), float64(dual)/hosts; got > want+0.02 || got < want-0.02 {
		t.Errorf("hosts with both families have %.2f of the samples, and are %.2f of the hosts", got, want)
	}
	if live := nodes[1].status().Live; live != hosts-1 {
		t.Errorf("it counts %d prefixes, and IPv4 has %d", live, hosts-1)
	}
}
