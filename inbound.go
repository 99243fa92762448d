package peersample

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// InboundGate shares out the places that an application has for peers who dial in, so that Sybils who
// come first can't keep the others out. While there is room it admits everyone. After that a newcomer
// takes the place of a caller from whichever provider holds the most, and there from the prefix and then the
// subnet that do. A prefix is its own provider if no AS map lists it.
//
// So a caller whose provider holds no place gets one, unless every place has a different provider.
// That does not make callers fair: trust only neighbours. It is safe for concurrent use.
type InboundGate struct {
	places int
	node   Grouper

	mu sync.Mutex
	// callers has the earliest first.
	callers []*inbound
}

type inbound struct {
	host   prefix.Host
	hangUp func()
}

// Grouping is how a node groups addresses. The zero value is that of a public network without an AS map.
type Grouping struct {
	// These are as in Config.
	IPv4PrefixBits, IPv6PrefixBits int
	// ASMap is the one in force, or nil. Its Lookup gives an address's provider, or zero.
	ASMap *asmap.Map
}

// Grouper is a *Node, or the client of a daemon.
type Grouper interface{ Grouping() Grouping }

// Grouping returns the node's at present. A nil node has the zero value.
func (n *Node) Grouping() (g Grouping) {
	if n != nil {
		n.driver.Do(func(*core.Core, core.Instant) {
			unit := n.policy.Counting.Rules
			g = Grouping{cmp.Or(unit.Bits4, prefix.DefaultBits4), cmp.Or(unit.Bits6, prefix.DefaultBits6), n.policy.Counting.ASMap}
		})
	}
	return g
}

// NewInboundGate admits nobody if there are no places. It goes by the node's Grouping, as that changes, or without a node by the zero value.
func NewInboundGate(places int, node Grouper) *InboundGate {
	return &InboundGate{places: places, node: cmp.Or[Grouper](node, (*Node)(nil))}
}

// Admit reports whether a new connection may stay. Ask once its handshake has proved the address.
// If so, call leave when it has ended. A later Admit that gives its place away calls hangUp, which should not wait.
func (g *InboundGate) Admit(from netip.Addr, hangUp func()) (leave func(), ok bool) {
	grouping := g.node.Grouping()
	rules := prefix.Rules{Bits4: grouping.IPv4PrefixBits, Bits6: grouping.IPv6PrefixBits}
	if grouping.ASMap != nil {
		rules.AS = grouping.ASMap.Lookup
	}
	newcomer := &inbound{prefix.From(netip.AddrPortFrom(from, 0)), hangUp}
	leave = func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.callers = slices.DeleteFunc(g.callers, func(c *inbound) bool { return c == newcomer })
	}
	loser := g.enter(newcomer, &rules)
	if loser != nil && loser != newcomer {
		loser.hangUp()
	}
	return leave, loser != newcomer
}

// enter returns whoever is left without a place, or nil. Of equals that is the latest.
func (g *InboundGate) enter(newcomer *inbound, rules *prefix.Rules) (loser *inbound) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.callers = append(g.callers, newcomer); len(g.callers) <= g.places {
		return nil
	}
	groups, held := make([][3]inboundGroup, len(g.callers)), map[inboundGroup]int{}
	for i, c := range g.callers {
		groups[i] = groupsOf(c.host, rules)
		for _, group := range groups[i] {
			held[group]++
		}
	}
	at, most := 0, [3]int{}
	for i, of := range groups {
		if weight := [3]int{held[of[0]], held[of[1]], held[of[2]]}; slices.Compare(weight[:], most[:]) >= 0 {
			at, most = i, weight
		}
	}
	loser = g.callers[at]
	g.callers = slices.Delete(g.callers, at, at+1)
	return loser
}

// inboundGroup is a provider, a prefix of it or a subnet of that, by depth.
type inboundGroup struct {
	depth  int
	as     uint32
	prefix prefix.Key
	subnet uint64
}

func groupsOf(h prefix.Host, rules *prefix.Rules) [3]inboundGroup {
	as, key := rules.ASOf(h), rules.Of(h)
	provider := inboundGroup{as: as}
	if as == 0 {
		provider.prefix = key
	}
	return [3]inboundGroup{provider, {1, as, key, 0}, {2, as, key, h.Subnet()}}
}
