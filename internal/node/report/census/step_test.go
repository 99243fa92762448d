package census

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

func firmReport(floor, live int) *Report {
	return &Report{Serving: true, MinPrefixes: floor, LivePrefixes: live, LiveError: live / 100, WindowSeconds: 300}
}

func TestTheTimerMovesAFloorByAFiftiethAndConfirmsNoneThatIsTooLow(t *testing.T) {
	for name, c := range map[string]struct {
		floor, live, quiet, usual, ipv6 int
		sudden                          bool
		want                            Step
	}{
		"right":                    {floor: 800, live: 1000, want: Step{800, true}},
		"slow growth":              {floor: 800, live: 1030, want: Step{816, true}},
		"fast growth":              {floor: 800, live: 1040, want: Step{816, false}},
		"a small network":          {floor: 10, live: 15, want: Step{11, false}},
		"a small loss":             {floor: 800, live: 900, quiet: 900, usual: 900, want: Step{784, true}},
		"in the node's first hour": {floor: 800, live: 900, usual: 900, want: Step{800, true}},
		"attackers hide":           {floor: 800, live: 900, quiet: 900, usual: 1000, want: Step{800, true}},
		"attackers come back":      {floor: 800, live: 1000, sudden: true, want: Step{800, true}},
		"a crowd has come":         {floor: 800, live: 2000, sudden: true, want: Step{800, false}},
		"a crowd has left":         {floor: 880, live: 1000, usual: 9000, want: Step{889, true}},
		"the busy hour":            {floor: 560, live: 1000, quiet: 700, usual: 700, want: Step{560, true}},
		"doubled today":            {floor: 800, live: 2000, quiet: 1000, usual: 1000, want: Step{800, false}},
		"a long, shallow cut":      {floor: 800, live: 850, quiet: 850, usual: 1000, want: Step{800, true}},
		"a newcomer in a cut":      {floor: 800, live: 850, want: Step{800, true}},
		"IPv4 could not meet it":   {floor: 800, live: 1500, ipv6: 690, want: Step{800, false}},
	} {
		r := firmReport(c.floor, c.live)
		r.QuietPrefixes = c.quiet
		r.LiveIPv4, r.LiveIPv6, r.Signals.SuddenGrowth = c.live-c.ipv6, c.ipv6, c.sudden
		if got, err := r.Step(c.usual); err != nil || got != c.want {
			t.Errorf("%s: %+v, %v; want %+v", name, got, err, c.want)
		}
	}
}

func TestTheTimerGoesOnlyByANodeThatSeesTheWholeNetwork(t *testing.T) {
	for want, spoil := range map[string]func(*Report){
		"does not serve":   func(r *Report) { r.Serving = false },
		"than it requires": func(r *Report) { r.Pressed = true },
		"too few draws":    func(r *Report) { r.WindowSeconds = 5 },
		"address families": func(r *Report) { r.OneFamily = true },
		"may be cut off":   func(r *Report) { r.QuietPrefixes = 1150 },
		"newer file":       func(r *Report) { r.Files = []FileShare{{Kind: Newer, Share: 0.9}} },
	} {
		r := firmReport(800, 1000)
		spoil(r)
		if _, err := r.Step(0); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("it says %v, want %q", err, want)
		}
	}
}

func TestAtAnyHourTheTimerConfirmsAFloorThatTheTroughOfADailySwingMeets(t *testing.T) {
	const day = 24 * time.Hour
	for hour := time.Duration(0); hour < day; hour += 3 * time.Hour {
		trend, floor := newTrend(), 560
		for now := time.Duration(0); now < 15*day; now += readEvery {
			live := round(850 + 150*math.Cos(2*math.Pi*float64(now)/float64(day)))
			if trend.read(now, &core.Status{Live: live}); now < day || now%day != hour {
				continue
			}
			r := firmReport(floor, live)
			r.QuietPrefixes = trend.quietest()
			step, err := r.Step(700)
			if floor = step.Floor; err != nil || !step.Confirmed || floor < 560 || floor > 565 {
				t.Fatalf("after %v: %+v, %v", now, step, err)
			}
		}
	}
}

func TestTheQuietestHourIsOneOfTheLastDayAndNoShortCutOrHalt(t *testing.T) {
	all := scattered(0, 100)
	w := newIdeal(1, nil, all)
	for _, c := range []struct {
		live    int
		refusal *core.Refusal
		length  time.Duration
		want    int
	}{
		{82, nil, 20 * time.Minute, 0},
		{100, nil, time.Hour, 100},
		{30, &core.Refusal{}, 2 * time.Hour, 100},
		{85, nil, 2 * time.Hour, 85},
		{100, nil, 23 * time.Hour, 85},
		{100, nil, 2 * time.Hour, 100},
	} {
		for end := w.now + c.length; w.now < end; w.now += readEvery {
			w.trend.read(w.now, &core.Status{Live: c.live, Refusal: c.refusal})
		}
		if got := w.report().QuietPrefixes; got != c.want {
			t.Fatalf("after %v it had %d prefixes, want %d", w.now, got, c.want)
		}
	}
}
