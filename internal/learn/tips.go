package learn

import (
	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// An attacker wants to fill the memory with dead addresses, so that draws are wasted.
// So a list may bring only a little unchecked, and more only if a random few answer.

const (
	// Honest gossip seldom holds more than this, and draws clear dead entries
	// faster than liars can add them.
	freePrefixes = 8
	freePlaces   = 24
	// Hosts have moved when under movedShare of the remembered prefixes answer.
	movedShare = 0.8
	// An audit pings leastPings tips, and one more for each tipsPerPing, up to mostPings.
	// Over leastPings+1, one may go unanswered.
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
	// position is that of its bucket in the slice.
	position uint8
}

// read takes the reply to a pull for a slice, which may be empty.
func (l *Learner) read(asked wire.Slice, r *exchange.Reply, seed bool, report func(SeedState)) {
	c, sliced, young := &l.crawl, r.Flags&wire.Sliced != 0, r.Flags&wire.CatchingUp != 0
	tips := l.usable(make([]tip, 0, wire.MaxPacked), r.Tips, asked, sliced)
	listed, filled, size := len(tips), wire.Slice{}, 0
	if sliced && !young {
		filled, size = extent(asked, tips, r.Flags&wire.More != 0)
	}
	// Attackers have live hosts to spare as bait, but few live prefixes, and fewer still in one slice.
	// So new hosts in known prefixes are news only there, or when the node's own hosts have moved.
	moved := !l.need.Serving && l.need.Answering < movedShare && l.pool.Population() >= l.need.Prefixes
	news, pings, worth := l.sift(tips, sliced || moved), 0, 0
	full := size >= c.fullSize(l.need.Prefixes)
	if c.hold(asked, l.x.Now()); full {
		c.hold(filled, l.x.Now()+auditTime)
		pings = slicePings
	} else {
		pings = min(leastPings+len(news)/tipsPerPing, mostPings)
	}
	extra := 0
	if seed && full {
		extra = scouts
	}
	l.audit(news, pings, extra, func(passed bool) int {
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

// usable appends the hosts of a list that could be used, one for each prefix. A slice
// is held to its buckets. In another list, a crowded prefix's other hosts are heard at once.
func (l *Learner) usable(tips []tip, list wire.Tips, asked wire.Slice, sliced bool) []tip {
	var named keySet
	keys, replying, probed := make([]prefix.Key, 0, wire.MaxPacked), l.x.Replying(), false
	for _, host := range list.AppendHosts(make([]prefix.Host, 0, wire.MaxPacked)) {
		t := tip{host: host, key: l.x.Rules.Of(host)}
		if sliced {
			t.position = Bucket(&l.x.Rules, host) - asked.First
		}
		switch {
		case !l.x.Admits(host) || l.self.Is(host) || sliced && int(t.position) >= asked.Width():
		case host.Family()&replying == 0:
			// An address is not connectivity. Tips of a silent family would fail every audit.
			if !probed {
				probed = true
				l.probe(host)
			}
		case named.add(t.key):
			tips, keys = append(tips, t), append(keys, t.key)
		case !sliced && l.pool.Classify(t.key, host) == pool.Crowded:
			// It takes no room, and only its rank can win it a place.
			l.pool.Hear(t.key, host, false)
		}
	}
	l.pool.Warm(keys)
	return tips
}

// sift remembers the tips that need no audit, and returns the others in a random order.
// New hosts in known prefixes are audited if asked for, and otherwise cut to what is free.
func (l *Learner) sift(tips []tip, auditPlaces bool) (news []tip) {
	prefixes, places := make([]tip, 0, wire.MaxPacked), make([]tip, 0, wire.MaxPacked)
	for _, t := range tips {
		switch l.pool.Classify(t.key, t.host) {
		case pool.NewPrefix:
			prefixes = append(prefixes, t)
		case pool.FreePlace:
			places = append(places, t)
		default:
			l.hear(t, false)
		}
	}
	// Until the node has enough prefixes, liars may write most of its lists.
	if len(prefixes) > freePrefixes || !l.need.Met {
		news, prefixes = append(news, prefixes...), nil
	}
	if auditPlaces && len(places) > freePlaces {
		news, places = append(news, places...), nil
	}
	for _, t := range prefixes {
		l.hear(t, false)
	}
	for _, t := range l.shuffled(places)[:min(len(places), freePlaces)] {
		l.hear(t, false)
	}
	return l.shuffled(news)
}

func (l *Learner) shuffled(tips []tip) []tip {
	l.x.Random.Shuffle(len(tips), func(i, j int) { tips[i], tips[j] = tips[j], tips[i] })
	return tips
}

// audit pings the first few tips, and so many scouts after them. Verdict hears once whether
// enough of the few have answered, and returns what all who answer are worth as leads.
func (l *Learner) audit(news []tip, pings, scouts int, verdict func(passed bool) (worth int)) {
	pings = min(pings, len(news))
	spare, worth := min(pings/(leastPings+2), 1), 0
	need, answered := pings-spare, []exchange.Contact(nil)
	if need == 0 {
		verdict(true)
	}
	last := l.stuck() || l.pool.Len() <= len(l.seeds)
	for i, t := range news[:min(pings+scouts, len(news))] {
		if last && i < pings {
			// This list may be the last, so a failed audit must not lose all of it.
			l.NoteLost(t.host)
		}
		l.ping(t.host, false, func(peer *exchange.Contact) {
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
