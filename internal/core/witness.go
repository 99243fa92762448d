package core

import "slices"

// A seed is matched when all but one of its witnesses tell the node little that
// is new. If the seed is honest, attackers are that many of them once in 20,000 times.
const witnesses = 6

// This file holds the test of whether the node knows the network behind a seed.
//
// The seed's own list can't show that: it changes slowly, and attackers can read
// it too and feed it to the node. So a few random peers on it are pulled, as witnesses.

// hearing is one round of a seed's witnesses, or of jurors.
type hearing struct {
	serial uint32
	// size is that of the seed's list. open counts the witnesses still to be heard,
	// and needed those of them that must tell nothing new.
	size, open, needed int
}

// undecided reports whether the hearing may yet match the seed.
func (h hearing) undecided() bool { return h.needed > 0 && h.open >= h.needed }

// hear counts one of them, and reports whether that was the last one needed.
func (h *hearing) hear(known bool) bool {
	if h.open--; known {
		h.needed--
	}
	return known && h.needed == 0
}

// callWitnesses pings some of the tips in c.tips. Those that answer are pulled.
func (c *Core) callWitnesses(s *seed) {
	c.hearings++
	called := c.choose(slices.Clone(c.tips), witnesses)
	s.hearing = hearing{c.hearings, len(c.tips), len(called), min(len(called), witnesses-1)}
	if len(called) == 0 {
		c.match(s)
	}
	for _, host := range called {
		c.ask(host, job{purpose: forSummons, serial: c.hearings}, 0, 0)
	}
}

// witnessed handles the end of a witness, and whether the node knew nearly all of
// its list. One that is catching up must have about as much to tell as the seed.
func (c *Core) witnessed(j job, known, young bool, size int) {
	i := slices.IndexFunc(c.seeds, func(s seed) bool { return s.hearing.serial == j.serial })
	if i < 0 {
		return
	}
	if h := &c.seeds[i].hearing; h.hear(known && (!young || 2*size >= h.size)) {
		c.match(&c.seeds[i])
	}
}
