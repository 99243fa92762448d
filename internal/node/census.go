package node

import "github.com/tessellate/peersample/internal/report/census"

// Census holds mu only to copy what has been recorded.
func (n *Node) Census() census.Report {
	now := n.enter()
	status := n.core.Status(now)
	snapshot := n.census.Snapshot(now, &census.Subject{
		Status: status, Network: n.config.Network, ID: n.hexID(), Time: n.config.WallClock(),
		Edition: n.file.File.Edition, OneFamily: n.floors.Of(status.Families) > 0,
	})
	n.mu.Unlock()
	return snapshot.Report()
}
