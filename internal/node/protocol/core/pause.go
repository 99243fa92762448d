package core

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/cache"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Rest is the longest step of a node that serves. Waking costs more than the work
// that waits, since every cache has gone cold, and no holder is needed for seconds.
// A peer's request waits this long too. With a round trip it still fits in the second
// after which the peer would repeat it.
const Rest = 3 * Step

// startStep is the step of a node's first seconds, in which each of five round trips in a row ends with a wait for one. It takes an idle host.
const startStep = Step / 3

// Pause returns how long the driver may wait for the next call of Advance. Joining is a chain of
// round trips, so a node rests only once it has served. It then rests through a cut and its heal
// too: that makes a heal a second longer but a tenth cheaper, and all the nodes of a host heal at once.
func (c *Core) Pause() time.Duration {
	if c.freeze.Checking() {
		return checkStep
	}
	if c.learn.Starting() && c.x.Spare() == 1 {
		return startStep
	}
	rests := c.gate.Open() || c.gate.CutOff() && !c.learn.Joining()
	// A rest's worth of hasty draws is more than a thin link's queue holds.
	cramped := c.x.Now() < c.crampedUntil
	if rests && !cramped && !c.view.Sprinting() && c.view.Pause(Rest) >= Rest {
		return Rest
	}
	return min(Step, c.view.Pause(Rest))
}

// SetLate says how long after it was due the coming step has begun. A node on a full host repeats less, and starts more slowly.
func (c *Core) SetLate(late time.Duration) { c.x.SetLate(late) }

// Awake says that the coming step is under way, and has packets to read. A long step is then not taken for a pause.
func (c *Core) Awake(now Instant) { c.gate.Awake(now) }

// Shed drops a packet unread and reports true, unless it may be a reply. It is for a step that has no time left for others' requests.
func (c *Core) Shed(packet []byte) bool {
	if wire.KindOf(packet).IsReply() {
		return false
	}
	counters := &c.x.Counters
	counters.Received++
	counters.ReceivedBytes += uint64(len(packet))
	counters.Shed++
	return true
}

// SendTime is how long a step's packets may take to leave. Any longer, and the next step would repeat them all.
const SendTime = time.Second

// replyTime is for a round trip to a peer that rests.
const replyTime = 2 * Rest

// SentLate says that the packets of the last Advance have only just left, as on a host that is too slow. The node's
// timers then wait for the replies. They would take those for lost, and the work of asking would have been in vain.
func (c *Core) SentLate(now Instant) {
	if c.gate.Awake(now); c.asked >= c.repliesDue {
		c.repliesDue = now + replyTime
	}
}

// A step that repeats manyRepeats challenges has lost most of a step's draws. Acting on that
// at once lets the repeats through, so it need not be remembered for longer than lossyTime.
const (
	manyRepeats = 12
	lossyTime   = 5 * time.Second
)

func (c *Core) noteRepeats(repeats uint64) {
	// Dead hosts cause as many at a churn of 3% a minute. But what a policer drops piles up, until it outnumbers the step's winners.
	if repeats < manyRepeats || c.serving && 2*int(repeats) < 3*c.past.won {
		return
	}
	c.lossyUntil = c.x.Now() + lossyTime
	if c.gate.Hopeful() && !c.gate.Open() {
		c.crampedUntil = c.lossyUntil
	}
}

// Lossy reports whether many challenges have just had to be repeated. The driver then spaces its packets.
func (c *Core) Lossy() bool { return c.x.Now() < c.lossyUntil }

// Warm changes nothing, but makes the step after a rest cheaper. Call it before that step's packets.
func (c *Core) Warm() {
	c.memory.Warm()
	c.learn.Warm()
	c.self.Warm()
	c.view.Warm()
	c.x.Warm()
	cache.WarmOne(c.gate)
	cache.WarmOne(c.self)
}
