package learn

import (
	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A memory is outdated when under outdatedShare of its prefixes answer. A healthy one has five sixths or more.
const outdatedShare = 0.8

// isNews reports whether a host of this novelty is worth crawling for. After a long
// split a node knows enough prefixes, but by hosts that have since left.
func (l *Learner) isNews(novelty memory.Novelty) bool {
	if novelty != memory.FreePlace {
		return novelty == memory.NewPrefix
	}
	outdated := l.need.Answering < outdatedShare && l.memory.Population() >= l.need.Prefixes
	return outdated && !l.need.Serving && !l.inShortCut()
}

// sift returns the hosts of a list that would change the memory: the news, one
// for each prefix, and the others. It writes nothing to the memory.
func (l *Learner) sift(listed []prefix.Host) (news, others []prefix.Host) {
	// A prefix counts once as news, and has one entry in a contest, however often a list names it.
	named := map[prefix.Key]bool{}
	// Nor does an address come twice among the others, or a list could aim all their pings at it.
	addresses := map[prefix.Host]bool{}
	replying := l.x.Replying()
	var inSilentFamily prefix.Host
	for _, host := range listed {
		key := l.x.Rules.Of(host)
		novelty := l.memory.Classify(key, host)
		switch {
		case novelty == memory.Known || !l.x.Admits(host) || l.self.Is(host):
		case host.Family()&replying == 0:
			inSilentFamily = host
		case novelty == memory.Crowded && !l.memory.Outranks(key, host):
			// It would get no place, and a contest challenges its winner.
			if !named[key] {
				named[key] = true
				l.view.OfferHost(key, host)
			}
		case !l.isNews(novelty):
			if address := host.AnyPort(); !addresses[address] {
				addresses[address] = true
				others = append(others, host)
			}
		case !named[key]:
			named[key] = true
			news = append(news, host)
		}
	}
	// A route is not connectivity. Hosts of a silent family would fail every audit, so one is tried alone.
	if !inSilentFamily.IsZero() {
		l.ping(inSilentFamily, exchange.Twice, func(*exchange.Contact) {})
	}
	return news, others
}
