package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// Release 0.7.1 served in these losses. Plain tests have each case up to a point shallower.
func TestLossesOfJustOverAQuarterCanStopANode(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		bug      string
		prefixes int
		run      func(*outage) odds
	}{
		"a loss of 25.5%": {"chance-stops-at-a-quarter", 3000, func(o *outage) odds {
			o.settle(Config{})
			o.lose(25.5)
			return o.during(6 * time.Minute)
		}},
		"26% under an outgrown floor": {"chance-stops-at-a-quarter", 3000, func(o *outage) odds {
			o.settle(Config{MinPrefixes: 2250})
			o.lose(26)
			return o.during(6 * time.Minute)
		}},
		"silent attackers at 25%": {"slow-proof-in-a-loss", 12_000, func(o *outage) odds {
			o.settle(Config{})
			o.silence(25)
			o.during(time.Minute)
			return o.during(2 * time.Minute)
		}},
		"a restart at 25.4%": {"slow-proof-in-a-loss", 12_000, func(o *outage) odds {
			o.settle(Config{})
			o.prefixes = 8950
			o.restart(10*time.Second, 0)
			o.during(time.Minute)
			return o.during(time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seed, refused := uint64(0), false
			for ; seed < 60 && !refused; seed++ {
				got := c.run(newOutage(t, c.prefixes, 1+seed))
				refused = got.all < got.asked
			}
			knownbug.Shows(t, c.bug, refused, "it refuses on one of %d seeds: %v", seed, refused)
		})
	}
}
