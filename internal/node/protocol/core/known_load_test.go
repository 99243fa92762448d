package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The fullest hosts of the run of 50,000 kept a daemon from its core for 4 to 5 s at a time.
func TestANodeWhoseStepsTakeFiveSecondsMissesItsMinute(t *testing.T) {
	t.Parallel()
	var slowest time.Duration
	for seed := range uint64(6) {
		b := newBurden(t, seed)
		b.mean = 5 * time.Second
		began := b.now
		b.join(Config{})
		b.await("its start", 5*time.Minute)
		slowest = max(slowest, b.now-began)
	}
	knownbug.Shows(t, "full-hosts-miss-the-minute", slowest > time.Minute, "the slowest start takes %v", slowest)
}
