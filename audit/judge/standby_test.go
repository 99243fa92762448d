package judge

import (
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

// Node 0 returns node 1 throughout. It refuses at 99 s, and node 1 leaves so that only rounds from 100 s are late.
func TestAFirstViewMayReturnOnlyPeersOnStandby(t *testing.T) {
	lapse := func(reason string, until float64) spoiler {
		return func(w *world) {
			offer := w.add(60, record.Offer, 1)
			offer.For, offer.Reason = 10, reason
			w.add(until, record.Offer, 1).Reason = reason
		}
	}
	for name, c := range map[string]struct {
		leave spoiler
		holds bool
	}{
		"on standby":          {lapse(record.Standby, 129), true},
		"on standby for long": {lapse(record.Standby, 135), false},
		"not serving":         {lapse("", 129), false},
		"on standby and dead": {func(w *world) {
			lapse(record.Standby, 129)(w)
			w.add(70, record.Pause, 1)
			w.add(129, record.Resume, 1)
		}, false},
	} {
		w := smallWorld(record.PollsTrial)
		w.refusal(99, 0)
		c.leave(w)
		verdicts := w.judge(t)
		for _, check := range []string{"no departed peer", "a poll is a round"} {
			if verdicts[check].Held() != c.holds {
				t.Errorf("%s: %v", name, verdicts[check])
			}
		}
	}
}
