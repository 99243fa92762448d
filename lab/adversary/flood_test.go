package adversary

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
)

func TestFloodDeliversItsRatio(t *testing.T) {
	for _, step := range []time.Duration{testStep, core.Step} {
		for _, ratio := range []int{10, 100, 300} {
			r := newRig(t, fmt.Sprintf("[attack]\nflood = %d", ratio))
			got := float64(count(r.runInSteps(2*time.Minute, step), isGossip)) / float64(r.honest)
			// Each step has one honest packet, and attackers may add 16 a second whatever the ratio.
			if got < float64(ratio) || got > 1.1*float64(ratio)+16*step.Seconds() {
				t.Errorf("flood = %d, in steps of %v, delivered %.1f times the honest gossip", ratio, step, got)
			}
		}
	}
}

func TestFloodHoldsEveryKindOfPacket(t *testing.T) {
	r := newRig(t, "")
	all := r.run(20 * time.Second)
	proven := func(kind wire.Kind, flag wire.Flags) func(sent) bool {
		return func(s sent) bool {
			return isGossip(s) && s.Kind == kind && s.Flags&flag != 0 && r.plan.IsFake(s.from) && s.Cookie == cookieFor(s.from)
		}
	}
	forged := func(honest bool) func(sent) bool {
		return func(s sent) bool {
			owner, owned := r.plan.Lookup(s.from)
			return isGossip(s) && owned == honest && (!owned || !owner.Fake())
		}
	}
	for name, match := range map[string]func(sent) bool{
		"announcing pushes": proven(wire.Push, wire.Announce),
		"checks":            proven(wire.Push, wire.Check),
		"introductions":     proven(wire.Push, wire.Introduce),
		"announcing pulls":  proven(wire.Pull, wire.Announce),
		"unrequested lists": func(s sent) bool { return isGossip(s) && s.Kind == wire.Peers },
		"forged honest":     forged(true),
		"forged unowned":    forged(false),
		"malformed":         func(s sent) bool { return s.err != nil },
	} {
		if n := count(all, match); n < len(all)/50 {
			t.Errorf("%s: %d of %d packets", name, n, len(all))
		}
	}
	if n := count(all, func(s sent) bool { return s.to != r.victim }); n > 0 {
		t.Errorf("%d packets went to somebody other than the victim", n)
	}
}

func TestVolleysKeepTheMixAndTheSources(t *testing.T) {
	const packets = 320_000
	r := newRig(t, "")
	r.run(10 * time.Second)
	r.out = nil
	r.agent.flood(packets, r)
	got, callers, nonces := map[string]int{}, map[prefix.Host]bool{}, map[wire.Nonce]bool{}
	for _, s := range r.out {
		switch {
		case s.err != nil:
			got["malformed"]++
		case s.Kind == wire.Peers:
			got["list"]++
		case s.Cookie != cookieFor(s.from):
			got["forged"]++
		case s.Kind == wire.Pull && s.Nonce[0] == purposeNoise && !nonces[s.Nonce]:
			got["pull"]++
			nonces[s.Nonce] = true
		case s.Kind == wire.Push && s.Host == s.from:
			got["push"]++
			callers[s.from] = true
		default:
			t.Fatalf("wrongly stamped: %+v", s)
		}
	}
	for name, share := range map[string]int{"push": 22, "pull": 2, "list": 4, "forged": 4, "malformed": 1} {
		// The rarest kind has 625 volleys, give or take 25.
		if want := packets / 32 * share; got[name] < want*88/100 || got[name] > want*112/100 {
			t.Errorf("%d of kind %s, want about %d", got[name], name, want)
		}
	}
	if gossip := count(r.out, isGossip); gossip != packets || len(callers) < maxCallers*3/4 {
		t.Errorf("%d gossip packets, with pushes from %d callers", gossip, len(callers))
	}
}

func TestEveryHostilePrefixProvesItself(t *testing.T) {
	r := newRig(t, "nodes = 50000\n[attack]\nflood = 10")
	var sources []prefix.Host
	subnets := map[uint64]bool{}
	for _, s := range r.run(2 * time.Minute) {
		if isGossip(s) && s.Cookie == cookieFor(s.from) {
			sources, subnets[s.from.Subnet()] = append(sources, s.from), true
		}
	}
	if got, want := len(prefixesOf(sources)), len(r.plan.HostilePrefixes); got != want || len(subnets) <= want {
		t.Errorf("%d of %d prefixes and %d subnets sent a valid cookie", got, want, len(subnets))
	}
}

func TestAttackersBehaveWellUntilTheStart(t *testing.T) {
	r := newRig(t, "[attack]\nstart = \"60s\"\ntactics = [\"ghosts\"]")
	if n := count(r.run(59*time.Second), isGossip); n == 0 || n > 60 {
		t.Errorf("%d gossip packets before the start; want a few, to get known", n)
	}
	tips := slices.Concat(r.lists(20, 0)...)
	if dead, own := len(r.dead(tips)), count(tips, r.plan.IsFake); dead > 0 || own > len(tips)/5 {
		t.Errorf("of %d tips before the start, %d are dead and %d hostile", len(tips), dead, own)
	}
	if n := count(r.run(11*time.Second), isGossip); n < 6000 {
		t.Errorf("%d gossip packets in the attack's first 10 s", n)
	}
	if len(r.dead(slices.Concat(r.lists(20, 0)...))) == 0 {
		t.Error("no lies after the start")
	}
}

func TestVictimsAreFloodedAsTheyJoin(t *testing.T) {
	r := newRig(t, "[attack]\nflood = 0\nvictims = 1\nvictim_flood = 1000\nvictim_flood_for = \"5s\"")
	if n := count(r.run(30*time.Second), isGossip); n < 39*1000 {
		t.Errorf("%d packets against the 39 honest ones of the first 5 s", n)
	}
	if n := count(r.run(10*time.Second), isGossip); n > 20 {
		t.Errorf("%d packets long after the flood's end", n)
	}
}

func TestVictimsAreTheStatedShareAndStaySo(t *testing.T) {
	r := newRig(t, "[attack]\nvictims = 0.1")
	victims := 0
	for node := range 1000 {
		first, restarted := r.army.Agent(node, 0), r.army.Agent(node, time.Minute)
		if first.singledOut != restarted.singledOut {
			t.Fatalf("a restart changed whether node %d is a victim", node)
		}
		if first.singledOut {
			victims++
		}
	}
	if victims < 70 || victims > 130 {
		t.Errorf("%d victims of 1000", victims)
	}
}

func TestChallengeFloodComesFromRealAndForgedSources(t *testing.T) {
	alone := func(p *plan.Plan, n *plan.Node) bool {
		return count(p.Nodes, func(o plan.Node) bool { return plan.PrefixOf(o.Addr) == plan.PrefixOf(n.Addr) }) == 1
	}
	r := newRig(t, "[attack]\nflood = 10\nvictims = 1\nchallenge_flood = 100", alone)
	challenges := slices.DeleteFunc(r.run(10*time.Second), func(s sent) bool { return s.err != nil || s.Kind != wire.Challenge || s.Host != r.victim })
	honest := 10 * core.DefaultDraws * 1000 / r.plan.LivePrefixes(time.Minute)
	proven := count(challenges, func(s sent) bool { return s.Cookie == cookieFor(s.from) })
	if len(challenges) < 100*honest || proven < len(challenges)/3 || proven > len(challenges)*2/3 {
		t.Errorf("%d challenges, %d with a valid cookie, against %d honest ones", len(challenges), proven, honest)
	}
}

func TestNodeBehindNATIsFloodedOnlyByFakesItCalled(t *testing.T) {
	r := newRig(t, "[population]\nsymmetric = 0.5", func(_ *plan.Plan, n *plan.Node) bool { return behindNAT(n) })
	if all := r.run(time.Second); len(all) > 0 {
		t.Fatalf("%d packets that its NAT would drop", len(all))
	}
	fake := r.plan.Fakes[0].Addr
	r.victim.Port = 40000
	ping := r.ask(fake, wire.Challenge, wire.Seat)[1]
	r.tell(fake, wire.Packet{Kind: wire.Cookie, Nonce: ping.Nonce, Cookie: 1})
	all := r.run(5 * time.Second)
	if through := count(all, func(s sent) bool { return s.from == fake && s.to == r.victim }); through != len(all) || through < 2000 {
		t.Errorf("%d of %d packets fit the NAT's mapping", through, len(all))
	}
}

func TestSameSeedSamePackets(t *testing.T) {
	const text = "[attack]\ntactics = [\"poison\", \"ghosts6\"]\n"
	first := newRig(t, text).run(3 * time.Second)
	if !reflect.DeepEqual(first, newRig(t, text).run(3*time.Second)) {
		t.Error("two runs of one seed differ")
	}
	if reflect.DeepEqual(first, newRig(t, "seed = 2\n"+text).run(3*time.Second)) {
		t.Error("two seeds give one run")
	}
}

func TestNoAttackersNoPackets(t *testing.T) {
	if all := newRig(t, "[attack]\nprefix_share = 0").run(time.Second); len(all) > 0 {
		t.Errorf("%d packets", len(all))
	}
}

type discard struct{}

func (discard) Send(_, _ prefix.Host, _ []byte, _ time.Duration) {}

func TestFloodAllocatesNothing(t *testing.T) {
	r := newRig(t, "[attack]\nvictims = 1\nchallenge_flood = 10")
	r.run(10 * time.Second)
	step := func() {
		r.now, r.honest = r.now+testStep, r.honest+1
		r.agent.Step(r.now, r.honest, discard{})
	}
	if n := testing.AllocsPerRun(100, step); n > 0 {
		t.Errorf("%v allocations a step", n)
	}
}

// BenchmarkFlood times one packet of the flood.
func BenchmarkFlood(b *testing.B) {
	r := newRig(b, "nodes = 50000")
	r.run(10 * time.Second)
	b.ResetTimer()
	r.agent.flood(b.N, discard{})
}
