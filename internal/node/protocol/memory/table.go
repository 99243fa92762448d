package memory

import (
	"math/bits"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// firstIndexSize holds a small private network. The index then grows by a quarter at a time.
	firstIndexSize = 64
	// golden is 2^64 over the golden ratio, whose multiples spread neighbouring keys evenly.
	golden = 0x9e3779b97f4a7c15
)

// table maps a prefix to its cell. A Go map would do, but a draw needs entries
// at stable, dense positions, and a simulation holds 50,000 of these tables.
type table struct {
	store
	cells int
	free  []Cell
	len   int
	// index is open-addressed and at most three quarters full. It holds 0, or
	// cell+1 in the bits of cellMask. The bits to spare are from the key's hash,
	// so that a search passes most other keys without fetching their entries.
	index    []uint16
	cellMask uint16
	secret   uint64
}

func newTable(secret uint64) table {
	t := table{secret: secret}
	t.reindex(firstIndexSize)
	return t
}

// home returns where the search for a key starts, and its spare bits. The
// secret keeps an attacker from choosing prefixes that collide.
func (t *table) home(key prefix.Key) (i int, mark uint16) {
	high, low := bits.Mul64(uint64(key)^t.secret, golden)
	hash := (high ^ low) * (t.secret | 1)
	return keyed.Below(hash, len(t.index)), uint16(hash>>24) &^ t.cellMask
}

// room is the most keys that the index may hold.
func (t *table) room() int { return len(t.index) * 3 / 4 }

func (t *table) next(i int) int {
	if i+1 == len(t.index) {
		return 0
	}
	return i + 1
}

func (t *table) cellAt(i int) Cell { return Cell(t.index[i]&t.cellMask - 1) }

// seek returns the index position that holds key, or else the gap where it belongs.
func (t *table) seek(key prefix.Key) int {
	i, mark := t.home(key)
	for t.index[i] != 0 {
		marked := t.index[i]&^t.cellMask == mark
		if marked && t.key(t.cellAt(i)) == key {
			break
		}
		i = t.next(i)
	}
	return i
}

func (t *table) cellOf(key prefix.Key) (cell Cell, found bool) {
	if i := t.seek(key); t.index[i] != 0 {
		return t.cellAt(i), true
	}
	return 0, false
}

// find copies the key's entry to e, if it has one.
func (t *table) find(key prefix.Key, e *entry) (cell Cell, found bool) {
	cell, found = t.cellOf(key)
	if found {
		t.load(cell, e)
	}
	return cell, found
}

// add stores the entry of a key that has none.
func (t *table) add(e *entry) Cell {
	t.len++
	if t.len > t.room() {
		t.reindex(len(t.index) * 5 / 4)
	}
	cell := Cell(t.cells)
	if last := len(t.free) - 1; last >= 0 {
		cell, t.free = t.free[last], t.free[:last]
	} else {
		t.cells++
		t.extend(t.cells)
	}
	t.save(cell, e)
	t.link(cell)
	return cell
}

func (t *table) link(cell Cell) {
	i, mark := t.home(t.key(cell))
	for t.index[i] != 0 {
		i = t.next(i)
	}
	t.index[i] = mark | uint16(cell+1)
}

// reindex makes a new index of at least this size. No cell may be free.
func (t *table) reindex(size int) {
	t.index = slices.Grow([]uint16(nil), size)
	t.index = t.index[:cap(t.index)]
	t.cellMask = 1<<bits.Len(uint(t.room())) - 1
	for cell := range Cell(t.cells) {
		t.link(cell)
	}
}

// remove frees a cell, and closes the gap in the index by moving back each
// later key that could no longer be found across it.
func (t *table) remove(cell Cell) {
	gap, size := t.seek(t.key(cell)), len(t.index)
	for i := t.next(gap); t.index[i] != 0; i = t.next(i) {
		home, _ := t.home(t.key(t.cellAt(i)))
		crossesGap := (i-home+size)%size >= (i-gap+size)%size
		if crossesGap {
			t.index[gap], gap = t.index[i], i
		}
	}
	t.index[gap] = 0
	t.save(cell, &entry{})
	t.free = append(t.free, cell)
	t.len--
}
