package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// ringTime is how long a host that has been heard from may be passed on as live.
const ringTime = time.Minute

// ring holds the latest hosts that the node has heard from.
type ring struct {
	entries []ringEntry
	next    int
}

type ringEntry struct {
	host  prefix.Host
	heard time.Duration
}

func newRing(room int) ring { return ring{entries: make([]ringEntry, 0, room)} }

func (r *ring) add(host prefix.Host, now time.Duration) {
	if len(r.entries) < cap(r.entries) {
		r.entries = r.entries[:len(r.entries)+1]
	}
	r.entries[r.next] = ringEntry{host, now}
	r.next = (r.next + 1) % cap(r.entries)
}

// appendNth appends the host that came n before the latest, if it is still recent.
func (r *ring) appendNth(hosts []prefix.Host, n int, now time.Duration) []prefix.Host {
	size := len(r.entries)
	if n >= size {
		return hosts
	}
	e := &r.entries[(r.next+size-1-n)%size]
	if now-e.heard >= ringTime {
		return hosts
	}
	return append(hosts, e.host)
}

// appendAll appends the hosts that are still recent, the latest first.
func (r *ring) appendAll(hosts []prefix.Host, now time.Duration) []prefix.Host {
	for n := range r.entries {
		hosts = r.appendNth(hosts, n, now)
	}
	return hosts
}
