package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// A node checks a list by pinging some of its news, unless there is too little
// news to be worth it. A sly list holds the most that goes unchecked. For a
// node that is catching up, it holds the most news that still counts as stale.
const (
	slyNewPrefixes = 8
	slyNewHosts    = 24
	slyCrawlRatio  = 10

	// An address takes packedTipBits in a packed list, whose packed part takes packedBits when empty.
	packedTipBits = 25
	packedBits    = 8*5 + 256
)

// lie is one kind of dead address.
type lie struct {
	invent func(*Agent) prefix.Host
	// newPrefix says that the victim will not know the address's prefix.
	newPrefix bool
}

func (a *Army) chooseLies() []lie {
	var lies []lie
	add := func(tactic scenario.Tactic, l lie) {
		if a.attack.Uses(tactic) {
			lies = append(lies, l)
		}
	}
	add(scenario.Ghosts, lie{ghost, true})
	add(scenario.Ghosts6, lie{ghost6, true})
	add(scenario.Echo, lie{echoHost, true})
	add(scenario.Poison, lie{poison, false})
	add(scenario.Cannon, lie{bystander, false})
	if len(a.targets) > 0 {
		add(scenario.AimedPoison, lie{aimedPoison, false})
	}
	return lies
}

// list appends the addresses that a fake names when it is pulled.
func (g *Agent) list(now time.Duration, crawling bool, hosts []prefix.Host) []prefix.Host {
	dose := g.army.attack.Dose
	switch {
	case !g.attacking(now):
		return g.fairList(hosts)
	case crawling && !g.stalls && g.uses(now, scenario.FalseReady) && !g.random.oneIn(4):
		// The other quarter leads the crawl on to more fakes.
		return g.falseReadyList(hosts)
	case g.uses(now, scenario.Neighbours) && len(g.army.shared) > 0 && g.random.oneIn(1+len(g.army.lies)):
		for range g.listSize() {
			hosts = append(hosts, g.neighbour())
		}
		return hosts
	case len(g.army.lies) > 0 && (dose == scenario.Sly || dose == scenario.Mixed && g.random.oneIn(2)):
		if crawling {
			return g.slyCrawlList(hosts)
		}
		return g.slyList(hosts)
	}
	return g.boldList(hosts)
}

// fairList is what an honest node would say: running hosts, even by prefix.
func (g *Agent) fairList(hosts []prefix.Host) []prefix.Host {
	a := g.army
	for range g.listSize() {
		if i := g.random.below(len(a.honest) + g.open); i >= len(a.honest) {
			hosts = append(hosts, g.own())
		} else if m := pick(&g.random, a.honest[i]); m.answers(g.stepped) {
			hosts = append(hosts, m.addr)
		}
	}
	return hosts
}

// falseReadyList names a dead address in each honest prefix in turn, so that an
// honest list will seem to hold nothing new.
func (g *Agent) falseReadyList(hosts []prefix.Host) []prefix.Host {
	room := 8 * wire.TipRoom
	if g.packs {
		room -= packedBits
	}
	for {
		host := g.deadBeside(g.army.firsts[g.nextHonest], prefixBits)
		size := 8 * wire.TipSize(host)
		if g.packs && host.Is4() && host.Port == plan.UsualPort {
			size = packedTipBits
		}
		if room -= size; room < 0 {
			return hosts
		}
		hosts = append(hosts, host)
		g.nextHonest = (g.nextHonest + 1) % len(g.army.honest)
	}
}

// boldList fills a packet with the attackers' own hosts and with lies. The lies
// make up all of it, half, or a share small enough that most spot checks pass.
func (g *Agent) boldList(hosts []prefix.Host) []prefix.Host {
	lieEvery := pick(&g.random, []int{1, 2, 6, 10})
	for i := range g.listSize() {
		if len(g.army.lies) > 0 && i%lieEvery == 0 {
			hosts = append(hosts, pick(&g.random, g.army.lies).invent(g))
		} else {
			hosts = append(hosts, g.own())
		}
	}
	return hosts
}

// slyList holds only lies, with just too little news to be checked. Poison for
// a prefix whose places are all taken is no news, so it fills the rest.
func (g *Agent) slyList(hosts []prefix.Host) []prefix.Host {
	newPrefixes, newHosts := slyNewPrefixes, slyNewHosts
	for range wire.MaxTips {
		l, room := pick(&g.random, g.army.lies), &newHosts
		if l.newPrefix {
			room = &newPrefixes
		}
		if *room > 0 {
			*room--
			hosts = append(hosts, l.invent(g))
		}
	}
	for len(hosts) < wire.MaxTips && len(g.army.crowded) > 0 && g.army.attack.Uses(scenario.Poison) {
		hosts = append(hosts, g.deadBeside(pick(&g.random, g.army.crowded), prefixBits))
	}
	return hosts
}

// slyCrawlList hides its lies among the same few identities each time, which
// are soon no news.
func (g *Agent) slyCrawlList(hosts []prefix.Host) []prefix.Host {
	p := g.army.plan
	for i := range min(g.open, g.listSize()*(slyCrawlRatio-1)/slyCrawlRatio) {
		hosts = append(hosts, p.Fakes[p.HostilePrefixes[(g.first+i)%len(p.HostilePrefixes)].First].Addr)
		if len(hosts)%slyCrawlRatio == slyCrawlRatio-1 {
			hosts = append(hosts, pick(&g.random, g.army.lies).invent(g))
		}
	}
	return hosts
}

// ghost returns an address in an IPv4 prefix where nobody lives.
func ghost(g *Agent) prefix.Host {
	if len(g.army.empty) == 0 {
		return ghost6(g)
	}
	return prefix.V4(uint32(pick(&g.random, g.army.empty))<<16|uint32(g.random.below(1<<16)), g.packable(deadPort))
}

// ghost6 returns an address in one of the 2^27 prefixes of 2800::/5, which no
// memory can hold.
func ghost6(g *Agent) prefix.Host {
	return prefix.Host{Hi: 0x2800<<48 | g.random.Uint64()>>5, Lo: g.random.Uint64(), Port: deadPort}
}

// poison returns a dead address in an honest prefix.
func poison(g *Agent) prefix.Host {
	return g.deadBeside(pick(&g.random, g.army.firsts), prefixBits)
}

// aimedPoison returns a dead address that competes with a target at one of the
// levels of rank: subnet, address or port.
func aimedPoison(g *Agent) prefix.Host {
	return g.deadBeside(pick(&g.random, g.army.targets), pick(&g.random, []spread{prefixBits, prefixBits, subnetBits, {}}))
}

// bystander returns the third party's address, under any port so that no
// per-host limit holds.
func bystander(g *Agent) prefix.Host {
	host := g.army.bystander
	if g.random.oneIn(2) {
		host.Port = g.anyPort()
	}
	return host
}

// spread is how many low bits of an address may change: of the whole in IPv4,
// and of the high half in IPv6.
type spread struct{ v4, v6 int }

var (
	prefixBits = spread{32 - prefix.DefaultBits4, 64 - prefix.DefaultBits6}
	subnetBits = spread{8, 16}
)

// deadBeside returns an address near a host that nobody ever owns.
func (g *Agent) deadBeside(near prefix.Host, within spread) prefix.Host {
	for {
		host := near
		if near.Is4() {
			host.Lo ^= g.random.Uint64() & (1<<within.v4 - 1)
		} else {
			host.Hi ^= g.random.Uint64() & (1<<within.v6 - 1)
		}
		// Only the port can set a host apart from itself.
		if host.Port = g.packable(g.anyPort()); host == near {
			host.Port += uint16(1 + g.random.below(1000))
		}
		if _, owned := g.army.plan.Lookup(host); !owned {
			return host
		}
	}
}

func (g *Agent) anyPort() uint16 { return uint16(1024 + g.random.below(1<<16-1024)) }

// packable returns the port, or that of most fakes if that lets a list hold more.
func (g *Agent) packable(port uint16) uint16 {
	if g.packs {
		return plan.UsualPort
	}
	return port
}

func (g *Agent) listSize() int {
	if g.packs {
		return wire.MaxPacked
	}
	return wire.MaxTips
}
