package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestLossOf24PercentStopsNobody(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		prefixes int
		run      func(*outage) odds
	}{
		"a loss of 24.8%": {3000, func(o *outage) odds {
			o.settle(Config{})
			o.lose(24.8)
			return o.during(6 * time.Minute)
		}},
		"24% under an outgrown floor": {3000, func(o *outage) odds {
			o.settle(Config{MinPrefixes: 2250})
			o.lose(24)
			return o.during(6 * time.Minute)
		}},
		"silent attackers at 24%": {12_000, func(o *outage) odds {
			o.settle(Config{})
			o.silence(24)
			o.during(time.Minute)
			return o.during(2 * time.Minute)
		}},
		"a restart at 24%": {12_000, func(o *outage) odds {
			o.settle(Config{})
			o.prefixes = 9120
			o.restart(10*time.Second, 0)
			o.during(time.Minute)
			return o.during(time.Second)
		}},
	} {
		onSeeds(t, name, 4, func(t *testing.T, seed uint64) {
			c.run(newOutage(t, c.prefixes, seed)).wantServed(t, 100, 100)
		})
	}
}

func TestNodeThatStopsNearItsLineCanTakeOverAMinuteToServeInALossOf24Percent(t *testing.T) {
	t.Parallel()
	late := false
	for seed := uint64(0); seed < 100 && !late; seed++ {
		o := newOutage(t, 2000, seed)
		o.settle(Config{})
		o.lose(28)
		o.during(2 * time.Minute)
		o.lose(24)
		o.during(time.Minute)
		late = !o.serving()
	}
	knownbug.Shows(t, "slow-proof-in-a-loss", late, "it still refuses after a minute: %v", late)
}
