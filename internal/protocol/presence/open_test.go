package presence

import (
	"testing"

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

func TestAContactOfAnEarlierReleaseDoesNotMakeANodeAnnounceItself(t *testing.T) {
	l := restarted(t, 2000)
	l.knocksUnder = tinyNetwork
	l.run(promised)
	knownbug.Shows(t, "forgetful-contact-passes-for-stranger", len(l.known) > 0, "it is announced at %v", l.known)
}

func TestForgedPingsDoNotMoveAHome(t *testing.T) {
	l := newLine(t, 30, none)
	l.outside = withPort(home, 41_000)
	l.forwarded = l.outside
	l.meddle = func(_, _ prefix.Host) prefix.Host { return l.outside }
	l.run(promised)
	knownbug.Shows(t, "forged-pings-move-home", l.Address() == home, "it signs for %v", l.Address())
}

func TestAMovedHomeIsSampledByAMinorityOfOlderPeers(t *testing.T) {
	l := newLine(t, 40, home)
	l.outside, l.forwarded, l.diverted, l.newcomers = withPort(home, 41_000), home, true, 34
	l.run(2 * promised)
	knownbug.Shows(t, "moved-home-among-newcomers", !l.Owns(l.outside, none), "it signs for the only port that 6 of 40 peers can reach: %v", l.Owns(l.outside, none))
}

func TestALiarMakesNoClosedAdvertisedPortReachable(t *testing.T) {
	l := newLine(t, 30, home)
	l.outside = withPort(home, 41_000)
	l.run(promised)
	l.arrive(peerAt(1), home, none)
	l.NoteChallenge(home)
	_, verdict := l.Verdict()
	knownbug.Shows(t, "liar-confirms-advertised-port", verdict == Reachable, "it is %v", verdict)
}
