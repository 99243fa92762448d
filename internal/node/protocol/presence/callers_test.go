package presence

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestSeatingPrefixesAreCountedExactlyUpToTheBound(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		l, last := newLine(t, 30, none), map[int]time.Duration{}
		prefixes := rapid.IntRange(1, 3*MostSeating).Draw(r, "prefixes")
		for _, gap := range rapid.SliceOfN(rapid.IntRange(0, 150), 1, 12).Draw(r, "gaps") {
			for range rapid.IntRange(1, 2*MostSeating).Draw(r, "seatings") {
				i := l.random.IntN(prefixes)
				from := withPort(peerAt(i), uint16(1+l.random.IntN(9)))
				from.Lo += l.random.Uint64N(9)
				l.NoteSeating(from)
				last[i] = l.now
			}
			want := Callers{Seated: true, LastSeated: l.now}
			l.now += time.Duration(gap) * time.Second
			l.x.Begin(l.now, l)
			for _, at := range last {
				if l.now-at < SeatedTime {
					want.Seating = min(want.Seating+1, MostSeating)
				}
			}
			if got := l.Callers(); got != want {
				r.Fatalf("%+v, want %+v", got, want)
			}
		}
	})
}

func TestOnlyACallerThatIsNoContactIsShownAsAStranger(t *testing.T) {
	l := newLine(t, 30, none)
	l.run(time.Minute)
	l.forwarded = home
	l.run(promised) // every peer knocks and challenges
	if l.wantSampled(home); l.Callers().HadStranger {
		t.Fatalf("before any stranger: %+v", l.Callers())
	}
	came := l.now
	l.visit(other, home)
	l.run(time.Minute)
	l.visit(other, home)
	if c := l.Callers(); !c.HadStranger || c.LastStranger != came {
		t.Errorf("a stranger came at %v: %+v", came, c)
	}
}

// Contacts of the last run come through their holes, and some don't know that they are contacts.
func TestARestartedClosedHomeFailsItsTrialWithinFiveMinutes(t *testing.T) {
	for _, peers := range []int{55, 2000, 5000, 12_000} {
		for _, direct := range []bool{false, true} {
			l := restarted(t, peers)
			l.forgetful, l.direct = true, direct
			l.run(5 * time.Minute)
			for range 600 {
				l.run(time.Second)
				l.wantOutcome(home, Unconfirmed)
			}
		}
	}
}

func TestANodeThatAsksForNoTestFailsNoneInASmallNetwork(t *testing.T) {
	l := newLine(t, 30, none)
	l.direct, l.forwarded = true, home
	l.SetOffered(false, 0)
	l.run(2 * promised)
	l.wantOutcome(home, Pending)
}
