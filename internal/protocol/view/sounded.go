package view

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
)

// A router whose table is full still passes the flows that it has. So a node that has filled one draws with
// the seeds of its latest soundings, which need no new entries, while the old ones expire.
//
// Those are uniform draws that have given no sample. All are used, in order and once, whether or not they were answered.
// Attackers know how many were theirs, but that only lets them choose between two fair views.

const (
	// mostSounded seeds make a first view and the next. Their flows are taken to last for soundedTime.
	mostSounded = 1024
	soundedTime = 100 * time.Second
)

// sounded holds those seeds, the oldest first.
type sounded struct {
	seeds []soundedSeed
	// drawing is set from when the node has choked until none is left.
	drawing bool
}

type soundedSeed struct {
	seed keyed.Hash
	at   time.Duration
}

func (s *sounded) keep(now time.Duration, seed keyed.Hash) {
	if !s.drawing && len(s.seeds) < mostSounded {
		s.seeds = append(s.seeds, soundedSeed{seed, now})
	}
}

func (s *sounded) expire(now time.Duration) {
	for len(s.seeds) > 0 && now-s.seeds[0].at >= soundedTime {
		s.seeds = s.seeds[1:]
	}
	if len(s.seeds) == 0 {
		*s = sounded{}
	}
}

// nextSeed returns the secret of a slot's next search.
func (v *View) nextSeed() (seed keyed.Hash) {
	s := &v.sounded
	if s.expire(v.x.Now()); !s.drawing {
		return keyed.New(v.x.Random)
	}
	seed, s.seeds = s.seeds[0].seed, s.seeds[1:]
	return seed
}
