package clocks

import (
	"errors"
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

// A step that is too short to count as one can still expire a vote that comes at the end of the longest timeout.
func TestAPollWhoseSingleVoteExpiresHasOneOutcomeInItsTurn(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { p.VoteLag = func(prefix.Host, wire.Nonce) time.Duration { return 2600 * time.Millisecond } })
		began := time.Now()
		p.Date.Store(new(func() time.Time {
			return time.Now().Add([]time.Duration{-490 * time.Millisecond, 490 * time.Millisecond}[int(time.Since(began).Seconds())/3%2])
		}))
		request := harness.AskTwenty
		request.Timeout = peersample.MaxPollTimeout
		next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: request, EachVote: true}))
		expired := 0
		for ended := uint64(0); ended < 200; {
			event, err := next()
			if harness.WantNoError(t, err); event.Number <= ended {
				t.Fatalf("after the outcome of poll %d came %+v", ended, event)
			}
			if event.Arrived == nil {
				ended = event.Number
			}
			if errors.Is(event.Refusal, peersample.ErrExpired) {
				expired++
			}
		}
		if expired == 0 {
			t.Error("no poll has expired")
		}
	})
}
