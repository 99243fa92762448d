package presence

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAPortThatIsForwardedLateIsFoundWhereNobodyKnocks(t *testing.T) {
	l := newLine(t, 20, none)
	l.knocking = false
	l.run(promised)
	l.wantUnannounced()
	l.forwarded = home
	l.run(5 * promised)
	_, sampled := l.sampled[home]
	knownbug.Shows(t, "transport-late-forward", !sampled, "it has been sampled: %v", sampled)
}
