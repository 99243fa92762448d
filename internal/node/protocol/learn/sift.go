package learn

import (
	"math/bits"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A memory is outdated when under outdatedShare of its prefixes answer. A healthy one has five sixths or more.
// So many of a first view's draws are still open that it then takes movedAway.
const outdatedShare, movedAway = 0.8, 0.5

// isNews reports whether a host of this novelty is worth crawling for. After a long
// split a node knows enough prefixes, but by hosts that have since left.
func (l *Learner) isNews(novelty memory.Novelty) bool {
	if novelty != memory.FreePlace {
		return novelty == memory.NewPrefix
	}
	outdated := l.need.Answering < movedAway || l.need.Answering < outdatedShare && l.x.Now() > l.awaited.Read+growthTime
	return outdated && l.memory.Population() >= l.need.Prefixes && !l.need.Serving && !l.inShortCut()
}

// Under deadShare, a node has few holders to name in its lists.
const deadShare = 0.25

// isFind reports whether a live host of this novelty is worth passing on. Where nearly
// all hosts have new addresses, their prefixes are still known by the old ones.
func (l *Learner) isFind(novelty memory.Novelty) bool {
	return novelty == memory.NewPrefix || novelty == memory.FreePlace && !l.need.Serving && l.need.Answering < deadShare
}

// sifted holds the hosts of a list that would change the memory.
type sifted struct {
	// news has one host for each prefix, and others at most mostHosts.
	news, others []prefix.Host
}

// These are the ways in which a list names a prefix. Each kind of entry has its own, from asEntry on.
const (
	asNews = iota
	asCrowd
	asEntry
)

// sift sorts the hosts of a list. It writes nothing to the memory.
func (l *Learner) sift(listed []prefix.Host) (s sifted) {
	var (
		newsRoom, othersRoom [wire.MaxPacked]prefix.Host
		news, others         = newsRoom[:0], othersRoom[:0]
		inSilentFamily       prefix.Host
	)
	// A prefix counts once as news, and has one entry of each kind in its contests, however often a list names it.
	// Nor does an address count twice, or a list could aim all of the pings at it, or be sure of entering it.
	named, addresses, replying := l.newSet(), l.newSet(), l.x.Replying()
	// A mark may cost a challenge long afterwards, so a list has no more than an honest one.
	marked := make([]int, 0, mostMarks)
	for n := 0; n+1 < len(listed) && len(marked) < mostMarks; n++ {
		if listed[n+1] == listed[n] && named.add(asCrowd, uint64(l.x.Rules.Of(listed[n]))) {
			marked = append(marked, n)
		}
	}
	l.warmFor(len(listed))
	for n, host := range listed {
		key := l.x.Rules.Of(host)
		novelty := l.memory.Classify(key, host)
		switch {
		case novelty == memory.Known:
		case !l.x.Admits(host) || l.self.Is(host) || l.rests(host):
		case host.Family()&replying == 0:
			inSilentFamily = host
		case novelty == memory.Crowded && !l.memory.Outranks(key, host):
			// It would get no place, and a contest challenges its winner.
			kind := view.Listed
			if slices.Contains(marked, n) {
				kind = view.Marked
			} else if named.has(asCrowd, uint64(key)) {
				kind = view.Unmarked
			}
			if as := asEntry + uint64(kind); !named.has(as, uint64(key)) && addresses.add(host.Hi, host.Lo) && l.view.OfferListed(key, host, kind) {
				named.add(as, uint64(key))
			}
		case !l.isNews(novelty) || l.memory.CappedAS(host) != 0:
			if addresses.add(host.Hi, host.Lo) {
				others = append(others, host)
			}
		case named.add(asNews, uint64(key)):
			news = append(news, host)
		}
	}
	// A route is not connectivity. Hosts of a silent family would fail every audit, so one is tried alone.
	if !inSilentFamily.IsZero() {
		l.ping(inSilentFamily, exchange.Twice, func(*exchange.Contact) {})
	}
	s.news, s.others = slices.Clone(news), slices.Clone(l.pick(others, mostHosts))
	return s
}

// set holds the numbers of one list. A map for each list was most of a start's garbage.
type set struct {
	secret uint64
	// marks is open-addressed, and never half full.
	marks [1024]uint32
}

func (l *Learner) newSet() set { return set{secret: l.x.Random.Uint64() | 1} }

// add reports whether a number is new. One in billions is taken for another, and so left out of this list.
func (s *set) add(high, low uint64) bool {
	at, mark := s.find(high, low)
	isNew := *at == 0
	*at = mark
	return isNew
}

func (s *set) has(high, low uint64) bool {
	at, _ := s.find(high, low)
	return *at != 0
}

// find returns where a number's mark is, or belongs.
func (s *set) find(high, low uint64) (at *uint32, mark uint32) {
	over, under := bits.Mul64((high*s.secret+low)^s.secret, s.secret)
	hash := (over ^ under) * s.secret
	mark = uint32(hash>>16) | 1
	for i := hash >> 48; ; i++ {
		if at = &s.marks[i%uint64(len(s.marks))]; *at == mark || *at == 0 {
			return at, mark
		}
	}
}
