package reach

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestCutOfThreeTenthsCanTakeOverTwentySecondsToNotice(t *testing.T) {
	var longest time.Duration
	for seed := range uint64(300) {
		r := newRig(t, seed, 1600, 2000, 2000)
		r.until(true, time.Minute)
		r.while(true, time.Minute)
		cut := r.now
		r.live = 1400
		r.until(false, time.Minute)
		longest = max(longest, r.now-cut)
	}
	knownbug.Shows(t, "k21-late-notice", longest > 20*time.Second, "the slowest of 300 takes %v", longest)
}
