package learn

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/view"
)

// A node in a full prefix is seldom called, so the entrants of its contests come from lists. Relayed
// callers are rationed by subnet, and can't serve the contests by host. So a list also names, for each
// great crowd, one of its latest callers, whatever its subnet. It marks that host by naming it twice in a row.

const (
	// A crowd is great while it uses up over greatMentions in a relayPeriod. That takes hundreds of hosts in
	// dozens of subnets, and no amount of calling can stand in for those.
	greatMentions = 64
	mentionWorth  = relayPeriod / greatMentions
	// A crowd is named once it is leastLead ahead of that rate, and keeps its cell through a lull of mostLead.
	leastLead, mostLead = 5 * mentionWorth, 9 * mentionWorth
	// A list has a crowd for each hostsPerCrowd of its hosts, up to mostMarks.
	hostsPerCrowd, mostMarks = 12, 8
)

// crowds finds the great crowds among the callers. Each has a cell of its own, so none can shut out another.
type crowds struct {
	cells  []crowd
	cellOf map[prefix.Key]int
	hash   keyed.Hash
}

type crowd struct {
	prefix prefix.Key
	// until is when, by the relay's clock, the cell is given up.
	until  time.Duration
	caller ringEntry
}

// lead returns how far the crowd is ahead of a great one's rate. The relay's clock wraps around, so only differences count.
func (c *crowd) lead(clock time.Duration) time.Duration { return max(c.until-clock, 0) }

// hear notes a caller that has no place in the memory, at a time of the relay's clock.
func (c *crowds) hear(clock time.Duration, key prefix.Key, caller ringEntry, m mentions, random *rand.Rand) {
	i, found := c.cellOf[key]
	if !found {
		if m.own {
			return
		}
		i = c.freeCell(key)
		c.cells[i], c.cellOf[key] = crowd{prefix: key, until: clock}, i
	}
	cell := &c.cells[i]
	// The fuller a subnet, the less its hosts get by subnet, and the oftener they find its mentions used.
	// Favouring those makes up part of the difference.
	odds := 1
	if !m.own {
		cell.until = clock + min(cell.lead(clock)+mentionWorth, mostLead)
		odds *= 4
	}
	if !m.other {
		odds *= 4
	}
	if random.IntN(odds) == 0 {
		cell.caller = caller
	}
}

// freeCell returns a new cell for a prefix. Once there are too many, prefixes share them in a secret way.
func (c *crowds) freeCell(key prefix.Key) int {
	if len(c.cells) < view.MostCrowds {
		c.cells = append(c.cells, crowd{})
		return len(c.cells) - 1
	}
	i := keyed.Below(c.hash.Sum(uint64(key), 0, 0), len(c.cells))
	delete(c.cellOf, c.cells[i].prefix)
	return i
}

// insert puts the callers of some great crowds in a list, at a position.
func (c *crowds) insert(hosts []prefix.Host, at int, clock, now time.Duration, random *rand.Rand) []prefix.Host {
	room, start := min(len(hosts)/hostsPerCrowd, mostMarks), keyed.Below(random.Uint64(), len(c.cells))
	for n := 0; n < len(c.cells) && room > 0; n++ {
		cell := &c.cells[(start+n)%len(c.cells)]
		if caller := cell.caller; cell.lead(clock) > leastLead && !caller.host.IsZero() && now-caller.heard < ringTime {
			hosts, room = slices.Insert(hosts, at, caller.host, caller.host), room-1
		}
	}
	return hosts
}

// expire frees the cells of the prefixes that have not kept up the rate.
func (c *crowds) expire(clock time.Duration) {
	for i := len(c.cells) - 1; i >= 0; i-- {
		if c.cells[i].lead(clock) == 0 {
			gone, last := c.cells[i].prefix, len(c.cells)-1
			c.cells[i], c.cellOf[c.cells[last].prefix] = c.cells[last], i
			c.cells = c.cells[:last]
			delete(c.cellOf, gone)
		}
	}
}
