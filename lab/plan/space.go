package plan

import (
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// UsualPort is where nodes and fakes listen, unless that is taken.
	UsualPort = 7946
	// tries is how often a random address is drawn before a wish (an unused IP,
	// a /24 without honest nodes) is given up because the block is crowded.
	tries = 64
)

var errNoPrefixes = errors.New("the scenario needs more IPv4 /16s than exist; lower population.prefixes or raise population.ipv6")

// space hands out public prefixes and addresses, none of them twice.
type space struct {
	rng *rand.Rand
	// free and remote are the unused /16s, shuffled. Those in remote lie in /8s
	// that are kept for attackers.
	free, remote []netip.Prefix
	blocks       map[netip.Prefix]bool
	wide         []netip.Prefix // a layout's attacker ranges that span several prefixes
	oddPorts     float64
	// used holds each address handed out, and its IP with port 0.
	used          map[prefix.Host]struct{}
	honestSubnets map[uint64]bool
}

func newSpace(rng *rand.Rand, s *scenario.Scenario) *space {
	sp := &space{
		oddPorts:      s.Population.OddPorts,
		rng:           rng,
		blocks:        map[netip.Prefix]bool{},
		used:          make(map[prefix.Host]struct{}, 2*s.Nodes*(1+int(s.Attack.IdentitiesPerNode))),
		honestSubnets: map[uint64]bool{},
	}
	for rank, slash8 := range rng.Perm(256) {
		list := &sp.free
		if s.Attack.Placement == scenario.EmptySlash8 && rank < 256/3 {
			list = &sp.remote
		}
		for second := range 256 {
			// The last address stands for the /16: no reserved /24 ends one.
			if h := prefix.V4(uint32(slash8<<24|second<<16|0xffff), UsualPort); h.Scope() == prefix.Public {
				*list = append(*list, blockOf(h))
			}
		}
	}
	shuffle(rng, sp.free)
	shuffle(rng, sp.remote)
	return sp
}

func shuffle[T any](rng *rand.Rand, list []T) {
	rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

// blockOf returns the /16 or /28 of an address.
func blockOf(h prefix.Host) netip.Prefix {
	return enclosing(h, prefix.DefaultBits4, prefix.DefaultBits6)
}

// subnetOf returns the /24 or /48 of an address.
func subnetOf(h prefix.Host) netip.Prefix { return enclosing(h, 24, 48) }

func enclosing(h prefix.Host, bits4, bits6 int) netip.Prefix {
	if h.Is4() {
		return netip.PrefixFrom(h.Addr(), bits4).Masked()
	}
	return netip.PrefixFrom(h.Addr(), bits6).Masked()
}

func firstHost(block netip.Prefix) prefix.Host {
	return prefix.From(netip.AddrPortFrom(block.Addr(), UsualPort))
}

// reserve keeps new prefixes away from a range.
func (sp *space) reserve(r netip.Prefix) {
	if block := blockOf(firstHost(r)); block.Bits() <= r.Bits() {
		sp.blocks[block] = true
	} else {
		sp.wide = append(sp.wide, r)
	}
}

// newBlock returns a prefix that nobody has used. IPv4 ones come from the list.
func (sp *space) newBlock(list *[]netip.Prefix, ipv6 bool) (netip.Prefix, error) {
	for try := 0; ipv6 && try < tries; try++ {
		h := prefix.Host{Hi: 1<<61 | sp.rng.Uint64()>>3, Port: UsualPort} // in 2000::/3
		if block := blockOf(h); h.Scope() == prefix.Public && sp.occupy(block) {
			return block, nil
		}
	}
	for len(*list) > 0 {
		block := (*list)[0]
		if *list = (*list)[1:]; sp.occupy(block) {
			return block, nil
		}
	}
	return netip.Prefix{}, errNoPrefixes
}

func (sp *space) occupy(block netip.Prefix) bool {
	if sp.blocks[block] || slices.ContainsFunc(sp.wide, block.Overlaps) {
		return false
	}
	sp.blocks[block] = true
	return true
}

// at returns the address that lies position/2^64 of the way through a block.
func (sp *space) at(block netip.Prefix, position uint64) prefix.Host {
	h := firstHost(block)
	switch free := block.Addr().BitLen() - block.Bits(); {
	case free > 64:
		h.Hi |= position >> (128 - free)
		h.Lo = sp.rng.Uint64()
	default:
		h.Lo |= position >> (64 - free)
	}
	return h
}

func (sp *space) taken(h prefix.Host) bool {
	_, ok := sp.used[h]
	return ok
}

// take marks an address as used, changing its port if it has to. It fails if
// the IP address seems to have no port left.
func (sp *space) take(h prefix.Host) (prefix.Host, bool) {
	for try := 0; sp.taken(h); try++ {
		if try == tries*tries {
			return h, false
		}
		h.Port = sp.anyPort()
	}
	sp.used[h], sp.used[h.AnyPort()] = struct{}{}, struct{}{}
	return h, true
}

func (sp *space) takeHonest(h prefix.Host) (prefix.Host, bool) {
	sp.honestSubnets[h.Subnet()] = true
	return sp.take(h)
}

// newHonest returns a new address in a block that holds public ones, with an IP
// address of its own if there is room.
func (sp *space) newHonest(block netip.Prefix) prefix.Host {
	for try := 0; ; try++ {
		h := sp.at(block, sp.rng.Uint64())
		if h.Scope() != prefix.Public || try < tries && sp.taken(h.AnyPort()) {
			continue
		}
		if sp.oddPorts > 0 && sp.rng.Float64() < sp.oddPorts {
			h.Port = sp.anyPort()
		}
		if h, ok := sp.takeHonest(h); ok {
			return h
		}
	}
}

func (sp *space) anyPort() uint16 { return uint16(1024 + sp.rng.IntN(math.MaxUint16-1024)) }

// spread returns count addresses evenly over a range. They keep out of honest
// nodes' /24s, or failing that off their IP addresses, if the range has room.
func (sp *space) spread(r netip.Prefix, count int) ([]prefix.Host, error) {
	hosts := make([]prefix.Host, count)
	for i := range hosts {
		position, _ := bits.Div64(uint64(i), sp.rng.Uint64(), uint64(count))
		h := sp.at(r, position)
		for try := 0; h.Scope() != prefix.Public || sp.crowds(h, try); try++ {
			if try == tries*tries {
				return nil, errors.New(r.String() + " holds too few public addresses")
			}
			h = sp.at(r, sp.rng.Uint64())
		}
		var ok bool
		if hosts[i], ok = sp.take(h); !ok {
			return nil, errors.New(r.String() + " has no room for more identities")
		}
	}
	return hosts, nil
}

func (sp *space) crowds(h prefix.Host, try int) bool {
	return sp.honestSubnets[h.Subnet()] && (try < tries || try < 2*tries && sp.taken(h.AnyPort()))
}
