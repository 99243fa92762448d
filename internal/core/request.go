package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// maxRequests bounds the open requests. Their makers' own limits stay below it.
const maxRequests = 8192

// latenessReplies is about how many replies lateness is averaged over.
const latenessReplies = 32

// waits is how long each try of a request is given. A reply to any try counts
// until the last wait ends, so a round trip of three seconds is still in time.
var waits = [...]time.Duration{time.Second, 750 * time.Millisecond, 750 * time.Millisecond, time.Second}

// slowLastWait lets the last try of a challenge be answered over a round trip of three seconds too.
const slowLastWait = 3 * time.Second

// purpose says who made a request, and so who hears how it ends.
type purpose uint8

const (
	// Challenges. The owner is a slot.
	forDraw purpose = iota
	forNewcomer
	forSpare
	forGuest
	// Pulls.
	forGossip
	forRoot
	forWitness
	forJuror
	forLead
	forCrawl
	// Pings. The owner of a scout is the news that led to it, and that of the last a poll.
	forAudit
	forSummons
	forScout
	forYoungScout
	forGreeting
	forCensus
)

func (p purpose) kind() wire.Kind {
	switch {
	case p <= forGuest:
		return wire.Challenge
	case p <= forCrawl:
		return wire.Pull
	}
	return wire.Ping
}

// job names the work that a request is part of. A reply can outlive that work,
// so the serial tells it from later work of the same owner.
type job struct {
	purpose purpose
	owner   uint16
	serial  uint32
}

type request struct {
	nonce wire.Nonce
	to    prefix.Host
	job
	flags wire.Flags
	tries uint8
	// redirected is set once the peer has asked for a retry with its cookie.
	redirected bool
	// answered holds the timers while a signature waits to be checked.
	answered  bool
	cookie    uint64
	sent, due Instant
}

// ask sends a request. Exactly one of its purpose's handlers will hear of the end.
func (c *Core) ask(to prefix.Host, j job, flags wire.Flags, cookie uint64) {
	r := request{to: to, job: j, flags: flags, cookie: cookie, sent: c.now, due: c.now + waits[0], tries: 1}
	if len(c.requests) >= maxRequests {
		c.counters.Shed++
		c.unanswered(&r)
		return
	}
	binary.LittleEndian.PutUint64(r.nonce[:], c.random.Uint64())
	binary.LittleEndian.PutUint64(r.nonce[8:], c.random.Uint64())
	c.requests = append(c.requests, r)
	c.transmit(&r)
}

func (c *Core) transmit(r *request) {
	kind := r.purpose.kind()
	if kind == wire.Challenge {
		c.counters.Challenges++
	}
	c.call(r.to, &wire.Packet{Kind: kind, Flags: r.flags, Cookie: r.cookie, Nonce: r.nonce, Host: r.to})
}

// findRequest returns the position of the open request with this nonce and peer, or -1.
func (c *Core) findRequest(nonce wire.Nonce, peer prefix.Host) int {
	for i := range c.requests {
		if r := &c.requests[i]; r.nonce == nonce && r.to == peer {
			return i
		}
	}
	return -1
}

// closeRequest removes and returns the request at a position.
func (c *Core) closeRequest(i int) request {
	r, last := c.requests[i], len(c.requests)-1
	c.requests[i], c.requests = c.requests[last], c.requests[:last]
	return r
}

// onReply matches a reply to its request. One that fits none changes nothing.
func (c *Core) onReply(from, local prefix.Host, p *wire.Packet) {
	i := c.findRequest(p.Nonce, from)
	if i < 0 {
		c.counters.Unrequested++
		return
	}
	r := &c.requests[i]
	c.lateness += (float64(min(r.tries-1, 1)) - c.lateness) / latenessReplies
	switch asked := r.purpose.kind(); {
	case asked == wire.Challenge && p.Kind == wire.Answer && !r.answered:
		c.queueAnswer(r, local, p)
	case asked == wire.Pull && p.Kind == wire.Peers && (!p.Tips.Packed() || listKindOf(r.flags) == longList):
		// Otherwise attackers alone would gossip in packed lists, and so say twice as much.
		done := c.closeRequest(i)
		c.onPeers(&done, local, p)
	case asked == wire.Ping && p.Kind == wire.Cookie:
		done := c.closeRequest(i)
		c.pinged(&done, c.sighting(local, p))
	case p.Kind == wire.Cookie && !r.redirected:
		r.redirected, r.cookie, r.due = true, p.Cookie, max(r.due, c.now+waits[0])
		c.transmit(r)
	default:
		c.counters.Unrequested++
	}
}

func (c *Core) pinged(r *request, seen sighting) {
	c.greet(r.to, seen)
	added := c.vouch(r.to)
	switch r.purpose {
	case forAudit:
		c.tipAnswered(r.job, c.informant(r.to, seen), added)
	case forSummons:
		c.pull(c.informant(r.to, seen), job{purpose: forWitness, serial: r.serial})
	case forScout, forYoungScout:
		c.addLead(trail{c.informant(r.to, seen), int(r.owner), r.purpose == forYoungScout})
	case forCensus:
		c.polled(r)
	default:
	}
}

// repeats reports whether a request is sent again on its present try. Four tries
// miss a live peer 0.1% of the time at 10% loss, and 2% at 20%. That matters where
// attackers, who lose nothing, would take its place; other requests make do with
// two. When most replies are late, an early retry would only add to the queue.
func (c *Core) repeats(r *request) bool {
	insists := r.purpose == forRoot || r.purpose.kind() == wire.Challenge && c.phase != cutOff
	return r.tries == 3 || insists && (r.tries > 3 || !c.slow())
}

// slow reports whether most replies come after the first wait.
func (c *Core) slow() bool { return c.lateness >= 0.5 }

// wait returns the time given to a request's next try. On a slow link only the first
// could be answered in the usual time, so one lost packet would cost an honest peer its slot.
func (c *Core) wait(r *request) time.Duration {
	if int(r.tries) == len(waits)-1 && r.purpose.kind() == wire.Challenge && c.slow() {
		return slowLastWait
	}
	return waits[r.tries]
}

// retryRequests repeats or ends the requests that are due. Each wait counts
// from the actual try, so a node that runs late becomes more patient.
func (c *Core) retryRequests() {
	for i := len(c.requests) - 1; i >= 0; i-- {
		switch r := &c.requests[i]; {
		case r.answered || c.now < r.due:
		case int(r.tries) < len(waits):
			r.due = c.now + c.wait(r)
			if r.tries++; c.repeats(r) {
				c.transmit(r)
			}
		default:
			done := c.closeRequest(i)
			c.unanswered(&done)
		}
	}
	// Catching up needs many times the room that serving does.
	if cap(c.requests) > 64 && len(c.requests) < cap(c.requests)/4 {
		c.requests = slices.Clone(c.requests)
	}
}

func (c *Core) unanswered(r *request) {
	switch r.purpose {
	case forDraw, forNewcomer, forSpare, forGuest:
		c.challengeFailed(r, true)
	case forRoot:
		c.rootSilent(r.to)
	case forJuror:
		c.jurorHeard(r.job, false)
	case forCrawl:
		c.deadEnd(list{source: forCrawl})
	case forAudit:
		c.tipSilent(r.job)
	case forSummons, forWitness:
		c.witnessed(r.job, false, false, 0)
	case forGossip, forLead, forScout, forYoungScout, forGreeting, forCensus:
	}
}
