package client

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/missed"
)

// startedPace returns a pace at the usual interval, and how many events it has asked for, with the first.
func startedPace(trip, overlap time.Duration, remote bool) (p *pace, asked *int) {
	asked = new(1)
	p = &pace{interval: peersample.DefaultInterval, overlap: overlap, ask: func(events, _, _ int) { *asked += events }, measure: func() {}, dropped: new(missed.Rounds)}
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
		p, asked := startedPace(c.trip, c.overlap, c.remote)
		atStart := *asked
		const events = 20
		for number := range uint64(events) {
			p.arrived(number+1, false).done(c.keptUp)
		}
		if atStart != c.atStart || *asked-events != c.later {
			t.Errorf("%s: it asks for %d at the start and %d later, want %d and %d", name, atStart, *asked-events, c.atStart, c.later)
		}
	}
}

func TestOneSlowUpgradeDoesNotMakeADaemonFar(t *testing.T) {
	p, asked := startedPace(time.Second, 0, false)
	if !p.measuring {
		t.Error("it does not measure again")
	}
	for number, trip := range []time.Duration{time.Millisecond, time.Second} {
		p.measured(trip)
		if p.arrived(uint64(number+1), false).done(true); *asked != number+2 {
			t.Errorf("after %d events it has asked for %d", number+1, *asked)
		}
	}
}

// The daemon may draw every event as soon as it is asked for. The reader holds some, as WhenDue does, and passes over others.
func TestADaemonCountsAsRestOnlyTheRoundsThatItsReaderHasUsed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var drawn, reported, used, held int
		p := &pace{interval: peersample.DefaultInterval, measure: func() {}, dropped: new(missed.Rounds)}
		p.ask = func(events, dropped, open int) {
			drawn, reported = drawn+events, reported+dropped
			if counted := drawn - 1 - reported - open; counted != used {
				t.Fatalf("round %d counts on %d, and %d were used", drawn, counted, used)
			}
		}
		drawn = 1
		p.start(rapid.SampledFrom([]time.Duration{0, 300 * time.Millisecond, time.Second}).Draw(t, "trip"), true)
		for number := uint64(1); number < 50; number++ {
			turn := p.arrived(number, false)
			if int(number) < drawn && rapid.Bool().Draw(t, "overtaken") {
				continue
			}
			turn.use()
			taken := rapid.IntRange(0, held+1).Draw(t, "taken")
			lost := rapid.IntRange(0, taken).Draw(t, "lost")
			used, held = used+taken-lost, held+1-taken
			p.dropped.Add(lost)
			p.dropped.SetOpen(held)
			turn.done(rapid.Bool().Draw(t, "kept up"))
		}
	})
}
