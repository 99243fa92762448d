package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// A caller is relayed for relayTime, unless relayRoom others come sooner.
	relayRoom = 64
	relayTime = time.Minute
	// A subnet gets subnetTurns at being relayed in up to relayPeriod. That holds for a
	// memory of fullMemory prefixes; in a smaller one, honest nodes call each other more often.
	subnetTurns = 4
	relayPeriod = time.Hour
	relayBytes  = 32 << 10
	fullMemory  = 12_000
	// In a network of up to smallMemory prefixes everyone soon meets everyone.
	smallMemory = 1024
)

// relay passes on the addresses of callers.
//
// Slot holders alone would never tell anyone of a new node, so gossip also names
// recent callers that the node did not know. An attacker calls everybody all the
// time, and wants to be all that is relayed. So each subnet is relayed once in a long
// while, about as often as an honest node happens to call.
type relay struct {
	// roomy holds callers for which there was room: what others most need to hear.
	// crowded holds the rest, which keeps full prefixes even.
	roomy, crowded ring
	// turns runs on clock, which passes faster in a small network.
	turns limit.Recent
	clock time.Duration
	hash  keyed.Hash
}

// ring holds recent callers.
type ring struct {
	hosts [relayRoom]prefix.Host
	until [relayRoom]time.Duration
	next  uint
}

func newRelay(x *exchange.Exchange) relay {
	return relay{turns: limit.NewRecent(0, relayBytes, relayPeriod, keyed.New(x.Random)), hash: keyed.New(x.Random)}
}

func (r *relay) passSecond(remembered int) {
	r.clock += time.Second * fullMemory / time.Duration(min(max(remembered, 1), fullMemory))
}

// turnOf returns which of its prefix's turns a caller needs. The addresses of a subnet
// share its turns in a secret way, so that a few neighbours can't use up another's.
func (r *relay) turnOf(h prefix.Host, novelty pool.Novelty) uint64 {
	turn := h.Subnet()&0xff<<8 | r.hash.Sum(h.Hi, h.Lo, 0)%subnetTurns<<1
	if novelty >= pool.Crowded {
		turn++
	}
	return turn
}

// appendCallers appends from each ring the caller that came n before the latest, if it is still recent.
func (r *relay) appendCallers(hosts []prefix.Host, n int, now time.Duration) []prefix.Host {
	for _, ring := range [...]*ring{&r.roomy, &r.crowded} {
		if i := (ring.next - 1 - uint(n)) % relayRoom; uint(n) < min(ring.next, relayRoom) && now < ring.until[i] {
			hosts = append(hosts, ring.hosts[i])
		}
	}
	return hosts
}

// Announced handles a caller whose address is proven, and that asks to be remembered.
func (l *Learner) Announced(caller exchange.Contact) {
	r, host := &l.relay, caller.Host
	novelty := l.vouch(host)
	if novelty == pool.NewPrefix && l.stuck() {
		l.crawl.addLead(caller, 1)
	}
	if novelty == pool.Known || !r.turns.Add(r.clock, uint64(l.x.Rules.Of(host)), r.turnOf(host, novelty)) {
		return
	}
	ring := &r.roomy
	if novelty >= pool.Crowded {
		ring = &r.crowded
	}
	ring.hosts[ring.next%relayRoom], ring.until[ring.next%relayRoom] = host, l.x.Now()+relayTime
	ring.next++
}

// Wants reports whether a Push from a challenger would be worth its packet.
func (l *Learner) Wants(host prefix.Host, isNew bool) bool {
	key := l.x.Rules.Of(host)
	switch novelty := l.pool.Classify(key, host); {
	case novelty == pool.Known:
		return false
	case novelty == pool.NewPrefix && l.stuck():
		// A node that has lost its disk is still drawn by those who knew it. If its
		// honest seeds are out, they are its way back.
		return true
	case novelty == pool.Crowded && l.view.Wants(key, host):
		return true
	case !l.settled() && l.pool.Len() > smallMemory && (novelty != pool.NewPrefix || !l.need.Serving):
		// When a whole network starts everyone is new, and nobody would gain.
		return false
	default:
		return isNew && !l.relay.turns.Has(l.relay.clock, uint64(key), l.relay.turnOf(host, novelty))
	}
}
