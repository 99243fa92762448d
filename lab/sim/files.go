package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/plan"
)

// files are the network files of a run, if it publishes any.
type files struct {
	local     *policy.Local
	published []plan.Publication
	// took is Options.TookFile.
	took func(node int, at time.Duration, serial int)
}

func newFiles(p *plan.Plan, o Options) (files, error) {
	planned, err := p.Files(networkName)
	if err != nil || planned.Local == nil {
		return files{}, err
	}
	local, err := netfile.Parse(planned.Local)
	if err != nil {
		return files{}, err
	}
	return files{&policy.Local{File: local, Floor: local.MinPrefixes}, planned.Published, o.TookFile}, nil
}

// openFiles gives a starting node the local file and those on its disk. The chain is nil if the run publishes none.
func (w *worker) openFiles(config *core.Config, at time.Duration) (*netfile.Chain, core.Floors) {
	if w.files.local == nil {
		return nil, w.plan.Word(at)
	}
	chain := w.files.local.Chain(w.station.disk.files, func() time.Time { return plan.Epoch.Add(w.now) })
	floors := policy.Decide(w.files.local, chain.InForce(), plan.Epoch).Floors
	config.Files.Chain, config.MinPrefixes = chain, floors.All
	return chain, floors
}

// followFile gives the node a file that is due, and applies a new one.
func (w *worker) followFile() {
	st := w.station
	node, ok := st.node.(*core.Core)
	if !ok {
		return
	}
	now := st.boot + w.now
	for _, p := range w.files.published {
		if p.Node != st.index || p.At > w.now || int(st.chain.Newest().Serial) >= p.Serial {
			continue
		}
		// A node refuses it while an earlier file has not come, and is given it again.
		if f, err := netfile.Parse(p.Signed); err == nil && st.chain.Publish(f) == nil {
			node.SetChain(now, st.chain)
		}
	}
	file := st.chain.InForce()
	if file == st.file {
		return
	}
	if st.file != nil {
		before, next := policy.Decide(w.files.local, st.file, plan.Epoch), policy.Decide(w.files.local, file, plan.Epoch)
		next.Apply(node, now, &before)
		if !st.disk.full {
			st.disk.files = st.chain.Signed()
		}
	}
	st.file = file
	if w.files.took != nil {
		w.files.took(st.index, w.now, int(file.Serial))
	}
}
