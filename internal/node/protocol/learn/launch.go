package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
)

// When a whole network starts, a sweep that comes too soon must be made again. So until the network is
// large enough a node only keeps up with its own sector, by pulling others of it. Their lists, and
// any other sector's, also measure the network.

const (
	// The network is large enough once the node's own sector shows nearSize floors.
	nearSize = 0.9
	// Nothing is gained by knowing the sector soon while it is small. At the floor, mateRate pulls
	// a second are added to gossip, and bring a newcomer to all its sector in about 5 s.
	mateRate = 1.5
	// A node that knows mostlyKnown of the floor has a disk, or has swept already.
	mostlyKnown = 0.75
	// After longestLaunch a node sweeps anyway. On the poorest link few lists pass, and the rest of its start takes over 20 s.
	longestLaunch = 24 * time.Second
	// Attackers make up about half of hostileSize. Until its sector is larger, the node follows searchRate
	// leads a second. One gossip pull in holderOdds always goes to a holder, in case they crowd into its sector.
	hostileSize = 0.25
	searchRate  = 2
	holderOdds  = 4
)

// launch tells whether it is too soon to sweep.
type launch struct {
	// young is the share of the latest lists whose senders were catching up.
	young float64
	// credit is how many pulls are due on top of gossip.
	credit float64
	// waits is the answer, and over is set once that can't be yes again.
	waits, over bool
}

func (l *Learner) followLaunch() {
	c := &l.launch
	c.over = c.over || l.timesFloor(len(l.keeper.kept)) >= nearSize || l.memory.Population() >= mostlyKnown*l.need.Prefixes || l.x.Now()-l.began >= longestLaunch
	c.waits = !c.over && l.keeper.sectors > 0
}

// noteList averages over the lists of about one reading.
func (c *launch) noteList(caughtUp bool) { limit.NoteShare(&c.young, soleLanes, !caughtUp) }

// hostsAreGains reports whether a network that has no keepers is being launched. Nobody then finds out which known
// hosts are liars' dead ones, and the live ones spread slowly. So a first view waits for new hosts as for new prefixes.
func (l *Learner) hostsAreGains() bool {
	return len(l.sectors) == 1 && !l.hasServed && l.launch.young > 0.5
}

// waitingRate returns how many leads a node that waits pulls in a second: none, unless all its sector may be attackers.
func (l *Learner) waitingRate() float64 {
	if l.timesFloor(len(l.keeper.kept)) < hostileSize {
		return searchRate
	}
	return 0
}

// keepUp pulls for a node that waits, given the time since its last step.
func (l *Learner) keepUp(elapsed time.Duration) {
	c, size := &l.launch, l.timesFloor(len(l.keeper.kept))
	if !c.waits && (!l.awaited.Lists || l.keeper.sectors == 0) {
		return
	}
	for c.credit += mateRate * min(size*size, 1) * elapsed.Seconds(); c.credit >= 1; c.credit-- {
		l.pullMate()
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
