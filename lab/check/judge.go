package check

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check/internal/mix"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/sighting"
)

// Judge holds the recorders of the nodes that one process watches.
type Judge struct {
	world     *World
	directory *directory
	// counted marks the seconds whose samples go into the evenness figures.
	counted   []bool
	recorders []*Recorder
	census    *census

	// Recorders add to one of a few tallies. The pool only remembers which one
	// a processor used last, so that its lock is free and its cache warm.
	tallies []tally
	nearby  sync.Pool
	next    atomic.Uint32

	seenLock sync.Mutex
	seen     sighting.Set
	unowned  []atomic.Uint64
}

// New returns a judge for a run in w, which must not change afterwards.
func New(w *World) *Judge {
	j := &Judge{
		world:     w,
		directory: newDirectory(w),
		counted:   countedSeconds(w),
		recorders: make([]*Recorder, len(w.Nodes)),
		tallies:   make([]tally, runtime.GOMAXPROCS(0)),
		seen:      make(sighting.Set, w.seconds()),
		unowned:   make([]atomic.Uint64, measure.TargetBuckets),
	}
	j.census = newCensus(w, j.directory)
	j.nearby.New = func() any { return &j.tallies[int(j.next.Add(1))%len(j.tallies)] }
	return j
}

// Node returns the recorder of World.Nodes[index], the same on every call.
// Different nodes may be used from different goroutines at once.
func (j *Judge) Node(index int) *Recorder {
	if j.recorders[index] == nil {
		j.recorders[index] = newRecorder(j, index)
	}
	return j.recorders[index]
}

// target returns the count of bytes sent to an unowned address.
func (j *Judge) target(h prefix.Host) *atomic.Uint64 {
	return &j.unowned[mix.Fold(mix.Fold(h.Hi, h.Lo), 0)%measure.TargetBuckets]
}

func (j *Judge) borrow() *tally {
	t, _ := j.nearby.Get().(*tally)
	for tries := 0; !t.lock.TryLock(); tries++ {
		if t, _ = j.nearby.New().(*tally); tries == len(j.tallies) {
			t.lock.Lock()
			break
		}
	}
	if t.byNode == nil {
		t.Totals = newTotals(j.world)
		t.byPrefix = make([]uint32, len(j.directory.prefixes))
		t.byNode = make([]uint32, len(j.world.Nodes))
		for i := range t.seen {
			t.seen[i].nodes = make([]uint64, len(j.world.Nodes)/64+1)
		}
	}
	return t
}

func (j *Judge) giveBack(t *tally) {
	t.lock.Unlock()
	j.nearby.Put(t)
}

// flush moves a tally's sightings of one second into the judge's.
func (j *Judge) flush(s *sampled) {
	j.seenLock.Lock()
	defer j.seenLock.Unlock()
	j.seen.Union(s.second, s.nodes)
	clear(s.nodes)
}

// sampled marks the nodes that were sampled in one second.
type sampled struct {
	second int
	nodes  []uint64
}

// tally is one processor's share of what is summed over all nodes.
type tally struct {
	lock sync.Mutex
	Totals
	// byPrefix and byNode count the samples of honest nodes in counted seconds.
	byPrefix, byNode []uint32
	// seen has an even second and an odd one. Different nodes' rounds come a little out of
	// order, so with one second all processors would queue to flush at nearly every round.
	seen [2]sampled

	// Scratch for one round.
	tags, prefixes []uint64
}
