package baseline

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// slots is BASALT's view: each slot is held by the best-ranked host offered
// since it got its seed. Each use scans one property of every slot, so each
// property has an array of its own.
//
// Seeds are numbered, and slots are reseeded in turn, so seed n is that of
// slot n%len(holders).
type slots struct {
	ranking Ranking
	random  *rand.Rand
	holders []prefix.Host
	// tags holds each holder's first tag, and hits how often it has been heard of.
	tags []uint64
	hits []uint32
	// oldest is the first seed in use, and blocks starts with its block.
	oldest   int
	blocks   []block
	reseeded []seat // scratch
	// warmed keeps the compiler from dropping the reads of warm.
	warmed uint64
}

type block struct {
	key uint64
	// ranks has the first-level rank of each seed's holder, and zero for a seed
	// that is not in use. None is above worst.
	ranks *[blockSize]uint64
	worst uint64
}

// seat is the state of one slot.
type seat struct {
	holder    prefix.Host
	tag, rank uint64
	hits      uint32
}

func newSlots(count int, ranking Ranking, random *rand.Rand) *slots {
	v := &slots{
		ranking: ranking, random: random,
		holders: make([]prefix.Host, count), tags: make([]uint64, count), hits: make([]uint32, count),
	}
	for seed := range count {
		v.put(seed, seat{rank: math.MaxUint64})
	}
	return v
}

// blockOf returns the block of a seed that is in use, or that comes next.
func (v *slots) blockOf(seed int) *block {
	i := seed/blockSize - v.oldest/blockSize
	if i == len(v.blocks) {
		v.blocks = append(v.blocks, block{key: v.random.Uint64(), ranks: new([blockSize]uint64)})
	}
	return &v.blocks[i]
}

func (v *slots) seat(seed int) seat {
	i := seed % len(v.holders)
	return seat{v.holders[i], v.tags[i], v.blockOf(seed).ranks[seed%blockSize], v.hits[i]}
}

func (v *slots) put(seed int, s seat) {
	i, b := seed%len(v.holders), v.blockOf(seed)
	v.holders[i], v.tags[i], v.hits[i] = s.holder, s.tag, s.hits
	wasWorst := b.ranks[seed%blockSize] == b.worst
	if b.ranks[seed%blockSize] = s.rank; wasWorst || s.rank > b.worst {
		b.worst = slices.Max(b.ranks[:])
	}
}

func (v *slots) hosts() []prefix.Host {
	if v.holders[0].IsZero() {
		return nil
	}
	return v.holders
}

// warm reads each cache line in order, which is many times faster than missing
// them one by one as a step's lists would.
func (v *slots) warm() {
	var sum uint64
	for _, b := range v.blocks {
		for i := 0; i < blockSize; i += 8 {
			sum += b.ranks[i]
		}
	}
	for i := 0; i < len(v.holders); i += 2 {
		sum += v.holders[i].Lo + uint64(v.hits[i])
	}
	v.warmed = sum
}

func (v *slots) offer(h prefix.Host) {
	tag := v.ranking.tags(h)[0]
	for i := range v.blocks {
		b := &v.blocks[i]
		for w := newWalk(b.key, tag); w.rank <= b.worst; w = w.next() {
			if w.rank <= b.ranks[w.seed()] {
				v.offerTo((v.oldest/blockSize+i)*blockSize+w.seed(), h, tag, w.rank)
			}
		}
	}
}

// offerTo offers a host to a seed's slot, whose holder is no better at the first level.
func (v *slots) offerTo(seed int, h prefix.Host, tag, rank uint64) {
	if i := seed % len(v.holders); v.holders[i] == h {
		v.hits[i]++
	} else if rival := (seat{h, tag, rank, 1}); v.beats(seed, rival, v.seat(seed)) {
		v.put(seed, rival)
	}
}

// beats settles a rival that is no worse than the holder at the first level.
func (v *slots) beats(seed int, rival, s seat) bool {
	return rival.rank < s.rank || v.ranking.prefers(mix(v.blockOf(seed).key, uint64(seed)), rival.holder, s.holder)
}

// draw appends the holders of the next count slots. Each of those gets a new
// seed, and is offered the whole view as it was before the call.
func (v *slots) draw(drawn []prefix.Host, count int) []prefix.Host {
	if v.hosts() == nil {
		return drawn
	}
	size := len(v.holders)
	v.reseeded = v.reseeded[:0]
	for seed := v.oldest + size; seed < v.oldest+size+count; seed++ {
		key, next := v.blockOf(seed).key, v.seat(seed-size)
		drawn, next.hits = append(drawn, next.holder), 1
		next.rank, _ = rankOf(key, seed%blockSize, next.tag, math.MaxUint64)
		for j, tag := range v.tags {
			switch rank, within := rankOf(key, seed%blockSize, tag, next.rank); {
			case !within:
			case v.holders[j] == next.holder:
				next.hits++
			case v.beats(seed, seat{v.holders[j], tag, rank, 1}, next):
				next = seat{v.holders[j], tag, rank, 1}
			}
		}
		v.reseeded = append(v.reseeded, next)
	}
	for _, next := range v.reseeded {
		v.put(v.oldest, seat{})
		v.put(v.oldest+size, next)
		if v.oldest++; v.oldest%blockSize == 0 {
			v.blocks = slices.Delete(v.blocks, 0, 1)
		}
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
