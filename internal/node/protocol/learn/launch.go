package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
)

// When a whole network starts, a reading that comes too soon must be made again, and all nodes read together. So a launch has three parts:
//
//	Until the network has its floor, a node only keeps up with its own sector.
//	It then takes one list of each other sector, to have fair keepers to draw.
//	It waits for those keepers to say that their sectors are still, and takes their lists.

const (
	// A network that stops growing at nearSize floors is read all the same.
	nearSize = 0.9
	// A node that knows mostlyKnown of the floor has a disk, or has swept already.
	mostlyKnown = 0.75
	// After longestLaunch a node sweeps anyway. On the poorest link few lists pass, and the rest of its start takes over 20 s.
	longestLaunch = 24 * time.Second
	// It waits for keepers until longestReading after its start, and then has lastReading for their lists.
	// After longestOn it seeks peers as any node does that lacks them.
	lastReading, longestOn = 10 * time.Second, 50 * time.Second
	// Attackers have 0.125 floors at most, so toldSize of the node's own sector tell of a launch.
	toldSize = 0.15
	// A host is full under fullSpare of its room.
	fullSpare = 0.5
	// Other newcomers get no pushes. At the floor they add mateRate pulls a second to gossip.
	mateRate = 1.5
	// Attackers make up about half of hostileSize. Until its sector is larger, the node seeks its honest keepers with searchRate
	// pulls a second. One gossip pull in holderOdds always goes to a holder, in case attackers crowd into its sector.
	hostileSize = 0.25
	searchRate  = 2
	holderOdds  = 4
)

// launch tells whether it is too soon to read.
type launch struct {
	// young is the share of the latest lists whose senders were catching up.
	young float64
	// credit is how many pulls are due on top of gossip.
	credit float64
	// waits says that the network is too small, and over is set once that can't be so again.
	waits, over bool
	// on is set once more keepers have said that it still grows than attackers have.
	on bool
}

func (l *Learner) followLaunch() {
	c, size := &l.launch, l.ownSize()
	l.keeper.growth.follow(l.x.Now(), len(l.keeper.kept))
	c.over = c.over || size >= 1 || size >= nearSize && !l.ownSectorGrows() ||
		l.memory.Population() >= mostlyKnown*l.need.Prefixes || l.x.Now()-l.began >= longestLaunch
	c.waits = !c.over && l.keeper.sectors > 0
	told := l.timesFloor(l.keeper.growth.told) > toldSize || l.heldLanes() > len(l.sectors)
	c.on = !l.hasServed && (c.on && l.x.Now()-l.began < longestOn || told && l.mayHold())
}

// mayHold reports whether the node has the time to wait for a keeper whose sector grows.
func (l *Learner) mayHold() bool { return !l.hasServed && l.x.Now()-l.began < longestReading }

// yields reports whether the node leaves a full host's core to those that started before it, and so have less of their minute left.
func (l *Learner) yields() bool { return l.launch.on && l.mayHold() && l.x.Spare() < fullSpare }

// longestWait returns that of a first view for its lists.
func (l *Learner) longestWait() time.Duration {
	if l.launch.on {
		return longestReading + lastReading
	}
	return longestReading
}

// noteList averages over the lists of about one reading.
func (c *launch) noteList(caughtUp bool) { limit.NoteShare(&c.young, soleLanes, !caughtUp) }

// hostsAreGains reports whether a network that has no keepers is being launched. Nobody then finds out which known
// hosts are liars' dead ones, and the live ones spread slowly. So a first view waits for new hosts as for new prefixes.
func (l *Learner) hostsAreGains() bool {
	return len(l.sectors) == 1 && !l.hasServed && l.launch.young > 0.5
}

// keepUp pulls from the node's own sector, given the time since its last step.
func (l *Learner) keepUp(elapsed time.Duration) {
	c, size := &l.launch, l.ownSize()
	rate, pull := mateRate*min(size*size, 1), l.pullMate
	switch {
	case c.waits && size < hostileSize && l.crawl.credit < 1:
		rate, pull = searchRate, l.pullNewest
	case c.on || !c.waits && (!l.awaited.Lists || l.keeper.sectors == 0):
		return
	}
	for c.credit += rate * elapsed.Seconds(); c.credit >= 1; c.credit-- {
		pull()
	}
}

// pullNewest pulls one of the latest finds, and reports whether there was anybody. Attackers are learned first, and soon have no more prefixes.
func (l *Learner) pullNewest() bool {
	k := &l.keeper
	if len(k.newest) == 0 {
		return l.pullLead() || l.pullMate()
	}
	mate := k.newest[len(k.newest)-1]
	k.newest = k.newest[:len(k.newest)-1]
	l.visit(mate, func(SeedState) {})
	return true
}

// pullMate pulls a random host of the node's own sector, and reports whether there was one.
func (l *Learner) pullMate() bool {
	kept := l.keeper.kept
	if len(kept) > 0 {
		l.visit(kept[l.x.Random.IntN(len(kept))].host, func(SeedState) {})
	}
	return len(kept) > 0
}
