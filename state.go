package peersample

import (
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// state copies what is to be saved.
func (n *Node) state(withMemory bool) (s store.State) {
	m := &s.Memory
	n.driver.Do(func(c *core.Core, _ core.Instant) {
		s.Files = n.policy.Kept()
		if !withMemory {
			return
		}
		kept, hosts, most := c.Keep()
		m.Usual, m.Met, m.Hosts = kept.Usual, kept.Met, store.NewHosts(most)
		for host := range hosts {
			m.Hosts = m.Hosts.Append(host)
		}
	})
	m.Network, m.SavedAt = n.config.Network, n.config.WallClock()
	return s
}
