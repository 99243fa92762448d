package baseline

import (
	"math/bits"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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

// blockSize is how many successive seeds share a key.
const blockSize = 128

// walk ranks a tag under all the seeds of a block at once, best rank first.
//
// Hashing each tag under each of thousands of seeds would cost more than all
// the rest of a run. Instead the tag takes random steps along the ranks, each
// of which names a random seed, and its rank under a seed is where it first
// names it. All tags walk alike, so each is as likely to win a slot as any
// other; and nearly all are beyond every holder's rank after one step.
type walk struct{ key, hash, rank uint64 }

func newWalk(key, tag uint64) walk { return walk{key: key, hash: tag}.next() }

func (w walk) next() walk {
	hash := mix(w.key, w.hash)
	return walk{w.key, hash, w.rank + hash>>24 + 1}
}

// seed returns the place in the block that the latest step names.
func (w walk) seed() int { return int(w.hash >> 16 % blockSize) }

// rankOf returns a tag's rank under one seed of a block, if it is at most limit.
func rankOf(key uint64, seed int, tag, limit uint64) (rank uint64, within bool) {
	for w := newWalk(key, tag); w.rank <= limit; w = w.next() {
		if w.seed() == seed {
			return w.rank, true
		}
	}
	return 0, false
}
