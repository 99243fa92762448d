package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// In a cut the living are silent too, and a node near its line has no prefix to spare. So:
//
//	A halt does not shrink the memory, and takes back what the seconds before it have dropped.
//
// Once the node has hope the cut is over, and the dead would only slow its proof. Hosts that come back
// are drawn as any others, and a halt makes room for as many prefixes as it hears of. So liars can save nothing up.

const (
	// The gate has noticed a cut after judgedAfter. Up to mostDropped hosts are kept for so long.
	judgedAfter, mostDropped = 20 * time.Second, 1024
	noHalt                   = -1
)

// dropped is what silence has lately cost the memory.
type dropped struct {
	// latest has the oldest first.
	latest []silence
	// held is the number of prefixes with which the present halt began, or noHalt.
	held int
}

type silence struct {
	host prefix.Host
	at   time.Duration
}

// Silent forgets a host that has not answered a challenge. A proven one stays if keepProven is set.
func (l *Learner) Silent(host prefix.Host, keepProven bool) {
	d, key := &l.dropped, l.x.Rules.Of(host)
	var places [memory.Places]prefix.Host
	known := l.memory.AppendHosts(places[:0], key)
	if len(known) == 0 {
		return
	}
	stays := known[0] == host && l.memory.Len() <= d.held && !l.need.Hopeful && !l.need.Close
	if stays || l.memory.Forget(key, host, keepProven) {
		l.NoteLost(host)
	}
	if l.need.Met && len(d.latest) < mostDropped && l.novelty(host) != memory.Known {
		d.latest = append(d.latest, silence{host, l.x.Now()})
	}
}

// judgeDropped takes the latest silences back as a halt begins.
func (l *Learner) judgeDropped() {
	d := &l.dropped
	for len(d.latest) > 0 && l.x.Now() >= d.latest[0].at+judgedAfter {
		d.latest = d.latest[1:]
	}
	switch {
	case l.need.Met:
		d.held = noHalt
	case d.held == noHalt:
		for _, s := range d.latest {
			l.memory.Hear(l.x.Rules.Of(s.host), s.host)
		}
		d.latest, d.held = nil, l.memory.Len()
	}
}
