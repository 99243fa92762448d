package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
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

// nextWake returns the earliest time of the station's next step. Nothing reaches a node while it rests, so its
// client's requests can be worked out afterwards, each for its own time, when the node is in the cache anyway.
func (w *worker) nextWake() time.Duration {
	return min(w.station.rest.ends, w.station.due, w.plan.Duration-core.Step)
}

// warm brings the node's large tables into the cache, as the real driver does.
func (w *worker) warm() {
	if node, ok := w.station.node.(pausing); ok {
		node.Warm()
		w.station.client.user.Warm()
	}
}
