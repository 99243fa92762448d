package finality

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

var seeds = flag.Uint64("seeds", 1, "how many times to simulate each scenario under each tactic")

type scenario struct {
	name            string
	prefixes, hosts int
	// play ends with five honest signers connected.
	play func(*network)
}

// The first eight are the cases of those names in journal/bugs.
var scenarios = []scenario{
	{"split-through-prefixes", 24, 48, func(n *network) { // at the launch, and later
		n.split(minute)
		n.warm()
		n.split(minute)
	}},
	{"split-in-stages", 30, 60, func(n *network) { // and the network grows by half in the first
		n.warm()
		n.halve()
		late := map[*host]side{}
		for _, h := range n.some(32, n.hosts) {
			late[h], h.side = h.side, both
		}
		for i := range 30 {
			n.add(n.random.IntN(n.prefixes), left<<(i%2))
			n.run(17 * second)
		}
		for h, s := range late {
			h.side = s
		}
		n.run(minute)
		move(both, n.hosts)
	}},
	{"joiners-few-founders", 21, 21, func(n *network) { // a crowd starts while all who hold the chain are away
		n.warm()
		founders := n.running()
		setUp(false, founders)
		n.join(120)
		move(left, n.running()) // so that the liars offer them other blocks than they did the founders
		n.run(minute)
		n.start(founders...)
	}},
	{"joiners-wait", 12, 12, func(n *network) {
		n.run(2 * minute)
		n.join(110)
	}},
	{"leavers-halt", 24, 48, func(n *network) {
		n.warm()
		setUp(false, n.some(14, n.volunteers()))
	}},
	{"leavers-unheard", 22, 154, func(n *network) {
		n.warm()
		setUp(false, n.hosts[22:])
	}},
	{"replaced-halt", 24, 24, func(n *network) {
		n.warm()
		n.replace(n.some(6+n.random.IntN(14), n.volunteers()))
	}},
	{"renumber-halt", 24, 24, func(n *network) {
		n.warm()
		for i, prefix := range n.random.Perm(n.prefixes) {
			n.hosts[i].prefix = prefix
		}
		n.start(n.hosts...)
	}},
	{"pauses", 24, 48, func(n *network) {
		n.amidSplits(func() {
			setUp(true, n.hosts)
			setUp(false, n.some(n.random.IntN(40), n.hosts))
		})
		setUp(true, n.hosts)
	}},
	{"power-cuts", 24, 48, func(n *network) { // now, or in the next write, which may or may not last
		n.amidSplits(func() {
			n.start(n.some(n.random.IntN(49), n.hosts)...)
			for _, h := range n.hosts {
				h.disk.sync = func(write func()) error {
					if n.liars.overhear(h.shown.Load()); n.random.IntN(2) == 0 {
						write()
					}
					return errPowerCut
				}
			}
		})
	}},
	{"empty-disks", 24, 48, func(n *network) {
		n.amidSplits(func() { n.replace(n.some(n.random.IntN(44), n.volunteers())) })
	}},
	{"biased-samples", 24, 48, func(n *network) {
		n.amidSplits(func() { n.bias = min(1, 1.2*n.random.Float64()) })
		n.bias = 0
	}},
	{"handover", 24, 24, func(n *network) { // all are replaced, and the old come back while the new are away
		n.warm()
		old := n.running()
		n.join(24)
		n.handOver(n.hosts[24 : 24+honestSigners])
		setUp(false, old)
		n.run(30 * second)
		setUp(false, n.hosts)
		n.start(old[:12]...)
		setUp(true, old[12:])
		n.run(minute)
		setUp(true, n.hosts)
		setUp(false, old[:honestSigners])
	}},
	{"long-split", 12, 24, func(n *network) { // in which 4% are replaced each minute
		n.warm()
		n.halve()
		for range 30 {
			n.replace(n.some(1, n.volunteers()))
			n.run(minute)
		}
		move(both, n.hosts)
	}},
}

const honestSigners = 5

func setUp(up bool, hosts []*host) {
	for _, h := range hosts {
		h.up = up
	}
}

func move(to side, hosts []*host) {
	for _, h := range hosts {
		h.side = to
	}
}

func (n *network) warm() { n.run(20*second + n.random.IntN(20*second)) }

// volunteers are the running hosts that do not sign.
func (n *network) volunteers() []*host {
	return slices.DeleteFunc(n.running(), func(h *host) bool { return h.shown.Load().me >= 0 })
}

func (n *network) some(count int, among []*host) (some []*host) {
	for _, i := range n.random.Perm(len(among))[:count] {
		some = append(some, among[i])
	}
	return some
}

// join adds hosts in new prefixes.
func (n *network) join(hosts int) {
	for range hosts {
		n.add(n.prefixes, both)
		n.prefixes++
	}
}

// replace gives each host's place to one with an empty disk, and so with a new key.
func (n *network) replace(hosts []*host) {
	for _, h := range hosts {
		h.up = false
		n.add(h.prefix, h.side)
	}
}

// halve puts the hosts of each prefix on alternate sides.
func (n *network) halve() {
	next := map[int]side{}
	for _, h := range n.running() {
		if next[h.prefix] == 0 {
			next[h.prefix] = left << n.random.IntN(2)
		}
		h.side, next[h.prefix] = next[h.prefix], both^next[h.prefix]
	}
}

func (n *network) split(ticks int) {
	n.halve()
	n.run(ticks)
	move(both, n.hosts)
}

// amidSplits causes a fault twenty times, while splits come and go.
func (n *network) amidSplits(fault func()) {
	for range 20 {
		if n.random.IntN(2) == 0 {
			n.halve()
		} else {
			move(both, n.hosts)
		}
		fault()
		n.run(1 + n.random.IntN(20*second))
	}
	move(both, n.hosts)
}

// handOver returns as soon as one of the heirs has finalised the handover. The liars stay signers.
func (n *network) handOver(heirs []*host) {
	keys := slices.Clone(n.liars.keys)
	for _, h := range heirs {
		keys = append(keys, h.key)
	}
	text := append(signerLines(keys), "serial 1\n"...)
	for _, h := range n.hosts[:honestSigners] {
		line, err := h.SignHandover(text)
		must(n.t, err)
		text = fmt.Appendln(text, line)
	}
	for _, h := range n.hosts[:honestSigners] {
		n.start(h)
		_, err := h.HandOver(text)
		must(n.t, err)
	}
	done := func(*host) bool {
		return slices.ContainsFunc(heirs, func(h *host) bool { return h.shown.Load().me >= 0 })
	}
	if limit := 5 * time.Minute; n.await(limit, done) > limit {
		n.t.Errorf("the handover is not final after %v", limit)
	}
}

// check plays a scenario within the assumption, and returns how long the chain then takes to go on.
func (n *network) check(play func(*network), seed uint64) time.Duration {
	limit := 5 * time.Minute
	if n.liars.tactic == twoFaced {
		limit = time.Minute
	}
	play(n)
	took := n.recover(2 * limit)
	if n.forked || took > limit {
		n.t.Errorf("seed %d: forked is %t, and a new block was final everywhere after %v (limit %v)", seed, n.forked, took, limit)
	}
	return took
}

func simulation(t *testing.T) {
	if testing.Short() {
		t.Skip("a simulation")
	}
	t.Parallel()
}

func TestTwoLyingSignersNeitherForkNorHaltTheChain(t *testing.T) {
	simulation(t)
	for _, s := range scenarios {
		for _, tactic := range tactics {
			t.Run(s.name+"/"+string(tactic), func(t *testing.T) {
				t.Parallel()
				var slowest time.Duration
				var blocks int
				for seed := range *seeds {
					n := newNetwork(t, seed, s.prefixes, s.hosts, 2, tactic)
					slowest, blocks = max(slowest, n.check(s.play, seed)), blocks+len(n.final)
					if n.liars.doubleVote {
						t.Errorf("seed %d: an honest signer has voted twice in one step", seed)
					}
				}
				t.Logf("%s: %d runs, %d blocks, recovery within %v", t.Name(), *seeds, blocks, slowest)
			})
		}
	}
}

func TestASplitOfOverAThousandHostsForksNothing(t *testing.T) {
	simulation(t)
	n := newNetwork(t, 0, 300, 1200, 2, twoFaced)
	t.Log("recovery within", n.check(func(n *network) { n.split(20 * second) }, 0))
}

// oldDisks puts some signers back by a minute, beside the two who have missed that minute.
func oldDisks(signers int) func(*network) {
	return func(n *network) {
		n.warm()
		move(left, n.hosts)
		move(right, n.hosts[5:7])
		restored := append(n.some(20, n.volunteers()), n.hosts[:signers]...)
		var copies []*memory
		for _, h := range restored {
			copies = append(copies, &memory{h.disk.final, maps.Clone(h.disk.blocks), maps.Clone(h.disk.certificates), maps.Clone(h.disk.stands), nil})
		}
		n.run(minute)
		for i, h := range restored {
			h.disk, h.side = copies[i], right
		}
		n.start(restored...)
		n.run(minute)
		move(both, n.hosts)
	}
}

func TestTwoSignersWithOldOrEmptyDisksNeitherForkNorHaltTheChain(t *testing.T) {
	simulation(t)
	for seed := range *seeds {
		newNetwork(t, seed, 24, 48, 0, twoFaced).check(oldDisks(2), seed)
		newNetwork(t, seed, 24, 48, 0, twoFaced).check(func(n *network) {
			n.warm()
			n.replace(n.hosts[:2])
			n.split(minute)
		}, seed)
	}
}

func TestThreeSignersWithEmptyDisksHaltTheChainAndForkNothing(t *testing.T) {
	simulation(t)
	n := newNetwork(t, 0, 24, 48, 0, twoFaced)
	n.warm()
	n.replace(n.hosts[:3])
	if took := n.recover(time.Minute); took <= time.Minute || n.forked {
		t.Errorf("forked is %t, and a new block was final after %v", n.forked, took)
	}
}

// These show that the simulation can find a fork, that the assumption is no wider than it must be,
// and that the first three scenarios do fork a chain that finalises on streaks.
func TestTheControlsFork(t *testing.T) {
	simulation(t)
	type control struct {
		scenario
		lyingSigners int
		byStreaks    bool
	}
	controls := map[string]control{
		"three lying signers": {scenarios[0], 3, false},
		"three old disks":     {scenario{"", 24, 48, oldDisks(3)}, 0, false},
	}
	for _, s := range scenarios[:3] {
		controls["streaks in "+s.name] = control{s, 2, true}
	}
	for name, c := range controls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs, forks := max(*seeds, 4), 0
			for seed := range runs {
				n := newNetwork(t, seed, c.prefixes, c.hosts, c.lyingSigners, twoFaced)
				if c.play(n); c.byStreaks && n.streaksForked || !c.byStreaks && n.forked {
					forks++
				}
			}
			if t.Logf("%s: %d of %d runs fork", name, forks, runs); forks == 0 {
				t.Fail()
			}
		})
	}
}

func TestATieAmongValidatorsWhoAllPollEachOtherEnds(t *testing.T) {
	simulation(t)
	for seed := range *seeds {
		n := newNetwork(t, seed, 18, 18, 0, silent) // with the liars, these are one round
		for _, h := range n.hosts {
			h.side = left << (h.number % 2)
		}
		n.run(30 * second)
		move(both, n.hosts)
		if took := n.recover(time.Minute); took > time.Minute || n.forked {
			t.Errorf("seed %d: forked is %t, and a new block was final after %v", seed, n.forked, took)
		}
	}
}

func TestANewcomerOnASlowLinkGetsEveryBlock(t *testing.T) {
	simulation(t)
	n := newNetwork(t, 0, 12, 12, 2, silent)
	n.warm()
	setUp(false, n.hosts[:1])
	n.run(20 * second)
	newcomer := n.add(0, both)
	newcomer.slowness = 10 * second
	limit := time.Duration(len(n.final)+2) * 12 * time.Second
	if n.await(limit, func(h *host) bool { return int(h.disk.final) == len(n.final) }) > limit || len(n.final) == 0 {
		t.Errorf("after %v it has %d of %d blocks", limit, newcomer.disk.final, len(n.final))
	}
}

func TestLiarsWhoHoldUpItsNextBlocksKeepNoSignerBehind(t *testing.T) {
	simulation(t)
	for seed := range *seeds {
		n := newNetwork(t, seed, 18, 18, 0, forestalling)
		took := n.check(func(n *network) {
			setUp(false, n.hosts[:1])
			n.run(30 * minute)
			setUp(false, n.hosts[1:3]) // so the chain waits for the first
			n.start(n.hosts[0])
		}, seed)
		t.Logf("%d blocks, recovery within %v", len(n.final), took)
	}
}
