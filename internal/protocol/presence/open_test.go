package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestANATThatFiltersByAddressIsNotTakenForOpen(t *testing.T) {
	l := newLine(t, 30, none)
	l.run(promised)
	l.knockAt(withPort(l.anyPeer(), 1), home, none)
	_, verdict := l.Verdict()
	knownbug.Shows(t, "address-filter-passes-for-open", verdict == Reachable, "it is %v", verdict)
}

func TestANodeThatMovesWithinItsHomeIsSampledAgain(t *testing.T) {
	l := newLine(t, 20, none)
	l.scattering, l.forwarded = true, home
	// The router sends each peer to the old machine, until that flow has been idle.
	used := map[prefix.Host]time.Duration{}
	l.meddle = func(peer, subject prefix.Host) prefix.Host {
		if l.now-max(used[peer], l.started) >= holeTime {
			return subject
		}
		used[peer] = l.now
		return other
	}
	l.run(promised + time.Minute)
	_, sampled := l.sampled[home]
	knownbug.Shows(t, "moved-in-the-home", !sampled, "it has been sampled: %v", sampled)
}

func TestAContactOfAnEarlierReleaseDoesNotMakeANodeAnnounceItself(t *testing.T) {
	l := restarted(t, 2000)
	l.knocksUnder = tinyNetwork
	l.run(promised)
	knownbug.Shows(t, "forgetful-contact-passes-for-stranger", len(l.known) > 0, "it is announced at %v", l.known)
}
