package view

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A router whose table is full still passes the flows that it has. So a node that has filled one draws
// the prefixes of its latest soundings, which need no new entries, while the old ones expire.
//
// Those are uniform draws that have given no sample. All are used, in order and once, whether or not they were answered.
// Attackers know how many were theirs, but that only lets them choose between two fair views.

const (
	// mostSounded make a first view and the next. Their flows are taken to last for soundedTime.
	mostSounded = 1024
	soundedTime = 100 * time.Second
)

// sounded holds those soundings, the oldest first.
type sounded struct {
	picks []pick
	// drawing is set from when the node has choked until none is left.
	drawing bool
}

func (s *sounded) keep(p pick) {
	if !s.drawing && len(s.picks) < mostSounded {
		s.picks = append(s.picks, p)
	}
}

func (s *sounded) expire(now time.Duration) {
	for len(s.picks) > 0 && now-s.picks[0].at >= soundedTime {
		s.picks = s.picks[1:]
	}
	if len(s.picks) == 0 {
		*s = sounded{}
	}
}

// drawSounded appends the hosts of the next one that is still remembered, if the node is to draw those.
func (v *View) drawSounded(hosts []prefix.Host) (key prefix.Key, _ []prefix.Host) {
	for s := &v.sounded; s.drawing && len(s.picks) > 0 && len(hosts) == 0; s.picks = s.picks[1:] {
		key, hosts = s.picks[0].key, s.picks[0].hosts(v.memory, hosts)
	}
	return key, hosts
}
