package learn

import "github.com/tessellate/peersample/internal/exchange"

// An attacker wants to fill the memory with dead addresses, so that draws are wasted. So nothing
// of a list is taken until a random few of its hosts answer. One will do for a list without
// news, since draws clear dead entries faster than liars can so add them. The exception is a
// crowded prefix's second and later hosts, which usable hears at once.

const (
	// News has leastPings, and one more for each tipsPerPing, up to mostPings.
	leastPings  = 3
	tipsPerPing = 48
	mostPings   = 8
	// A full slice has slicePings. From that many on, one may go unanswered.
	slicePings = 5
	// A seed's has seedScouts on top, who can then be asked for all the other slices at once.
	seedScouts = 32
)

// audit pings a few random tips, and so many scouts on top. Verdict hears once whether the
// few have answered. It returns what all who answer are worth as leads.
func (l *Learner) audit(tips []tip, pings, scouts int, verdict func(passed bool) (worth int)) {
	pings = min(pings, len(tips))
	spare, worth := min(pings/slicePings, 1), 0
	need, answered := pings-spare, []exchange.Contact(nil)
	if need == 0 {
		verdict(true)
	}
	follow := func(peer *exchange.Contact) {
		if peer != nil {
			answered = append(answered, *peer)
		}
		for ; worth > 0 && len(answered) > 0; answered = answered[1:] {
			l.crawl.addLead(answered[0], worth)
		}
	}
	judge := func(peer *exchange.Contact) {
		if peer != nil {
			if need--; need == 0 {
				worth = verdict(true)
			}
		} else if spare--; spare == -1 {
			l.x.Counters.RejectedReplies++
			verdict(false)
		}
		follow(peer)
	}
	last, picked := l.stuck() || l.pool.Len() <= len(l.seeds), l.pick(tips, pings+scouts)
	for _, t := range picked[:pings] {
		if last {
			// This list may be the last, so a failed audit must not lose all of it.
			l.NoteLost(t.host)
		}
		l.ping(t.host, exchange.Twice, judge)
	}
	for _, t := range picked[pings:] {
		l.ping(t.host, exchange.Once, follow)
	}
}
