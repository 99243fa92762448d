// Package adversary models the hostile peers that the sampler is tested against.
// It speaks the real wire format on emulated addresses, and like the core it
// does no I/O, reads no clock and draws its randomness from the run's seed.
//
// The attackers know the whole plan, but carry no traffic except their own: they
// can forge any source, and see only what is sent to one of their identities.
//
// The work is divided by victim. An [Army] holds what all attackers know and
// never changes; an [Agent] is everything that they do to one honest node. So a
// driver runs each agent beside its victim, with no lock.
package adversary

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// maxTargets is how many lone nodes aimed poison goes for. A few get enough
	// dead addresses each to fill any memory of their prefix.
	maxTargets = 8
	// stockLists is how many unrequested lists are encoded ahead of the flood.
	stockLists = 128
	// deadPort is where every invented address claims to listen.
	deadPort = 9651
)

// Army is the attackers' shared knowledge. It is safe for concurrent use.
type Army struct {
	plan    *plan.Plan
	attack  *scenario.Attack
	network *wire.Network
	scheme  sign.Scheme

	// honest has the nodes of each honest prefix.
	honest [][]member
	// Lies and forgeries pick addresses at random, so those of all nodes, and of
	// each honest prefix's first, are copied to where they fit in the cache.
	addresses, firsts []prefix.Host
	// crowding counts the honest nodes that each prefix holds at the start.
	crowding map[prefix.Key]int
	// crowded has a node of each prefix that fills a victim's places for it.
	crowded []prefix.Host
	// empty lists the public /16s where nobody lives.
	empty []uint16
	// shared lists the hostile prefixes that also hold honest nodes.
	shared    []int32
	targets   []prefix.Host
	bystander prefix.Host
	// frugal says that each hostile prefix shows only its first identity, so that
	// the victim has free places for the others and forgets the prefix with that one.
	frugal bool
	// lies are the kinds of dead address that lists hold.
	lies  []lie
	stock [][]byte
	// tour has every prefix in a random order, and bySector in that of the sectors.
	tour, bySector []stop
	// forgery is nil unless the run publishes files.
	forgery []byte
	// keepsKeys is set by KeepKeys.
	keepsKeys bool
}

// New prepares the attack of a plan on the network of that name.
func New(p *plan.Plan, network string, scheme sign.Scheme) *Army {
	a := &Army{plan: p, attack: &p.Scenario.Attack, network: wire.NewNetwork(network), scheme: scheme}
	if len(p.Fakes) == 0 {
		return a
	}
	a.frugal = a.attack.Pumps() || a.attack.Uses(scenario.Revolve)
	a.survey()
	a.planTour()
	a.planSectors()
	a.lies = a.chooseLies()
	a.stockUp()
	a.forgery = a.forgeFile(network)
	return a
}

// Bystander returns the third party that the cannon tactic aims at. Nobody in
// the plan owns any port of its IP address.
func (a *Army) Bystander() prefix.Host { return a.bystander }

// Targets returns the honest nodes that aimed poison tries to hide.
func (a *Army) Targets() []prefix.Host { return a.targets }

// survey sorts the address space into honest, shared and empty prefixes.
func (a *Army) survey() {
	place := make(map[prefix.Key]int)
	a.crowding = make(map[prefix.Key]int)
	for i := range a.plan.Nodes {
		key := plan.PrefixOf(a.plan.Nodes[i].Addr)
		if _, known := place[key]; !known {
			place[key] = len(a.honest)
			a.honest, a.firsts = append(a.honest, nil), append(a.firsts, a.plan.Nodes[i].Addr)
		}
		a.addresses = append(a.addresses, a.plan.Nodes[i].Addr)
		a.honest[place[key]] = append(a.honest[place[key]], newMember(&a.plan.Nodes[i]))
		if i < a.plan.Scenario.Nodes {
			a.crowding[key]++
		}
	}
	for i, hostile := range a.plan.HostilePrefixes {
		if _, shared := place[hostile.Key]; shared {
			a.shared = append(a.shared, int32(i))
		}
	}
	// Backwards, because the first nodes are seeds, which everybody has met.
	for _, nodes := range slices.Backward(a.honest) {
		m := &nodes[0]
		if a.crowding[plan.PrefixOf(m.addr)] > memory.Places {
			a.crowded = append(a.crowded, m.addr)
		}
		if len(a.targets) < maxTargets && len(nodes) == 1 && m.node != nil && m.node.Leave == plan.Never {
			a.targets = append(a.targets, m.addr)
		}
	}
	for slash16 := range uint32(1 << 16) {
		host := prefix.V4(slash16<<16|0x0101, deadPort)
		if _, honest := place[plan.PrefixOf(host)]; !honest && host.Scope() == prefix.Public && !a.plan.InHostilePrefix(host) {
			a.empty = append(a.empty, uint16(slash16))
			a.bystander = host
		}
	}
}

// stockUp encodes the flood's lists once, so that sending one costs nothing.
func (a *Army) stockUp() {
	author := Agent{army: a, random: newRandom(a.plan.Scenario.Seed, streamStock), open: len(a.plan.HostilePrefixes)}
	for range stockLists {
		var hosts [wire.MaxTips]prefix.Host
		list := wire.Packet{Kind: wire.Peers, Nonce: author.nonce(purposeNoise), Tips: wire.AppendTips(nil, author.boldList(hosts[:0]))}
		a.stock = append(a.stock, a.network.AppendMarshal(nil, &list))
	}
}
