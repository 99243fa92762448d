package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAMovedHomeIsSampledByAMinorityOfOlderPeers(t *testing.T) {
	l := newLine(t, 40, home)
	l.outside, l.forwarded, l.diverted, l.newcomers = withPort(home, 41_000), home, true, 34
	l.run(2 * promised)
	knownbug.Shows(t, "moved-home-among-newcomers", !l.Owns(l.outside, none), "it signs for the only port that 6 of 40 peers can reach: %v", l.Owns(l.outside, none))
}

func TestAMovedHomeIsSampledBehindRandomPorts(t *testing.T) {
	l := newLine(t, 20, none)
	l.scattering, l.forwarded, l.diverted = true, home, true
	l.run(2 * promised)
	knownbug.Shows(t, "moved-behind-random-ports", len(l.sampled) == 0, "it is sampled at %v", l.sampled)
}

func TestAContactOfAnEarlierReleaseDoesNotMakeANodeAnnounceItself(t *testing.T) {
	l := restarted(t, 2000)
	l.knocksUnder = tinyNetwork
	l.run(promised)
	knownbug.Shows(t, "forgetful-contact-passes-for-stranger", len(l.known) > 0, "it is announced at %v", l.known)
}

func TestAPatientLiarHasNoClosedHomeAnnounced(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.NoteCall(other)
	l.run(contactPeriod + step)
	l.arrive(other, home, none)
	l.run(time.Second)
	knownbug.Shows(t, "patient-liar-opens-closed-home", len(l.known) > 0, "it is announced at %v", l.known)
}
