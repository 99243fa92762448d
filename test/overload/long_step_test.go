package overload

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/harness"
)

// sampleThrough takes rounds for a time, and returns the longest in which the node made no draw.
func sampleThrough(t *testing.T, p *harness.Puppets, span time.Duration) (longest time.Duration) {
	challenges, since := p.Status().Counters.Challenges, time.Now()
	harness.During(span, func() {
		harness.Sample(t, p.Node)
		if sent := p.Status().Counters.Challenges; sent != challenges {
			challenges, since = sent, time.Now()
		}
		longest = max(longest, time.Since(since))
	})
	return longest
}

// Packets come as fast as the host can read them, so one step reads for over 8 s. That is no pause.
func TestStepThatReadsForLongCostsNoProof(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		p.Background(func(context.Context) { p.Challenge(ctx, 200) })
		p.Background(func(context.Context) {
			for ; ctx.Err() == nil; time.Sleep(7 * time.Millisecond) {
				p.StallAfterRead.Store(int64(170 * time.Millisecond))
			}
		})
		if longest := sampleThrough(t, p, 30*time.Second); longest <= 8*time.Second {
			t.Errorf("its longest step took only %v", longest)
		}
	})
}

func TestNodeThatIsAskedAThirdMoreThanItCanAnswerServesOnAndAnswersMany(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		const span, capacity = 90 * time.Second, 100
		p.PacketCost.Store(int64(time.Second / capacity))
		ctx, cancel := context.WithTimeout(t.Context(), span)
		defer cancel()
		p.Background(func(context.Context) { p.Challenge(ctx, capacity*4/3) })
		before := p.Status().Counters
		sampleThrough(t, p, span)
		after := p.Status().Counters
		if answered := float64(after.Signatures-before.Signatures) / span.Seconds(); answered < capacity/2 || after.Shed == before.Shed {
			t.Errorf("it answers %.0f a second, and has dropped %d", answered, after.Shed-before.Shed)
		}

		p.PacketCost.Store(0)
		sampleThrough(t, p, 15*time.Second)
		before = p.Status().Counters
		p.Background(func(ctx context.Context) { p.Challenge(ctx, capacity*4/3) })
		if sampleThrough(t, p, 15*time.Second); p.Status().Counters.Shed != before.Shed {
			t.Error("it drops requests after the load has passed")
		}
	})
}
