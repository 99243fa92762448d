package client

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample"
)

// startedFlow returns a flow at the usual interval, and how many events it has asked for, with the first.
func startedFlow(trip, overlap time.Duration, remote bool) (p *flow, asked *int) {
	asked = new(1)
	p = &flow{interval: peersample.DefaultInterval, overlap: overlap, ask: func(events int) { *asked += events }, measure: func() {}}
	p.start(trip, remote)
	return p, asked
}

func TestOnlyAFarReaderThatKeepsUpAsksAhead(t *testing.T) {
	const far = 300 * time.Millisecond
	for name, c := range map[string]struct {
		trip, overlap  time.Duration
		remote, keptUp bool
		atStart, later int
	}{
		"near":              {20 * time.Millisecond, 0, true, true, 1, 1},
		"near, with polls":  {20 * time.Millisecond, peersample.MaxPollTimeout, true, true, 1, 1},
		"far":               {far, 0, true, true, 3, 3},
		"far, with polls":   {far, peersample.DefaultPollTimeout, true, true, 5, 5},
		"far and slow":      {far, 0, true, false, 3, 1},
		"far, by a tunnel":  {far, 0, false, true, 1, 3},
		"paused at opening": {time.Hour, 0, false, true, 1, 16},
	} {
		p, asked := startedFlow(c.trip, c.overlap, c.remote)
		atStart := *asked
		const events = 20
		for number := range uint64(events) {
			p.arrived(number + 1).done(c.keptUp)
		}
		if atStart != c.atStart || *asked-events != c.later {
			t.Errorf("%s: it asks for %d at the start and %d later, want %d and %d", name, atStart, *asked-events, c.atStart, c.later)
		}
	}
}

func TestOneSlowUpgradeDoesNotMakeADaemonFar(t *testing.T) {
	p, asked := startedFlow(time.Second, 0, false)
	if !p.measuring {
		t.Error("it does not measure again")
	}
	for number, trip := range []time.Duration{time.Millisecond, time.Second} {
		p.measured(trip)
		if p.arrived(uint64(number + 1)).done(true); *asked != number+2 {
			t.Errorf("after %d events it has asked for %d", number+1, *asked)
		}
	}
}

// The daemon may start every poll as soon as it is asked for.
func TestADaemonIsToldOfEveryResultThatItsReaderHasNotHad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, asked := startedFlow(rapid.SampledFrom([]time.Duration{0, 300 * time.Millisecond, time.Second}).Draw(t, "trip"), 0, true)
		used := rapid.IntRange(0, 50).Draw(t, "used")
		for number := range uint64(used) {
			turn := p.arrived(number + 1)
			turn.use()
			turn.done(rapid.Bool().Draw(t, "kept up"))
		}
		if reported := p.end(); *asked-reported != used {
			t.Fatalf("of %d results %d were used, and %d are reported", *asked, used, reported)
		}
	})
}
