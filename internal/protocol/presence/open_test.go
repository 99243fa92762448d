package presence

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAMovedHomeIsSampledByAMinorityOfOlderPeers(t *testing.T) {
	l := newLine(t, 40, home)
	l.outside, l.forwarded, l.diverted, l.newcomers = withPort(home, 41_000), home, true, 34
	l.run(2 * promised)
	knownbug.Shows(t, "moved-home-among-newcomers", !l.Owns(l.outside, none), "it signs for the only port that 6 of 40 peers can reach: %v", l.Owns(l.outside, none))
}
