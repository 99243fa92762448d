package exchange

import "github.com/tessellate/peersample/internal/node/protocol/cache"

// Warm brings the open requests into the processor's cache.
func (x *Exchange) Warm() {
	cache.WarmOne(x)
	cache.Warm(x.requests.marks)
	cache.Warm(x.requests.open)
}
