package peersampletest

import (
	"context"
	"os"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/scenario"
)

// A node that is short of CPU runs for its share of each slice, as in the lab.
const slice = 100 * time.Millisecond

// throttle lets a station run for a share of the time from now on.
func (r *run) throttle(st *station, share float64) {
	st.throttles++
	nth := st.throttles
	var turn func(runs bool)
	turn = func(runs bool) {
		if nth != st.throttles || r.stations[st.Port] != st {
			return
		}
		st.node.lane.setPaused(st.paused || !runs)
		if span := time.Duration(share * float64(slice)); share < 1 {
			if !runs {
				span = slice - span
			}
			r.timetable.schedule(r.now()+span, func() { turn(!runs) })
		}
	}
	turn(true)
}

// watchDisk does to a started node's disk what its plan needs.
func (r *run) watchDisk(m *machine, st *station, state scenario.Disk) error {
	if state == scenario.FullDisk { // the node has read it, and every save now fails
		was := m.disk.Dir
		m.disk.Dir = r.newPath()
		return os.Rename(was, m.disk.Dir)
	}
	var keep func()
	keep = func() {
		if m.station == st && m.disk.First != "" && !m.disk.KeepFirst() {
			r.timetable.schedule(r.now()+time.Second, keep)
		}
	}
	keep()
	return nil
}

// operate is the node's operator, who gives it the scenario's later floors or signed files.
func (r *run) operate(ctx context.Context, n *Node, node int) {
	// A node refuses a file while an earlier one has not come, and is given it again.
	insist := func(at time.Duration, give func() error) {
		for wait := at - n.Elapsed(); n.Sleep(wait) == nil && give() != nil; {
			wait = time.Second
		}
	}
	started := n.Elapsed()
	for _, p := range r.files.Published {
		if r.plan.Nodes[p.Node].Lineage == r.plan.Nodes[node].Lineage && p.At >= started {
			insist(p.At, func() error { return n.PublishContext(ctx, p.Signed, peersample.PublishOptions{Force: true}) })
		}
	}
	if r.files.Local != nil {
		return
	}
	for _, floor := range r.plan.Floors.After(started) {
		insist(floor.From, func() error {
			err := n.SetMinPrefixes(peersample.Floors{All: floor.Prefixes})
			if err == nil && floor.Prefixes < r.plan.Floors.At(floor.From-1) { // with a lower one it accepts the loss
				err = n.ResetReachContext(ctx)
			}
			return err
		})
	}
}
