package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/test/harness"
)

// refusedIn asks for a round each second, and returns for how long it is refused.
func refusedIn(p *harness.Puppets, span time.Duration) (refused time.Duration) {
	for range span / time.Second {
		time.Sleep(time.Second)
		if _, err := p.Sample(20); err != nil {
			refused += time.Second
		}
	}
	return refused
}

// refusedAfterALeap has the node asked at a rate, on 0.5 Mbit/s, which has room for 48 replies a second.
func refusedAfterALeap(p *harness.Puppets, rate float64) time.Duration {
	p.Locked(func() { p.Uplink = (&modem{bitsPerSecond: 0.5e6, queue: 20 * time.Second}).carry })
	harness.SetReply(p.T, p.Node, replyOf(1000), time.Hour)
	p.Ask(50, rate)
	return refusedIn(p, time.Minute)
}

func TestALeapOfLoadDoesNotFillADeepQueue(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		refused := refusedAfterALeap(p, 120)
		if refused > 25*time.Second {
			t.Fatalf("samples are refused for %v", refused)
		}
		knownbug.Shows(t, "k62-leap-halts", refused > 0, "samples are refused for %v", refused)
	})
}

// refusedAfterAnOutage has the node vote on 128 kbit/s, which then fails for 12 s.
func refusedAfterAnOutage(p *harness.Puppets, queue time.Duration) time.Duration {
	voteThrough(p, (&modem{bitsPerSecond: 128e3, queue: queue}).carry)
	time.Sleep(time.Minute)
	p.Locked(func() { p.Down = true })
	time.Sleep(12 * time.Second)
	p.Locked(func() { p.Down = false })
	return refusedIn(p, 2*time.Minute)
}

func TestAVoterOnAThinnerLinkStillRefusesRounds(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		voteThrough(p, (&modem{bitsPerSecond: 64e3, queue: time.Second}).carry)
		refused := refusedIn(p, 2*time.Minute)
		knownbug.Shows(t, "short-uplink-collapses", refused > 0, "on 64 kbit/s it refuses for %v", refused)
	})
}

func TestAVoterOnAVeryThinLinkServesSoonAfterAnOutage(t *testing.T) {
	for _, queue := range []time.Duration{300 * time.Millisecond, time.Second} {
		for _, peers := range []int{50, 300} {
			t.Run(fmt.Sprint(queue, " among ", peers), func(t *testing.T) {
				wantAtMost(t, "seconds of refusals", limits{runs: 3, mean: 20, worst: 30}, peers, func(p *harness.Puppets) float64 { return refusedAfterAnOutage(p, queue).Seconds() })
			})
		}
	}
}
