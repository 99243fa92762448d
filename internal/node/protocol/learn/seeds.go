package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// MaxSeeds bounds the seed list.
	MaxSeeds = 64
	// A seed is asked again after firstRetry, and then at doubling intervals: up to
	// needyRetry while the node lacks prefixes, and otherwise up to silentRetry if it
	// is silent. One that has answered a node that serves is left for about doneRetry.
	firstRetry  = time.Second
	needyRetry  = 8 * time.Second
	silentRetry = time.Minute
	// One that has answered at all is left for answeredRetry while the crawl has news.
	answeredRetry = 15 * time.Second
	doneRetry     = 10 * time.Minute
	// A knock for a seed is returned at most once in callBackGap.
	callBackGap = 250 * time.Millisecond
)

// SeedState is how far a seed has brought the node.
type SeedState uint8

// The states of a seed.
const (
	// SeedSilent: it has not answered, or has stopped answering.
	SeedSilent SeedState = iota
	// SeedCrawling: the peers that it names are being checked.
	SeedCrawling
	// SeedCatchingUp: it says that it does not serve yet itself.
	SeedCatchingUp
	// SeedDone: the peers that it names are known.
	SeedDone
	// SeedUnreliable: too many of the peers that it names did not answer.
	SeedUnreliable
	// SeedNotAdmitted: its address is private, unusable or of the wrong family.
	SeedNotAdmitted
	// SeedSelf: it is this node.
	SeedSelf
)

func (s SeedState) String() string {
	return [...]string{"silent", "crawling", "catching_up", "done", "unreliable", "not_admitted", "self"}[s]
}

// SeedStatus is one seed's result.
type SeedStatus struct {
	Host  prefix.Host
	State SeedState
}

// seed is a first contact. Seeds are retried for ever, or a split would outlast its cause.
type seed struct {
	SeedStatus
	// asking is set until the audit of its list is over, so that results come in order.
	asking bool
	// asked is when it was last asked, and retry how long after that it is asked again: twice the last wait.
	asked, retry time.Duration
}

// SetSeeds replaces the seeds. Those that stay keep their results.
func (l *Learner) SetSeeds(hosts []prefix.Host) {
	var seeds []*seed
	for _, host := range hosts {
		if len(seeds) == MaxSeeds || findSeed(seeds, host) != nil {
			continue
		}
		s := findSeed(l.seeds, host)
		if s == nil || s.State == SeedNotAdmitted {
			s = &seed{SeedStatus: SeedStatus{Host: host}, asked: l.x.Now()}
			if !l.x.Admits(host) {
				s.State = SeedNotAdmitted
			}
		}
		seeds = append(seeds, s)
	}
	l.seeds = seeds
}

// Seeds returns each seed's result.
func (l *Learner) Seeds() (all []SeedStatus) {
	for _, s := range l.seeds {
		all = append(all, s.SeedStatus)
	}
	return all
}

func findSeed(seeds []*seed, host prefix.Host) *seed {
	for _, s := range seeds {
		if s.Host == host {
			return s
		}
	}
	return nil
}

// CalledSelf reports whether a ping is the node's own, come back to it. Every
// node of a network may ship with the same seeds, the seeds themselves included.
// The address may move to another host, so it is asked again as a silent one is.
func (l *Learner) CalledSelf(from prefix.Host, nonce wire.Nonce) bool {
	s := findSeed(l.seeds, from)
	if s == nil || !l.x.AbandonPing(nonce, from) {
		return false
	}
	s.State = SeedSelf
	return true
}

// A seed may be a balancer's address, which leads each flow to another of the nodes that have that seed. A node's own flow
// lasts for as long as it keeps asking, so groups could stay apart for ever. So in a small network a node that is stuck
// also knocks, which is a new flow each time. Whoever gets a knock that was meant for its own seed calls back.

// Knocked handles a ping that reached the local address. The caller is taken to listen on the same port.
func (l *Learner) Knocked(from, local prefix.Host, ping *wire.Packet) {
	if ping.Nonce != (wire.Nonce{}) || ping.Host == local || findSeed(l.seeds, ping.Host) == nil || l.self.Is(ping.Host) {
		return
	}
	// The source may be forged, so such pings are few.
	if from.Port = local.Port; l.x.Now() > l.calledBack && l.x.Admits(from) && l.novelty(from) != memory.Known {
		l.calledBack = l.x.Now() + callBackGap
		l.ping(from, exchange.Once, func(*exchange.Contact) {})
	}
}

func (l *Learner) askSeeds() {
	for _, s := range l.seeds {
		retry := s.retry
		if !l.need.Met {
			retry = min(retry, needyRetry)
		}
		if s.State != SeedSilent && l.growing() {
			retry = max(retry, answeredRetry)
		}
		if s.asking || l.x.Now()-s.asked < retry || s.State != SeedSilent && l.launch.on {
			continue
		}
		// The exchange's own check would count a private seed again at every step.
		usable := l.x.Rules.Admits(s.Host) && s.Host.Family()&l.x.Routed != 0
		if s.State == SeedNotAdmitted && usable {
			s.State = SeedSilent
		}
		if s.State != SeedNotAdmitted {
			l.askSeed(s)
		}
	}
}

func (l *Learner) askSeed(s *seed) {
	if l.stuck() && len(l.sectors) == 1 {
		l.self.KnockAtSeed(s.Host)
	}
	s.asking, s.asked, s.retry = true, l.x.Now(), l.x.Now()-s.asked
	report := func(state SeedState) { l.noteSeed(s, state) }
	l.ping(s.Host, exchange.Insist, func(peer *exchange.Contact) {
		if peer == nil {
			report(SeedSilent)
			return
		}
		l.pull(*peer, exchange.Insist, report)
		if l.Starting() && !l.disk.taken && len(l.sectors) > 1 {
			l.pullFor(*peer, wire.Crawl, exchange.Insist, func(SeedState) {})
		}
	})
}

func (l *Learner) noteSeed(s *seed, state SeedState) {
	s.State = state
	if state == SeedCrawling {
		return
	}
	s.asking = false
	s.retry = min(max(2*s.retry, firstRetry), silentRetry)
	if state == SeedDone {
		// Nodes that started together must not come back together.
		s.retry = doneRetry/2 + time.Duration(l.x.Random.Int64N(int64(doneRetry/2)))
	}
}
