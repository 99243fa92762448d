package view

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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

// pick is the prefix that a ranking has named at some time.
type pick struct {
	key     prefix.Key
	ranking Ranking
	at      time.Duration
}

// sounded holds those soundings, the oldest first.
type sounded []pick

func (s *sounded) expire(now time.Duration) {
	for len(*s) > 0 && now-(*s)[0].at >= soundedTime {
		*s = (*s)[1:]
	}
	if len(*s) == 0 {
		*s = nil
	}
}

// drawSounded appends the hosts of the next one that is still remembered, if the node has choked.
func (v *View) drawSounded(hosts []prefix.Host) (key prefix.Key, _ []prefix.Host) {
	for ; v.gate.Choked() && len(v.sounded) > 0 && len(hosts) == 0; v.sounded = v.sounded[1:] {
		key, hosts = v.sounded[0].key, v.sounded[0].ranking.again(v.memory, v.sounded[0].key, hosts)
	}
	return key, hosts
}
