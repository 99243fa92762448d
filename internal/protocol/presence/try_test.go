package presence

import (
	"testing"
	"time"
)

func TestTryADetourOnOnePeersWord(t *testing.T) {
	l, sampled := newLine(t, 40, home), 0
	l.outside, l.forwarded, l.diverted, l.newcomers = withPort(home, 41_000), home, true, 34
	for range 600 {
		if l.run(time.Second); l.now-l.sampled[l.outside] <= time.Second || l.Owns(l.outside, none) {
			sampled++
		}
	}
	t.Logf("it signs for the older peers' port in %d s of 600", sampled)
}
