package core

import (
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/view"
)

const (
	// A census polls pollsPerTick prefixes each second, censusPolls in all.
	censusPolls  = 600
	pollsPerTick = 50
	// censusRest keeps a node whose peers are overloaded from adding much to it.
	censusRest = time.Minute
)

// census settles a doubt about the reach in seconds. Draws alone would take
// half a minute to tell an even split from bad luck.
type census struct {
	// polls holds, for each prefix polled, the number that it was drawn from,
	// until one of its hosts answers.
	polls        []float64
	censusSerial uint32
	censusRested Instant
}

func (c *Core) takeCensus() {
	if !c.reach.Doubtful() || c.phase != serving || c.pool.Len() == 0 {
		return
	}
	if c.censusSerial == 0 || c.now >= c.censusRested {
		c.polls, c.censusRested = nil, c.now+censusRest
		c.censusSerial++
	}
	ranking := view.NewRanking(keyed.New(c.random))
	var places [pool.Places]prefix.Host
	for range min(pollsPerTick, c.pool.Len(), censusPolls-len(c.polls)) {
		poll := job{forCensus, uint16(len(c.polls)), c.censusSerial}
		c.polls = append(c.polls, c.pool.Population())
		c.reach.Poll(c.now, c.pool.Population())
		_, hosts := ranking.Next(c.pool, places[:0])
		for _, host := range hosts {
			c.ask(host, poll, 0, 0)
		}
	}
}

// polled handles an answer to a poll.
func (c *Core) polled(r *request) {
	if r.serial == c.censusSerial {
		c.reach.Answered(r.sent, c.polls[r.owner])
		c.polls[r.owner] = 0
	}
}
