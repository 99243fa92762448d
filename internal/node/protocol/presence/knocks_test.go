package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// helpClosedHome has one ask for a knock each second. Other knocks get a reply if they pass the helper's firewall.
// It returns how many of those there were.
func (l *line) helpClosedHome(duration time.Duration, passes bool) (tests int) {
	for range duration / time.Second {
		l.Knock(other, other)
		l.run(time.Second)
		for _, at := range l.knocks {
			if l.NoteKnock(passes && at != other); at != other {
				tests++
			}
		}
		l.knocks = nil
	}
	return tests
}

func (l *line) wantListFlag(want wire.Flags) {
	l.t.Helper()
	if got := l.ListFlags() & (wire.Knocks | wire.OnePort); got != want {
		l.t.Fatalf("%v after its start it says %#x, want %#x", l.now-l.started, got, want)
	}
}

func TestANodeSaysThatItKnocksOnlyWhileItsKnocksArrive(t *testing.T) {
	l := newLine(t, 20, none)
	l.helpClosedHome(15*time.Second, false)
	l.wantListFlag(wire.OnePort)
	if tests := l.helpClosedHome(10*time.Minute, false); tests > 10 {
		t.Errorf("%d knocks that nobody asked for", tests)
	}
	l.wantListFlag(wire.OnePort)
	l.helpClosedHome(restTime+time.Second, true)
	tests := 0
	for range 600 {
		tests += l.helpClosedHome(time.Second, true)
		l.wantListFlag(wire.Knocks)
	}
	if tests > 10 {
		t.Errorf("%d knocks that nobody asked for", tests)
	}
	l.helpClosedHome(restTime+15*time.Second, false)
	l.wantListFlag(wire.OnePort)
}

func TestAForwardedPortIsSampledThoughNoKnockComes(t *testing.T) {
	peer := newLine(t, 20, none)
	peer.helpClosedHome(15*time.Second, false)
	l := newLine(t, 20, none)
	l.losesKnocks = true
	l.run(promised)
	l.forwarded = home
	// Its peers say what that one does.
	l.knocking, l.onePort = peer.ListFlags()&wire.Knocks != 0, peer.ListFlags()&wire.OnePort != 0
	l.run(promised)
	l.wantSampledAs(home, Pending)
}
