package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// ringTime is how long a host that has been heard from may be passed on as live.
const ringTime = time.Minute

// ring holds the latest hosts that the node has heard from.
type ring struct{ entries limit.Ring[ringEntry] }

type ringEntry struct {
	host  prefix.Host
	heard time.Duration
}

func newRing(room int) ring { return ring{limit.NewRing[ringEntry](room)} }

func (r *ring) add(host prefix.Host, now time.Duration) { r.entries.Add(ringEntry{host, now}) }

// appendNth appends the host that came n before the latest, if it is still recent.
func (r *ring) appendNth(hosts []prefix.Host, n int, now time.Duration) []prefix.Host {
	if n < r.entries.Len() && now-r.entries.Latest(n).heard < ringTime {
		hosts = append(hosts, r.entries.Latest(n).host)
	}
	return hosts
}

// appendAll appends the hosts that are still recent, the latest first.
func (r *ring) appendAll(hosts []prefix.Host, now time.Duration) []prefix.Host {
	for n := range r.entries.Len() {
		hosts = r.appendNth(hosts, n, now)
	}
	return hosts
}
