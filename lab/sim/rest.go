package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// pausing is a Node that can do with fewer steps. *core.Core is one.
type pausing interface {
	Pause() time.Duration
	Warm()
}

var _ pausing = (*core.Core)(nil)

// rest is how long a process sleeps.
type rest struct {
	// began is its last step, and ends the earliest time of its next.
	began, ends time.Duration
}

// since returns how long packets have gathered.
func (r *rest) since(now time.Duration) time.Duration {
	if now > r.ends {
		return core.Step
	}
	return now - r.began
}

// beginRest lets the node pause for as long as it likes, unless its socket would fill
// meanwhile. The real driver shortens its steps under such a flood too.
func (w *worker) beginRest() {
	st, pause := w.station, core.Step
	if node, ok := st.node.(pausing); ok && !w.queued {
		untilFull := st.rest.since(w.now) * socketPackets / time.Duration(st.flooded+1)
		pause = max(min(node.Pause(), untilFull).Truncate(core.Step), core.Step)
	}
	st.rest = rest{began: w.now, ends: w.now + pause}
}

// nextWake returns the tick of the station's next step. Nothing reaches a node while it rests, so its
// client's requests can be worked out afterwards, each for its own time, when the node is in the cache anyway.
func (w *worker) nextWake() tick {
	st := w.station
	sleep := min(st.rest.ends, st.due, w.plan.Duration-core.Step) - w.now
	steps := min(max(int((sleep+core.Step-1)/core.Step), 1), stepsAhead-1)
	return w.tick + tick(steps*ticksPerStep)
}

// nextReading returns the tick for which to post a letter. A station of the present tick may
// be choosing its rest at this moment, so its letters go to its next turn, and on from there.
func (w *worker) nextReading(to route) tick {
	next := w.tick.next(int(to.group))
	if int(to.group) == w.tick.group() {
		return next
	}
	return max(next, w.wakes[to.station])
}

// warm brings the node's large tables into the cache, as the real driver does.
func (w *worker) warm() {
	if node, ok := w.station.node.(pausing); ok {
		node.Warm()
	}
}
