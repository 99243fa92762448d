package presence

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAStrangerWhoNamesTheClosedPortKeepsANewHomeOut(t *testing.T) {
	l, closed := newLine(t, 100, none), withPort(home, 41_000)
	l.outside, l.forwarded = closed, home
	for range 2 * promised / step {
		// The stranger's challenge comes in at the forwarded port.
		if l.Owns(closed, none) {
			l.NoteChallenge(closed)
		}
		l.run(step)
	}
	_, sampled := l.sampled[home]
	knownbug.Shows(t, "stranger-picks-port", !sampled, "it signs for %v, and has been sampled at %v: %v", l.Address(), home, sampled)
}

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
