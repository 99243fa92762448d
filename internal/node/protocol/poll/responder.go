package poll

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// responder answers other nodes' queries. It keeps nothing about a caller but counts.
type responder struct {
	quota       quota
	uplink      uplink
	repeats     repeats
	application application
	// standing is the reply to every query, until standingUntil.
	standing      []byte
	standingUntil time.Duration
}

// SetReply makes reply the answer to every query until a time, also to those that wait for the
// application. It has up to wire.MaxPollData bytes.
func (c *Core) SetReply(reply []byte, until time.Duration) {
	c.standing, c.standingUntil = bytes.Clone(reply), until
	c.application.until = 0
}

// ClearReply ends the standing reply, and keeps queries for the application for TakerLease.
func (c *Core) ClearReply(now time.Duration) {
	c.standing, c.standingUntil, c.application.until = nil, 0, now+TakerLease
}

// ReplyStands reports whether queries get the standing reply. Take would override that.
func (c *Core) ReplyStands(now time.Duration) bool { return now < c.standingUntil }

// AnswersUntil returns the time from which queries will be declined, unless the application is heard from.
func (c *Core) AnswersUntil() time.Duration { return max(c.standingUntil, c.application.until) }

func (c *Core) onQuery(now time.Duration, from, local prefix.Host, query *wire.PollPacket) {
	source := c.config.Sampler.Vet(from, local, query)
	switch {
	case !source.Admitted || source.Misaddressed:
		c.Counters.Dropped++
	case !source.Proven:
		c.Counters.UnprovenQueries++
		c.sendRetry(now, local, from, &wire.PollPacket{Kind: wire.Retry, Cookie: source.Cookie, Nonce: query.Nonce})
	default:
		c.serve(now, from, local, source.Prefix, query)
	}
}

// serve answers a query from a proven source, or keeps it for the application.
func (c *Core) serve(now time.Duration, from, local prefix.Host, group prefix.Key, query *wire.PollPacket) {
	a := &c.application
	c.uplink.asked = now
	if len(a.inbox.kept) > 0 && a.inbox.joins(from, local, query) {
		return
	}
	switch granted := c.admit(now, from, group, query); {
	case granted == unserved:
	case a.present(now) || a.inbox.waiting() > 0 || !c.steps.spare(now):
		a.inbox.add(now, granted, from, local, group, query)
	default:
		c.steps.lavish = c.steps.lavish || granted != sure
		c.replyUnaided(now, from, local, query)
	}
}

// replyUnaided answers while no application takes queries.
func (c *Core) replyUnaided(now time.Duration, to, local prefix.Host, query *wire.PollPacket) {
	if c.ReplyStands(now) {
		c.reply(to, local, query, 0, c.standing)
	} else {
		c.reply(to, local, query, wire.Declined, nil)
	}
}

// admit is the one door at which queries are shed, before any work is done for them. Whatever is
// short of room takes no repeats: they would be answered late, in the place of a query that is not.
func (c *Core) admit(now time.Duration, from prefix.Host, group prefix.Key, query *wire.PollPacket) priority {
	a, u := &c.application, &c.uplink
	sighting, repeated := c.repeats.note(from, query.Nonce)
	if !repeated {
		c.quota.norm.note(now, from, &c.config)
	}
	if sighting.served {
		if u.underWay(now, sighting.servedAt) {
			return unserved
		}
		u.gauge.echoes++
		sighting.echoed = true
	}
	if repeated && u.short(now) {
		c.shed(now, &c.strain.uplink)
		return unserved
	}
	switch granted := c.quota.judge(now, from, group, query.Kind, u.limited(now) || c.busy(now), a.inbox.lanes[sure].behind(now)); {
	case granted == unserved:
		c.shed(now, &c.strain.flood)
	case repeated && granted != sure && u.holding(now), !c.linkAdmits(now, granted, sighting.served):
		c.shed(now, &c.strain.uplink)
	case sighting.dropped || repeated && a.behind(now, granted):
		c.shed(now, c.slowPart(now))
	case !c.makeRoom(now, granted, group):
		c.shedForApplication(now, &a.inbox.lanes[granted])
	default:
		sighting.served, sighting.servedAt = true, u.spend(now, u.replySize)
		return granted
	}
	return unserved
}

// reply does the only costly work for a query, which has passed its cookie and its quotas by now.
func (c *Core) reply(to, local prefix.Host, query *wire.PollPacket, flags wire.Flags, data []byte) {
	if c.steps.overloaded {
		flags |= wire.Overloaded
	}
	reply, ok := c.config.Sealer.Seal(query, flags, data)
	if !ok {
		c.Counters.Dropped++
		return
	}
	c.Counters.Replies++
	c.send(local, to, &reply)
}
