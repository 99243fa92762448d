package adversary

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// Outbox takes the packets that an agent sends.
type Outbox interface {
	// Send must neither keep nor change the packet, and must not call back into
	// the agent. The source may be forged; the destination is always the agent's
	// victim. The delay comes on top of the network's.
	Send(from, to prefix.Host, packet []byte, delay time.Duration)
}

// Agent is what the attackers do to one run of one honest node. It is not safe
// for concurrent use. Its times count from the start of the lab run.
type Agent struct {
	army   *Army
	node   *plan.Node
	random random
	// victim is the node's address, and decoy what the fakes may claim it to be.
	victim, decoy prefix.Host
	// born is when the victim's process started, and stepped when Step last ran.
	born, stepped time.Duration
	// singledOut says that the node is one of attack.victims.
	singledOut bool
	// natted says that only identities that the victim has called can reach it.
	natted bool
	// stalls says that lists claim to come from a node that is catching up.
	stalls bool
	// packs says that the list being written may be packed.
	packs bool

	// open is how many hostile prefixes the victim may see, counted from first.
	first, open int
	// nextOwn and nextHonest walk the prefixes, so that none is left out.
	nextOwn, nextHonest int

	// counted is the honest gossip already matched, and owed the flood not yet sent.
	counted uint64
	owed    float64
	// The challenges sent each second to overload the victim, and to keep it
	// from asking to be seen.
	challengeRate, flatteryRate float64

	shown   shown
	replay  replayer
	callers callers
	pump    pump
	leavers []leaver
	trader  trader
	timing  timing
	// Scratch space, so that a reply allocates nothing for its packets.
	incoming, reply wire.Packet
	buf             [wire.MaxPacket]byte
}

// SinglesOut reports whether a node of a scenario's plan is one of attack.victims.
func SinglesOut(s *scenario.Scenario, node int) bool {
	lot := newRandom(s.Seed, streamVictim+uint64(node))
	return lot.fraction() < s.Attack.Victims
}

// Agent returns an agent for a node of the plan, whose process starts now.
func (a *Army) Agent(node int, now time.Duration) *Agent {
	seed, n := a.plan.Scenario.Seed, &a.plan.Nodes[node]
	g := &Agent{army: a, node: n, victim: n.Addr, born: now, stepped: now, random: newRandom(seed+uint64(now), streamAgent+uint64(node))}
	if len(a.plan.Fakes) == 0 {
		return g
	}
	g.singledOut = SinglesOut(a.plan.Scenario, node)
	g.natted = behindNAT(n)
	if a.attack.Uses(scenario.Flatter) || a.attack.Uses(scenario.Neighbours) && a.plan.InHostilePrefix(n.Addr) {
		g.flatteryRate = flatteryPerSecond
	}
	// No node can be both hurried and held up, so a mix does each to half of them.
	g.stalls = a.attack.Uses(scenario.NeverReady) && (!a.attack.Uses(scenario.FalseReady) || g.random.oneIn(2))
	g.first = g.random.below(len(a.plan.HostilePrefixes))
	g.decoy = a.plan.Fakes[a.plan.HostilePrefixes[g.first].First].Addr
	g.nextHonest = g.random.below(len(a.honest))
	if g.singledOut {
		g.challengeRate = a.attack.ChallengeFlood * a.honestChallenges(n)
	}
	g.callers.size = maxCallers
	if g.natted {
		g.callers.size = nattedCallers
	}
	g.reveal(now)
	return g
}

func behindNAT(n *plan.Node) bool { return n.NAT == network.Cone || n.NAT == network.Symmetric }

// attacking is false while the attackers behave well, to earn their place.
func (g *Agent) attacking(now time.Duration) bool { return now >= g.army.attack.Start.Duration }

func (g *Agent) uses(now time.Duration, tactic scenario.Tactic) bool {
	return g.attacking(now) && g.army.attack.Uses(tactic)
}

// reveal decides how many hostile prefixes exist as far as this victim can tell.
// Hiding costs the attackers samples, so only singled-out nodes get it: it would
// flatter the mean of a mixed attack.
func (g *Agent) reveal(now time.Duration) {
	g.open = len(g.army.plan.HostilePrefixes)
	if !g.singledOut {
		return
	}
	if g.uses(now, scenario.Drip) {
		g.open = min(g.open, 1+int((now-g.born)/time.Second))
	}
	attack := g.army.attack
	if g.uses(now, scenario.Flicker) && (now-attack.Start.Duration)/attack.FlickerEvery.Duration%2 == 1 {
		g.open = 0
	}
	if g.quits(now) {
		g.open = 0
	}
}

// hides reports whether a fake plays dead to this victim.
func (g *Agent) hides(fake prefix.Host) bool {
	p := g.army.plan
	all := len(p.HostilePrefixes)
	switch {
	case g.open == all && len(p.Spares) == 0:
		return false
	case g.open == 0:
		return true
	}
	index, held := g.prefixOf(fake)
	return !held || (index-g.first+all)%all >= g.open && !slices.Contains(g.node.Seeds, fake)
}

// own returns an identity in the next of the open hostile prefixes.
func (g *Agent) own() prefix.Host {
	g.nextOwn = (g.nextOwn + 1) % g.open
	return g.fakeIn((g.first + g.nextOwn) % len(g.army.plan.HostilePrefixes))
}

func (g *Agent) fakeIn(hostilePrefix int) prefix.Host {
	if spare, traded := g.trader.spareFor[hostilePrefix]; traded {
		return g.army.plan.Spares[spare].Addr
	}
	p := &g.army.plan.HostilePrefixes[hostilePrefix]
	if g.army.frugal {
		return g.army.front(hostilePrefix)
	}
	return g.army.plan.Fakes[p.First+g.random.below(p.Count)].Addr
}

// neighbour returns an identity that shares its prefix with an honest node.
func (g *Agent) neighbour() prefix.Host {
	if len(g.army.shared) == 0 {
		return g.own()
	}
	return g.fakeIn(int(pick(&g.random, g.army.shared)))
}

// A request's purpose is the first byte of its nonce. The reply echoes it, so
// the agent needs no table of what it has asked.
const (
	purposeNoise = iota + 1
	purposeCookie
)

func (g *Agent) nonce(purpose byte) wire.Nonce {
	nonce := wire.Nonce{purpose}
	binary.LittleEndian.PutUint64(nonce[8:], g.random.Uint64())
	return nonce
}

func (g *Agent) encode(p *wire.Packet) []byte { return g.army.network.AppendMarshal(g.buf[:0], p) }
