package adversary

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// A skimmed list names live hosts in skimShare of the honest prefixes: it then passes
// half of its audits, which brings about the most dead addresses into a memory.
const skimShare = 0.78

// stop is a prefix on the tour: the whole network in a random order, of which a list
// names one stretch. Such a list has the mix of prefixes that an honest one has.
type stop struct {
	// members is nil in a hostile prefix, whose index is hostile.
	members []member
	hostile int32
	// standIn is the dead address that is named in place of a member. It is the same
	// for every victim and every time, so that lists seem to confirm each other.
	standIn prefix.Host
	// near says that it is on the shortlist.
	near bool
}

// member is an honest node as lists name it.
type member struct {
	addr prefix.Host
	// first is when it first runs, and changes when it next starts or stops.
	first, changes time.Duration
	// node is nil if it is behind a NAT.
	node *plan.Node
}

func newMember(n *plan.Node) member {
	m := member{addr: n.Addr, first: n.Events[0].At, changes: plan.Never}
	if len(n.Events) > 1 {
		m.changes = n.Events[1].At
	}
	if !behindNAT(n) {
		m.node = n
	}
	return m
}

func (m *member) answers(now time.Duration) bool {
	return m.node != nil && now >= m.first && (now < m.changes || m.node.Running(now))
}

func (a *Army) planTour() {
	author := Agent{army: a, packs: true, random: newRandom(a.plan.Scenario.Seed, streamStock)}
	for i := range a.plan.HostilePrefixes {
		a.tour = append(a.tour, stop{hostile: int32(i)})
	}
	near := a.nearest()
	for i, first := range a.firsts {
		standIn := author.deadBeside(first, prefixBits)
		if len(a.empty) > 0 && a.attack.Uses(scenario.Ghosts) && author.random.oneIn(2) {
			standIn = ghost(&author)
		}
		a.tour = append(a.tour, stop{members: a.honest[i], standIn: standIn, near: near[i]})
	}
	for i := range a.tour {
		j := author.random.below(i + 1)
		a.tour[i], a.tour[j] = a.tour[j], a.tour[i]
	}
}

// tourLie is what a list says of the honest prefixes on its stretch. It always names the hostile ones.
type tourLie uint8

const (
	ownOnly tourLie = iota
	// baited adds as many dead addresses, so that it passes some audits.
	baited
	// stuffed adds a dead address for each honest prefix.
	stuffed
	// skimmed names live hosts in some honest prefixes, and dead addresses for the others.
	skimmed
	tourLies
	// shortlisted names live hosts in the near prefixes, and of the others only its padding. It is a tactic of its own.
	shortlisted
)

// tourList appends a packed list for a victim that is catching up.
func (g *Agent) tourList(now time.Duration, hosts []prefix.Host) []prefix.Host {
	return g.stretch(now, g.army.tour, g.chooseTourLie(), hosts)
}

func (g *Agent) chooseTourLie() tourLie {
	if a := g.army; len(a.lies) > 0 || a.attack.Uses(scenario.FalseReady) {
		return tourLie(g.random.below(int(tourLies)))
	}
	return ownOnly
}

// stretch appends what a lie says of some stops, from a random one on, until a list is full.
func (g *Agent) stretch(now time.Duration, stops []stop, lie tourLie, hosts []prefix.Host) []prefix.Host {
	start, hostilePrefixes, baits := g.random.below(len(stops)), len(g.army.plan.HostilePrefixes), 0
	for n := 0; n < len(stops) && len(hosts) < wire.MaxPacked; n++ {
		s := &stops[(start+n)%len(stops)]
		switch {
		case s.members == nil:
			if (int(s.hostile)-g.first+hostilePrefixes)%hostilePrefixes < g.open {
				hosts = append(hosts, g.fakeIn(int(s.hostile)))
				baits++
			}
		case lie == shortlisted && s.near:
			if i := slices.IndexFunc(s.members, func(m member) bool { return m.answers(now) }); i >= 0 {
				hosts = append(hosts, s.members[i].addr)
			}
		case lie == shortlisted && g.random.fraction() < g.army.attack.Padding:
			hosts = append(hosts, s.standIn)
		case lie == skimmed:
			hosts = append(hosts, g.skim(now, s))
		case lie == stuffed || lie == baited && baits > 0:
			hosts = append(hosts, s.standIn)
			baits--
		}
	}
	return hosts
}

func (g *Agent) skim(now time.Duration, s *stop) prefix.Host {
	m := &s.members[g.random.below(len(s.members))]
	if g.random.fraction() < skimShare && m.answers(now) {
		return m.addr
	}
	return s.standIn
}
