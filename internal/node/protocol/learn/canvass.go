package learn

import (
	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// canvassPings is the most that a canvass sends in a second.
const canvassPings = 32

// canvass pings the hosts from which the node wants to hear its address.
func (l *Learner) canvass() {
	if !l.self.Canvassing(l.need.Prefixes) {
		return
	}
	var places [memory.Places]prefix.Host
	for cell, pings := 0, 0; cell < l.memory.Cells() && pings < canvassPings; cell++ {
		_, hosts := l.memory.Hosts(memory.Cell(cell), places[:0])
		if len(hosts) == 0 {
			continue
		}
		if host := hosts[l.x.Random.IntN(len(hosts))]; l.self.WantsWitness(host) {
			pings++
			l.ping(host, exchange.Once, func(*exchange.Contact) {})
		}
	}
}
