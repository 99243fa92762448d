package baseline

import (
	"math/rand/v2"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// recent is a view that admits by frequency: whatever is heard replaces a random
// entry, so a host is held in proportion to how often it is named.
type recent struct {
	random *rand.Rand
	heard  []prefix.Host // grows to its capacity
}

func (v *recent) hosts() []prefix.Host { return v.heard }

func (*recent) warm() {} // it is small

func (v *recent) offer(h prefix.Host) {
	if len(v.heard) < cap(v.heard) {
		v.heard = append(v.heard, h)
		return
	}
	v.heard[v.random.IntN(len(v.heard))] = h
}

func (v *recent) partner() prefix.Host {
	if len(v.heard) == 0 {
		return prefix.Host{}
	}
	return v.heard[v.random.IntN(len(v.heard))]
}

func (v *recent) draw(drawn []prefix.Host, count int) []prefix.Host {
	for range count {
		drawn = append(drawn, v.partner())
	}
	return drawn
}
