package limit

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/cache"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
)

// Recent remembers which items were seen lately, in one bit each. Items that
// share a bit are taken for each other, and an attacker can't tell which do.
// Bits are wiped in rotation, so an item is remembered for up to one period.
type Recent struct {
	// words is made at the first use, with size elements.
	words    []uint64
	size     int
	hash     keyed.Hash
	interval time.Duration
	// wiped is the time up to which wiping is done, and next the word that is due.
	wiped time.Duration
	next  int
}

// NewRecent returns an empty set of the given size.
func NewRecent(now time.Duration, bytes int, period time.Duration, hash keyed.Hash) Recent {
	return Recent{size: bytes / 8, hash: hash, interval: period / time.Duration(bytes/8), wiped: now}
}

// Add records an item, and reports whether it is new.
func (r *Recent) Add(now time.Duration, a, b uint64) bool { return r.AddSum(now, r.Sum(a, b)) }

// Has reports whether an item was recorded.
func (r *Recent) Has(now time.Duration, a, b uint64) bool { return r.HasSum(now, r.Sum(a, b)) }

// Sum returns an item's hash, which serves every set that has the same key.
func (r *Recent) Sum(a, b uint64) uint64 { return r.hash.Sum(a, b, 0) }

// AddSum is Add for an item's Sum.
func (r *Recent) AddSum(now time.Duration, sum uint64) bool {
	word, bit := r.locate(now, sum)
	if *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

// HasSum is Has for an item's Sum.
func (r *Recent) HasSum(now time.Duration, sum uint64) bool {
	word, bit := r.locate(now, sum)
	return *word&bit != 0
}

// Warm brings the set into the processor's cache.
func (r *Recent) Warm() { cache.Warm(r.words) }

func (r *Recent) locate(now time.Duration, sum uint64) (word *uint64, bit uint64) {
	if r.words == nil {
		r.words = make([]uint64, r.size)
	}
	// Skipping whole periods keeps each word's place in the rotation.
	if period := r.interval * time.Duration(len(r.words)); now-r.wiped >= 2*period {
		r.wiped = now - period - (now-r.wiped)%period
	}
	for ; now-r.wiped >= r.interval; r.wiped += r.interval {
		r.words[r.next] = 0
		r.next = (r.next + 1) % len(r.words)
	}
	return &r.words[keyed.Below(sum, len(r.words))], 1 << (sum % 64)
}
