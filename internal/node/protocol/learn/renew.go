package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A list has up to probesPerList of its hosts probed, so liars choose only some of the probes. One list in searchGap does.
	probesPerList, searchGap = 2, 750 * time.Millisecond
	// A renewal takes leastUncovered hosts that the dead have hidden, each within searchTime of the last.
	leastUncovered, searchTime = 2, 30 * time.Second
	// Lists name a host for up to 25 s after it has left. So much of that remains when a renewal begins.
	listsLag = 15 * time.Second
	// A renewal reads a list for each prefixesPerList, and so hears of each prefix about four times. It takes one in listGap.
	prefixesPerList, listGap = 64, 100 * time.Millisecond
	// It ends after renewalTime, read or not. Attackers can feign its cause, so they get one in renewalGap.
	renewalTime, renewalGap = time.Minute, 2 * time.Minute
)

// renewal finds the hosts that a crowd has kept out of the memory, once that has left.
//
// Draws would take minutes to free the places of the dead. So for a while any listed host gets a place, and
// the node reads enough lists to hear of every prefix. It forgets nothing else.
//
// A cut leaves full prefixes silent too, at all nodes at once, and their lists would slow its heal. So silence only begins
// a search, which costs pings. A renewal needs listed hosts that answer where none of the remembered ones does.
type renewal struct {
	// Full prefixes were silent from suspected until signed, with no rest of a renewalGap.
	suspected, signed time.Duration
	// A list was last searched then. Uncovered counts the hidden hosts that have been found, the last of them at found.
	searched, found time.Duration
	uncovered       int
	// The latest began then. So many of its lists are still owed, and the next is due then.
	began time.Duration
	owed  int
	next  time.Duration
	// open says that any listed host gets a place.
	open bool
}

func newRenewal(now time.Duration) renewal {
	long := now - renewalGap
	return renewal{suspected: long, signed: long, searched: long, began: long}
}

// Uncovering reports whether the dead are likely to hide live prefixes still. A true loss
// is suspected for as long as it lasts, and its censuses must become firm all the same.
func (l *Learner) Uncovering() bool {
	r, now := &l.renewal, l.x.Now()
	return now < r.suspected+searchTime && r.began < r.suspected || now < r.began+renewalTime && r.owed > 0
}

func (l *Learner) advanceRenewal() {
	r, now := &l.renewal, l.x.Now()
	if l.need.Emptied {
		if now >= r.signed+renewalGap {
			r.suspected = now
		}
		r.signed = now
	}
	if now >= r.found+searchTime {
		r.uncovered = 0
	}
	if r.uncovered >= leastUncovered && now >= r.began+renewalGap {
		r.uncovered, r.began, r.owed, r.next = 0, now, 1+l.memory.Len()/prefixesPerList, now+listsLag
	}
	// More may leave in a halt.
	r.open = now < r.began+renewalTime || r.open && !l.need.Met
	l.memory.SetRenewing(r.open)
}

// search probes a few of a list's hosts that have no place, while that could begin a renewal.
func (l *Learner) search(listed []prefix.Host) {
	r, now := &l.renewal, l.x.Now()
	if now >= r.signed+searchTime || now < r.began+renewalGap-searchTime || now < r.searched+searchGap {
		return
	}
	r.searched = now
	placeless := slices.DeleteFunc(slices.Clone(listed), func(h prefix.Host) bool {
		return l.novelty(h) < memory.Crowded || !l.x.Admits(h) || l.self.Is(h) || l.rests(h)
	})
	for _, host := range slices.Compact(l.pick(placeless, probesPerList)) {
		l.probe(host)
	}
}

// probe finds out whether the dead hide a host. The prefix's first host mostly answers, which is the end of it.
func (l *Learner) probe(host prefix.Host) {
	known := l.memory.AppendHosts(nil, l.x.Rules.Of(host))
	l.ifSilent(known[:1], func() {
		l.silent.pinged(l.x.Now(), host)
		l.ping(host, exchange.Twice, func(peer *exchange.Contact) {
			if peer != nil {
				// The first is asked again, since a cut may just have healed.
				l.ifSilent(known, func() { l.renewal.uncovered, l.renewal.found = l.renewal.uncovered+1, l.x.Now() })
			}
		})
	})
}

// ifSilent pings hosts, and calls then if none answers.
func (l *Learner) ifSilent(hosts []prefix.Host, then func()) {
	silent := 0
	for _, host := range hosts {
		l.ping(host, exchange.Twice, func(peer *exchange.Contact) {
			if peer == nil {
				if silent++; silent == len(hosts) {
					then()
				}
			}
		})
	}
}

// Drawn offers the winner of a draw. Those have just answered, and attackers are only their share of them.
func (l *Learner) Drawn(winner exchange.Contact) {
	r, now := &l.renewal, l.x.Now()
	if now >= r.began+renewalTime || r.owed == 0 || now < r.next || l.need.Choked {
		return
	}
	r.owed, r.next = r.owed-1, max(r.next, now-time.Second)+time.Duration(float64(listGap)/l.room())
	// Keepers name the dead for minutes, so it asks for no sector.
	l.pullFor(winner, wire.Crawl, exchange.Twice, func(SeedState) {})
}
