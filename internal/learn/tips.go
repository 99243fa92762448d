package learn

import (
	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// An attacker wants to fill the memory with dead addresses, so that draws are wasted. So nothing
// of a list is taken until a random few of its hosts answer, and the more it brings, the more must.

const (
	// Honest gossip seldom brings more than this, for which one answer will do.
	// Draws clear dead entries faster than liars can so add them.
	fewPrefixes = 8
	fewPlaces   = 24
	// Hosts have moved when under movedShare of the remembered prefixes answer.
	movedShare = 0.8
	// More is news, which has leastPings, and one more for each tipsPerPing, up to mostPings.
	leastPings  = 3
	tipsPerPing = 48
	mostPings   = 8
	// A full slice has slicePings. A seed's has scouts on top, who can then be asked for all the others at once.
	slicePings = 5
	scouts     = 32
)

// tip is a host that a list names.
type tip struct {
	host prefix.Host
	key  prefix.Key
}

// read takes the reply to a pull for a slice, which may be empty.
func (l *Learner) read(asked wire.Slice, r *exchange.Reply, seed bool, report func(SeedState)) {
	c, sliced, young := &l.crawl, r.Flags&wire.Sliced != 0, r.Flags&wire.CatchingUp != 0
	tips := l.usable(make([]tip, 0, wire.MaxPacked), r.Tips)
	filled, size := wire.Slice{}, 0
	if sliced {
		if tips, filled, size = within(asked, tips, &l.x.Rules, r.Flags&wire.More != 0); young {
			size = 0
		}
	}
	// Attackers have live hosts to spare as bait, but few live prefixes, and fewer still in one slice.
	// So new hosts in known prefixes are news only there, or when the node's own hosts have moved.
	moved := !l.need.Serving && l.need.Answering < movedShare && l.pool.Population() >= l.need.Prefixes
	news, rest := l.sift(tips, sliced || moved)
	listed, full := len(tips), size >= c.fullSize(l.need.Prefixes)
	sample, pings, extra := news, min(leastPings+len(news)/tipsPerPing, mostPings), 0
	switch c.hold(asked, l.x.Now()); {
	case len(news) == 0:
		sample, pings = rest, 1
	case full:
		c.hold(filled, l.x.Now()+auditTime)
		if pings = slicePings; seed {
			extra = scouts
		}
	}
	l.audit(sample, pings, extra, func(passed bool) (worth int) {
		if !passed {
			report(SeedUnreliable)
			return 0
		}
		for _, t := range news {
			// The sender has just heard from the hosts of a list that is no slice.
			if l.hear(t, !sliced) || moved && worth < 2*eagerNews {
				worth++
			}
		}
		for _, t := range rest {
			l.hear(t, false)
		}
		c.noteNews(l.x.Now(), worth, listed)
		if c.cover(filled, size); young {
			report(SeedCatchingUp)
		} else {
			report(SeedDone)
		}
		if full {
			return fullWorth
		}
		return min(worth, fullWorth-1)
	})
}

// usable appends the hosts of a list that could be used, one for each prefix.
func (l *Learner) usable(tips []tip, list wire.Tips) []tip {
	var named keySet
	keys, replying, probed := make([]prefix.Key, 0, wire.MaxPacked), l.x.Replying(), false
	for _, host := range list.AppendHosts(make([]prefix.Host, 0, wire.MaxPacked)) {
		switch key := l.x.Rules.Of(host); {
		case !l.x.Admits(host) || l.self.Is(host):
		case host.Family()&replying == 0:
			// An address is not connectivity. Tips of a silent family would fail every audit.
			if !probed {
				probed = true
				l.probe(host)
			}
		case named.add(key):
			tips, keys = append(tips, tip{host, key}), append(keys, key)
		case l.pool.Classify(key, host) == pool.Crowded:
			// It takes no room, and only its rank can win it a place.
			l.pool.Hear(key, host, false)
		}
	}
	l.pool.Warm(keys)
	return tips
}

// sift returns the news among some tips, and the rest that would change the memory. New hosts in known
// prefixes are news if they are many and may be, and are otherwise cut to a few.
func (l *Learner) sift(tips []tip, placesAreNews bool) (news, rest []tip) {
	var places []tip
	for _, t := range tips {
		switch novelty := l.pool.Classify(t.key, t.host); {
		case novelty == pool.NewPrefix:
			news = append(news, t)
		case novelty == pool.FreePlace:
			places = append(places, t)
		case novelty == pool.Known:
			l.pool.Hear(t.key, t.host, false)
		case novelty == pool.Crowded && !l.pool.Outranks(t.key, t.host):
			l.view.OfferHost(t.key, t.host)
		default:
			rest = append(rest, t)
		}
	}
	// Until the node has enough prefixes, liars may write most of its lists.
	if len(news) <= fewPrefixes && l.need.Met {
		news, rest = nil, append(rest, news...)
	}
	if placesAreNews && len(places) > fewPlaces {
		return append(news, places...), rest
	}
	return news, append(rest, l.pick(places, fewPlaces)...)
}

// pick returns up to count random tips, and reorders the others.
func (l *Learner) pick(tips []tip, count int) []tip {
	count = min(count, len(tips))
	for i := range count {
		j := i + l.x.Random.IntN(len(tips)-i)
		tips[i], tips[j] = tips[j], tips[i]
	}
	return tips[:count]
}

// audit pings a few random tips, and so many scouts on top. Verdict hears once whether the few
// have answered, or all but one of five or more. It returns what those who answer are worth as leads.
func (l *Learner) audit(tips []tip, pings, scouts int, verdict func(passed bool) (worth int)) {
	pings = min(pings, len(tips))
	spare, worth := min(pings/slicePings, 1), 0
	need, answered := pings-spare, []exchange.Contact(nil)
	if need == 0 {
		verdict(true)
	}
	last := l.stuck() || l.pool.Len() <= len(l.seeds)
	for i, t := range l.pick(tips, pings+scouts) {
		if last && i < pings {
			// This list may be the last, so a failed audit must not lose all of it.
			l.NoteLost(t.host)
		}
		tries := exchange.Twice
		if i >= pings {
			tries = exchange.Once
		}
		l.ping(t.host, tries, func(peer *exchange.Contact) {
			if peer != nil {
				answered = append(answered, *peer)
			}
			switch {
			case i >= pings:
			case peer != nil:
				if need--; need == 0 {
					worth = verdict(true)
				}
			default:
				if spare--; spare == -1 {
					l.x.Counters.RejectedReplies++
					verdict(false)
				}
			}
			for ; worth > 0 && len(answered) > 0; answered = answered[1:] {
				l.crawl.addLead(answered[0], worth)
			}
		})
	}
}

// keySet holds the prefixes of one list.
type keySet [512]prefix.Key

// add reports whether the key is new.
func (s *keySet) add(key prefix.Key) bool {
	for i := uint64(key) * 0x9e3779b97f4a7c15 >> 55; ; i = (i + 1) % uint64(len(s)) {
		switch s[i] {
		case key:
			return false
		case 0:
			s[i] = key
			return true
		}
	}
}
