package census

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// ideal is a recorder in a perfect sampler, whose live prefixes the test sets.
type ideal struct {
	*Recorder
	random *rand.Rand
	now    core.Instant
	// It remembers the dead too, as a node does in a halt.
	live, dead []prefix.Host
	status     core.Status
	unasked    uint64
	// loss is the share of the draws of live prefixes that miss.
	loss float64
}

func newIdeal(seed uint64, lookup Lookup, live []prefix.Host) *ideal {
	random := rand.New(rand.NewPCG(seed, 0))
	return &ideal{Recorder: New(prefix.Rules{}, lookup, keyed.New(random)), random: random, now: 7 * time.Hour, live: live}
}

// scattered returns hosts in n /16s, taking 80 public /8s in turn.
func scattered(from, n int) (hosts []prefix.Host) {
	for i := uint32(from); len(hosts) < n; i++ {
		hosts = append(hosts, prefix.V4((11+i%80)<<24|i/80<<16|1, 1))
	}
	return hosts
}

// ipv6 returns hosts in n neighbouring /28s.
func ipv6(from, n int) (hosts []prefix.Host) {
	for i := uint64(from); len(hosts) < n; i++ {
		hosts = append(hosts, prefix.Host{Hi: 0x28<<56 + i<<36, Lo: 1, Port: 1})
	}
	return hosts
}

func (w *ideal) run(span time.Duration, eachSecond func()) {
	for end := w.now + span; w.now < end; {
		w.now += time.Second
		for range core.DefaultDraws {
			w.draw()
		}
		w.status.Live, w.status.Remembered = len(w.live), len(w.live)
		w.status.Counters.Pushes += w.unasked
		w.Watch(w.now, func(core.Instant) core.Status { return w.status })
		if eachSecond != nil {
			eachSecond()
		}
	}
}

func (w *ideal) draw() {
	population := len(w.live) + len(w.dead)
	i := w.random.IntN(population)
	switch {
	case i >= len(w.live):
		w.Missed(w.now, w.dead[i-len(w.live)])
	case w.loss > 0 && w.random.Float64() < w.loss:
		w.Missed(w.now, w.live[i])
	default:
		w.Drawn(w.now, w.live[i], float64(population), w.rules.AS != nil)
	}
}

// kill silences the first n live prefixes.
func (w *ideal) kill(n int) { w.live, w.dead = w.live[n:], slices.Concat(w.dead, w.live[:n]) }

func (w *ideal) join(hosts []prefix.Host) {
	for _, h := range hosts {
		w.Appeared(w.now, h)
	}
	w.live = append(w.live, hosts...)
}

func (w *ideal) report() Report { return w.Snapshot(w.now, w.subject()).Report() }

func (w *ideal) subject() *Subject {
	node := &Subject{Status: w.status, Rank: ownRank, Held: 1, Providers: map[uint32]float64{}}
	for _, host := range slices.Concat(w.live, w.dead) {
		node.Prefixes = append(node.Prefixes, w.rules.Of(host))
		node.Providers[w.rules.ASOf(host)]++
	}
	return node
}

// cloud holds the addresses from 11.0.0.0 to 22.255.255.255: 15% of what scattered returns.
func cloud(addr netip.Addr) uint32 {
	if addr.Is4() && addr.As4()[0] < 23 {
		return 16509
	}
	return 0
}

func TestASmallNetworkIsCountedExactly(t *testing.T) {
	w := newIdeal(1, cloud, append(scattered(0, 160), ipv6(0, 5)...))
	w.run(2*time.Minute, nil)
	r := w.report()
	if r.LiveIPv4 != 160 || r.LiveIPv6 != 5 || r.IPv6Error != 0 || r.SuggestedMinPrefixes != 132 || r.Appeared != 0 {
		t.Errorf("%+v", r)
	}
	if len(r.TopAS) != 1 || r.TopAS[0].ASN != 16509 || r.TopAS[0].Prefixes != 24 {
		t.Errorf("by AS: %+v", r.TopAS)
	}
	if h := r.TopBlocks[0]; h.String() != "2800::/20" || h.Prefixes != 5 || len(r.TopBlocks) != MaxHolders {
		t.Errorf("the largest of %d blocks: %+v", len(r.TopBlocks), h)
	}
}

func TestABlockThatIsOnePrefixHoldsExactlyOne(t *testing.T) {
	for _, size := range []uint32{12, 200} {
		var hosts []prefix.Host
		for i := range size {
			hosts = append(hosts, prefix.V4(127<<24|i<<16|1, 1))
		}
		w := newIdeal(1, nil, hosts)
		w.run(2*time.Minute, func() {
			for _, h := range w.report().TopBlocks {
				if h.Prefixes != 1 || h.PrefixesError != 0 {
					t.Fatalf("among %d prefixes, after %d draws: %+v", size, w.report().Draws, h)
				}
			}
		})
	}
}

func TestABlockHoldsNoMoreThanFitsUnderTheRules(t *testing.T) {
	var hosts []prefix.Host
	for i := range uint32(16) {
		hosts = append(hosts, prefix.V4(10<<24|i<<12|1, 1))
	}
	eachItsOwnAS := func(addr netip.Addr) uint32 { return 64496 + uint32(addr.As4()[2]) }
	for name, c := range map[string]struct {
		rules prefix.Rules
		want  int
	}{"/16": {prefix.Rules{}, 1}, "/18": {prefix.Rules{Bits4: 18}, 4}, "capped": {prefix.Rules{AS: eachItsOwnAS}, 1}} {
		// The node believes in 16 live prefixes, whatever the rules.
		w := newIdeal(1, nil, hosts)
		w.Regroup(c.rules, nil)
		w.run(settleTime+2*time.Second, nil)
		if h := w.report().TopBlocks[0]; h.Prefixes != c.want {
			t.Errorf("%s: want %d prefixes, got %+v", name, c.want, h)
		}
	}
}

func TestPrefixesThatLeftAreNotCounted(t *testing.T) {
	w := newIdeal(1, cloud, scattered(0, 160))
	w.run(Window, nil)
	w.live = w.live[80:]
	w.run(time.Minute, nil)
	if h := w.report().TopAS[0]; h.Prefixes != 12 {
		t.Errorf("%+v", h)
	}
	w.live = w.live[6:]
	w.run(time.Minute, nil)
	if h := w.report().TopAS[0]; h.Prefixes != 6 {
		t.Errorf("after half of its prefixes left: %+v", h)
	}
}

func TestChurnDoesNotDiluteAHolderThatStays(t *testing.T) {
	w, next := newIdeal(1, cloud, ipv6(0, 1000)), 1000
	copy(w.live, slices.DeleteFunc(scattered(0, 2000), func(h prefix.Host) bool { return cloud(h.Addr()) == 0 }))
	w.run(Window, func() { w.live[300+w.random.IntN(700)], next = ipv6(next, 1)[0], next+1 })
	if h := w.report().TopAS[0]; h.Prefixes < 300-h.PrefixesError || h.Prefixes > 300+h.PrefixesError {
		t.Errorf("it has 300 prefixes: %+v", h)
	}
}

func TestStatedErrorsCoverTheTruthThroughGhosts(t *testing.T) {
	runs, mostMissed := 300, 30
	if testing.Short() {
		runs, mostMissed = 60, 8
	}
	missed := map[string]int{}
	for seed := range uint64(runs) {
		w, ghosts := newIdeal(seed, cloud, append(scattered(0, 9600), ipv6(0, 1200)...)), 10_000
		haunt := func() {
			for _, h := range ipv6(ghosts, 100) {
				w.Appeared(w.now, h)
			}
			ghosts += 100
		}
		w.join(scattered(9600, 1200))
		w.run(Window, haunt)
		r := w.report()
		for name, c := range map[string][3]float64{
			"IPv6":     {1200, float64(r.LiveIPv6), float64(r.IPv6Error)},
			"appeared": {1200, float64(r.Appeared), float64(r.AppearedError)},
			"prefixes": {1620, float64(r.TopAS[0].Prefixes), float64(r.TopAS[0].PrefixesError)},
			"share":    {0.135, r.TopAS[0].Share, r.TopAS[0].ShareError},
		} {
			if c[2] > c[0]/2 {
				t.Fatalf("%s: an error of %v says nothing of %v", name, c[2], c[0])
			}
			if math.Abs(c[1]-c[0]) > c[2] {
				missed[name]++
			}
		}
	}
	for name, n := range missed {
		if n > mostMissed {
			t.Errorf("%s: %d of %d intervals miss the truth, want about 1 in 20", name, n, runs)
		}
	}
}

func TestGhostsAloneShowNothingAndTakeBoundedRoom(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 2000))
	for _, h := range ipv6(0, 300_000) {
		w.Appeared(w.now, h)
	}
	w.run(Window, nil)
	if r := w.report(); r.Appeared != 0 || r.NewPrefixes != 0 || r.LiveIPv6 != 0 {
		t.Errorf("%d prefixes appeared, and %d are IPv6", r.Appeared, r.LiveIPv6)
	}
	for _, c := range slices.Concat(w.lately.cohorts[:], w.inHour.cohorts[:]) {
		if len(c.sorted) > maxArrivals {
			t.Errorf("a cohort holds %d arrivals", len(c.sorted))
		}
	}
}

func TestThePastIsForgotten(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 100))
	w.join(ipv6(0, 50))
	w.run(Lately+latestWindow+time.Second, nil)
	if r := w.report(); r.Appeared != 0 || r.WindowSeconds != 300 {
		t.Errorf("%d prefixes are still new, among %d draws", r.Appeared, r.Draws)
	}
	w.status.Refusal = &core.Refusal{}
	w.kill(len(w.live))
	w.run(Window+time.Second, nil)
	if r := w.report(); r.Serving || r.Draws != 0 || r.LivePrefixes != 0 || len(r.TopBlocks) != 0 || r.Signals != (Signals{}) {
		t.Errorf("after 5 minutes without an answer: %+v", r)
	}
}

func TestAReaderCanBringAMap(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 240))
	w.run(Window, nil)
	r := w.report()
	if len(r.TopAS) != 0 || r.Signals.LargeHolder {
		t.Fatalf("without a map: %+v, %+v", r.TopAS, r.Signals)
	}
	if r.ApplyMap(cloud); r.TopAS[0].Prefixes != 36 || !r.Signals.LargeHolder || r.Signals.Holder != "AS16509" {
		t.Errorf("with one: %+v, %+v", r.TopAS, r.Signals)
	}
}

func TestBlocks(t *testing.T) {
	for addr, want := range map[string]string{
		"223.1.2.3": "223.0.0.0/8", "2a0c:1fff::": "2a0c:1000::/20", "127.9.8.7": "127.9.0.0/16", "fdff:ffff::": "fdff:ff00::/24",
	} {
		if got := holderOf(netip.MustParseAddr(addr), 0).describe().String(); got != want {
			t.Errorf("%s is in %s, want %s", addr, got, want)
		}
	}
}

func BenchmarkDrawn(b *testing.B) {
	w := newIdeal(1, nil, scattered(0, 12000))
	w.run(Lately, func() { w.join(ipv6(len(w.live), 3)) })
	for i := 0; b.Loop(); i++ {
		w.Drawn(w.now, w.live[i%len(w.live)], 12000, false)
	}
}

func BenchmarkCensusOf65000(b *testing.B) {
	w := newIdeal(1, cloud, append(scattered(0, 20000), ipv6(0, 45000)...))
	w.run(time.Hour, nil)
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			w.Snapshot(w.now, &Subject{})
		}
	})
	b.Run("largest", func(b *testing.B) {
		for b.Loop() {
			largest(presentOf(w.draws.All(), w.now).winners)
		}
	})
	b.Run("report", func(b *testing.B) {
		for b.Loop() {
			w.report()
		}
	})
}
