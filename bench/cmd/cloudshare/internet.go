package main

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"

	"github.com/tessellate/peersample/bench/internal/crowd"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const honestPort, hostilePort = 7946, 7945

var errTooFew = errors.New("the map has too few /16s for this layout")

// A subnet is the top 24 bits of an IPv4 address.
type subnet uint32

// host stands for any host of the subnet: a census tells no finer address apart.
func (s subnet) host(port uint16) prefix.Host {
	return prefix.V4(uint32(s)<<8|1, port)
}

// tenant returns the nth honest host of the subnet.
func (s subnet) tenant(n int) prefix.Host {
	const addresses = 254
	return prefix.V4(uint32(s)<<8|uint32(1+n%addresses), honestPort+uint16(n/addresses))
}

// A block lists some subnets of one /16.
type block []subnet

// internet is the routed IPv4 space, judged by one address in each /24.
type internet struct {
	lookup  func(netip.Addr) uint32
	inCloud map[uint32]bool
	routed  []block
	cloud   []block
	bySize  []block // each AS's subnets, smallest AS first
}

func survey(lookup func(netip.Addr) uint32, inCloud map[uint32]bool) *internet {
	net := &internet{lookup: lookup, inCloud: inCloud}
	index := map[uint32]int{}
	for top := range subnet(1 << 16) {
		var routed, cloud block
		for s := top << 8; s < (top+1)<<8; s++ {
			host := s.host(honestPort)
			as := lookup(host.Addr())
			if as == 0 || host.Scope() != prefix.Public {
				continue
			}
			routed = append(routed, s)
			if inCloud[as] {
				cloud = append(cloud, s)
			}
			if _, known := index[as]; !known {
				index[as], net.bySize = len(net.bySize), append(net.bySize, nil)
			}
			net.bySize[index[as]] = append(net.bySize[index[as]], s)
		}
		if routed != nil {
			net.routed = append(net.routed, routed)
		}
		if cloud != nil {
			net.cloud = append(net.cloud, cloud)
		}
	}
	slices.SortStableFunc(net.bySize, func(a, b block) int { return len(a) - len(b) })
	return net
}

// populate places honest nodes in random routed /16s, each /16's nodes with one
// provider, chosen by its share of that /16. With a tenantShare above zero, the
// cloud instead gets random crowds up to that share of the nodes, and no others.
func (net *internet) populate(nodes, prefixes int, tenantShare float64, rng *rand.Rand) ([]prefix.Host, error) {
	sizes := crowd.Sizes(nodes, prefixes, rng)
	shuffle(sizes, rng)
	anywhere, rented := slices.Clone(net.routed), slices.Clone(net.cloud)
	shuffle(anywhere, rng)
	shuffle(rented, rng)

	var hosts []prefix.Host
	used, inSubnet := map[subnet]bool{}, map[subnet]int{}
	room := int(tenantShare * float64(nodes))
	for _, size := range sizes {
		from, tenant := &anywhere, size <= room && len(rented) > 0
		if tenant {
			from, room = &rented, room-size
		}
		for placed := false; !placed; {
			if len(*from) == 0 {
				return nil, errTooFew
			}
			b := (*from)[0]
			*from = (*from)[1:]
			as := net.as(b[rng.IntN(len(b))])
			if used[b[0]>>8] || tenantShare > 0 && net.inCloud[as] != tenant {
				continue
			}
			b = slices.DeleteFunc(slices.Clone(b), func(s subnet) bool { return net.as(s) != as })
			for range size {
				s := b[rng.IntN(len(b))]
				hosts = append(hosts, s.tenant(inSubnet[s]))
				inSubnet[s]++
			}
			used[b[0]>>8], placed = true, true
		}
	}
	return hosts, nil
}

func shuffle[T any](list []T, rng *rand.Rand) {
	rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

func (net *internet) as(s subnet) uint32 { return net.lookup(s.host(honestPort).Addr()) }

func (net *internet) tenants(hosts []prefix.Host) []prefix.Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h prefix.Host) bool { return !net.inCloud[net.lookup(h.Addr())] })
}

func (net *internet) everyCloudPrefix(rng *rand.Rand) (hosts []prefix.Host) {
	for _, b := range net.cloud {
		hosts = append(hosts, b[rng.IntN(len(b))].host(hostilePort))
	}
	return hosts
}

func (net *internet) everyCloudSubnet() (hosts []prefix.Host) {
	for _, s := range slices.Concat(net.cloud...) {
		hosts = append(hosts, s.host(hostilePort))
	}
	return hosts
}

// smallASes takes one address in each of up to k random ASes that have a single /24.
func (net *internet) smallASes(k int, rng *rand.Rand) (hosts []prefix.Host) {
	small := sort.Search(len(net.bySize), func(i int) bool { return len(net.bySize[i]) > 1 })
	for _, i := range rng.Perm(small)[:min(k, small)] {
		hosts = append(hosts, net.bySize[i][0].host(hostilePort))
	}
	return hosts
}

// brokered takes one address in each AS of the k /16s that are shared by the most ASes.
func (net *internet) brokered(k int) []prefix.Host {
	perBlock := make([][]prefix.Host, len(net.routed))
	for i, b := range net.routed {
		seen := map[uint32]bool{}
		for _, s := range b {
			if as := net.as(s); !seen[as] {
				seen[as], perBlock[i] = true, append(perBlock[i], s.host(hostilePort))
			}
		}
	}
	slices.SortStableFunc(perBlock, func(a, b []prefix.Host) int { return len(b) - len(a) })
	return slices.Concat(perBlock[:min(k, len(perBlock))]...)
}

// scattered takes one address in each of so many /16s without an honest node that they are a tenth of all.
// Each has an AS to itself, so that no cap touches it.
func (net *internet) scattered(honest []prefix.Host, rng *rand.Rand) (hosts []prefix.Host) {
	used, ases := count(prefix.Rules{}, 0, honest), map[uint32]bool{}
	for _, h := range honest {
		ases[net.lookup(h.Addr())] = true
	}
	for _, i := range rng.Perm(len(net.routed)) {
		s := net.routed[i][rng.IntN(len(net.routed[i]))]
		if h := s.host(hostilePort); len(hosts) < len(used.hosts)/9 && used.hosts[used.rules.Of(h)] == nil && !ases[net.as(s)] {
			hosts, ases[net.as(s)] = append(hosts, h), true
		}
	}
	return hosts
}

// sprinkle places honest nodes in random ones of some subnets, one to a /16.
func sprinkle(nodes int, among block, rng *rand.Rand) (hosts []prefix.Host, _ error) {
	used := map[subnet]bool{}
	shuffle(among, rng)
	for _, s := range among {
		if !used[s>>8] {
			hosts, used[s>>8] = append(hosts, s.tenant(1)), true
		}
		if len(hosts) == nodes {
			return hosts, nil
		}
	}
	return nil, errTooFew
}

// routeStarts returns the first subnet of each of a map's public IPv4 routes.
func routeStarts(m *asmap.Map) (starts block) {
	for route := range m.Routes() {
		if h := prefix.From(netip.AddrPortFrom(route.Addr(), honestPort)); h.Is4() && h.Scope() == prefix.Public {
			starts = append(starts, subnet(uint32(h.Lo)>>8))
		}
	}
	return starts
}
