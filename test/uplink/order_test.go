package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/harness"
)

func TestALinkWithAQueueForEachFlowCarriesWhatFits(t *testing.T) {
	for _, regrouped := range []float64{0.7, 1} {
		t.Run(fmt.Sprint(regrouped), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				link := &modem{bitsPerSecond: 0.65e6, queue: 1500 * time.Millisecond}
				p.Locked(func() { p.Regrouped = regrouped })
				behind(p, link)
				time.Sleep(30 * time.Second)
				const fits, span = 0.65, 70 * time.Second // longer than a limit lasts without a timing
				refusals := countRefusals(p, span)
				used := p.ShareIn(span) / fits
				if t.Logf("%.0f%% of the votes that fit come in time, and %d rounds are refused", 100*used, refusals.Load()); used < 0.6 || refusals.Load() > 0 {
					t.Error("want 60%, and none")
				}
				p.Locked(func() { link.bitsPerSecond = 5e6 })
				time.Sleep(time.Minute)
				wantVotes(p, 10*time.Second)
			})
		})
	}
}
