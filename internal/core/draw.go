package core

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/reach"
	"github.com/tessellate/peersample/internal/view"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	usualSlots = 160
	// A tenure is short so that few samples are of peers that have left, and is
	// stretched only to keep the usual slots when draws are few.
	usualTenure   = 8 * time.Second
	longestTenure = 16 * time.Second
	// lead is how long before a tenure ends its successor is sought.
	lead = 2500 * time.Millisecond
	// hedge is how long a prefix's best host has before the next is tried too.
	hedge = 1500 * time.Millisecond
	// idleDraws is the rate at which a node draws that is far from serving.
	idleDraws = 5
	never     = Instant(math.MaxInt64)
)

// drawer reseeds the slots and fills them.
//
// An attacker answers fastest, and wants that to buy it time in a slot. So a
// slot's winner is chosen before anyone is asked, is seated no earlier than the
// schedule says, and then stays a full tenure however late it came. A slow
// search only prolongs the previous holder, who is hostile no more often than
// anyone else.
type drawer struct {
	slots []slot
	// alarms holds when each slot next needs attention.
	alarms []Instant
	tenure time.Duration
	// tries bounds the prefixes tried, so that silence can't make a node work harder.
	tries int
	// spare holds ended searches, so that drawing makes no garbage.
	spare []*search
}

type stage uint8

const (
	// holding: the next reseeding is not yet due.
	holding stage = iota
	// choosing: the next-ranked prefix is to be tried.
	choosing
	// trying: the hosts of one prefix are being challenged.
	trying
	// waiting: the successor is verified.
	waiting
)

type slot struct {
	ranking view.Ranking
	stage   stage
	// serial changes whenever open challenges lose their meaning.
	serial uint32
	// ends is when the tenure is over, and term is the length of the next.
	ends Instant
	term time.Duration
	seen sighting
	// beggars counts those invited in this tenure, and inviting is set while a newcomer is.
	beggars  uint8
	inviting bool
	// trial is the serial of the jury that its next winner is to join, if any.
	trial uint32
	// search is nil while the slot is holding, as two thirds of them are.
	*search
}

// search is a slot's quest for its next holder.
type search struct {
	// The prefix being tried: its hosts in rank order, how many were asked and
	// how many have failed, and when and from how many prefixes it was drawn.
	hosts                [pool.Places]prefix.Host
	count, asked, failed uint8
	tried                Instant
	population           float64

	successor     Peer
	successorSeen sighting
}

func (c *Core) initDrawer() {
	draws := c.cfg.DrawsPerSecond
	tenure := min(max(usualSlots*time.Second/time.Duration(draws), usualTenure), longestTenure)
	n := int(math.Round(tenure.Seconds() * float64(draws)))
	c.slots, c.alarms, c.view = make([]slot, n), make([]Instant, n), view.New(n)
}

// paceDraws allows one more second's tries. A crawl needs the usual rate,
// whatever is configured, but few while it has leads or the memory is plainly too
// small. A node that is cut off makes up for no silence.
func (c *Core) paceDraws() {
	draws, most := c.cfg.DrawsPerSecond, 2*len(c.slots)
	rate := 2 * draws
	switch {
	case c.phase == cutOff:
		rate, most = draws, draws
	case c.phase != catchingUp:
	case (float64(c.pool.Len()) < c.reach.Required() || len(c.leads) > 0 && !c.overdue()) && !c.seeksAddress():
		rate, most = idleDraws, idleDraws
	case c.crawling() && c.reach.Verdict() == reach.Enough:
		rate, most = DefaultDraws, DefaultDraws
	default:
		draws = max(draws, DefaultDraws)
		rate, most = draws*3/2, draws*3/2
	}
	c.tenure = time.Duration(len(c.slots)) * time.Second / time.Duration(draws)
	if c.phase == catchingUp && (c.crawling() || c.reach.Verdict() != reach.Enough) {
		// Nobody is served from these slots, so none is kept from the next try.
		c.tenure = lead
	}
	c.tries = max(c.tries, min(c.tries+rate, most))
}

func (c *Core) takeTry() bool {
	if c.tries == 0 {
		return false
	}
	c.tries--
	return true
}

// reseedAll starts a search in every slot at once. The first tenures differ in
// length, so that later reseedings are spread evenly.
func (c *Core) reseedAll() {
	// The open tries are abandoned, which says nothing of the network.
	c.reach.Discard(c.now)
	if c.pool.Len() > 0 {
		c.tries = 2 * len(c.slots)
	}
	for i := range c.slots {
		s := &c.slots[i]
		s.serial++
		s.stage, s.ends, c.alarms[i] = holding, c.now, c.now
		s.term = c.tenure/2 + c.tenure*time.Duration(i)/time.Duration(len(c.slots))
	}
}

func (c *Core) advanceSlots() {
	for i, alarm := range c.alarms {
		if alarm > c.now {
			continue
		}
		switch s := &c.slots[i]; s.stage {
		case holding:
			s.ranking, s.stage, s.search = view.NewRanking(keyed.New(c.random)), choosing, c.newSearch()
			s.ends = max(s.ends, c.now+lead-Step)
			c.tryPrefix(i)
		case choosing:
			c.tryPrefix(i)
		case trying:
			c.tryHost(i)
		case waiting:
			c.seat(i)
		}
	}
}

func (c *Core) newSearch() *search {
	last := len(c.spare) - 1
	if last < 0 {
		return new(search)
	}
	s := c.spare[last]
	c.spare = slices.Delete(c.spare, last, last+1)
	return s
}

func (c *Core) tryPrefix(i int) {
	s := &c.slots[i]
	s.serial++
	if c.pool.Len() == 0 || !c.takeTry() {
		s.ends = max(s.ends, c.now+lead-Step)
		c.alarms[i] = c.now + time.Duration(c.random.Int64N(int64(4*Step)))
		return
	}
	_, hosts := s.ranking.Next(c.pool, s.hosts[:0])
	s.stage, s.count, s.asked, s.failed = trying, uint8(len(hosts)), 0, 0
	s.tried, s.population = c.now, c.pool.Population()
	c.reach.Try(c.now, s.population)
	c.pickJuror(s)
	c.tryHost(i)
}

func (c *Core) tryHost(i int) {
	s := &c.slots[i]
	host := s.hosts[s.asked]
	if s.asked++; s.asked < s.count {
		c.alarms[i] = c.now + hedge
	} else {
		c.alarms[i] = never
	}
	c.challenge(host, forDraw, i)
}

func (c *Core) challenge(host prefix.Host, why purpose, i int) {
	flags := c.newsFlag()
	if c.phase == serving && why != forSpare {
		flags |= wire.Seat
	}
	c.ask(host, job{why, uint16(i), c.slots[i].serial}, flags, 0)
}

// slotOf returns the slot that still waits for this job, or nil.
func (c *Core) slotOf(j job) *slot {
	if s := &c.slots[j.owner]; s.serial == j.serial {
		return s
	}
	return nil
}

// holdSearch keeps further hosts from being tried while an answer is checked.
func (c *Core) holdSearch(j job) {
	if c.slotOf(j) != nil && j.purpose == forDraw {
		c.alarms[j.owner] = never
	}
}

// challengeFailed handles a host that was silent, or that answered but is not
// to be returned.
func (c *Core) challengeFailed(r *request, silent bool) {
	// While the node is cut off, silence says little about the peer.
	if c.pool.Forget(c.cfg.Rules.Of(r.to), r.to, silent && c.reach.Verdict() != reach.Enough) && silent {
		c.noteLost(r.to)
	}
	switch s := c.slotOf(r.job); {
	case s == nil, r.purpose == forGuest, r.purpose == forSpare:
	case r.purpose == forNewcomer:
		s.inviting = false
	default:
		if s.failed++; s.failed == s.count {
			s.stage = choosing
		}
		if s.failed == s.asked {
			c.alarms[r.owner] = c.now
		}
	}
}

// verified handles a host that has answered a challenge.
func (c *Core) verified(j job, peer *Peer, seen sighting) {
	s, i := c.slotOf(j), int(j.owner)
	if s == nil {
		return
	}
	switch j.purpose {
	case forGuest, forSpare:
		c.view.SeatGuest(i, peer, j.purpose == forSpare)
	case forNewcomer:
		s.inviting, s.seen = false, seen
		c.pool.Prove(peer.Prefix, peer.Host)
		c.view.Seat(i, peer)
	default:
		s.serial++
		s.stage, s.successor, s.successorSeen = waiting, *peer, seen
		s.ends = max(s.ends, c.now)
		c.alarms[i] = s.ends
		c.pool.Prove(peer.Prefix, peer.Host)
		c.reach.Answered(s.tried, s.population)
		c.noteWarning(seen)
		if drawn := c.informant(peer.Host, seen); !c.hearJuror(s, drawn) {
			c.addDrawn(drawn)
		}
	}
}

func (c *Core) seat(i int) {
	s := &c.slots[i]
	if c.phase == serving {
		c.noteFormer(i)
	}
	s.successor.Until = max(s.ends, c.now) + s.term + lead
	c.view.Seat(i, &s.successor)
	c.counters.Seatings++
	if len(c.spare) < len(c.slots)/10 {
		c.spare = append(c.spare, s.search)
	}
	s.stage, s.seen, s.beggars, s.inviting, s.search = holding, s.successorSeen, 0, false, nil
	s.ends, s.term = max(s.ends, c.now-Step)+s.term, c.tenure
	c.alarms[i] = s.ends - lead
	c.shareSeat(i)
}
