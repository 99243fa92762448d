package sim

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/lab/network"
)

// ticksPerStep divides a step into ticks shorter than the fastest packet, so the
// stations of one tick can't hear each other and may run in any order.
const ticksPerStep = int((core.Step + network.MinDelay - 1) / network.MinDelay)

// stepsAhead is how many steps' letters an outbox keeps apart: the present one's, which
// are being read, and those of each step up to the end of the longest rest.
const stepsAhead = 1 + int(core.Rest/core.Step)

const (
	// Letters are kept in pages, so that a burst leaves no great buffers behind.
	pageSize = 16 << 10
	// sparePages is how many an outbox keeps beyond those of its latest tick.
	sparePages = 64
)

// tick counts ticks from the start of the run.
type tick int

// group says which stations run in this tick.
func (t tick) group() int { return int(t) % ticksPerStep }

// cycle is the start of the step that holds this tick.
func (t tick) cycle() time.Duration { return time.Duration(int(t)/ticksPerStep) * core.Step }

// slot is the tick's place among an outbox's piles.
func (t tick) slot() int { return int(t) % (stepsAhead * ticksPerStep) }

// next returns the first tick after t in which a group runs.
func (t tick) next(group int) tick {
	return t + 1 + tick((group+ticksPerStep-1-t.group())%ticksPerStep)
}

// outbox holds what one worker has sent, until each receiver's next step. Only
// that worker writes a future tick's part, and the present tick's part is only
// read, so it needs no lock.
type outbox struct {
	piles [stepsAhead * ticksPerStep]pile
	// lasts has, for each of those steps and each station, one more than the
	// offset of the station's last letter. A letter links likewise to the one before.
	lasts [stepsAhead][]uint32
	// opened is the present tick's pile, and spare holds pages to use again.
	opened, spare []page
}

// page is a slice, because a pointer to an array is checked by reading the
// array's first line, which is one more cache miss.
type page []byte

// pile is the letters for one tick. They end at the offset end.
type pile struct {
	pages []page
	end   int
}

func newOutbox(stations int) outbox {
	var o outbox
	for i := range o.lasts {
		o.lasts[i] = make([]uint32, stations)
	}
	return o
}

// post adds a new letter for a station's step in tick t.
func (o *outbox) post(t tick, station int, e *envelope, packet []byte) {
	o.file(t, station, appendLetter(o.room(t, len(packet)+letterHead), e, packet))
}

// forward adds an existing letter for a station's step in tick t.
func (o *outbox) forward(t tick, station int, l letter) {
	o.file(t, station, append(o.room(t, len(l)), l...))
}

// room returns an empty slice at the end of tick t's pile, which can grow to size.
func (o *outbox) room(t tick, size int) []byte {
	p := &o.piles[t.slot()]
	if limit := len(p.pages) * pageSize; p.end+size > limit {
		p.pages, p.end = append(p.pages, o.newPage()), limit
	}
	return p.pages[p.end/pageSize][p.end%pageSize:][:0]
}

func (o *outbox) newPage() page {
	last := len(o.spare) - 1
	if last < 0 {
		return make(page, pageSize)
	}
	p := o.spare[last]
	o.spare = slices.Delete(o.spare, last, last+1)
	return p
}

// file adds the letter that was written in tick t's room.
func (o *outbox) file(t tick, station int, l letter) {
	slot := t.slot()
	p, last := &o.piles[slot], &o.lasts[slot/ticksPerStep][station]
	l.setLink(*last)
	*last, p.end = uint32(p.end)+1, p.end+len(l)
}

// open hands over the letters of tick t, which stay good until it ends.
func (o *outbox) open(t tick) sack {
	o.spare = append(slices.Delete(o.spare, min(len(o.spare), sparePages), len(o.spare)), o.opened...)
	slot := t.slot()
	o.opened, o.piles[slot] = o.piles[slot].pages, pile{}
	return sack{o.opened, o.lasts[slot/ticksPerStep]}
}

// sack is one outbox's letters for the present tick.
type sack struct {
	pages []page
	lasts []uint32
}

// collect moves a station's letters out of the sacks, in no particular order.
// Each letter misses the cache, so it takes one from every sack in turn, and
// the misses overlap.
func collect(letters []letter, sacks []sack, station int) []letter {
	for before := -1; len(letters) > before; {
		before = len(letters)
		for i := range sacks {
			s := &sacks[i]
			if at := s.lasts[station]; at != 0 {
				l, _ := letter(s.pages[(at-1)/pageSize][(at-1)%pageSize:]).cut()
				letters, s.lasts[station] = append(letters, l), l.link()
			}
		}
	}
	return letters
}
