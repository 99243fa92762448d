package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
)

// forwardings are the ways in which a home comes by its port.
var forwardings = map[string]func(*line){
	"by hand":    func(*line) {},
	"mapped":     func(l *line) { l.SetMapped(home) },
	"advertised": func(l *line) { l.SetAdvertised(home) },
	"advertised with another number": func(l *line) {
		l.forwarded = withPort(home, 17_946)
		l.SetAdvertised(l.forwarded)
	},
}

func TestANodeThatMovesWithinItsHomeIsSampledAgain(t *testing.T) {
	for name, propose := range forwardings {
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
					if at, outcome := l.Outcome(); at == l.outside && outcome == Confirmed {
						t.Fatalf("%s: a closed port is confirmed", name)
					}
				}
				l.diverted = false
				l.run(promised)
				if l.wantSampled(l.forwarded); l.Owns(l.outside, none) {
					t.Errorf("%s: it keeps its detour", name)
				}
			}
		}
	}
}

// outgrown returns a home that has taken a detour, after which so many of its peers have become newcomers.
func outgrown(t *testing.T, peers, newcomers int, propose func(*line)) *line {
	l := newLine(t, peers, none)
	l.outside, l.forwarded, l.diverted = withPort(home, 41_000), home, true
	propose(l)
	l.run(promised)
	l.newcomers = newcomers
	l.run(3 * promised)
	return l
}

func TestADetourLastsWhileAnyPeerNeedsIt(t *testing.T) {
	for name, propose := range forwardings {
		for _, among := range []struct{ peers, newcomers int }{{14, 7}, {14, 12}, {40, 22}, {40, 34}, {300, 200}, {300, 250}} {
			l := outgrown(t, among.peers, among.newcomers, propose)
			for range 120 {
				if l.run(10 * time.Second); l.now-l.sampled[l.outside] > time.Second {
					t.Fatalf("%s, among %+v: the older peers can't sample it", name, among)
				}
			}
			l.diverted = false
			l.run(promised)
			if l.wantSampled(l.forwarded); l.Owns(l.outside, none) {
				t.Errorf("%s, among %+v: it keeps its detour", name, among)
			}
		}
	}
}

func TestADetourAmongNewcomersEndsWhenThePortIsClosed(t *testing.T) {
	for name, propose := range forwardings {
		l := outgrown(t, 40, 34, propose)
		l.forwarded = none
		l.run(2 * promised)
		clear(l.known)
		if l.run(promised); l.known[l.outside] {
			t.Errorf("%s: it is still announced", name)
		}
	}
}

func TestPeersThatStayAwayNeitherBeginADetourNorChooseItsPort(t *testing.T) {
	for name, propose := range forwardings {
		// To the node, a peer that is diverted is like one that only pretends to be.
		l := newLine(t, 40, none)
		l.outside, l.forwarded, l.diverted, l.newcomers = withPort(home, 41_000), home, true, 34
		propose(l)
		l.run(promised)
		for range 60 {
			if l.run(10 * time.Second); l.Owns(l.outside, none) {
				t.Fatalf("%s: 6 of 40 peers have begun a detour", name)
			}
		}

		l = outgrown(t, 40, 34, propose)
		former := l.outside
		l.outside = withPort(home, 42_000)
		for i := range 600 {
			liar := exchange.Contact{Host: peerAt(34 + i%6), Observed: former}
			l.Greet(liar, false)
			l.noteAbsence(liar)
			if l.run(time.Second); i > 60 && l.Owns(former, none) {
				t.Fatalf("%s: they keep it at a port that its router has taken back", name)
			}
		}
	}
}

func TestAKnockGoesOnlyToTheCallersOwnAddress(t *testing.T) {
	l := newLine(t, 14, none)
	if l.Knock(peerAt(0), other); len(l.knocks) > 0 {
		t.Errorf("it knocks at %v", l.knocks)
	}
}
