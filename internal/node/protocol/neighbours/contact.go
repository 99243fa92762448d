package neighbours

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A call outlasts its challenges, and is judged only at its end. So speed buys no slot, nor an early start.
	callTime = 5 * time.Second
	// A live prefix is called again after renewAfter. That leaves time for two calls, which each wait for a pass, before its stated age nears 30 s.
	renewAfter = 13 * time.Second
	// A silent one is called again after retryAfter, if it would take a slot.
	retryAfter = 30 * time.Second
)

// contact is what is known of a prefix that holds a slot, or would if it answered.
type contact struct {
	key prefix.Key
	// peer is zero unless the prefix is live.
	peer exchange.Peer
	// judged is set once a call has ended, and missed while the last has had no answer.
	judged, missed bool
	// call is the one in progress, if any, and due the time of the next.
	call *call
	due  time.Duration
}

// call is the challenging of a prefix's hosts, all at once.
type call struct {
	began time.Duration
	// answers has a place for each host, the best first, which is zero until that has answered.
	answers []exchange.Peer
}

func isSet(p exchange.Peer) bool { return !p.Host.IsZero() }

func (c *contact) live() bool { return c != nil && isSet(c.peer) }

// attend carries a prefix's contact into this pass, and ends or begins its call.
func (s *Set) attend(key prefix.Key, hosts []prefix.Host) *contact {
	c, now := s.earlier[key], s.x.Now()
	if c == nil {
		c = &contact{key: key, due: now}
	}
	s.contacts[key] = c
	if c.call != nil && now >= c.call.began+callTime {
		c.judge()
	}
	calls, due := &s.searches, c.due
	if c.live() {
		calls, due = &s.renewals, due-s.early
	}
	if c.call == nil && now >= due && *calls > 0 {
		*calls--
		s.call(c, s.whom(c, hosts))
	}
	return c
}

// whom returns the hosts to call, the best first. A prefix keeps its host while that answers, which moves no share.
func (s *Set) whom(c *contact, hosts []prefix.Host) []prefix.Host {
	if c.live() && !c.missed {
		return []prefix.Host{c.peer.Host}
	}
	slices.SortFunc(hosts, memory.Order{Seed: keyed.New(s.x.Random)}.Compare)
	if !c.live() {
		return hosts
	}
	return slices.Insert(slices.DeleteFunc(hosts, func(h prefix.Host) bool { return h == c.peer.Host }), 0, c.peer.Host)
}

func (s *Set) call(c *contact, hosts []prefix.Host) {
	answers := make([]exchange.Peer, len(hosts))
	c.call = &call{began: s.x.Now(), answers: answers}
	for i, host := range hosts {
		s.x.Ask(exchange.Request{Kind: wire.Challenge, To: host, Tries: exchange.Insist, Patience: callTime, Aside: true, Done: func(r *exchange.Reply) {
			if r == nil || r.Flags&wire.NotServing != 0 {
				return
			}
			answers[i] = r.Peer
			// A holder gains nothing by being renewed early.
			if host == c.peer.Host && r.Peer.Challenged > c.peer.Challenged {
				c.peer = r.Peer
			}
		}})
	}
}

func (c *contact) judge() {
	switch best := slices.IndexFunc(c.call.answers, isSet); {
	case best >= 0:
		c.peer, c.missed, c.due = c.call.answers[best], false, c.call.began+renewAfter
	case c.live() && !c.missed:
		c.missed = true // and its next call is still due
	default:
		c.peer, c.due = exchange.Peer{}, c.call.began+retryAfter
	}
	c.call, c.judged = nil, true
}
