package pool

import (
	"math/bits"

	"github.com/tessellate/peersample/internal/prefix"
)

const chunkSize = 256

// table maps a prefix to its entry. A Go map would do, but a draw needs entries
// at stable, dense positions, and a simulation holds 50,000 of these tables.
type table struct {
	chunks []*[chunkSize]entry
	cells  int
	free   []Cell
	len    int
	// index is open-addressed and at most half full. It holds cell+1, or 0.
	index  []Cell
	secret uint64
}

func newTable(secret uint64) table {
	return table{index: make([]Cell, 64), secret: secret}
}

func (t *table) at(cell Cell) *entry { return &t.chunks[cell/chunkSize][cell%chunkSize] }

// home is where the search for a key starts. The secret keeps an attacker from
// choosing prefixes that collide.
func (t *table) home(key prefix.Key) int {
	high, low := bits.Mul64(uint64(key)^t.secret, 0x9e3779b97f4a7c15)
	return int((high^low)*(t.secret|1)>>40) & (len(t.index) - 1)
}

// seek returns the index position that holds key, or else the gap where it belongs.
func (t *table) seek(key prefix.Key) int {
	i := t.home(key)
	for t.index[i] != 0 && t.at(t.index[i]-1).key() != key {
		i = (i + 1) & (len(t.index) - 1)
	}
	return i
}

func (t *table) find(key prefix.Key) (Cell, *entry) {
	if ref := t.index[t.seek(key)]; ref != 0 {
		return ref - 1, t.at(ref - 1)
	}
	return 0, nil
}

// add makes an entry for a key that has none.
func (t *table) add(key prefix.Key) (Cell, *entry) {
	if t.len++; 2*t.len > len(t.index) {
		old := t.index
		t.index = make([]Cell, 2*len(old))
		for _, ref := range old {
			if ref != 0 {
				t.index[t.seek(t.at(ref-1).key())] = ref
			}
		}
	}
	cell := Cell(t.cells)
	if last := len(t.free) - 1; last >= 0 {
		cell, t.free = t.free[last], t.free[:last]
	} else if t.cells++; t.cells > len(t.chunks)*chunkSize {
		t.chunks = append(t.chunks, new([chunkSize]entry))
	}
	t.index[t.seek(key)] = cell + 1
	e := t.at(cell)
	e.bits = uint64(key)
	return cell, e
}

// remove frees a cell, and closes the gap in the index by moving back each
// later key that could no longer be found across it.
func (t *table) remove(cell Cell) {
	mask := len(t.index) - 1
	gap := t.seek(t.at(cell).key())
	for i := (gap + 1) & mask; t.index[i] != 0; i = (i + 1) & mask {
		if (i-t.home(t.at(t.index[i]-1).key()))&mask >= (i-gap)&mask {
			t.index[gap], gap = t.index[i], i
		}
	}
	t.index[gap], *t.at(cell) = 0, entry{}
	t.free = append(t.free, cell)
	t.len--
}
