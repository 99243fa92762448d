package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// listLife is how long a written list is used. A large network changes too slowly for every reply to need a new one.
	listLife = time.Second
	// A prefix gets one whole list of each kind in up to wholePeriod. CallerBytes remember which have.
	wholePeriod = 10 * time.Minute
	callerBytes = 8 << 10
	// A whole gossip list has mostRoom, which holds 169 packed hosts. The other lists of one
	// listLife share gossipBytes, and have at least leastRoom, whose 12 hosts are still a way in.
	gossipBytes = 14_000
	mostRoom    = wire.TipRoom - wire.MaxPacket/2
	leastRoom   = 72
	// foundRoom of the latest finds fill most of a crawl list.
	foundRoom = 256
)

// lister writes the lists that answer pulls. All kinds name the winners of draws, seated or not. A crawl list
// fills a packet, and begins with the node's latest finds, which are what few others
// know yet. A sector list is mostly the node's sector. A gossip list has the relayed callers instead.
//
// A flood of pulls wants to buy the node's bandwidth, or else to cut honest callers' lists
// short. An honest prefix seldom pulls from one node twice, and attackers have few. So a prefix
// gets one whole list in a long while, and the more others are asked for, the shorter they get.
type lister struct {
	// callers holds the prefixes that have had their whole list, by its kind.
	callers limit.Recent
	// found holds the hosts that were the first to be heard from in their prefix.
	found ring

	// written holds the lists that are used until expires.
	written map[form]wire.Tips
	expires time.Duration
	// asked counts the shared lists given since, which were cut for expected.
	asked, expected int
}

// form is what a caller gets.
type form struct {
	kind   listKind
	packed bool
}

type listKind uint64

const (
	crawlList listKind = iota
	sectorList
	wholeGossip
	sharedGossip
)

func newLister(x *exchange.Exchange) lister {
	return lister{
		callers: limit.NewRecent(x.Now(), callerBytes, wholePeriod, keyed.New(x.Random)),
		found:   newRing(foundRoom),
		written: map[form]wire.Tips{},
		expires: x.Now(),
	}
}

// List returns the reply to a pull with these flags, until the next call.
func (l *Learner) List(caller prefix.Host, flags wire.Flags) wire.Tips {
	s, now := &l.lister, l.x.Now()
	f := form{kind: l.kindFor(caller, flags), packed: flags&wire.Long != 0}
	// A sudden flood does not get the room of a quiet second for long.
	if now >= s.expires || s.asked > 2*s.expected {
		s.expected = max(s.asked, gossipBytes/mostRoom)
		s.asked, s.expires = 0, now+listLife
		for f, tips := range s.written {
			s.written[f] = tips[:0]
		}
	}
	if f.kind == sharedGossip {
		s.asked++
	}
	if len(s.written[f]) == 0 {
		s.written[f] = l.write(s.written[f], f)
	}
	return s.written[f]
}

// kindFor returns the kind of list that a caller gets.
func (l *Learner) kindFor(caller prefix.Host, flags wire.Flags) listKind {
	kind := wholeGossip
	if flags&wire.Crawl != 0 {
		kind = crawlList
	}
	// When a whole network starts, the hosts of a crowded prefix all crawl at once.
	if kind == crawlList && flags&wire.Sector != 0 && l.keeper.keepsSector() {
		kind = sectorList
	}
	if kind != wholeGossip && !l.settled() {
		return kind
	}
	isFirst := l.lister.callers.Add(l.x.Now(), uint64(l.x.Rules.Of(caller)), uint64(kind))
	if !isFirst {
		return sharedGossip
	}
	return kind
}

// write appends a list of hosts that the node has itself lately heard from.
func (l *Learner) write(b []byte, f form) wire.Tips {
	var scratch [wire.MaxPacked + keptRoom + 2*mostMarks]prefix.Host
	hosts, room := scratch[:0], wire.TipRoom
	switch f.kind {
	case crawlList:
		hosts = l.appendForCrawl(hosts)
	case sectorList:
		hosts = slices.DeleteFunc(l.appendForCrawl(hosts), l.inOwnSector)
		spare := min(leastSpare, len(hosts))
		hosts = l.insertKept(l.insertCrowds(hosts, spare), spare)
	case wholeGossip:
		room = mostRoom
		hosts = l.appendGossip(hosts, wire.MostHosts(room))
	case sharedGossip:
		room = min(max(gossipBytes/l.lister.expected, leastRoom), mostRoom)
		hosts = l.appendGossip(hosts, wire.MostHosts(room))
	}
	if f.kind != sectorList {
		// The end of a list may not fit.
		hosts = l.insertCrowds(hosts, len(hosts)/3)
	}
	tips, _ := wire.AppendList(b, hosts, room, f.packed)
	return tips
}

func (l *Learner) insertCrowds(hosts []prefix.Host, at int) []prefix.Host {
	return l.relay.crowds.insert(hosts, at, l.relay.clock, l.x.Now(), l.x.Random)
}

// appendForCrawl appends the latest finds, and then holders until a packet is full.
func (l *Learner) appendForCrawl(hosts []prefix.Host) []prefix.Host {
	hosts = l.lister.found.appendAll(hosts, l.x.Now())
	for winner := range l.view.Winners {
		if len(hosts) >= wire.MaxPacked {
			break
		}
		hosts = append(hosts, winner)
	}
	return hosts
}

// appendGossip appends relayed callers and holders in turn, until there are enough.
func (l *Learner) appendGossip(hosts []prefix.Host, enough int) []prefix.Host {
	n, now := 0, l.x.Now()
	for winner := range l.view.Winners {
		if len(hosts) >= enough {
			return hosts
		}
		hosts = l.relay.roomy.appendNth(hosts, n, now)
		hosts = l.relay.crowded.appendNth(hosts, n, now)
		hosts = append(hosts, winner)
		n++
	}
	// A view that is being drawn has few holders or none.
	return l.lister.found.appendAll(hosts, now)
}
