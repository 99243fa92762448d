package client

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/missed"
)

// startedPace returns a pace at the usual interval, and how many events it has asked for, with the first.
func startedPace(trip, overlap time.Duration, remote bool) (p *pace, asked *int) {
	asked = new(1)
	p = &pace{interval: peersample.DefaultInterval, overlap: overlap, ask: func(events int) { *asked += events }, measure: func() {}}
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

func TestRoundsThatAFarDaemonDrewBeforeItHeardOfADropSayTooSoon(t *testing.T) {
	c, err := New("unix:unused")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for trip, want := range map[time.Duration][]uint64{0: nil, 300 * time.Millisecond: {6, 7}} {
		p, _ := startedPace(trip, 0, true)
		p.dropped = new(missed.Rounds)
		var early []uint64
		for number := uint64(1); number < 12; number++ {
			a := arrival{turn: p.arrived(number, false), drawn: c.now(), due: clock.Now(), limit: clock.Now() + time.Hour}
			if number == 5 && trip > 0 {
				continue // the next has overtaken it
			}
			a.Round = peersample.Round{Peers: []peersample.Peer{{ExpiresAt: time.Now().Add(time.Hour)}}, Distinct: 1}
			event, err := c.vet(t.Context(), peersample.Request{Count: 1}, a)
			if err != nil || event.Refusal != nil {
				t.Fatal(err, event.Refusal)
			}
			if a.turn.done(true); event.TooSoon > 0 {
				early = append(early, number)
			}
		}
		if !slices.Equal(early, want) {
			t.Errorf("at a round trip of %v, the rounds %v say so, want %v", trip, early, want)
		}
	}
}
