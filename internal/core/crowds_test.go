package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// inPrefix returns hosts in the first count /24s of a prefix.
func inPrefix(i, count int) (hosts []prefix.Host) {
	for subnet := range uint64(count) {
		h := public(i)
		h.Lo += subnet << 8
		hosts = append(hosts, h)
	}
	return hosts
}

func TestCrowdSharesItsSeatsButGainsNoSamples(t *testing.T) {
	t.Parallel()
	const prefixes = 200
	w, crowd, few := newWorld(t), inPrefix(0, 250), inPrefix(1, 6)
	all := slices.Concat(crowd, few)
	for i := 2; i < prefixes; i++ {
		all = append(all, public(i))
	}
	for _, host := range all {
		var tips []prefix.Host
		for range wire.MaxTips {
			tips = append(tips, all[w.random.IntN(len(all))])
		}
		w.puppet(host, tips, nil)
	}
	n := w.start(public(prefixes), Config{Seeds: all[len(all)-1:]})
	w.run(2*time.Minute, nil)
	challenges := map[prefix.Host]int{}
	w.filter = func(d *datagram) bool {
		if wire.KindOf(d.data) == wire.Challenge {
			challenges[d.to]++
		}
		return true
	}
	const length = 30 * time.Minute
	samples := w.tally(length, []*node{n})
	for name, c := range map[string]struct {
		hosts     []prefix.Host
		low, high float64
	}{"crowd": {crowd, 0.9, 1.3}, "few": {few, 3.6, 4.2}} {
		var got, asked float64
		for _, host := range c.hosts {
			got, asked = got+float64(samples[host]), asked+float64(challenges[host])
		}
		if due := usualSamples * length.Seconds() / prefixes; got < 0.75*due || got > 1.25*due {
			t.Errorf("%s: %.0f samples, want about %.0f", name, got, due)
		}
		if each := got / asked; each < c.low || each > c.high {
			t.Errorf("%s: %.2f samples for each handshake, want %v to %v", name, each, c.low, c.high)
		}
	}
}

func TestNewcomerPushesOnlyWhereItIsNews(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(120)
	w.run(30*time.Second, nil)
	pushes := map[prefix.Host]int{}
	w.filter = func(d *datagram) bool {
		if p := d.parse(); p.Kind == wire.Push && p.Flags&wire.Announce != 0 {
			pushes[d.from]++
		}
		return true
	}
	fresh, known := w.start(public(120), Config{Seeds: []prefix.Host{public(0)}}), nodes[7]
	known.renew()
	w.await("nine in ten know the newcomer", 30*time.Second, func() bool {
		unaware := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.pool.Len() == len(nodes) })
		return len(unaware) < len(nodes)/10
	})
	w.run(newsTime, nil)
	if pushes[fresh.host] == 0 || pushes[known.host] > minNews {
		t.Errorf("the newcomer pushed %d times, and a node that all know %d", pushes[fresh.host], pushes[known.host])
	}
}

func TestOneStepsAnswersDifferInWanted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.found(10)[0]
	want := map[prefix.Host]wire.Flags{public(20): wire.Wanted, public(1): 0, public(21): wire.Wanted, public(2): 0}
	answered := 0
	w.filter = func(d *datagram) bool {
		if p := d.parse(); p.Kind == wire.Answer && p.Nonce[15] == 1 && [14]byte(p.Nonce[1:]) == [14]byte{} {
			answered++
			if p.Flags != want[d.to] || p.Signature != n.cfg.Signer.Sign(testWire.AppendTranscript(nil, p, n.host)) {
				t.Errorf("%v got flags %#x, or a bad signature", d.to, p.Flags)
			}
		}
		return true
	}
	for _, i := range []int{20, 1, 21, 2} {
		w.inject(public(i), n.host, &wire.Packet{Kind: wire.Challenge, Flags: wire.Announce, Host: n.host, Nonce: wire.Nonce{0: byte(i), 15: 1}})
	}
	if w.run(time.Second, nil); answered != len(want) {
		t.Errorf("%d answers, want %d", answered, len(want))
	}
}

func TestSubnetIsRelayedOnceHoweverManyOfItsHostsCall(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.found(10)[0]
	n.renewed -= settleTime
	subnets := inPrefix(20, 6)
	for _, host := range subnets[:5] {
		n.announced(host)
	}
	for fake := subnets[5]; fake.Port < 8946; fake.Port++ {
		if wanted := n.wantsNewsOf(fake); wanted && fake != subnets[5] {
			t.Fatalf("%v is wanted after its subnet's turn", fake)
		}
		n.announced(fake)
	}
	if relayed := n.callers.hosts[:n.callers.next%relayRoom]; !slices.Equal(relayed, subnets[4:]) {
		t.Errorf("it relays %v, want %v", relayed, subnets[4:])
	}
}
