package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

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
