package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/cache"
)

const (
	// So many look-ups in a cold memory take longer than reading all of it in order.
	worthWarming = 64
	// After warmTime the node has slept, or waited for its core.
	warmTime = 20 * time.Millisecond
)

// Warm changes nothing, but makes it cheaper to hear from many callers next.
func (l *Learner) Warm() {
	l.relay.mentioned.Warm()
	cache.WarmOne(l)
	cache.Warm(l.keeper.kept)
}

// warmFor is called before so many look-ups in the memory. A node that starts does not rest, but on a shared core its steps are as cold.
func (l *Learner) warmFor(lookUps int) {
	if now := l.x.Now(); lookUps >= worthWarming && now-l.warmed >= warmTime {
		l.warmed = now
		l.memory.Warm()
	}
}
