package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// In a cut the living are silent too, and attackers answer on both sides. So:
//
//	A halt does not shrink the memory, and takes back what the seconds before it have dropped.
//
// It makes room for as many prefixes as it hears of, so liars can't fill it. Once the node has hope, the dead would only slow its proof.
// Near its line it then has no prefix to spare, so it pings the others that it has dropped. Each of those comes back only by its own answer.

const (
	// The gate has noticed a cut after judgedAfter.
	judgedAfter = 20 * time.Second
	// mostDropped are those of a few minutes of a loss. They are pinged at recallsPerSecond.
	mostDropped, recallsPerSecond = 1024, 100
	recallGap                     = time.Second / recallsPerSecond
	noHalt                        = -1
)

// dropped is what silence has lately cost the memory.
type dropped struct {
	// hosts are the last of the prefixes that draws have dropped, the latest last.
	hosts []silence
	// due is when the next may be pinged.
	due time.Duration
	// held is the number of prefixes with which the present halt began, or noHalt.
	held int
}

type silence struct {
	host prefix.Host
	at   time.Duration
}

// Silent forgets a host that has not answered a challenge. A proven one stays if keepProven is set.
func (l *Learner) Silent(host prefix.Host, keepProven bool) {
	var places [memory.Places]prefix.Host
	key := l.x.Rules.Of(host)
	holds := l.memory.Len() <= l.dropped.held && !l.need.Hopeful && !l.need.Close
	if holds && slices.Index(l.memory.AppendHosts(places[:0], key), host) == 0 || l.memory.Forget(key, host, keepProven) {
		l.noteDropped(host)
		l.NoteLost(host)
	}
}

// noteDropped keeps one host for each prefix. Liars could otherwise name a third party after each drop, and have all nodes flood it when a cut ends.
func (l *Learner) noteDropped(host prefix.Host) {
	if d, key := &l.dropped, l.x.Rules.Of(host); l.novelty(host) == memory.NewPrefix {
		d.hosts = slices.DeleteFunc(d.hosts, func(s silence) bool { return l.x.Rules.Of(s.host) == key })
		d.hosts = append(d.hosts[max(len(d.hosts)-mostDropped+1, 0):], silence{host, l.x.Now()})
	}
}

// followHalt takes the latest drops back as a halt begins.
func (l *Learner) followHalt() {
	switch d := &l.dropped; {
	case l.need.Met:
		d.held = noHalt
	case d.held == noHalt:
		for _, s := range d.hosts {
			if l.x.Now() < s.at+judgedAfter {
				l.memory.Hear(l.x.Rules.Of(s.host), s.host)
			}
		}
		d.held = l.memory.Len()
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
		if host := d.hosts[len(d.hosts)-1].host; l.novelty(host) == memory.NewPrefix {
			d.due += recallGap
			l.ping(host, exchange.Twice, func(*exchange.Contact) {})
		}
	}
}
