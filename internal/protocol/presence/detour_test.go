package presence

import (
	"testing"
	"time"
)

func TestANodeThatMovesWithinItsHomeIsSampledAgain(t *testing.T) {
	for name, propose := range map[string]func(*line){
		"by hand":    func(*line) {},
		"mapped":     func(l *line) { l.SetMapped(home) },
		"advertised": func(l *line) { l.SetAdvertised(home) },
	} {
		for _, among := range []struct{ peers, newcomers int }{{14, 0}, {14, 1}, {40, 0}, {40, 8}, {300, 0}, {300, 1}, {300, 60}} {
			for _, ranBefore := range []time.Duration{0, promised} {
				l := newLine(t, among.peers, none)
				l.forwarded, l.newcomers = home, among.newcomers
				propose(l)
				l.run(ranBefore)
				l.outside, l.diverted = withPort(home, 41_000), true
				l.run(promised - 10*time.Second)
				for range 30 {
					if l.run(10 * time.Second); l.now-l.sampled[l.outside] > time.Second {
						t.Fatalf("%s, among %+v, moved after %v: it is not sampled", name, among, ranBefore)
					}
					if at, verdict := l.Verdict(); at == l.outside && verdict == Reachable {
						t.Fatalf("%s: a closed port is called reachable", name)
					}
				}
				l.diverted = false
				l.run(promised)
				if l.wantSampled(home); l.Owns(l.outside, none) {
					t.Errorf("%s: it keeps its detour", name)
				}
			}
		}
	}
}

func TestAStrangerAtTheForwardedPortCannotHaveAnotherCalledReachable(t *testing.T) {
	l := newLine(t, 14, none)
	// No peer comes to its guess, as when an attacker uses up its turns.
	l.outside, l.forwarded, l.diverted = withPort(home, 41_000), home, true
	l.run(15 * time.Second)
	for range 300 {
		l.knockAt(withPort(peerAt(0), uint16(l.now/time.Second)), l.outside, none)
		l.run(time.Second)
		l.wantVerdict(l.outside, Unknown)
	}
}

func TestAKnockGoesOnlyToTheCallersOwnAddress(t *testing.T) {
	l := newLine(t, 14, none)
	if l.Knock(peerAt(0), other); len(l.knocks) > 0 {
		t.Errorf("it knocks at %v", l.knocks)
	}
}
