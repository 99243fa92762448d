package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// Draws forget the dead one by one, which takes minutes after the loss of most of a network. Lists
// name only the living. So a node whose dead are all that keeps it from serving starts afresh.
const (
	// Under leastAnswering of its draws answered, a memory can't fill the view.
	// If the line is under leastForLine of it, a start under the floor takes over twice the tries, which is longer than learning anew.
	leastAnswering, leastForLine = 0.25, 0.55
	// relearnAfter is how long that must have lasted.
	relearnAfter = 5 * time.Second
	// A fresh start may learn a crowd that has yet to leave, but liars can feign that. So the waits in one halt double from firstGap to relearnGap.
	firstGap, relearnGap = 20 * time.Second, 2 * time.Minute
	// A cut can look just like dead hosts that hide live ones. So a node waits for hiddenAfter, in which a short cut heals.
	hiddenAfter = 15 * time.Second
	// But a cut takes whole prefixes. It need not wait if clearlyThinned of the answers come from a host that was not asked first.
	clearlyThinned = 0.4
	// A reply shows for linkWorks that the fault is not the node's own.
	linkWorks = 2 * time.Second
	// After longAbsence without a reply, any of its hosts may have been replaced.
	longAbsence = 2 * time.Minute
	// The dead are worth a search once they may hide leastHidden of the draws.
	leastHidden = 1.0 / 20
	// Attackers can feign the signs, and news in lists. So that they can't keep a halted network from its censuses,
	// a fresh start casts doubt on the count for at most longestJoin, and nothing does after longestDoubt of a halt.
	longestJoin, longestDoubt = time.Minute, 5 * time.Minute
)

// shedDead sets the memory aside if that is due. It is then a disk, whose hosts are only ways in.
func (c *Core) shedDead(now Instant) {
	if c.serving || !c.diluted() {
		c.relearnAt = max(c.relearnAt, now+relearnAfter)
	}
	c.past.wasAway = c.past.wasAway && !c.serving
	if linkIsDead := now >= c.past.replied+hiddenAfter; c.serving {
		// The last fresh start has worked. But it may have learned a crowd that has yet to leave, so the next need not wait.
		c.uncoverAt, c.past.gap = now+hiddenAfter, 0
	} else if linkIsDead || !c.gate.CutOff() {
		c.uncoverAt = max(c.uncoverAt, now+hiddenAfter)
	}
	thinned := now+hiddenAfter >= c.relearnAt && c.hostsHaveLeft(now)
	if now < c.relearnAt && !thinned && (now < c.uncoverAt || !c.deadMayHide(now)) {
		return
	}
	c.past.gap = min(max(2*c.past.gap, firstGap), relearnGap)
	c.relearnAt, c.uncoverAt, c.past.wasAway = now+relearnGap, now+c.past.gap, false
	// Those from before the halt may be the very dead that it is to shed.
	c.relearn(now, c.past.won)
	c.learn.SetDiskAside()
}

// relearn starts with a memory of only so many of the latest winners, and with the last one as a disk.
func (c *Core) relearn(now Instant, winners int) {
	c.past.rejoined = now + longestJoin
	known, _ := c.known()
	c.startLearning(slices.Collect(known), c.seedHosts())
	*c.memory = *memory.New(memory.Capacity, c.x.Random)
	c.useMap()
	for nth := range min(winners, c.winners.Len()) {
		if host := c.winners.Latest(nth); c.x.Admits(host) {
			c.memory.Vouch(c.x.Rules.Of(host), host)
		}
	}
	c.gate.Afresh(now)
	c.view.ForgetOutcomes()
}

// line returns the fewest live prefixes with which the node can serve.
func (c *Core) line() float64 { return c.gate.Needed() * reach.LeastShare / reach.FloorShare }

// diluted reports whether enough prefixes seem to be live, and the dead among them hold up the proof of that.
func (c *Core) diluted() bool {
	m := &c.gate.Meter
	return m.Share() < leastAnswering && m.Live() >= c.gate.Needed() || c.gate.Close() && c.line() < leastForLine*c.memory.Population()
}

// hostsHaveLeft reports whether a node has just been cut off for a loss that has thinned the prefixes which still answer.
// Later in a halt a renewal finds the living. It gives them the last place, which looks the same.
func (c *Core) hostsHaveLeft(now Instant) bool {
	return c.gate.CutOff() && now < c.changed+hiddenAfter && c.view.Outcomes().Detours >= clearlyThinned && now < c.past.replied+linkWorks && c.gate.ClearlyLacks(now-hiddenAfter)
}

// noteDoubt notes when the dead may last have hidden live prefixes.
func (c *Core) noteDoubt(now Instant) {
	relearning := c.learn.Uncovering() || now < c.past.rejoined && c.learn.Joining()
	if relearning && (c.serving || now < c.changed+longestDoubt) {
		c.past.relearned = now
	}
}

// deadMayHide reports whether a newcomer might count the prefixes that the node lacks.
//
// Any cut leaves capped ASes silent, and a fresh start makes its heal as dear as a join. So one is made at once only if it could end the halt.
// Otherwise it waits for a relearnGap, and serves the censuses by which a floor is lowered: they must count and list what is left there.
func (c *Core) deadMayHide(now Instant) bool {
	// The estimate lags behind a link's return, and strays under the need in a loss that can be borne.
	lacks := c.gate.Lacks() && c.gate.ClearlyLacks(c.uncoverAt-hiddenAfter)
	capped := c.view.Outcomes().Capped
	couldServe := c.gate.Meter.Live()+capped*c.memory.Population() >= c.line()
	return lacks && (c.past.wasAway || capped >= leastHidden && (couldServe || now >= c.uncoverAt+relearnGap))
}

func (c *Core) startLearning(saved, seeds []prefix.Host) {
	c.learn = learn.New(c.x, c.memory, c.view, c.self, learn.Config{Saved: saved, Appeared: c.appeared, Listed: c.noteListed})
	c.learn.SetSeeds(seeds)
}
