package baseline

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tessellate/peersample/internal/prefix"
)

// Ranking says which parts of an address BASALT hashes, and in what order.
type Ranking uint8

// The rankings. Each ends with the whole address and port.
const (
	// ByAddress is the authors' simulator, which has no address structure.
	ByAddress Ranking = iota
	// ByPrefix ranks the /16 first, then the /24.
	ByPrefix
	// ByHierarchy ranks the /8, then the /16, then the /24, as the authors'
	// patch for Avalanche does.
	ByHierarchy
)

const (
	// memoFrom is the size of view from which the memo saves more than it costs.
	memoFrom = 128
	// maxGroups bounds the memo. Clearing it costs only time.
	maxGroups = 1 << 15
)

// candidate is a host with a tag for each level of its rank.
type candidate struct {
	host prefix.Host
	tags [4]uint64
}

func (r Ranking) candidate(h prefix.Host) candidate {
	whole := mix(mix(h.Hi, h.Lo), uint64(h.Port))
	if r == ByAddress {
		return candidate{h, [4]uint64{whole}}
	}
	var rules prefix.Rules
	group, subnet := uint64(rules.Of(h)), h.Subnet()
	if r == ByPrefix {
		return candidate{h, [4]uint64{group, subnet, whole}}
	}
	return candidate{h, [4]uint64{group >> 8, group, subnet, whole}}
}

// mix hashes a tag under a seed. It is no PRF, which favours BASALT's CPU cost.
func mix(seed, tag uint64) uint64 {
	hi, lo := bits.Mul64(seed^tag, 0x9e3779b97f4a7c15)
	return (hi ^ lo) * 0xd6e8feb86659fd93
}

// slot is held by the best-ranked host offered since it got its seed.
type slot struct {
	seed uint64
	// rank is the holder's rank at the first level.
	rank   uint64
	hits   uint64
	holder candidate
}

func (s *slot) offer(c *candidate) {
	if mix(s.seed, c.tags[0]) <= s.rank {
		s.contest(c)
	}
}

func (s *slot) contest(c *candidate) {
	switch rank := mix(s.seed, c.tags[0]); {
	case c.host == s.holder.host:
		s.hits++
	case rank < s.rank || s.prefers(c):
		s.rank, s.hits, s.holder = rank, 1, *c
	}
}

// prefers breaks a tie at the first level.
func (s *slot) prefers(c *candidate) bool {
	for level, tag := range c.tags {
		if held := s.holder.tags[level]; tag != held {
			return mix(s.seed, tag) < mix(s.seed, held)
		}
	}
	return false
}

// slots is BASALT's view.
type slots struct {
	ranking Ranking
	random  *rand.Rand
	all     []slot
	// reseeds counts the reseedings, which take the slots in turn.
	reseeds  int
	reseeded []slot // scratch
	// groups spares a flood from being ranked against every slot, with the same
	// result: a host can change only the slots that its group holds, and those
	// reseeded since the group was last offered.
	groups map[uint64]*group
}

// group is the memo for the hosts that share a first tag.
type group struct {
	rankedAt int
	held     []int32
}

func newSlots(count int, ranking Ranking, random *rand.Rand) *slots {
	v := &slots{ranking: ranking, random: random, all: make([]slot, count), groups: map[uint64]*group{}}
	for i := range v.all {
		v.all[i] = slot{seed: random.Uint64(), rank: 1<<64 - 1}
	}
	return v
}

func (v *slots) size() int { return len(v.all) }

func (v *slots) at(i int) prefix.Host { return v.all[i].holder.host }

func (v *slots) offer(h prefix.Host) {
	if c := v.ranking.candidate(h); len(v.all) < memoFrom {
		v.offerToAll(&c)
	} else {
		v.offerByMemo(&c)
	}
}

func (v *slots) offerToAll(c *candidate) {
	for i := range v.all {
		v.all[i].offer(c)
	}
}

func (v *slots) offerByMemo(c *candidate) {
	size := len(v.all)
	g := v.groups[c.tags[0]]
	if g == nil {
		if len(v.groups) == maxGroups {
			clear(v.groups)
		}
		g = &group{rankedAt: v.reseeds - size}
		v.groups[c.tags[0]] = g
	}
	holds := func(i int32) bool {
		v.all[i].offer(c)
		return v.all[i].holder.tags[0] == c.tags[0]
	}
	fresh := min(v.reseeds-g.rankedAt, size)
	first := (v.reseeds - fresh + size) % size
	g.rankedAt = v.reseeds
	g.held = slices.DeleteFunc(g.held, func(i int32) bool { return (int(i)-first+size)%size < fresh || !holds(i) })
	for i := int32(first); fresh > 0; fresh-- {
		if holds(i) {
			g.held = append(g.held, i)
		}
		if i++; int(i) == size {
			i = 0
		}
	}
}

// draw appends the holders of the next count slots. Each of those gets a new
// seed, and is offered the whole view as it was before the call.
func (v *slots) draw(drawn []prefix.Host, count int) []prefix.Host {
	if v.at(0).IsZero() {
		return drawn
	}
	v.reseeded = v.reseeded[:0]
	for k := range count {
		holder := v.all[(v.reseeds+k)%len(v.all)].holder
		next := slot{seed: v.random.Uint64(), hits: 1, holder: holder}
		next.rank = mix(next.seed, holder.tags[0])
		for i := range v.all {
			next.offer(&v.all[i].holder)
		}
		drawn, v.reseeded = append(drawn, holder.host), append(v.reseeded, next)
	}
	for _, next := range v.reseeded {
		v.all[v.reseeds%len(v.all)] = next
		v.reseeds++
	}
	return drawn
}

// partner returns the holder that has been heard of least, which a flood makes
// likely to be honest.
func (v *slots) partner() prefix.Host {
	least := &v.all[0]
	for i := range v.all {
		if v.all[i].hits < least.hits {
			least = &v.all[i]
		}
	}
	least.hits++
	return least.holder.host
}
