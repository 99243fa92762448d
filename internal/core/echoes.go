package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A push is remembered for at most echoTime.
	echoTime  = 2 * time.Second
	echoBits  = 8
	echoFlags = 0xff
)

// echoes remembers the latest pushes, so that a repeat of what was just handled
// is dropped before its cookie is checked.
//
// A forger wants to have an honest node's push dropped. But only proven pushes
// are remembered, and by their cookie, which nobody else knows. Two sources that
// share a cell only make each other pay the full price again, and so does a flood
// that takes turns among more sources than there are cells.
type echoes struct {
	// cells holds a source's mark above the flags that were acted on.
	cells [1 << echoBits]uint64
	// until is when the cells are wiped, and advanced the Advance that they last saw.
	until, advanced Instant
}

// echoOf returns a source's cell, and its mark. Cookies are secret hashes, so
// they spread over the cells by themselves.
func (e *echoes) echoOf(from prefix.Host, cookie uint64) (cell *uint64, mark uint64) {
	mark = (cookie ^ from.Lo<<8) &^ echoFlags
	return &e.cells[mark>>(64-echoBits)], mark
}

// isEcho reports whether a push asks only for what its source has just been given or refused.
func (c *Core) isEcho(from prefix.Host, p *wire.Packet) bool {
	e := &c.echoes
	if c.now >= e.until || c.advanced != e.advanced {
		e.fade(c.now, c.advanced)
	}
	cell, mark := e.echoOf(from, p.Cookie)
	if *cell&^echoFlags != mark || p.Flags&^wire.Flags(*cell) != 0 {
		return false
	}
	// The source's prefix has had its turn, but may still get what is left for anyone.
	return (p.Flags&wire.Check == 0 || !c.introductions.anyone.Has(c.now)) &&
		(p.Flags&wire.Introduce == 0 || !c.visits.anyone.Has(c.now))
}

// fade forgets what is worth asking again. For a beggar that is so as soon as slots have changed hands.
func (e *echoes) fade(now, advanced Instant) {
	e.advanced = advanced
	if now >= e.until {
		e.until = now + echoTime
		clear(e.cells[:])
		return
	}
	for i := range e.cells {
		e.cells[i] &^= uint64(wire.Beg)
	}
}

// note remembers a push whose cookie has proven its source.
func (e *echoes) note(from prefix.Host, p *wire.Packet) {
	cell, mark := e.echoOf(from, p.Cookie)
	if *cell&^echoFlags == mark {
		mark = *cell
	}
	*cell = mark | uint64(p.Flags)
}
