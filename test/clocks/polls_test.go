package clocks

import (
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// Puppets state no clock, so a step stays added to their ages. Among so many, a round has old seats and young ones.
func TestAStepThatIsAddedToAgesExpiresNoPoll(t *testing.T) {
	const due = 120
	for _, c := range []struct{ step, timeout time.Duration }{
		{2 * time.Second, peersample.MaxPollTimeout}, {4 * time.Second, peersample.DefaultPollTimeout}, {8 * time.Second, peersample.DefaultPollTimeout},
	} {
		t.Run(c.step.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
				slow := c.timeout - 400*time.Millisecond
				p.Locked(func() { p.VoteLag = func(prefix.Host, wire.Nonce) time.Duration { return slow } })
				p.Date.Store(new(func() time.Time { return time.Now().Add(c.step) }))
				request, results := harness.AskTwenty, 0
				request.Timeout = c.timeout
				next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: request}))
				for number := uint64(0); number < due; {
					event, err := next()
					harness.WantNoError(t, err)
					if number = event.Number; event.Refusal == nil && number <= due {
						results++
					}
				}
				if results != due {
					t.Errorf("%d of %d polls gave a result", results, due)
				}
			})
		})
	}
}
