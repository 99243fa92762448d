package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// attackers returns hosts in prefixes that no founder has.
func attackers(count int) (hosts []prefix.Host) {
	for i := range count {
		hosts = append(hosts, public(1000+i))
	}
	return hosts
}

// wantFairStart waits for a node to serve, as it must within a minute, and
// judges the rounds that go once through its first view.
func (w *world) wantFairStart(n *node, hostile []prefix.Host) {
	// limit is 15% plus four standard errors of one view.
	const rounds, limit = 8, 0.25
	w.t.Helper()
	w.await("it serves", time.Minute, func() bool { return n.Serving(w.now) })
	bad, all := 0.0, 0.0
	for range rounds {
		for _, p := range n.sample() {
			if all++; slices.Contains(hostile, p.Host) {
				bad++
			}
		}
	}
	if bad > limit*all {
		w.t.Errorf("its first samples are %.0f%% hostile", 100*bad/all)
	}
}

func TestLastOfManySeedsIsHeardBeforeServing(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	w.found(200)
	// The hostile seeds lead to slow peers that name nothing but each other, and
	// a few dead hosts, which holds every crawl until its deadline.
	var seeds []prefix.Host
	for i := range MaxSeeds - 1 {
		seed := hostile[i%len(hostile)]
		seed.Port += uint16(i / len(hostile))
		seeds = append(seeds, seed)
	}
	for _, host := range seeds {
		w.puppet(host, hostile, nil)
	}
	joiner := w.start(public(200), Config{Seeds: append(slices.Clone(seeds), public(3))})
	pulls, counts := map[wire.Nonce]bool{}, map[job]int{}
	w.filter = func(d *datagram) bool {
		if d.from != joiner.host || !slices.Contains(hostile, d.to) || d.parse().Kind != wire.Pull {
			return true
		}
		nonce := d.parse().Nonce
		if _, met := pulls[nonce]; !met {
			j := joiner.requests[joiner.findRequest(nonce, d.to)].job
			counts[j]++
			pulls[nonce] = j.purpose != forCrawl || counts[j]%12 < 5
		}
		return pulls[nonce]
	}
	w.wantFairStart(joiner, seeds)
}

func TestSlowLinkDoesNotFillTheViewWithAttackers(t *testing.T) {
	t.Parallel()
	const delay = 2750 * time.Millisecond
	w, hostile := newWorld(t), attackers(20)
	nodes := w.found(180)
	for _, host := range hostile {
		w.puppet(host, hostile, nil)
		w.announce(host, wire.Announce)
	}
	w.run(30*time.Second, nil)
	nodes[5].down = true
	n := w.start(nodes[5].host, Config{Saved: nodes[5].Snapshot(), Seeds: []prefix.Host{public(0)}})
	held := map[Instant][]datagram{}
	w.at[n.host] = func(d datagram) {
		if slices.Contains(hostile, d.from) {
			n.receive(d)
		} else {
			held[w.now+delay] = append(held[w.now+delay], d)
		}
		for _, due := range held[w.now] {
			n.receive(due)
		}
		delete(held, w.now)
	}
	w.wantFairStart(n, hostile)
}

func TestNeighbourCannotSilenceTheHonestSeed(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	seed := w.found(200)[3]
	for _, host := range hostile {
		w.puppet(host, hostile, nil)
	}
	neighbour := public(200)
	neighbour.Lo += 5 << 8
	pull := testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Pull, Cookie: w.cookieOf(seed, neighbour)})
	flooded := w.now
	w.at[seed.host] = func(d datagram) {
		for ; flooded < w.now; flooded += time.Millisecond {
			seed.Receive(w.now, neighbour, seed.host, pull, discard{})
		}
		seed.receive(d)
	}
	w.run(5*time.Second, nil)
	joiner := w.start(public(200), Config{Seeds: append(slices.Clone(hostile[:7]), seed.host)})
	w.wantFairStart(joiner, hostile)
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

// Fakes can call an honest node and then ignore a newcomer's pings. If it named
// them to the newcomer's crawl, its lists would fail their audits.
func TestCrawlIsToldOnlyOfSlotHolders(t *testing.T) {
	w, asker := newWorld(t), public(900)
	n, hostile := w.found(20)[0], attackers(30)
	for _, fake := range hostile {
		w.inject(fake, n.host, &wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: w.cookieOf(n, fake)})
	}
	for _, flags := range []wire.Flags{wire.Crawl, 0} {
		named := false
		w.at[asker] = func(d datagram) {
			named = slices.ContainsFunc(d.parse().Tips.AppendHosts(nil), func(h prefix.Host) bool { return slices.Contains(hostile, h) })
		}
		w.run(time.Second, nil)
		w.inject(asker, n.host, &wire.Packet{Kind: wire.Pull, Flags: flags})
		if w.run(time.Second, nil); named != (flags == 0) {
			t.Errorf("a pull with flags %#x was told of callers: %v", flags, named)
		}
	}
}
