package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/lab/network"
)

// ticksPerStep divides a step into ticks shorter than the fastest packet, so the
// stations of one tick can't hear each other and may run in any order.
const ticksPerStep = int((core.Step + network.MinDelay - 1) / network.MinDelay)

// smallArena is a size, in bytes, that is not worth giving back.
const smallArena = 32 << 10

// tick counts ticks from the start of the run.
type tick int

// group says which stations run in this tick.
func (t tick) group() int { return int(t) % ticksPerStep }

// cycle is the start of the step that holds this tick.
func (t tick) cycle() time.Duration { return time.Duration(int(t)/ticksPerStep) * core.Step }

// slot is the tick's place among an outbox's arenas. There are two steps of them,
// because a group's next letters are written while its present ones are read.
func (t tick) slot() int { return int(t) % (2 * ticksPerStep) }

// next returns the first tick after t in which a group runs.
func (t tick) next(group int) tick {
	return t + 1 + tick((group+ticksPerStep-1-t.group())%ticksPerStep)
}

// outbox holds what one worker has sent, until each receiver's next step. Only
// that worker writes a future tick's part, and the present tick's part is only
// read, so it needs no lock.
type outbox struct {
	arenas [2 * ticksPerStep][]byte
	// lasts has, for each of the two steps and each station, one more than the
	// offset of the station's last letter. A letter links likewise to the one before.
	lasts [2][]uint32
}

func newOutbox(stations int) outbox {
	return outbox{lasts: [2][]uint32{make([]uint32, stations), make([]uint32, stations)}}
}

// post adds a new letter for a station's step in tick t.
func (o *outbox) post(t tick, station int, e *envelope, packet []byte) {
	o.file(t, station, appendLetter(o.arenas[t.slot()], e, packet))
}

// forward adds an existing letter for a station's step in tick t.
func (o *outbox) forward(t tick, station int, l letter) {
	o.file(t, station, append(o.arenas[t.slot()], l...))
}

// file takes tick t's arena with one letter added, and links that letter.
func (o *outbox) file(t tick, station int, grown []byte) {
	slot := t.slot()
	offset, last := len(o.arenas[slot]), &o.lasts[slot/ticksPerStep][station]
	letter(grown[offset:]).setLink(*last)
	o.arenas[slot], *last = grown, uint32(offset)+1
}

// open hands over the letters of tick t, which stay good until it ends.
func (o *outbox) open(t tick) sack {
	slot := t.slot()
	s := sack{o.arenas[slot], o.lasts[slot/ticksPerStep]}
	o.arenas[slot] = s.arena[:0]
	// A cold start needs many times the room of the rest of a run.
	if cap(s.arena) > 4*len(s.arena)+smallArena {
		o.arenas[slot] = make([]byte, 0, cap(s.arena)/2)
	}
	return s
}

// sack is one outbox's letters for the present tick.
type sack struct {
	arena []byte
	lasts []uint32
}

// collect moves a station's letters out of the sacks, in no particular order.
func collect(letters []letter, sacks []sack, station int) []letter {
	for i := range sacks {
		s := &sacks[i]
		for link := s.lasts[station]; link != 0; {
			l, _ := letter(s.arena[link-1:]).cut()
			letters, link, s.lasts[station] = append(letters, l), l.link(), 0
		}
	}
	return letters
}
