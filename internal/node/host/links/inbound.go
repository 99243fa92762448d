package links

import (
	"net/netip"
	"slices"
	"sync"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Inbound shares out places among callers. Attackers want to take them all by coming first. So once they are
// full, a newcomer takes the place of a caller whose provider holds the most. It is safe for concurrent use.
type Inbound struct {
	Places int

	mu sync.Mutex
	// callers has the earliest first.
	callers []*caller
}

type caller struct {
	host   prefix.Host
	hangUp func()
}

// Admit is that of the root package's InboundGate. The rules say how addresses are grouped now.
func (in *Inbound) Admit(from netip.Addr, rules *prefix.Rules, hangUp func()) (leave func(), ok bool) {
	newcomer := &caller{prefix.From(netip.AddrPortFrom(from, 0)), hangUp}
	leave = func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.callers = slices.DeleteFunc(in.callers, func(c *caller) bool { return c == newcomer })
	}
	loser := in.enter(newcomer, rules)
	if loser != nil && loser != newcomer {
		loser.hangUp()
	}
	return leave, loser != newcomer
}

// enter returns whoever is left without a place, or nil. Of equals that is the latest.
func (in *Inbound) enter(newcomer *caller, rules *prefix.Rules) (loser *caller) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.callers = append(in.callers, newcomer); len(in.callers) <= in.Places {
		return nil
	}
	groups, held := make([][3]group, len(in.callers)), map[group]int{}
	for i, c := range in.callers {
		groups[i] = groupsOf(c.host, rules)
		for _, each := range groups[i] {
			held[each]++
		}
	}
	at, most := 0, [3]int{}
	for i, of := range groups {
		if weight := [3]int{held[of[0]], held[of[1]], held[of[2]]}; slices.Compare(weight[:], most[:]) >= 0 {
			at, most = i, weight
		}
	}
	loser = in.callers[at]
	in.callers = slices.Delete(in.callers, at, at+1)
	return loser
}

// group is a provider, a prefix of it or a subnet of that, by depth.
type group struct {
	depth  int
	as     uint32
	prefix prefix.Key
	subnet uint64
}

func groupsOf(h prefix.Host, rules *prefix.Rules) [3]group {
	as, key := rules.ASOf(h), rules.Of(h)
	provider := group{as: as}
	if as == 0 {
		provider.prefix = key
	}
	return [3]group{provider, {1, as, key, 0}, {2, as, key, h.Subnet()}}
}
