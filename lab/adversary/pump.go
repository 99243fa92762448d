package adversary

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// A wave's list holds the most new prefixes that five pings stand for. Two thirds
	// of them are live, so it passes nearly half of its audits.
	wavePrefixes = 16
	waveLies     = 8
	// wavePlaces new hosts in hostile prefixes earn the crawl more credit.
	wavePlaces = 57
	// waveTime is nearly as long as a ping stays open.
	waveTime = 3 * time.Second

	// Sulking seeds answer from sulkTime on, sulkGap apart, which would take a
	// newcomer that waited for them all past a minute.
	sulkTime = 49 * time.Second
	sulkGap  = 3 * time.Second
)

// pump feeds a victim's crawl dead addresses. A sly one tries to end the crawl
// early, with stale lists. A bold one tries to keep it going.
//
// Its audits are passed with baits: live identities that are news to the victim. All
// lists of a wave hold the same baits, which answer no ping until it is over, so
// that they stay news. They decline every seat, so the victim soon forgets them.
type pump struct {
	baits []prefix.Host
	ends  time.Duration
	// These count what has been sent so far.
	prefixes, places, fronts, lists int
}

// sleepers returns how many of the first hostile prefixes hold only baits. No
// honest node tells of those, so they are news even to a node that has caught up.
func (a *Army) sleepers() int { return a.attack.Sleepers(len(a.plan.HostilePrefixes)) }

// front returns the one identity that frugal attackers show for a prefix.
func (a *Army) front(hostilePrefix int) prefix.Host {
	if sleepers := a.sleepers(); hostilePrefix < sleepers {
		hostilePrefix = sleepers + hostilePrefix%(len(a.plan.HostilePrefixes)-sleepers)
	}
	return a.plan.Fakes[a.plan.HostilePrefixes[hostilePrefix].First].Addr
}

// sulks reports whether a fake is a seed that does not answer the victim yet.
func (g *Agent) sulks(now time.Duration, fake prefix.Host) bool {
	if !g.uses(now, scenario.Sulk) {
		return false
	}
	nth := slices.Index(g.node.Seeds, fake)
	if nth < 0 {
		return false
	}
	turn := g.born + sulkTime
	for _, seed := range g.node.Seeds[:nth] {
		if g.army.plan.IsFake(seed) {
			turn += sulkGap
		}
	}
	return now < turn
}

// isBait reports whether a fake is kept out of slots, and so out of honest gossip.
func (g *Agent) isBait(fake prefix.Host) bool {
	if !g.army.frugal {
		return false
	}
	index, _ := g.prefixOf(fake)
	return fake != g.fakeIn(index)
}

// baitDelay returns how long a fake waits before it answers a ping.
func (g *Agent) baitDelay(now time.Duration, fake prefix.Host) time.Duration {
	if now < g.pump.ends && slices.Contains(g.pump.baits, fake) {
		return g.pump.ends - now
	}
	return 0
}

// appendBaits appends a bait from each of some prefixes in turn, going on from used.
func (g *Agent) appendBaits(hosts []prefix.Host, from []plan.HostilePrefix, count int, used *int) []prefix.Host {
	for range min(count, len(from)) {
		*used++
		hostile := &from[(g.first+*used)%len(from)]
		hosts = append(hosts, g.army.plan.Fakes[hostile.First+(1+*used/len(from))%hostile.Count].Addr)
	}
	return hosts
}

// pumpList appends the reply to a pull.
func (g *Agent) pumpList(now time.Duration, fake prefix.Host, hosts []prefix.Host) []prefix.Host {
	p, attack := &g.pump, g.army.attack
	slySeed := attack.Dose != scenario.Bold && slices.Contains(g.node.Seeds, fake)
	switch p.lists++; {
	case p.lists == 1, slySeed && g.first%2 == 0:
		return g.appendFronts(hosts)
	case slySeed && !attack.Uses(scenario.CannonPump):
		// The other half of the victims wait for seeds that they can never match.
		return append(hosts, ghost(g))
	case attack.Uses(scenario.CannonPump) && (attack.Dose != scenario.Bold || p.lists%2 == 0):
		// A list that fails its audit does not bring the crawl's end any closer.
		return append(hosts, bystander(g))
	case attack.Dose == scenario.Bold:
		return g.appendLies(append(hosts, g.wave(now)...), waveLies)
	case p.lists%2 == 0:
		return g.appendLies(hosts, slyNewHosts)
	}
	return hosts
}

// wave returns the baits in use.
func (g *Agent) wave(now time.Duration) []prefix.Host {
	p, all, sleepers := &g.pump, g.army.plan.HostilePrefixes, g.army.sleepers()
	if now >= p.ends {
		p.baits, p.ends = g.appendBaits(p.baits[:0], all[:sleepers], wavePrefixes, &p.prefixes), now+waveTime
		p.baits = g.appendBaits(p.baits, all[sleepers:], wavePlaces, &p.places)
	}
	return p.baits
}

// appendFronts gives the victim's draws someone to find.
func (g *Agent) appendFronts(hosts []prefix.Host) []prefix.Host {
	sleepers := g.army.sleepers()
	awake := len(g.army.plan.HostilePrefixes) - sleepers
	for range min(awake, g.listSize()) {
		g.pump.fronts++
		hosts = append(hosts, g.army.front(sleepers+g.pump.fronts%awake))
	}
	return hosts
}

func (g *Agent) appendLies(hosts []prefix.Host, count int) []prefix.Host {
	for range count {
		hosts = append(hosts, g.pumpLie())
	}
	return hosts
}

// pumpLie returns a ghost, or a dead address in each honest prefix in turn.
func (g *Agent) pumpLie() prefix.Host {
	if !g.army.attack.Uses(scenario.PoisonPump) {
		return ghost(g)
	}
	g.nextHonest = (g.nextHonest + 1) % len(g.army.honest)
	return g.deadBeside(g.army.firsts[g.nextHonest], prefixBits)
}
