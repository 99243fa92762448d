package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A caller is relayed until relayRoom others have come.
	relayRoom = 64
	// A subnet gets two mentions in up to relayPeriod. That holds for a
	// memory of fullMemory prefixes; in a smaller one, honest nodes call each other more often.
	relayPeriod = time.Hour
	relayBytes  = 32 << 10
	fullMemory  = 12_000
	// A lone host can use only one of them. So in a full prefix, one in sharedOdds counts of those that follow the subnet's other.
	sharedOdds = 4
	// A caller is drowned out if drownedMentions of its prefix are all found used. If its subnet
	// has been heard it takes drownedShared, or an honest crowd would be asked until it had used them all.
	drownedMentions, drownedShared = 3, 12
)

// relay passes on the addresses of callers.
//
// Slot holders alone would never tell anyone of a new node, so gossip also names
// recent callers that the node did not know. An attacker calls everybody all the
// time, and wants to be all that is relayed. So each subnet is relayed, and entered
// in a contest, only once in a long while, about as often as an honest node happens to call.
type relay struct {
	// roomy holds callers for which there was room: what others most need to hear.
	// crowded holds the rest, which keeps full prefixes even.
	roomy, crowded ring
	crowds         crowds
	pushers        pushers
	// mentioned holds the mentions that are used up. It runs on clock, which passes faster in a small network.
	mentioned    limit.Recent
	clock, shown time.Duration
	hash         keyed.Hash
}

func newRelay(x *exchange.Exchange) relay {
	r := relay{
		roomy:     newRing(relayRoom),
		crowded:   newRing(relayRoom),
		crowds:    crowds{cellOf: map[prefix.Key]int{}, hash: keyed.New(x.Random)},
		mentioned: limit.NewRecent(0, relayBytes, relayPeriod, keyed.New(x.Random)),
		hash:      keyed.New(x.Random),
	}
	r.pushers = newPushers(x.Now(), r.hash)
	return r
}

func (r *relay) passSecond(remembered int) {
	r.clock += time.Second * fullMemory / time.Duration(min(max(remembered, 1), fullMemory))
	r.crowds.expire(r.clock)
	// A lone node's clock wraps around within days, which does no harm if the set has seen it lately.
	if r.clock-r.shown > 365*24*time.Hour {
		r.shown = r.clock
		r.mentioned.Has(r.clock, 0, 0)
	}
}

// mentionOf returns which of its prefix's mentions a caller needs. The addresses of a subnet
// share its mentions in a secret way, so that a few neighbours can't use up another's.
func (r *relay) mentionOf(h prefix.Host, novelty memory.Novelty) uint64 {
	return mention(h.Subnet(), r.hash.Sum(h.Hi, h.Lo, 0), novelty)
}

// mention has a byte each for the subnet within its prefix, the address's share of it, and the ring.
func mention(subnet, address uint64, novelty memory.Novelty) uint64 {
	crowded := min(novelty, memory.Crowded) / memory.Crowded
	return subnet&0xff<<16 | address%2*otherMention | uint64(crowded)
}

// otherMention is the bit that turns one of a subnet's mentions into the other.
const otherMention = 1 << 8

// mentions says which of its subnet's a caller has found used.
type mentions struct{ own, other bool }

// drownedOut reports whether a few random mentions of a crowded prefix are all used up.
//
// Fakes call every node, and an honest neighbour of theirs is relayed by the one that it pulls
// from each second. Among 50,000 nodes that takes half an hour to reach those with a place for
// it. So the more of a prefix has been heard, the likelier the rest is asked to speak up.
func (l *Learner) drownedOut(key prefix.Key, own uint64) bool {
	r, tries := &l.relay, drownedMentions
	if r.mentioned.Has(r.clock, uint64(key), own^otherMention) {
		tries = drownedShared
	}
	for range tries {
		other := mention(l.x.Random.Uint64(), l.x.Random.Uint64(), memory.Crowded)
		if !r.mentioned.Has(r.clock, uint64(key), other) {
			return false
		}
	}
	return true
}

// Announced handles a caller whose address is proven, and that asks to be remembered. The flags are those of its call.
func (l *Learner) Announced(caller exchange.Contact, flags wire.Flags) {
	r, host, key := &l.relay, caller.Host, l.x.Rules.Of(caller.Host)
	if l.staysOut(key, host, flags) {
		return
	}
	novelty := l.vouch(host)
	if l.isFind(novelty) && !l.need.Serving {
		l.lister.found.add(host, l.x.Now())
		if l.stuck() {
			l.crawl.addLead(caller)
		}
	}
	if novelty == memory.Known {
		return
	}
	own := r.mentionOf(host, novelty)
	loud, ring := !r.mentioned.Add(r.clock, uint64(key), own), &r.roomy
	if novelty >= memory.Crowded {
		used := mentions{own: loud, other: r.mentioned.Has(r.clock, uint64(key), own^otherMention)}
		r.crowds.hear(r.clock, key, ringEntry{host, l.x.Now()}, used, l.x.Random)
		loud, ring = loud || used.other && l.x.Random.IntN(sharedOdds) > 0, &r.crowded
		l.view.OfferCaller(key, host, loud)
	}
	if !loud {
		ring.add(host, l.x.Now())
	}
}

// Wants reports whether a Push from a challenger would be worth its packet. The flags are those of its challenge.
func (l *Learner) Wants(host prefix.Host, flags wire.Flags) bool {
	key := l.x.Rules.Of(host)
	novelty := l.memory.Classify(key, host)
	if novelty == memory.Known || l.staysOut(key, host, flags) {
		return false
	}
	own := l.relay.mentionOf(host, novelty)
	loud := l.relay.mentioned.Has(l.relay.clock, uint64(key), own)
	crowded := novelty == memory.Crowded

	// A node that has lost its disk is still drawn by those who knew it. If its honest seeds are out, they are its way back.
	isWayBack := novelty == memory.NewPrefix && l.stuck()
	leadsContest := crowded && l.view.Wants(key, host, loud)
	isDrownedOut := crowded && !loud && l.drownedOut(key, own)
	// When a whole network starts everyone is new, and nobody would gain by saying so.
	isNewcomer := flags&wire.Announce != 0 && !loud && (l.settled() || novelty == memory.NewPrefix && l.need.Serving)
	return isWayBack || leadsContest || isDrownedOut || isNewcomer
}
