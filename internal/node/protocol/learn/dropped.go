package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// In a cut, draws drop live prefixes. Lists take a minute to bring them back, and a node near its line has none to spare.
// So once its tries give it hope, it pings them. Each comes back only by its own answer, so attackers who crowd them out cost it only time.

const (
	// mostDropped are those of a few minutes of a cut. They are pinged at recallsPerSecond.
	mostDropped, recallsPerSecond = 1024, 100
	recallGap                     = time.Second / recallsPerSecond
)

// dropped has the last hosts of the prefixes that draws have dropped, the latest last.
type dropped struct {
	hosts []prefix.Host
	// due is when the next may be pinged.
	due time.Duration
}

// noteDropped keeps one host for each prefix. Liars could otherwise name a third party after each drop, and have all nodes flood it when a cut ends.
func (l *Learner) noteDropped(host prefix.Host) {
	if d, key := &l.dropped, l.x.Rules.Of(host); l.novelty(host) == memory.NewPrefix {
		d.hosts = slices.DeleteFunc(d.hosts, func(h prefix.Host) bool { return l.x.Rules.Of(h) == key })
		d.hosts = append(d.hosts[max(len(d.hosts)-mostDropped+1, 0):], host)
	}
}

// recallDropped pings each once, the latest first.
func (l *Learner) recallDropped() {
	d, now := &l.dropped, l.x.Now()
	if !l.need.Close || l.need.Choked {
		d.due = now
		return
	}
	for d.due = max(d.due, now-time.Second/2); d.due < now && len(d.hosts) > 0; d.hosts = d.hosts[:len(d.hosts)-1] {
		if host := d.hosts[len(d.hosts)-1]; l.novelty(host) == memory.NewPrefix {
			d.due += recallGap
			l.ping(host, exchange.Twice, func(*exchange.Contact) {})
		}
	}
}
