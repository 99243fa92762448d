package neighbours

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// One slot gets a new seed in each turn. That ends what attackers have won by trying prefix after prefix.
	turn     = time.Minute
	seedLife = Most * turn
	// A slot ranks the memory anew after rankEvery, which is most of its cost. News of a prefix takes as long to spread.
	rankEvery = time.Minute
	// A slot knows its depth best prefixes: enough for those of all earlier slots, and as many dead ones.
	depth = 2 * Most
)

type slot struct {
	// A slot that has been asked for is filled while it has readers, and then until keptUntil.
	asked     bool
	readers   int
	keptUntil time.Duration

	seed             keyed.Hash
	reseedAt, rankAt time.Duration
	// ranked has the best first. It is nil until the slot has a seed.
	ranked []candidate
	holder *contact
	// as is the holder's.
	as uint32
}

type candidate struct {
	key  prefix.Key
	rank uint64
}

// rank finds a slot's best prefixes. It hashes them all, since the view's
// quicker ranking goes by places in the memory, which change as prefixes come and go.
func (s *Set) rank(i int) {
	sl, now := &s.slots[i], s.x.Now()
	if sl.ranked == nil || now >= sl.reseedAt {
		sl.seed, sl.reseedAt, sl.ranked = keyed.New(s.x.Random), nextTurn(i, now), make([]candidate, 0, depth+1)
	}
	sl.ranked, sl.rankAt = sl.ranked[:0], min(now+rankEvery, sl.reseedAt)
	if sl.holder != nil && s.forgotten(sl.holder) {
		sl.enter(sl.holder.key)
	}
	var room [memory.Places]prefix.Host
	for key := range s.memory.Prefixes {
		fits := len(sl.ranked) < depth || sl.rankOf(key) < sl.ranked[depth-1].rank
		if fits && len(s.memory.DrawPrefix(key, sl.lotOf(key), room[:0])) > 0 {
			sl.enter(key)
		}
	}
}

func (sl *slot) rankOf(key prefix.Key) uint64 { return sl.seed.Sum(uint64(key), 0, 0) }

// lotOf is for the quota of a prefix's AS. It lasts as long as the rank, or a cloud's prefixes would come and go.
func (sl *slot) lotOf(key prefix.Key) uint64 { return sl.seed.Sum(uint64(key), 1, 0) }

func (sl *slot) enter(key prefix.Key) {
	c := candidate{key, sl.rankOf(key)}
	at, _ := slices.BinarySearchFunc(sl.ranked, c, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	sl.ranked = slices.Insert(sl.ranked, at, c)
	sl.ranked = sl.ranked[:min(len(sl.ranked), depth)]
}

// nextTurn returns when a slot next gets a seed. The order spreads the first few slots evenly too.
func nextTurn(i int, now time.Duration) time.Duration {
	place := seedLife / 256 * time.Duration(bits.Reverse8(uint8(i)))
	return now + seedLife - (now%seedLife+seedLife+place)%seedLife
}
