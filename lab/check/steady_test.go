package check

import (
	"slices"
	"testing"
	"time"
)

func TestANodeMustServeTheRateThatItsClientAsksFor(t *testing.T) {
	w := flatWorld(900, time.Minute)
	w.Nodes[3].Rate = 400
	s := summarize(t, w, newIdeal(w).part(0, 1, watched))
	if f := s.Verdicts[2].Failures; !slices.Equal(failureKinds(s), []string{"steady/slow"}) || len(f) != 1 || f[0].Node != w.Nodes[3].Host.String() {
		t.Error(printed(s))
	}
}

func TestAFastClientMayLackAQuarterOfASecond(t *testing.T) {
	const period = 50 * time.Millisecond
	for missed, enough := range map[int]bool{5: true, 6: false} {
		p := pace{asked: 400}
		for at := time.Duration(0); at < time.Minute; at += period {
			if at < 20*sec || at >= 20*sec+time.Duration(missed)*period {
				p.add(at, RoundSize)
			}
		}
		if p.end(time.Minute); (p.lowest.Rate >= 400) != enough {
			t.Errorf("without %d rounds: %+v", missed, p.lowest)
		}
	}
}
