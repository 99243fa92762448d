package overload

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/harness"
)

// Challenges come as fast as the host can answer them, so one step reads for over 8 s. That is no pause.
func TestStepThatReadsForLongCostsNoProof(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		p.PacketCost.Store(int64(2500 * time.Microsecond))
		ctx, cancel := context.WithTimeout(t.Context(), 8500*time.Millisecond)
		defer cancel()
		p.Background(func(context.Context) { p.Challenge(ctx, 420) })
		var standstill time.Duration
		challenges, since := p.Status().Counters.Challenges, time.Now()
		harness.During(30*time.Second, func() {
			harness.Sample(t, p.Node)
			if sent := p.Status().Counters.Challenges; sent != challenges {
				challenges, since = sent, time.Now()
			}
			standstill = max(standstill, time.Since(since))
		})
		if standstill <= 8*time.Second {
			t.Errorf("its longest step took only %v", standstill)
		}
	})
}
