package baseline

import (
	"math/rand/v2"

	"github.com/tessellate/peersample/internal/prefix"
)

// recent is a view that admits by frequency: whatever is heard replaces a random
// entry, so a host is held in proportion to how often it is named.
type recent struct {
	random *rand.Rand
	hosts  []prefix.Host // grows to its capacity
}

func (v *recent) size() int { return len(v.hosts) }

func (v *recent) at(i int) prefix.Host { return v.hosts[i] }

func (v *recent) offer(h prefix.Host) {
	if len(v.hosts) < cap(v.hosts) {
		v.hosts = append(v.hosts, h)
		return
	}
	v.hosts[v.random.IntN(len(v.hosts))] = h
}

func (v *recent) partner() prefix.Host {
	if len(v.hosts) == 0 {
		return prefix.Host{}
	}
	return v.hosts[v.random.IntN(len(v.hosts))]
}

func (v *recent) draw(drawn []prefix.Host, count int) []prefix.Host {
	for range count {
		drawn = append(drawn, v.partner())
	}
	return drawn
}
