package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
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
	doneRetry   = 10 * time.Minute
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
	asking bool
	// ended is when it was last asked to the end, and retry how long it is then left.
	ended, retry time.Duration
}

// SetSeeds replaces the seeds. Those that stay keep their results.
func (l *Learner) SetSeeds(hosts []prefix.Host) {
	var seeds []seed
	for _, host := range hosts {
		if len(seeds) == MaxSeeds || findSeed(seeds, host) != nil {
			continue
		}
		s := seed{SeedStatus: SeedStatus{Host: host}, ended: l.x.Now()}
		if old := findSeed(l.seeds, host); old != nil && old.State != SeedNotAdmitted {
			s = *old
		} else if !l.x.Admits(host) {
			s.State = SeedNotAdmitted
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

func findSeed(seeds []seed, host prefix.Host) *seed {
	if i := slices.IndexFunc(seeds, func(s seed) bool { return s.Host == host }); i >= 0 {
		return &seeds[i]
	}
	return nil
}

// CalledSelf reports whether a ping is the node's own, come back to it. Every
// node of a network may ship with the same seeds, the seeds themselves included.
func (l *Learner) CalledSelf(from prefix.Host, nonce wire.Nonce) bool {
	s := findSeed(l.seeds, from)
	if s == nil || !l.x.Asked(nonce, from) {
		return false
	}
	s.State = SeedSelf
	return true
}

func (l *Learner) askSeeds() {
	for i := range l.seeds {
		s := &l.seeds[i]
		retry := s.retry
		if !l.need.Met {
			retry = min(retry, needyRetry)
		}
		if s.asking || l.x.Now()-s.ended < retry || s.State == SeedSelf {
			continue
		}
		if s.State == SeedNotAdmitted && l.x.Rules.Admits(s.Host) && s.Host.Family()&l.x.Routed != 0 {
			s.State = SeedSilent
		}
		if s.State != SeedNotAdmitted {
			s.asking = true
			l.askSeed(s.Host)
		}
	}
}

func (l *Learner) askSeed(host prefix.Host) {
	report := func(state SeedState) {
		s := findSeed(l.seeds, host)
		switch {
		case s == nil || s.State == SeedSelf:
			return
		case state == SeedSilent || state == SeedCrawling:
			s.asking, s.ended, s.retry = false, l.x.Now(), min(max(2*s.retry, firstRetry), silentRetry)
		case state == SeedDone:
			s.retry = doneRetry/2 + time.Duration(l.x.Random.Int64N(int64(doneRetry/2)))
		}
		s.State = state
	}
	l.ping(host, exchange.Insist, func(peer *exchange.Contact) {
		if peer == nil {
			report(SeedSilent)
			return
		}
		// A seed's slice is the only sample of its side of the network, so it must not be thin.
		l.ask(*peer, &pull{flags: wire.Crawl, asked: wire.Slice{First: uint8(l.x.Random.Uint32()), Count: wire.Buckets}, seed: report})
	})
}
