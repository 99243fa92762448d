package learn

import (
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// Honest gossip seldom brings more than this. More is news.
	fewPrefixes = 8
	fewPlaces   = 24
)

// tip is a host that a list names.
type tip struct {
	host prefix.Host
	key  prefix.Key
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
