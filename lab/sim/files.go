package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/lab/plan"
)

// files are the network files of a run, if it publishes any.
type files struct {
	local     *netfile.File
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
	return files{local, planned.Published, o.TookFile}, err
}

// openFiles gives a starting node the local file and those on its disk, as the library does.
func (w *worker) openFiles(config *core.Config) {
	if w.files.local == nil {
		return
	}
	config.Files.Chain = netfile.NewChain(w.files.local, w.station.disk.files)
	config.MinPrefixes = config.Files.Chain.Newest().MinPrefixes
}

// followFile gives the node a file that is due, and applies a new one, as the library does.
func (w *worker) followFile() {
	st := w.station
	node, ok := st.node.(*core.Core)
	if !ok {
		return
	}
	now := st.boot + w.now
	for _, p := range w.files.published {
		if p.Node == st.index && p.At <= w.now && int(st.chain.Newest().Serial) < p.Serial {
			// A node refuses it while an earlier file has not come, and is given it again.
			_ = node.Publish(now, p.Signed)
		}
	}
	file, _ := node.File()
	if file == st.file {
		return
	}
	if st.file != nil {
		node.SetFloors(now, file.Floors())
		node.ResetReach(now)
		if !st.disk.full {
			st.disk.files = st.chain.Signed()
		}
	}
	st.file = file
	if w.files.took != nil {
		w.files.took(st.index, w.now, int(file.Serial))
	}
}
