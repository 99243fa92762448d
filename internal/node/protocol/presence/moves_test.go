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
