package learn

import (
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
	// silentPlaces hosts are watched. Liars who name more only spread the node's pings thinner.
	silentPlaces = 256
)

// silent keeps liars from aiming a node's pings at a third party, by naming it again and again.
type silent struct {
	hash   keyed.Hash
	places [silentPlaces]watched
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

func (s *silent) find(host prefix.Host) (place *watched, mark uint32) {
	sum := s.hash.Sum(host.Hi, host.Lo, uint64(host.Port)|1<<32) // the relay has the same key
	return &s.places[keyed.Below(sum, silentPlaces)], uint32(sum)
}

// rests reports whether hearsay of a host is to be ignored.
func (l *Learner) rests(host prefix.Host) bool {
	if !l.need.Met {
		return false
	}
	w, mark := l.silent.find(host)
	return w.mark == mark && w.rests(l.x.Now())
}

// pinged counts a ping at once, since many lists may come before it is given up.
func (s *silent) pinged(now time.Duration, host prefix.Host) {
	switch w, mark := s.find(host); {
	case w.mark == mark:
		w.pings, w.last = min(w.pings+1, mostUnanswered), now
	case !w.rests(now):
		*w = watched{mark, 1, now}
	}
}

func (s *silent) heard(host prefix.Host) {
	if w, mark := s.find(host); w.mark == mark {
		*w = watched{}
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
