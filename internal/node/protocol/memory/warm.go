package memory

import "github.com/tessellate/peersample/internal/node/protocol/cache"

// Warm brings the table into the processor's cache. That saves a flooded daemon 2% of its CPU (journal/roofline.md).
func (p *Memory) Warm() {
	cache.Warm(p.table.index)
	for _, chunk := range p.table.chunks {
		cache.Warm(chunk)
	}
}
