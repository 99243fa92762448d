package check

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check/internal/mix"
)

// table is a hash table of things that expire, in 16 bytes each. Nothing is
// deleted until it is full or old; then it is rebuilt to fit what is still wanted.
type table struct {
	entries []entry
	used    int
	// built is when it was last rebuilt.
	built time.Duration
	// uses are the bits of each tag that count uses, and so are no part of its hash.
	uses uint64
}

type entry struct {
	// tag is a hash, never zero.
	tag uint64
	// sent is when the challenge left, in milliseconds.
	sent int32
	// value belongs to the table's user.
	value int32
}

const (
	// Handshakes give two bytes to their uses. Requests give none, since a run has billions of different ones.
	usesMask = 0xffff
	// These are the shifts of those bytes. One has all uses, and the other those that count toward evenness.
	allUses, countedUses = 8, 0
	// maxEntries is far more than a core can verify in MaxAge. Beyond it new
	// entries are lost, which can break a promise but never hide a breach.
	maxEntries = 1 << 18
)

func hashHost(h prefix.Host) uint64 { return mix.Fold(mix.Fold(h.Hi, h.Lo), uint64(h.Port)) }

func hash16(b []byte) uint64 {
	return mix.Fold(binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:]))
}

func tagOf(h prefix.Host, with uint64) uint64 { return mix.Fold(hashHost(h), with)&^usesMask | 1<<16 }

func millis(t time.Duration) int32 { return int32(t / time.Millisecond) }

func (e *entry) sentAt() time.Duration { return time.Duration(e.sent) * time.Millisecond }

// use counts one more use in a byte, and returns what that adds to the square of their number.
func (e *entry) use(shift int) int {
	before := uint8(e.tag >> shift)
	if before < math.MaxUint8 {
		e.tag += 1 << shift
	}
	return 2*int(before) + 1
}

func (t *table) home(tag uint64) int {
	i, _ := bits.Mul64(tag, uint64(len(t.entries)))
	return int(i)
}

// touch loads the cache lines that a search for the tag is likely to need.
func (t *table) touch(tag uint64) uint64 {
	i := t.home(tag)
	return t.entries[i].tag + t.entries[min(i+3, len(t.entries)-1)].tag
}

// slot returns the entry with the tag, or the empty one where it belongs.
func (t *table) slot(tag uint64) *entry {
	for i := t.home(tag); ; {
		if e := &t.entries[i]; e.tag&^t.uses == tag || e.tag == 0 {
			return e
		}
		if i++; i == len(t.entries) {
			i = 0
		}
	}
}

func (t *table) find(tag uint64) *entry {
	if t.used == 0 {
		return nil
	}
	if e := t.slot(tag); e.tag != 0 {
		return e
	}
	return nil
}

// add stores an entry whose tag is absent. To make room it drops those that
// were sent more than life ago.
func (t *table) add(now time.Duration, e entry, life time.Duration) {
	if 6*t.used >= 5*len(t.entries) || now-t.built > life/3 {
		t.rebuild(now, life)
	}
	if t.used < maxEntries {
		*t.slot(e.tag &^ t.uses) = e
		t.used++
	}
}

func (t *table) rebuild(now, life time.Duration) {
	var room [2048]entry // on the stack, so that a steady table makes no garbage
	kept := room[:0]
	for i := range t.entries {
		if e := &t.entries[i]; e.tag != 0 && now-e.sentAt() <= life {
			kept = append(kept, *e)
		}
	}
	if size := len(kept)*3/2 + 32; len(t.entries) < size*9/10 || len(t.entries) > size*5/4 {
		t.entries = slices.Grow([]entry(nil), size)
		t.entries = t.entries[:cap(t.entries)]
	} else {
		clear(t.entries)
	}
	for _, e := range kept {
		*t.slot(e.tag &^ t.uses) = e
	}
	t.used, t.built = len(kept), now
}
