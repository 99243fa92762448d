package presence

import (
	"testing"
	"time"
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

// The router's old flows send every peer but the newcomers to the machine that the node has left.
func TestANodeThatMovesWithinItsHomeSaysSoAndIsSampledOnceTheRouterHasRestarted(t *testing.T) {
	for name, propose := range forwardings {
		for _, among := range []struct{ peers, newcomers int }{{14, 0}, {14, 1}, {40, 0}, {40, 8}, {300, 0}, {300, 1}, {300, 60}} {
			for _, ranBefore := range []time.Duration{0, promised} {
				l := newLine(t, among.peers, none)
				l.forwarded, l.newcomers = home, among.newcomers
				propose(l)
				l.run(ranBefore)
				l.outside, l.diverted = withPort(home, 41_000), true
				l.run(5 * time.Minute)
				for range 30 {
					l.run(10 * time.Second)
					if at, outcome := l.Outcome(); outcome != Unconfirmed {
						t.Fatalf("%s, among %+v, moved after %v: %v is %v", name, among, ranBefore, at, outcome)
					}
				}
				l.diverted = false
				l.run(promised)
				l.wantSampled(l.forwarded)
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

// Every peer still has a flow through the router, so only the knocks stay away.
func TestAForwardThatIsLostBecomesUnconfirmed(t *testing.T) {
	for name, propose := range forwardings {
		for _, peers := range []int{14, 300} {
			for _, scattering := range []bool{false, true} {
				l := newLine(t, peers, none)
				l.outside, l.forwarded, l.scattering = withPort(home, 41_000), home, scattering
				propose(l)
				l.run(promised)
				l.wantSampled(l.forwarded)
				l.forwarded, l.lingering = none, l.forwarded
				l.run(promised)
				for range 30 {
					l.run(10 * time.Second)
					if at, outcome := l.Outcome(); outcome != Unconfirmed {
						t.Fatalf("%s, among %d, scattering %v: %v is %v", name, peers, scattering, at, outcome)
					}
				}
			}
		}
	}
}

// Peers leave a node on standby out of a full prefix, and so never challenge it.
func TestAnOpenPortIsNotBlamedForTheSilenceOfStandby(t *testing.T) {
	for name, propose := range forwardings {
		for _, peers := range sizes {
			l := newLine(t, peers, none)
			l.outside, l.forwarded, l.drawnFrom = withPort(home, 41_000), home, never
			propose(l)
			l.SetStandby(true, 0)
			for range 30 {
				l.run(10 * time.Second)
				if at, outcome := l.Outcome(); outcome == Unconfirmed {
					t.Fatalf("%s, among %d: %v is %v", name, peers, at, outcome)
				}
			}
			l.forwarded = none
			l.SetStandby(false, 0)
			if l.run(time.Minute); !l.Callers().StoodBy {
				t.Errorf("%s, among %d: its standby is forgotten after a minute", name, peers)
			}
			l.run(promised - time.Minute)
			if at, outcome := l.Outcome(); outcome != Unconfirmed {
				t.Errorf("%s, among %d, once it is closed: %v is %v", name, peers, at, outcome)
			}
		}
	}
}
