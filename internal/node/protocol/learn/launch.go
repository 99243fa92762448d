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
	lastReading = 10 * time.Second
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
	// held is set once most keepers have said that it still grows. Attackers are too few for that.
	held bool
}

func (l *Learner) followLaunch() {
	c, size := &l.launch, l.ownSize()
	l.keeper.growth.follow(l.x.Now(), len(l.keeper.kept))
	c.over = c.over || size >= 1 || size >= nearSize && !l.ownSectorGrows() ||
		l.memory.Population() >= mostlyKnown*l.need.Prefixes || l.x.Now()-l.began >= longestLaunch
	c.waits = !c.over && l.keeper.sectors > 0
	c.held = !l.hasServed && (c.held || l.mayHold() && l.heldLanes() > len(l.sectors))
}

// mayHold reports whether the node has the time to wait for a keeper whose sector grows.
func (l *Learner) mayHold() bool { return !l.hasServed && l.x.Now()-l.began < longestReading }

// underWay reports whether a newcomer has found the network, so that its readings will bring the rest.
func (l *Learner) underWay() bool {
	return !l.hasServed && l.ownSize() >= hostileSize && (l.awaited.Lists || l.launch.held && l.x.Now()-l.began < l.longestWait()+lastReading)
}

// longestWait returns that of a first view for its lists.
func (l *Learner) longestWait() time.Duration {
	if l.launch.held {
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

// seekMates pulls for a node whose sector may be all attackers, given the time since its last step.
// Those are learned first, and soon have no more prefixes, so it asks the latest finds.
func (l *Learner) seekMates(elapsed time.Duration) {
	c, k := &l.launch, &l.keeper
	if !c.waits || l.ownSize() >= hostileSize {
		return
	}
	for c.credit += searchRate * elapsed.Seconds(); c.credit >= 1; c.credit-- {
		if n := len(k.newest) - 1; n >= 0 {
			mate := k.newest[n]
			k.newest = k.newest[:n]
			l.visit(mate, func(SeedState) {})
		} else if !l.pullLead() {
			l.pullMate()
		}
	}
}

// pullMate pulls a random host of the node's own sector, and reports whether there was one.
func (l *Learner) pullMate() bool {
	kept := l.keeper.kept
	if len(kept) > 0 {
		l.visit(kept[l.x.Random.IntN(len(kept))].host, func(SeedState) {})
	}
	return len(kept) > 0
}
