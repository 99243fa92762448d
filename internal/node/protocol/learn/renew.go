package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// Lists name a host for up to listsLag after it has left.
	listsLag = 25 * time.Second
	// A renewal reads a list for each prefixesPerList, and so hears of each prefix about four times. It takes one in listGap.
	prefixesPerList, listGap = 64, 100 * time.Millisecond
	// It ends after renewalTime, read or not. Attackers can feign its cause, so they get one in renewalGap.
	renewalTime, renewalGap = time.Minute, 2 * time.Minute
)

// renewal finds the hosts that a crowd has kept out of the memory, once that has left.
//
// Draws would take minutes to free the places of the dead. So for a while any listed host gets a place, and
// the node reads enough lists to hear of every prefix. It forgets nothing else, so a false alarm costs only those lists.
type renewal struct {
	// The latest began then. So many of its lists are still owed, and the next is due then.
	began time.Duration
	owed  int
	next  time.Duration
	// open says that any listed host gets a place.
	open bool
	// signed is when the node last saw the sign, and again says that it has had no rest from that since the last renewal.
	signed time.Duration
	again  bool
}

// Uncovering reports whether the dead are likely to hide live prefixes still. A true loss
// has renewals again and again, and its censuses must become firm all the same.
func (l *Learner) Uncovering() bool {
	r := &l.renewal
	return l.x.Now() < r.began+renewalTime && r.owed > 0 && !r.again
}

func (l *Learner) advanceRenewal() {
	r, now := &l.renewal, l.x.Now()
	if l.need.Emptied && now >= r.began+renewalGap {
		*r = renewal{began: now, owed: 1 + l.memory.Len()/prefixesPerList, next: now + listsLag, again: now < r.signed+renewalGap}
	}
	if l.need.Emptied {
		r.signed = now
	}
	// More may leave in a halt, whose silent prefixes hide the sign of that.
	r.open = now < r.began+renewalTime || r.open && !l.need.Met
	l.memory.SetRenewing(r.open)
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
