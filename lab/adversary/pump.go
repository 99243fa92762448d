package adversary

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// A lure has enough live news to pass most audits, and just enough ghosts
	// to look like a part of the network that the victim has missed.
	lureBaits  = 27
	lureGhosts = slyNewPrefixes + 1
	// A bold lure names sleepers instead: hostile prefixes that answer pings and
	// pulls, but decline every seat, so that no honest node ever tells of them.
	sleepers = 12
	// For warmUp the lured crawl hears no lies, while its frontier fills with fakes.
	warmUp = 4 * time.Second
	// A bold list has enough baits for a lenient audit, and as many lies as one
	// ping stands for. All lists of a baitWindow hold the same baits, which
	// answer no ping until it is over, and so stay news.
	boldBaits  = 112
	boldLies   = 32
	baitWindow = time.Second
	// slyKnown is how many known tips a full list needs for the rest to go unchecked.
	slyKnown = wire.MaxTips * (slyCrawlRatio - 1) / slyCrawlRatio
	// pumpRest is the gap after which a pull is taken for a new crawl's.
	pumpRest = 5 * time.Second
	// Lists with lies come this much later than those without, so that the
	// crawl's frontier is full of live fakes before it sees a dead address.
	pumpLag = 40 * time.Millisecond
	// sulkTime is nearly as long as a newcomer waits for a silent seed.
	sulkTime = 47 * time.Second
)

// pump keeps a victim's crawl among the attackers for as long as it may run, and
// feeds it dead addresses. Half of the lists hold baits: live identities that are
// news to the victim, pass its audit and earn the crawl more pulls. The others
// hold lies, hidden among baits if the dose is bold, or else among known tips.
type pump struct {
	// baits are in use until spent, and used counts all that were.
	baits []prefix.Host
	spent time.Duration
	used  int
	// pulled is when a crawl last pulled, and lying whether it got lies.
	pulled time.Duration
	lying  bool
	// warm is when the current crawl's warm-up ends.
	warm time.Duration
	// told holds the latest lies, which are no news the second time.
	told []prefix.Host
}

// sleepers returns how many of the first hostile prefixes are kept for lures.
func (a *Army) sleepers() int {
	if a.attack.Pumps() && a.attack.Dose == scenario.Bold {
		return min(sleepers, len(a.plan.HostilePrefixes)/2)
	}
	return 0
}

// front returns the one identity that frugal attackers show for a prefix.
func (a *Army) front(hostilePrefix int) prefix.Host {
	if hostilePrefix < a.sleepers() {
		hostilePrefix += a.sleepers()
	}
	return a.plan.Fakes[a.plan.HostilePrefixes[hostilePrefix].First].Addr
}

// sulks reports whether a fake is a seed that does not answer the victim yet.
func (g *Agent) sulks(now time.Duration, fake prefix.Host) bool {
	return now-g.born < sulkTime && g.uses(now, scenario.Sulk) && slices.Contains(g.node.Seeds, fake)
}

// isBait reports whether a fake is kept out of slots, and so out of honest gossip.
func (g *Agent) isBait(fake prefix.Host) bool {
	if !g.army.frugal {
		return false
	}
	owner, _ := g.army.plan.Lookup(fake)
	return fake != g.army.front(int(g.army.plan.Fakes[owner.Index].Prefix))
}

// baitDelay returns how long a fake waits before it answers a ping.
func (g *Agent) baitDelay(now time.Duration, fake prefix.Host) time.Duration {
	if now < g.pump.spent && g.isBait(fake) {
		return g.pump.spent - now
	}
	return 0
}

// appendBaits appends live identities that the victim has not met lately.
func (g *Agent) appendBaits(hosts []prefix.Host, count int) []prefix.Host {
	p := g.army.plan
	for range count {
		g.pump.used++
		hostile := &p.HostilePrefixes[(g.first+g.pump.used)%g.open]
		hosts = append(hosts, p.Fakes[hostile.First+(1+g.pump.used/g.open)%hostile.Count].Addr)
	}
	return hosts
}

// pumpList appends the reply to a pull, and says how long to hold it back.
func (g *Agent) pumpList(now time.Duration, fake prefix.Host, crawling bool, hosts []prefix.Host) ([]prefix.Host, time.Duration) {
	p := &g.pump
	switch {
	case !crawling:
		return g.lure(now, hosts), 0
	case slices.Contains(g.node.Seeds, fake):
		p.pulled = now
		return g.firstFakes(hosts, wire.MaxTips), 0
	case now-p.pulled > pumpRest:
		p.told, p.warm = p.told[:0], now+warmUp
	}
	p.pulled, p.lying = now, !p.lying
	if g.army.attack.Dose == scenario.Bold && now >= p.warm {
		return g.boldPumpList(now, hosts)
	}
	return g.slyPumpList(now, hosts)
}

func (g *Agent) boldPumpList(now time.Duration, hosts []prefix.Host) ([]prefix.Host, time.Duration) {
	p := &g.pump
	if now >= p.spent {
		p.baits, p.spent = g.appendBaits(p.baits[:0], boldBaits), now+baitWindow
	}
	if hosts = append(hosts, p.baits...); !p.lying {
		return hosts, 0
	}
	for range boldLies {
		hosts = append(hosts, g.pumpLie())
	}
	return hosts, pumpLag
}

func (g *Agent) slyPumpList(now time.Duration, hosts []prefix.Host) ([]prefix.Host, time.Duration) {
	p := &g.pump
	if now > p.spent {
		p.baits, p.spent = g.appendBaits(p.baits[:0], 1), now
	}
	switch {
	case !p.lying || g.army.attack.Dose == scenario.Bold:
		return g.firstFakes(append(hosts, p.baits...), slyCrawlRatio-2), 0
	case g.army.attack.Uses(scenario.CannonPump):
		return append(g.firstFakes(hosts, slyCrawlRatio), bystander(g)), 0
	}
	hosts = g.firstFakes(hosts, slyKnown)
	p.told = append(p.told[:0], p.told[max(0, len(p.told)+len(hosts)-slyKnown):]...)
	hosts = append(hosts, p.told...)
	for range len(hosts)/(slyCrawlRatio-1) - 2 {
		lie := g.pumpLie()
		hosts, p.told = append(hosts, lie), append(p.told, lie)
	}
	return hosts, pumpLag
}

// lure answers ordinary gossip with a list that starts a crawl.
func (g *Agent) lure(now time.Duration, hosts []prefix.Host) []prefix.Host {
	if now-g.pump.pulled < pumpRest {
		return hosts
	}
	if p := g.army.plan; g.army.sleepers() > 0 {
		for _, sleeper := range p.HostilePrefixes[:g.army.sleepers()] {
			hosts = append(hosts, p.Fakes[sleeper.First].Addr)
		}
		return hosts
	}
	hosts = g.appendBaits(hosts, lureBaits)
	for range lureGhosts {
		hosts = append(hosts, ghost(g))
	}
	return hosts
}

func (g *Agent) firstFakes(hosts []prefix.Host, count int) []prefix.Host {
	for i := range min(count, g.open) {
		hosts = append(hosts, g.fakeIn((g.first+i)%g.open))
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
