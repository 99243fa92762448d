package census

import (
	"fmt"
	"strings"
	"testing"
)

func firmReport(floor, live int) *Report {
	return &Report{Serving: true, MinPrefixes: floor, LivePrefixes: live, LiveError: live / 100, WindowSeconds: 300}
}

func TestTheTimerMovesAFloorByAFiftiethAndConfirmsNoneThatIsTooLow(t *testing.T) {
	for name, c := range map[string]struct {
		floor, live, usual, ipv6 int
		sudden                   bool
		want                     Step
	}{
		"right":                  {floor: 800, live: 1000, want: Step{800, true}},
		"slow growth":            {floor: 800, live: 1030, want: Step{816, true}},
		"fast growth":            {floor: 800, live: 1040, want: Step{816, false}},
		"a small network":        {floor: 10, live: 15, want: Step{11, false}},
		"a small loss":           {floor: 800, live: 900, usual: 900, want: Step{784, true}},
		"attackers hide":         {floor: 800, live: 900, usual: 1000, want: Step{800, true}},
		"attackers come back":    {floor: 800, live: 1000, sudden: true, want: Step{800, true}},
		"a crowd has come":       {floor: 800, live: 2000, sudden: true, want: Step{800, false}},
		"a crowd has left":       {floor: 880, live: 1000, usual: 9000, want: Step{889, true}},
		"IPv4 could not meet it": {floor: 800, live: 1500, ipv6: 690, want: Step{800, false}},
	} {
		r := firmReport(c.floor, c.live)
		r.LiveIPv4, r.LiveIPv6, r.Signals.SuddenGrowth = c.live-c.ipv6, c.ipv6, c.sudden
		if got, err := r.Step(c.usual); err != nil || got != c.want {
			t.Errorf("%s: %+v, %v; want %+v", name, got, err, c.want)
		}
	}
}

func TestTheTimerGoesOnlyByANodeThatSeesTheWholeNetwork(t *testing.T) {
	for want, spoil := range map[string]func(*Report){
		"does not serve":   func(r *Report) { r.Serving = false },
		"too few draws":    func(r *Report) { r.WindowSeconds = 5 },
		"address families": func(r *Report) { r.OneFamily = true },
		"newer file":       func(r *Report) { r.Files = []FileShare{{Kind: Newer, Share: 0.9}} },
	} {
		r := firmReport(800, 1000)
		spoil(r)
		if _, err := r.Step(0); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("it says %v, want %q", err, want)
		}
	}
}
