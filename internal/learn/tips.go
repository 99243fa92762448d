package learn

import (
	"slices"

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
	// Up to one tip in usualPlaces finds a free place even at a node that has caught up.
	// That is not worth an audit, and is cut to what is free.
	usualPlaces = 4
	// An audit pings leastPings tips, and one more for each tipsPerPing, up to mostPings.
	// Over leastPings+1, one may go unanswered.
	leastPings  = 3
	tipsPerPing = 48
	mostPings   = 8
)

// tip is a host that a list names, and what it would add to the memory.
type tip struct {
	host    prefix.Host
	key     prefix.Key
	novelty pool.Novelty
}

// kinds is a set of novelties.
type kinds uint8

const (
	newPrefixes kinds = 1 << pool.NewPrefix
	newPlaces   kinds = 1 << pool.FreePlace
)

func (k kinds) has(t tip) bool { return k>>t.novelty&1 != 0 }

// read sets l.tips to the hosts of a list that could be used, one for each prefix.
// Keep, if set, picks among them. Otherwise a crowded prefix's other hosts are heard at once.
func (l *Learner) read(list wire.Tips, keep func(prefix.Host) bool) {
	l.tips = slices.Grow(l.tips[:0], wire.MaxPacked)
	var named keySet
	keys, replying, probed := make([]prefix.Key, 0, wire.MaxPacked), l.x.Replying(), false
	for _, host := range list.AppendHosts(make([]prefix.Host, 0, wire.MaxPacked)) {
		switch {
		case !l.x.Admits(host) || l.self.Is(host) || keep != nil && !keep(host):
		case host.Family()&replying == 0:
			// An address is not connectivity. Tips of a silent family would fail every audit.
			if !probed {
				probed = true
				l.probe(host)
			}
		default:
			if key := l.x.Rules.Of(host); named.add(key) {
				l.tips, keys = append(l.tips, tip{host: host, key: key}), append(keys, key)
			} else if keep == nil && l.pool.Classify(key, host) == pool.Crowded {
				// It takes no room, and only its rank can win it a place.
				l.pool.Hear(key, host)
			}
		}
	}
	l.pool.Warm(keys)
	for i := range l.tips {
		t := &l.tips[i]
		t.novelty = l.pool.Classify(t.key, t.host)
	}
}

// count returns how many of l.tips are of some kinds.
func (l *Learner) count(k kinds) (n int) {
	for _, t := range l.tips {
		if k.has(t) {
			n++
		}
	}
	return n
}

// admitFree remembers all of l.tips that takes no room, and the given number that does.
func (l *Learner) admitFree(prefixes, places int) {
	start := l.x.Random.IntN(max(len(l.tips), 1))
	for i := range l.tips {
		switch t := l.tips[(start+i)%len(l.tips)]; {
		case t.novelty == pool.NewPrefix && prefixes > 0:
			prefixes--
			l.hear(t)
		case t.novelty == pool.FreePlace && places > 0:
			places--
			l.hear(t)
		case !(newPrefixes | newPlaces).has(t):
			l.hear(t)
		}
	}
}

// freePrefixes returns how many a list may bring unchecked: none until the node has
// enough, since liars may until then write most of its lists.
func (l *Learner) freePrefixes() int {
	if l.need.Met {
		return freePrefixes
	}
	return 0
}

// readFirstHand takes a list of hosts that its sender has just heard from, so that nearly
// all answer. Attackers have live hosts to spare as bait, but few live
// prefixes, so only one kind is audited: the prefixes, unless nearly
// all the news is places, as when the node's own hosts have moved.
func (l *Learner) readFirstHand(list wire.Tips, verdict func(passed bool)) {
	free := l.freePrefixes()
	l.read(list, nil)
	prefixes, places := l.count(newPrefixes), l.count(newPlaces)
	a := &audit{list: list, verdict: verdict, passed: l.foundNews}
	switch {
	case prefixes > free && (l.need.Met || usualPlaces*prefixes > places || places <= len(l.tips)/usualPlaces):
		a.kinds, prefixes = newPrefixes, 0
		l.audit(a)
	case places > max(freePlaces, len(l.tips)/usualPlaces):
		a.kinds, prefixes, places = newPlaces, min(prefixes, free), 0
		l.audit(a)
	default:
		prefixes = min(prefixes, free)
		a.end(true)
	}
	l.admitFree(prefixes, min(places, freePlaces))
}

// audit holds some kinds of tip in a list until enough of a random few have answered.
type audit struct {
	list  wire.Tips
	keep  func(prefix.Host) bool
	kinds kinds
	// need counts the answers still missing, and spare the silences that may yet come.
	need, spare int
	// verdict, if set, hears how the audit ends. Passed, if set, is given the amount of
	// news, with l.tips read again, and returns what those who answered are worth as leads.
	verdict func(passed bool)
	passed  func(prefixes int) (worth int)

	answered []exchange.Contact
	worth    int
}

// audit starts one, for the list in l.tips, which must have tips of its kinds.
func (l *Learner) audit(a *audit) {
	chosen := l.choose(a.kinds, min(leastPings+l.count(a.kinds)/tipsPerPing, mostPings))
	if len(chosen) > leastPings+1 {
		a.spare = 1
	}
	if l.stuck() || l.pool.Len() <= len(l.seeds) {
		// This list may be the last, so a failed audit must not lose all of it.
		for _, host := range l.choose(a.kinds, freePrefixes) {
			l.NoteLost(host)
		}
	}
	a.list, a.need = slices.Clone(a.list), len(chosen)-a.spare
	for _, host := range chosen {
		l.ping(host, false, func(peer *exchange.Contact) {
			if peer == nil {
				if a.spare--; a.spare == -1 {
					l.x.Counters.RejectedReplies++
					a.end(false)
				}
				return
			}
			a.answered = append(a.answered, *peer)
			if a.need--; a.need == 0 {
				l.admitAudited(a)
			}
			if a.need <= 0 {
				for _, peer := range a.answered {
					l.crawl.addLead(peer, a.worth)
				}
				a.answered = nil
			}
		})
	}
}

func (l *Learner) admitAudited(a *audit) {
	l.read(a.list, a.keep)
	for _, t := range l.tips {
		if a.kinds.has(t) {
			l.hear(t)
		}
	}
	if a.passed != nil {
		// Attackers have spare hosts for thousands of places, so those never make the best leads.
		a.worth = a.passed(max(l.count(a.kinds&newPrefixes), min(l.count(a.kinds&l.telling()), 2*eagerNews)))
	}
	a.end(true)
}

// telling returns the kinds of tip that count as news. New hosts in known prefixes do
// only once the node remembers enough and too few have answered for a while, since its hosts may have moved.
func (l *Learner) telling() kinds {
	if l.x.Now()-l.met < proofTime || l.pool.Population() < l.need.Prefixes {
		return newPrefixes
	}
	return newPrefixes | newPlaces
}

func (a *audit) end(passed bool) {
	if a.list = nil; a.verdict != nil {
		a.verdict(passed)
	}
}

// choose returns the hosts of up to count random tips of some kinds, and reorders l.tips.
func (l *Learner) choose(k kinds, count int) (hosts []prefix.Host) {
	for i := 0; i < len(l.tips) && len(hosts) < count; i++ {
		pick := i + l.x.Random.IntN(len(l.tips)-i)
		if l.tips[i], l.tips[pick] = l.tips[pick], l.tips[i]; k.has(l.tips[i]) {
			hosts = append(hosts, l.tips[i].host)
		}
	}
	return hosts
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
