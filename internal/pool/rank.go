package pool

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/prefix"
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

// Compare orders two hosts of a prefix under a secret seed: by subnet, then
// address, then port. Each salt gives another order.
func Compare(seed keyed.Hash, salt uint8, a, b prefix.Host) int {
	at := levelOf(a, b)
	return cmp.Compare(rank(seed, salt, a, at), rank(seed, salt, b, at))
}

// weakest returns the place in a full entry that h outranks, or Places if there is
// none. The order is the pool's own and never changes, so what a prefix keeps does
// not depend on how often or how lately its hosts were heard of.
//
// An address's second port goes first, then a subnet's second address, and then the
// worst subnet. The first place is safe.
func (p *Pool) weakest(e *entry, h prefix.Host) int {
	var (
		hosts   [Places + 1]prefix.Host
		subnets [Places + 1]uint64
		// surplus is how closely a better-ranked host resembles each.
		surplus [Places + 1]level
	)
	for i := range hosts {
		if hosts[i] = h; i < Places {
			hosts[i] = p.host(e, i)
		}
		subnets[i] = rank(p.rank, 0, hosts[i], bySubnet)
		for j := range i {
			if at := levelOf(hosts[i], hosts[j]); at != bySubnet {
				worse := i
				if j > 0 && Compare(p.rank, 0, hosts[i], hosts[j]) < 0 {
					worse = j
				}
				surplus[worse] = max(surplus[worse], at)
			}
		}
	}
	weakest := Places
	for i := 1; i < Places; i++ {
		order := cmp.Or(cmp.Compare(surplus[i], surplus[weakest]), cmp.Compare(subnets[i], subnets[weakest]))
		if order > 0 || order == 0 && Compare(p.rank, 0, hosts[i], hosts[weakest]) > 0 {
			weakest = i
		}
	}
	return weakest
}

// rareRank is the share of ranks that can win a place in a prefix of a hundred hosts.
const rareRank = math.MaxUint64 / 32

// Teems reports whether a prefix seems to have hosts that are each one of a hundred or more. Places go to
// the best-ranked subnets, and to the best address in each, so the two ranks multiply to about a host's share.
func (p *Pool) Teems(key prefix.Key) bool {
	hosts := p.AppendHosts(make([]prefix.Host, 0, Places), key)
	return len(hosts) == Places && slices.ContainsFunc(hosts, func(h prefix.Host) bool {
		share, _ := bits.Mul64(rank(p.rank, 0, h, bySubnet), rank(p.rank, 0, h, byAddress))
		return share <= math.MaxUint64/256
	})
}

// Outranks reports whether a host would take a place in a crowded prefix.
func (p *Pool) Outranks(key prefix.Key, h prefix.Host) bool { return !p.outranked(key, h).IsZero() }

// RarelyOutranks reports whether it would with a rank that it has at few nodes.
// In a crowd those are the only places that it can hold.
func (p *Pool) RarelyOutranks(key prefix.Key, h prefix.Host) bool {
	if min(rank(p.rank, 0, h, bySubnet), rank(p.rank, 0, h, byAddress)) > rareRank {
		return false
	}
	loser := p.outranked(key, h)
	return !loser.IsZero() && rank(p.rank, 0, h, levelOf(h, loser)) <= rareRank
}

func (p *Pool) outranked(key prefix.Key, h prefix.Host) prefix.Host {
	var e entry
	if p.table.find(key, &e); p.classify(&e, key, h) == Crowded {
		if i := p.weakest(&e, h); i < Places {
			return p.host(&e, i)
		}
	}
	return prefix.Host{}
}
