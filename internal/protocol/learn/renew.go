package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// Lists name a host for up to listsLag after it has left.
	listsLag = 25 * time.Second
	// A reading has a list for each prefixesPerList, and so names each prefix about four times.
	prefixesPerList = 64
	// It takes one in listGap at most. In haste it takes one for each of the usual draws.
	listGap, hastyGap = 100 * time.Millisecond, 50 * time.Millisecond
	// The last list of a reading has come after listTime.
	listTime = 2 * time.Second
	// A renewal ends after renewalTime, read or not. Attackers can feign its cause, so they get one in renewalGap.
	renewalTime = time.Minute
	renewalGap  = 2 * time.Minute
)

// renewal finds the hosts that a crowd has kept out of the memory, once that has left.
//
// Draws would take minutes to free the places of the dead. So for a while any listed host gets a place, and
// the node reads enough lists to hear of every prefix. It forgets nothing else, so a false alarm costs only those lists.
type renewal struct {
	// ends is when it does, and reading when its last reading begins.
	ends, reading time.Duration
	// owed is how many lists are still to be read. The next is due then.
	owed int
	next time.Duration
	// These say which readings have begun.
	hastened, read bool
	// open says that any listed host gets a place.
	open bool
	// again says that it has no new cause.
	again bool
	// living has the capped prefixes that have answered, or were named in so many lists. It is nil without a map, and after the last reading.
	living map[prefix.Key]bool
	lists  int
}

// Renew begins a renewal for a crowd, unless such a one is recent. In haste the node also reads at once, while lists may still name the dead.
func (l *Learner) Renew(haste bool) {
	r, now := &l.renewal, l.x.Now()
	if now >= l.crowdLeft+renewalGap {
		l.beginRenewal(false)
		l.crowdLeft = now
	}
	if haste && !r.hastened && now < r.reading {
		r.hastened, r.owed = true, l.listsOfAReading()
	}
}

// RenewAgain is Renew for a sign that has outlasted a renewal. More may have left during that, or the silent prefixes may be lost.
func (l *Learner) RenewAgain() {
	if l.x.Now() >= l.renewal.ends-renewalTime+renewalGap {
		l.beginRenewal(true)
	}
}

// RenewedForCrowd reports whether Renew began the latest renewal.
func (l *Learner) RenewedForCrowd() bool { return l.crowdLeft == l.renewal.ends-renewalTime }

func (l *Learner) beginRenewal(again bool) {
	r, now := &l.renewal, l.x.Now()
	*r = renewal{ends: now + renewalTime, reading: now + listsLag, next: now - time.Second, again: again}
	if l.x.Rules.AS != nil {
		r.living = map[prefix.Key]bool{}
	}
}

func (l *Learner) listsOfAReading() int {
	lists := 1 + l.memory.Len()/prefixesPerList
	if len(l.silences) > 0 {
		return max(lists, 2*leastLists)
	}
	return lists
}

// Renewing reports whether a renewal has yet to read its lists.
func (l *Learner) Renewing() bool {
	r := &l.renewal
	return l.x.Now() < r.ends && (!r.read || r.owed > 0 || r.living != nil)
}

// Rereading reports whether it is at its last reading.
func (l *Learner) Rereading() bool { return l.Renewing() && l.renewal.read }

// Uncovering reports whether the dead are likely to hide live prefixes still. A true loss
// has renewals again and again, and its censuses must become firm all the same.
func (l *Learner) Uncovering() bool { return l.Renewing() && !l.renewal.again }

func (l *Learner) advanceRenewal() {
	r, now := &l.renewal, l.x.Now()
	// More may leave in a halt, whose silent prefixes hide the signs of that.
	r.open = now < r.ends || r.open && !l.need.Met
	l.memory.SetRenewing(r.open)
	if !r.read && now >= r.reading {
		r.read, r.owed = true, l.listsOfAReading()
	}
	if r.living != nil && (now >= r.ends || r.read && r.owed == 0 && now >= r.next+listTime) {
		l.forgetDeserters()
	}
}

// Drawn offers the winner of a draw. Those have just answered, and attackers are only their share of them.
func (l *Learner) Drawn(winner exchange.Contact) {
	r, now := &l.renewal, l.x.Now()
	l.noteWinner(winner.Host)
	if now >= r.ends || r.owed == 0 || now < r.next || l.need.Choked {
		return
	}
	r.owed--
	gap := hastyGap
	if r.read {
		gap = listGap
	}
	r.next = max(r.next, now-time.Second) + gap
	// Keepers name the dead for minutes, so it asks for no sector.
	l.pullFor(winner, wire.Crawl, exchange.Twice, func(SeedState) {})
}
