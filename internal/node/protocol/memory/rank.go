package memory

import (
	"cmp"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// level is what tells two hosts of a prefix apart.
type level uint64

const (
	bySubnet level = iota
	byAddress
	byPort
)

func levelOf(a, b prefix.Host) level {
	switch {
	case a.Subnet() != b.Subnet():
		return bySubnet
	case a.Hi != b.Hi || a.Lo != b.Lo:
		return byAddress
	}
	return byPort
}

func rank(seed keyed.Hash, salt uint8, h prefix.Host, at level) uint64 {
	tag := uint64(salt)<<24 | uint64(at+1)<<16
	switch at {
	case bySubnet:
		return seed.Sum(h.Subnet(), 0, tag)
	case byAddress:
		return seed.Sum(h.Hi, h.Lo, tag)
	}
	return seed.Sum(h.Hi, h.Lo, tag|uint64(h.Port))
}

// Order ranks the hosts of a prefix under a secret seed: by subnet, then address,
// then port. Each salt gives another order.
type Order struct {
	Seed keyed.Hash
	Salt uint8
	// Even ranks each host by itself instead, whatever its neighbours.
	Even bool
}

// Rank returns the number that decides first. The lower is the better.
func (o Order) Rank(h prefix.Host) uint64 {
	if o.Even {
		return rank(o.Seed, o.Salt, h, byPort)
	}
	return rank(o.Seed, o.Salt, h, bySubnet)
}

// Compare puts the better host first.
func (o Order) Compare(a, b prefix.Host) int {
	at := byPort
	if !o.Even {
		at = levelOf(a, b)
	}
	return cmp.Compare(rank(o.Seed, o.Salt, a, at), rank(o.Seed, o.Salt, b, at))
}

// weakest returns the place in a full entry that h outranks, or Places if there is
// none. The order is the memory's own and never changes, so what a prefix keeps does
// not depend on how often or how lately its hosts were heard of.
//
// An address's second port goes first, then a subnet's second address, then a capped AS's second
// subnet, and then the worst subnet. The first place is safe. A cloud that could take every place
// would put the whole prefix under its quota, and so lower the count of live prefixes.
func (p *Memory) weakest(e *entry, h prefix.Host) int {
	order := Order{Seed: p.rank}
	var (
		hosts   [Places + 1]prefix.Host
		subnets [Places + 1]uint64
		// surplus is how closely a better-ranked host resembles each.
		surplus [Places + 1]level
		capped  [Places + 1]uint32
	)
	// Of any two of these hosts, one is in the prefix's cell. So most prefixes need no look at the map.
	hasCapped := p.hasCapped(e.key())
	for i := range hosts {
		hosts[i] = h
		if i < Places {
			hosts[i] = p.host(e, i)
		}
		if hasCapped {
			capped[i] = p.CappedAS(hosts[i])
		}
		if i > 0 {
			subnets[i] = order.Rank(hosts[i])
		}
		for j := range i {
			if at := levelOf(hosts[i], hosts[j]); at != bySubnet || capped[i] != 0 && capped[i] == capped[j] {
				worse := i
				if j > 0 && order.Compare(hosts[i], hosts[j]) < 0 {
					worse = j
				}
				surplus[worse] = max(surplus[worse], at+1)
			}
		}
	}
	weakest := Places
	for i := 1; i < Places; i++ {
		sign := cmp.Or(cmp.Compare(surplus[i], surplus[weakest]), cmp.Compare(subnets[i], subnets[weakest]))
		if sign > 0 || sign == 0 && order.Compare(hosts[i], hosts[weakest]) > 0 {
			weakest = i
		}
	}
	return weakest
}

// Outranks reports whether a host would take a place in a crowded prefix.
func (p *Memory) Outranks(key prefix.Key, h prefix.Host) bool {
	var e entry
	p.table.find(key, &e)
	return p.classify(&e, key, h) >= Crowded && p.yielded(&e, h) < Places
}

// SetRenewing says whether any host that is heard of gets the last place of a full prefix, whatever its rank.
func (p *Memory) SetRenewing(renewing bool) { p.renewing = renewing }

// yielded returns the place in a full entry that hearsay of h takes, or Places.
func (p *Memory) yielded(e *entry, h prefix.Host) int {
	place := Places
	if e.proven() {
		place = p.weakest(e, h)
	}
	if p.renewing {
		return min(place, Places-1)
	}
	return place
}
