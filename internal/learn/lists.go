package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A list takes a whole packet, or half of one, which holds as much gossip when
	// packed, or no more than an answer does, which is still a way in.
	wholeRoom = wire.TipRoom
	halfRoom  = wire.TipRoom - wire.MaxPacket/2
	briefRoom = 144
	// When a whole network starts, a crowd's prefix soon has no turn left anywhere, and must learn all
	// from brief lists. So those of a node that has not settled have youngRoom.
	youngRoom = 480
	// Each prefix gets a turn at a list of the size that it asks for in up to listPeriod.
	listPeriod = 10 * time.Minute
	listBytes  = 8 << 10
	// A caller is far behind if the node has a quarter more of its slice, and leastLead on top.
	leastLead = 16
	// foundRoom of the latest finds fill most of a packed list.
	foundRoom = 256
)

// lister writes the lists that answer pulls.
//
// A flood of pulls wants to buy the node's bandwidth. An honest prefix seldom pulls
// from one node twice, and attackers have few. So beyond a prefix's turn, lists come
// from two small common allowances, and after those they are brief.
type lister struct {
	turns         limit.Recent
	whole, halves limit.Bucket
	// cached holds the latest list of each shape that is not a slice.
	cached map[shape]*cachedList
	slice  wire.Tips
	// found holds the hosts that were the first to be heard from in their prefix.
	found ring
}

type shape struct {
	room            int
	packed, callers bool
}

type cachedList struct {
	tips  wire.Tips
	until time.Duration
}

func newLister(x *exchange.Exchange) lister {
	now := x.Now()
	return lister{
		turns: limit.NewRecent(now, listBytes, listPeriod, keyed.New(x.Random)),
		whole: limit.NewBucket(now, 1, 64), halves: limit.NewBucket(now, 16, 256), cached: map[shape]*cachedList{}, found: newRing(foundRoom),
	}
}

// List returns the reply to a pull, until the next call.
func (l *Learner) List(caller prefix.Host, pull *wire.Packet) (wire.Tips, wire.Flags) {
	s := shape{wholeRoom, pull.Flags&wire.Long != 0, pull.Flags&wire.Crawl == 0}
	// A slice is for a caller that is far behind, or does not say. Others gain more from the latest finds.
	_, listed := l.pool.Count(pull.Slice)
	sliced := pull.Slice.Count > 0 && pull.Slice.Known == 0 || listed > int(pull.Slice.Known)*5/4+leastLead
	turn := crawlTurn
	if sliced {
		turn = sliceTurn
	} else if s.packed && s.callers {
		s.room, turn = halfRoom, gossipTurn
	}
	if s.room = l.lister.allow(l.x.Now(), l.x.Rules.Of(caller), turn, s.room); !l.settled() {
		s.room = max(s.room, youngRoom)
	}
	// A slice is written for each caller, so none is left to those who ask too often.
	if !sliced || s.room < wholeRoom {
		return l.firstHand(s), 0
	}
	hosts, more := l.pool.AppendSlice(make([]prefix.Host, 0, wire.MaxPacked), pull.Slice, wire.MaxPacked)
	var sent int
	if l.lister.slice, sent = wire.AppendList(l.lister.slice[:0], hosts, s.room, s.packed); more || sent < len(hosts) {
		return l.lister.slice, wire.Sliced | wire.More
	}
	return l.lister.slice, wire.Sliced
}

// The kinds of list that a prefix has a turn at. A crowd's crawls must not use up its newcomers' slices.
const (
	gossipTurn uint64 = iota
	crawlTurn
	sliceTurn
)

// allow returns how much of the room that a caller asks for it gets.
func (s *lister) allow(now time.Duration, caller prefix.Key, turn uint64, room int) int {
	switch {
	case s.turns.Add(now, uint64(caller), turn), room == wholeRoom && s.whole.Take(now):
		return room
	case s.halves.Take(now):
		return halfRoom
	}
	return briefRoom
}

// firstHand returns a list of hosts that the node has itself heard from in the last
// minute: slot holders, with relayed callers for gossip and the latest finds for a crawl.
func (l *Learner) firstHand(s shape) wire.Tips {
	list, now := l.lister.cached[s], l.x.Now()
	if list == nil {
		list = new(cachedList)
		l.lister.cached[s] = list
	} else if now < list.until {
		return list.tips
	}
	hosts, n := make([]prefix.Host, 0, wire.MaxPacked+2), 0
	// No address takes under three bytes.
	most := min(s.room/3, wire.MaxPacked)
	for i := 0; i < min(most, foundRoom) && !s.callers; i++ {
		hosts = l.lister.found.appendNth(hosts, i, now)
	}
	for holder := range l.view.Holders() {
		if s.callers {
			hosts = l.relay.crowded.appendNth(l.relay.roomy.appendNth(hosts, n, now), n, now)
		}
		if hosts, n = append(hosts, holder.Host), n+1; len(hosts) >= most {
			break
		}
	}
	list.tips, _ = wire.AppendList(list.tips[:0], hosts, s.room, s.packed)
	// A large network changes too slowly for every reply to need a new list.
	if list.until = now + time.Second/4; l.pool.Len() > smallMemory {
		list.until = now + time.Second
	}
	return list.tips
}
