package reach

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestCutOfThreeTenthsCanTakeOverTwentySecondsToNoticeAmongGhosts(t *testing.T) {
	longest := slowestNotice(t, 6000, 2000, time.Minute)
	knownbug.Shows(t, "k21-late-notice", longest > 20*time.Second, "the slowest of 300 takes %v", longest)
}
