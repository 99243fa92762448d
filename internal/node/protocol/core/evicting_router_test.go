package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// evict puts the victim behind a router that makes room for a new flow by dropping its oldest, or a random one. Replies to that are lost.
func (o *outage) evict(entries int, random bool) {
	table, open, next := make([]prefix.Host, entries), map[prefix.Host]bool{}, 0
	sent, each := o.sent, o.each
	o.sent = func(d datagram) {
		if sent(d); open[d.to] {
			return
		}
		if next = (next + 1) % entries; random && len(open) == entries {
			next = o.random.IntN(entries)
		}
		delete(open, table[next])
		table[next], open[d.to] = d.to, true
	}
	o.each = func() {
		o.held[o.now] = slices.DeleteFunc(o.held[o.now], func(d datagram) bool { return len(open) == entries && !open[d.from] })
		each()
	}
}

func TestRouterThatEvictsCostsNoRoundInALoss(t *testing.T) {
	t.Parallel()
	for entries, random := range map[int]bool{1024: false, 4096: true} {
		o := newOutage(t, 12_000, *sweepSeed)
		o.settle(Config{})
		o.evict(entries, random)
		o.lose(23)
		o.during(5*time.Minute).wantServed(t, 100, 100)
		o.wantMargin()
	}
}
