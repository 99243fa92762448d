package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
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

func TestNetworkMovesToOneFamilyNodeByNode(t *testing.T) {
	t.Parallel()
	const hosts, dual = 24, 16
	w := newWorld(t)
	nodes := w.foundDual(hosts, dual, func(i int) Config {
		if i >= dual {
			return Config{MinPrefixes: RightFloor(hosts - 1)}
		}
		return Config{MinPrefixes: RightFloor(hosts + dual - 2)}
	})
	w.run(time.Minute, nil)
	last := nodes[1]
	for _, n := range nodes {
		if n != last {
			n.cfg.Saved = Snapshot{Hosts: n.Snapshot().Hosts}
			n.cfg.MinPrefixes, n.cfg.Rules.Family = RightFloor(hosts-1), prefix.IPv4
			n.Core = New(n.cfg, w.now)
			w.await("a node that has moved serves", time.Minute, func() bool { return allServe(nodes) })
		}
	}
	w.run(3*time.Minute, func() {
		if !allServe(nodes) {
			t.Fatalf("a node refuses; the last to move: %v", last.status().Refusal)
		}
	})
}

// foundMoved starts hosts with both families that count IPv4, and name their IPv6 addresses.
func (w *world) foundMoved(hosts int) []*node {
	nodes := w.foundDual(hosts, hosts, func(int) Config {
		return Config{MinPrefixes: RightFloor(hosts - 1), Rules: prefix.Rules{Family: prefix.IPv4}}
	})
	for i, n := range nodes {
		n.SetUncounted(public6(i))
	}
	return nodes
}

// restartCounting restarts a node with an empty disk, in a family that has so many prefixes besides its own.
func (n *node) restartCounting(family prefix.Family, prefixes int) {
	n.cfg.MinPrefixes, n.cfg.Rules.Family = RightFloor(prefixes), family
	n.Core = New(n.cfg, n.world.now)
}

func (n *node) gives() bool { return n.sample() != nil }

func TestALoneNodeThatCountsBothFamiliesFindsThemOrServesOnceAllCountAlike(t *testing.T) {
	t.Parallel()
	const hosts = 20
	prefixes := map[prefix.Family]int{0: 2*hosts - 2, prefix.IPv4: hosts - 1}
	for _, goal := range []prefix.Family{prefix.IPv4, 0} {
		w := newWorld(t)
		nodes := w.foundMoved(hosts)
		nodes[1].restartCounting(0, prefixes[0])
		w.await("the lone node serves", time.Minute, nodes[1].gives)
		for host := range w.tally(30*time.Second, nodes[2:]) {
			if !host.Is4() {
				t.Fatalf("%v is sampled by a node that counts IPv4", host)
			}
		}
		for _, n := range nodes {
			if n.cfg.Rules.Family != goal {
				n.restartCounting(goal, prefixes[goal])
			}
		}
		w.await("all serve once they count alike", time.Minute, func() bool { return allServe(nodes) })
	}
}

// Some hosts name an address that a firewall closes. The others get new ones, one host after another.
func TestANodeThatCountsBothFamiliesFollowsTheOpenAddressesOfThoseThatCountOne(t *testing.T) {
	t.Parallel()
	const hosts = 20
	for _, open := range []int{2, 10, hosts} {
		w := newWorld(t)
		nodes := w.foundMoved(hosts)
		for i := open; i < hosts; i++ {
			delete(w.at, public6(i))
		}
		lone, all := nodes[1], hosts+open-2
		lone.restartCounting(0, all)
		countsAll := func() bool { return lone.gives() && lone.status().Live == all }
		w.await("it counts all that answer", 5*time.Minute, countsAll)
		for i := 2; i < open; i++ {
			old, renewed := public6(i), public6(i)
			renewed.Lo++
			w.at[renewed] = w.at[old]
			delete(w.at, old)
			nodes[i].SetUncounted(renewed)
			w.run(12*time.Second, func() {
				if !lone.gives() {
					t.Fatalf("with %d open, it refuses at the new address of host %d: %v", open, i, lone.status().Refusal)
				}
			})
		}
		w.await("it counts them again", 5*time.Minute, countsAll)
	}
}

func TestEachKindOfListNamesTheUncountedAddressOfANodeThatIsOffered(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.foundMoved(12)[1]
	for _, offered := range []bool{true, false} {
		n.SetServing(offered, 0)
		w.run(2*time.Second, nil)
		for _, flags := range []wire.Flags{0, wire.Long, wire.Long | wire.Crawl, wire.Long | wire.Crawl | wire.Sector} {
			if named := slices.Contains(n.pull(public(100), flags).Tips.AppendHosts(nil), public6(1)); named != offered {
				t.Errorf("flags %x: offered %v, named %v", flags, offered, named)
			}
		}
	}
	n.Receive(w.now, public6(100), public6(1), testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Pull, Cookie: n.cookie(public6(100))}), n)
	if n.PulledAt() != n.host {
		t.Errorf("it is pulled at %v in the family that counts", n.PulledAt())
	}
}

// Each list brings one address, and a node pulls about one a second.
func TestALoneNodeThatCountsBothFamiliesOfALargerNetworkServesWithinAMinuteOrLater(t *testing.T) {
	t.Parallel()
	const hosts = 150
	w := newWorld(t)
	lone := w.foundMoved(hosts)[1]
	lone.restartCounting(0, 2*hosts-2)
	gave := false
	w.run(time.Minute, func() { gave = lone.gives() || gave })
	knownbug.Shows(t, "family-move-hides-addresses", !gave, "it counts %d prefixes of %d", lone.status().Live, 2*hosts-2)
	w.await("it serves", 5*time.Minute, lone.gives)
}
