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
// one (keeper.go). A newcomer reads one list of each (sweep.go), once the network is large enough (launch.go), or at once if it runs (hurry.go).
package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/presence"
	"github.com/tessellate/peersample/internal/protocol/view"
	"github.com/tessellate/peersample/internal/protocol/wire"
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
	// Size is that of the network, if peers have stated it.
	Size float64
	// Answering is the share of the remembered prefixes that answer.
	Answering float64
	Serving   bool
	// Choked says that the node has lately filled its own router or link.
	Choked bool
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
	crawl          crawl
	sectors        []sector
	launch         launch
	hurry          hurry
	keeper         keeper
	relay          relay
	lister         lister
	silent         silent
	renewal        renewal
	coverage       coverage
	silences       map[uint32]silence
	// crowdLeft is when the latest renewal for a crowd began.
	crowdLeft time.Duration
	// No knock for a seed is returned until calledBack.
	calledBack time.Duration
}

// New returns a learner that has no seeds yet.
func New(x *exchange.Exchange, memory *memory.Memory, v *view.View, self *presence.Presence, cfg Config) *Learner {
	now := x.Now()
	l := &Learner{
		x: x, memory: memory, view: v, self: self, appeared: cfg.Appeared, listed: cfg.Listed,
		// The first second's work is due at once.
		served: now, ticked: now - time.Second,
		disk: newDisk(x, cfg.Saved), crawl: newCrawl(now), sectors: newSectors(now, 1), launch: launch{began: now}, hurry: hurry{named: now - hurryTime},
		relay: newRelay(x), lister: newLister(x), renewal: renewal{ends: now - renewalGap}, silences: map[uint32]silence{},
		crowdLeft: now - renewalGap,
	}
	l.silent.hash = l.relay.hash
	return l
}

// Advance asks whoever is due.
func (l *Learner) Advance(need Need) {
	now := l.x.Now()
	if need.Serving && !l.need.Serving {
		l.served, l.hasServed = now, true
	}
	l.need = need
	l.divide()
	l.followSector()
	l.followLaunch()
	l.askSeeds()
	l.readDisk()
	l.seekKeepers()
	l.advanceCrawl()
	l.advanceRenewal()
	if now-l.ticked < time.Second {
		return
	}
	// A late step delays the next second's work by what it is late beyond half a second.
	l.ticked = max(l.ticked+time.Second, now-time.Second/2)
	l.relay.passSecond(l.memory.Len())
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
	case l.launch.waits:
		pulled = l.x.Random.IntN(holderOdds) > 0 && l.pullMate()
	case l.inShortCut():
		// A lead may be from the other side.
		pulled = l.x.Random.IntN(2) == 0 && l.pullLead()
	case l.wantsLongLists() && l.sweeping():
		// The sectors in turn bring the last prefixes sooner than random ones.
		pulled = l.askKeeper(0)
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
	if novelty == memory.NewPrefix {
		l.noteNewPrefix(host)
	}
	return novelty
}

func (l *Learner) noteNewPrefix(host prefix.Host) {
	l.noteLatest(host)
	if l.settled() {
		l.appeared(host)
	}
}

func (l *Learner) novelty(host prefix.Host) memory.Novelty {
	return l.memory.Classify(l.x.Rules.Of(host), host)
}

// ping remembers a host if it answers, and tells done. Nil stands for silence.
// A host in a prefix that was unknown is a find, to be passed on and pulled from.
func (l *Learner) ping(host prefix.Host, tries exchange.Tries, done func(*exchange.Contact)) {
	isFind := l.isFind(l.novelty(host))
	l.x.Ask(exchange.Request{Kind: wire.Ping, To: host, Tries: tries, Done: func(r *exchange.Reply) {
		if r == nil {
			done(nil)
			return
		}
		contact := r.Contact
		l.silent.heard(host)
		l.self.Greet(contact, false)
		if r.Flags&wire.NotServing == 0 && !l.self.Is(host) {
			l.vouch(host)
			if isFind {
				l.passOn(contact)
			}
		}
		done(&contact)
	}})
}

// passOn offers a find to the node's own crawl, and to those of others. What a settled node
// had not known is new to the network, so gossip may name it too. The newcomer's own calls
// would bring it to only three quarters of 50,000 nodes.
func (l *Learner) passOn(find exchange.Contact) {
	l.crawl.addLead(find, findWorth)
	l.lister.found.add(find.Host, l.x.Now())
	if l.settled() && l.x.Random.IntN(findsPerRelay) == 0 {
		l.relay.roomy.add(find.Host, l.x.Now())
	}
}
