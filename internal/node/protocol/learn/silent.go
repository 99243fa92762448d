package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A host that has left mostUnanswered pings unanswered is pinged on hearsay once in silentTime. A node
	// that lacks prefixes does not wait, since the silence may be a cut or a launch that is about to end.
	mostUnanswered = 3
	silentTime     = time.Minute
	// silentPlaces hosts are watched.
	silentPlaces = 256
	// Each has a choice of silentWays, since one that finds no place is pinged without limit.
	silentWays = 4
)

// silent keeps liars from aiming a node's pings at a third party, by naming it again and again.
type silent struct {
	hash   keyed.Hash
	places [silentPlaces / silentWays][silentWays]watched
}

// watched is a host that has been pinged since it was last heard from.
type watched struct {
	mark  uint32
	pings uint8
	// last is the time of the latest ping.
	last time.Duration
}

func (w *watched) rests(now time.Duration) bool {
	return w.pings >= mostUnanswered && now-w.last < silentTime
}

// find returns the places that a host may have, and which of them it has, or -1.
func (s *silent) find(host prefix.Host) (ways []watched, at int, mark uint32) {
	sum := s.hash.Sum(host.Hi, host.Lo, uint64(host.Port)|1<<32) // the relay has the same key
	ways, mark = s.places[keyed.Below(sum, len(s.places))][:], uint32(sum)
	return ways, slices.IndexFunc(ways, func(w watched) bool { return w.mark == mark }), mark
}

// rests reports whether hearsay of a host is to be ignored.
func (l *Learner) rests(host prefix.Host) bool {
	if !l.need.Met {
		return false
	}
	ways, at, _ := l.silent.find(host)
	return at >= 0 && ways[at].rests(l.x.Now())
}

// pinged counts a ping at once, since many lists may come before it is given up.
// A new host takes the place that was pinged longest ago, of those that do not rest.
func (s *silent) pinged(now time.Duration, host prefix.Host) {
	ways, at, mark := s.find(host)
	if at >= 0 {
		ways[at].pings, ways[at].last = min(ways[at].pings+1, mostUnanswered), now
		return
	}
	for i := range ways {
		if !ways[i].rests(now) && (at < 0 || ways[i].last < ways[at].last) {
			at = i
		}
	}
	if at >= 0 {
		ways[at] = watched{mark, 1, now}
	}
}

func (s *silent) heard(host prefix.Host) {
	if ways, at, _ := s.find(host); at >= 0 {
		ways[at] = watched{}
	}
}

// Heeds reports whether the subject of a caller's Introduce would be pinged now.
func (l *Learner) Heeds(caller, host prefix.Host) bool {
	// A caller's own IP address is no hearsay. A node whose packets leave by another port has no other way to say that it is back.
	return caller.AnyPort() == host.AnyPort() || !l.rests(host)
}

// Introduced pings that subject.
func (l *Learner) Introduced(caller, host prefix.Host, receipt uint64) {
	if !l.Heeds(caller, host) {
		return
	}
	l.silent.pinged(l.x.Now(), host)
	l.x.Ask(exchange.Request{Kind: wire.Ping, To: host, Cookie: receipt, Done: func(r *exchange.Reply) {
		if r == nil {
			return
		}
		l.silent.heard(host)
		// Only the host itself can have its address announced.
		if r.Flags&wire.Announce != 0 {
			l.Announced(r.Contact, r.Flags)
		}
	}})
}
