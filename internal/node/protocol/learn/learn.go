// Package learn fills the memory and keeps it fresh, by one rule:
//
//	A node names only hosts that it has lately heard from. It takes a list if a
//	random few of its hosts answer, and goes on pulling while lists are news.
//
// So hearsay travels one hop: lists are never written from the memory. The disk is audited as a list
// is. Seeds, lost hosts and callers are only ways in, and each enters the memory by its own answer.
// A lie can cost a node time, and never a sample: the gate counts only what answers.
//
// So that lists need not overlap, the prefixes are divided into sectors. Each node keeps hearing from
// one (keeper.go). A newcomer reads them all (sweep.go, lane.go), as fast as it may (crawl.go). In a launch it
// waits (launch.go) for the keepers to say that their sectors have stopped growing (growth.go).
package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A node that has served for settleTime knows nearly every prefix.
	settleTime = time.Minute
	// It relays one in findsPerRelay of its finds. That brings a new prefix to 99% of 50,000 nodes
	// in 100 s. Relaying all would take 40 s, and the audits would ping its host 1,200 times a second.
	findsPerRelay = 4
)

// Need is what the learner is told at each step.
type Need struct {
	// Prefixes is the number that the node requires, and Met says that so many answer.
	Prefixes float64
	Met      bool
	// Answering is the share of the remembered prefixes that answer.
	Answering float64
	Serving   bool
	// Hopeful says that the latest draws look like a proof.
	Hopeful bool
	// Close says that the node refuses, and may lack only tries for a start under its floor.
	Close bool
	// Sized says that peers state the size of the network.
	Sized bool
	// Choked says that the node has lately filled its own router or link.
	Choked bool
	// Emptied says that many full prefixes are silent, as when a crowd has left them.
	Emptied bool
}

// Config is what a learner starts from.
type Config struct {
	// Saved holds the hosts of an earlier run.
	Saved []prefix.Host
	// Appeared hears of each prefix that enters the memory of a node that has settled.
	Appeared func(prefix.Host)
	// Listed hears of the address families in each list, whether or not the node can send to them.
	Listed func(prefix.Family)
}

// Learner is the only writer of new prefixes to the memory.
type Learner struct {
	x        *exchange.Exchange
	memory   *memory.Memory
	view     *view.View
	self     *presence.Presence
	appeared func(prefix.Host)
	listed   func(prefix.Family)

	need Need
	// served is when the node last began to serve, and ticked when it last did a second's work.
	served, ticked time.Duration
	hasServed      bool
	seeds          []*seed
	disk           disk
	lost           []prefix.Host
	dropped        dropped
	crawl          crawl
	sectors        []sector
	launch         launch
	keeper         keeper
	relay          relay
	lister         lister
	silent         silent
	renewal        renewal
	senders        senders
	// began is when the present start did.
	began time.Duration
	// reading says that sectors have yet to be read, and awaited what that means for a first view.
	reading bool
	awaited view.Awaited
	// No knock for a seed is returned until calledBack.
	calledBack time.Duration
	// warmed is when the memory was last read into the cache.
	warmed time.Duration
}

// New returns a learner that has no seeds yet.
func New(x *exchange.Exchange, memory *memory.Memory, v *view.View, self *presence.Presence, cfg Config) *Learner {
	now := x.Now()
	l := &Learner{
		x: x, memory: memory, view: v, self: self, appeared: cfg.Appeared, listed: cfg.Listed,
		// The first second's work is due at once.
		served: now, ticked: now - time.Second,
		disk: newDisk(x, cfg.Saved), crawl: crawl{credited: now, grew: now}, sectors: make([]sector, 1), began: now,
		relay: newRelay(x), lister: newLister(x), renewal: newRenewal(now),
	}
	l.silent.hash = l.relay.hash
	l.readAgain(&l.sectors[0])
	l.awaited.Read = now
	return l
}

// Advance asks whoever is due.
func (l *Learner) Advance(need Need) {
	now := l.x.Now()
	if need.Serving && !l.need.Serving {
		l.served, l.hasServed = now, true
	}
	if l.need = need; need.Serving {
		l.crawl.served, l.crawl.moved = now, 0
	}
	l.divide()
	l.followSector()
	l.followLaunch()
	l.askSeeds()
	l.readDisk()
	l.advanceCrawl()
	l.followReading()
	l.advanceRenewal()
	l.followHalt()
	l.recallDropped()
	if now-l.ticked < time.Second {
		return
	}
	// A late step delays the next second's work by what it is late beyond half a second.
	l.ticked = max(l.ticked+time.Second, now-time.Second/2)
	l.relay.passSecond(l.memory.Len())
	l.passSecond()
	l.gossip()
	l.recallLost()
	l.renewSector()
	l.canvass()
}

// gossip makes the one pull of each second. That usually goes to a holder. Holders
// are drawn uniformly, so attackers write only their share of it.
func (l *Learner) gossip() {
	var pulled bool
	switch {
	case l.need.Choked && (l.inShortCut() || l.need.Serving && !l.settled()):
		// The audits would take the room that a start needs.
		return
	case l.launch.on && l.x.Random.IntN(2) == 0:
		// Pushes bring most of its sector, and other lists come too soon.
		return
	case l.launch.waits || l.launch.on:
		pulled = l.x.Random.IntN(holderOdds) > 0 && l.pullMate()
	case l.stuck():
		pulled = l.x.Random.IntN(2) == 0 && l.pullLead()
	}
	if pulled {
		return
	}
	if holder, ok := l.view.RandomHolder(); ok {
		l.pull(holder, exchange.Twice, func(SeedState) {})
	}
}

// settled reports whether the node has served long enough to know nearly every prefix.
func (l *Learner) settled() bool { return l.need.Serving && l.x.Now()-l.served >= settleTime }

// vouch remembers a host that is known to receive packets, and returns what that was worth.
func (l *Learner) vouch(host prefix.Host) memory.Novelty {
	key := l.x.Rules.Of(host)
	l.keep(key, host)
	l.silent.heard(host)
	novelty := l.memory.Vouch(key, host)
	l.noteGain(host, novelty)
	return novelty
}

func (l *Learner) novelty(host prefix.Host) memory.Novelty {
	return l.memory.Classify(l.x.Rules.Of(host), host)
}

// ping remembers a host if it answers, and tells done. Nil stands for silence.
// A host in a prefix that was unknown is a find, to be passed on and pulled from.
func (l *Learner) ping(host prefix.Host, tries exchange.Tries, done func(*exchange.Contact)) {
	l.pingFor(host, tries, func(peer *exchange.Contact, _ wire.Flags) { done(peer) })
}

// pingFor also tells what the host says of itself.
func (l *Learner) pingFor(host prefix.Host, tries exchange.Tries, done func(*exchange.Contact, wire.Flags)) {
	isFind := l.isFind(l.novelty(host))
	l.x.Ask(exchange.Request{Kind: wire.Ping, To: host, Tries: tries, Done: func(r *exchange.Reply) {
		if r == nil {
			done(nil, 0)
			return
		}
		contact := r.Contact
		l.silent.heard(host)
		l.self.Greet(contact, r.Flags&wire.Wanted != 0)
		if r.Flags&wire.NotServing == 0 && !l.self.Is(host) {
			l.vouch(host)
			if isFind {
				l.passOn(contact)
			}
		}
		done(&contact, r.Flags)
	}})
}

// passOn offers a find to the node's own crawl, and to those of others. What a settled node
// had not known is new to the network, so gossip may name it too. The newcomer's own calls
// would bring it to only three quarters of 50,000 nodes.
func (l *Learner) passOn(find exchange.Contact) {
	l.crawl.addLead(find)
	l.lister.found.add(find.Host, l.x.Now())
	if l.settled() && l.x.Random.IntN(findsPerRelay) == 0 {
		l.relay.roomy.add(find.Host, l.x.Now())
	}
}
