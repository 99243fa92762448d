package baseline

import (
	"math"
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

// tags returns what is hashed at each level of a host's rank.
func (r Ranking) tags(h prefix.Host) [4]uint64 {
	whole := mix(mix(h.Hi, h.Lo), uint64(h.Port))
	if r == ByAddress {
		return [4]uint64{whole}
	}
	var rules prefix.Rules
	group, subnet := uint64(rules.Of(h)), h.Subnet()
	if r == ByPrefix {
		return [4]uint64{group, subnet, whole}
	}
	return [4]uint64{group >> 8, group, subnet, whole}
}

// prefers reports whether a ranks before b under a seed.
func (r Ranking) prefers(seed uint64, a, b prefix.Host) bool {
	others := r.tags(b)
	for level, tag := range r.tags(a) {
		if tag != others[level] {
			return mix(seed, tag) < mix(seed, others[level])
		}
	}
	return false
}

// mix hashes a tag under a seed. It is no PRF, which favours BASALT's CPU cost.
func mix(seed, tag uint64) uint64 {
	hi, lo := bits.Mul64(seed^tag, 0x9e3779b97f4a7c15)
	return (hi ^ lo) * 0xd6e8feb86659fd93
}

// slot is held by the best-ranked host offered since it got its seed.
type slot struct {
	seed uint64
	// rank is the holder's rank at the first level, where nearly every host loses.
	rank uint64
}

// slots is BASALT's view. Each use scans one property of every slot, so each
// property has an array of its own.
type slots struct {
	ranking Ranking
	random  *rand.Rand
	all     []slot
	holders []prefix.Host
	// tags holds each holder's first tag, and hits how often it has been heard of.
	tags []uint64
	hits []uint32
	// reseeds counts the reseedings, which take the slots in turn.
	reseeds  int
	reseeded []reseeded // scratch
	// groups spares a flood from being ranked against every slot, with the same
	// result: a host can change only the slots that its group holds, and those
	// reseeded since the group was last offered.
	groups map[uint64]group
}

// group is the memo for the hosts that share a first tag.
type group struct {
	rankedAt int
	held     []int32
}

// reseeded is a slot's next state.
type reseeded struct {
	slot
	holder prefix.Host
	tag    uint64
	hits   uint32
}

func newSlots(count int, ranking Ranking, random *rand.Rand) *slots {
	v := &slots{
		ranking: ranking, random: random, groups: map[uint64]group{},
		all: make([]slot, count), holders: make([]prefix.Host, count), tags: make([]uint64, count), hits: make([]uint32, count),
	}
	for i := range v.all {
		v.all[i] = slot{seed: random.Uint64(), rank: math.MaxUint64}
	}
	return v
}

func (v *slots) hosts() []prefix.Host {
	if v.holders[0].IsZero() {
		return nil
	}
	return v.holders
}

func (v *slots) offer(h prefix.Host) {
	if tag := v.ranking.tags(h)[0]; len(v.all) < memoFrom {
		v.offerToAll(h, tag)
	} else {
		v.offerByMemo(h, tag)
	}
}

// contest settles a host that is no worse than the holder at the first level.
func (v *slots) contest(s *slot, holder *prefix.Host, hits *uint32, h prefix.Host, rank uint64) {
	switch {
	case h == *holder:
		*hits++
	case rank < s.rank || v.ranking.prefers(s.seed, h, *holder):
		s.rank, *holder, *hits = rank, h, 1
	}
}

// offerTo offers a host to a run of slots, and appends those that its group then holds.
func (v *slots) offerTo(held []int32, from, to int, h prefix.Host, tag uint64) []int32 {
	for i, s := range v.all[from:to] {
		if rank := mix(s.seed, tag); rank <= s.rank {
			i += from
			v.contest(&v.all[i], &v.holders[i], &v.hits[i], h, rank)
			v.tags[i], held = tag, append(held, int32(i))
		}
	}
	return held
}

func (v *slots) offerToAll(h prefix.Host, tag uint64) {
	var held [memoFrom]int32
	v.offerTo(held[:0], 0, len(v.all), h, tag)
}

func (v *slots) offerByMemo(h prefix.Host, tag uint64) {
	size := len(v.all)
	g, known := v.groups[tag]
	if !known {
		if len(v.groups) == maxGroups {
			clear(v.groups)
		}
		g.rankedAt = v.reseeds - size
	}
	fresh := min(v.reseeds-g.rankedAt, size)
	first := (v.reseeds - fresh + size) % size
	held := g.held[:0]
	for _, slot := range g.held {
		if i := int(slot); (i < first || i >= first+fresh) && i >= first+fresh-size {
			held = v.offerTo(held, i, i+1, h, tag)
		}
	}
	held = v.offerTo(held, first, min(first+fresh, size), h, tag)
	held = v.offerTo(held, 0, max(0, first+fresh-size), h, tag)
	if fresh > 0 || len(held) != len(g.held) {
		v.groups[tag] = group{v.reseeds, held}
	}
}

// draw appends the holders of the next count slots. Each of those gets a new
// seed, and is offered the whole view as it was before the call.
func (v *slots) draw(drawn []prefix.Host, count int) []prefix.Host {
	if v.hosts() == nil {
		return drawn
	}
	v.reseeded = v.reseeded[:0]
	for k := range count {
		i, seed := (v.reseeds+k)%len(v.all), v.random.Uint64()
		next := reseeded{slot{seed, mix(seed, v.tags[i])}, v.holders[i], v.tags[i], 1}
		for j, tag := range v.tags {
			if rank := mix(seed, tag); rank <= next.rank {
				v.contest(&next.slot, &next.holder, &next.hits, v.holders[j], rank)
				next.tag = tag
			}
		}
		drawn, v.reseeded = append(drawn, v.holders[i]), append(v.reseeded, next)
	}
	for _, next := range v.reseeded {
		i := v.reseeds % len(v.all)
		v.all[i], v.holders[i], v.tags[i], v.hits[i] = next.slot, next.holder, next.tag, next.hits
		v.reseeds++
	}
	return drawn
}

// partner returns the holder that has been heard of least, which a flood makes
// likely to be honest.
func (v *slots) partner() prefix.Host {
	least := slices.Index(v.hits, slices.Min(v.hits))
	v.hits[least]++
	return v.holders[least]
}
