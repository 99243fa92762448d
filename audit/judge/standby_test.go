package judge

import (
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

// Node 0 returns node 1 throughout, and starts again at 99 s. Node 1's reply lapses at 70 s, so rounds from 100 s are late.
func TestAFirstViewMayNotReturnPeersOnStandby(t *testing.T) {
	for renewed, holds := range map[float64]bool{99: true, 105: false, 129: false} {
		w := smallWorld(record.PollsTrial)
		w.refusal(99, 0)
		w.add(60, record.Offer, 1).For = 10
		w.add(renewed, record.Offer, 1)
		verdicts := w.judge(t)
		for _, check := range []string{"no departed peer", "a poll is a round"} {
			if verdicts[check].Held() != holds {
				t.Errorf("renewed at %v s: %v", renewed, verdicts[check])
			}
		}
	}
}
