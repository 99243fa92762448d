package peersample

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/host/process"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

func pollIn(ctx context.Context, c *Client, timeout time.Duration) error {
	_, err := c.Poll(ctx, PollRequest{Request: Request{Count: 20}, Timeout: timeout})
	return err
}

func pollAs(t *testing.T, c *Client, timeout time.Duration) error {
	return pollIn(t.Context(), c, timeout)
}

func newProcess(t *testing.T) context.Context {
	return process.WithReserve(t.Context(), new(poll.Reserve))
}

func TestManyHastyClientsLeaveANewOneItsReserve(t *testing.T) {
	amongPuppets(t, 100, func(t *testing.T, p *puppets) {
		var polls sync.WaitGroup
		startHasty := func() {
			for range 16 {
				hasty := p.NewClient()
				for range 10 {
					polls.Go(func() { _ = pollAs(t, hasty, MinPollTimeout) })
				}
			}
		}
		startHasty() // these are given up, and leave no room
		polls.Wait()
		startHasty() // these draw on the reserves
		defer polls.Wait()
		synctest.Wait()
		if err := pollAs(t, p.NewClient(), 250*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

func TestCrowdOfKnownHastyClientsLeavesANewOneItsReserve(t *testing.T) {
	amongPuppets(t, 100, func(t *testing.T, p *puppets) {
		var polls sync.WaitGroup
		var crowd [250]*Client
		for i := range crowd {
			crowd[i] = p.NewClient()
		}
		for range 2 {
			polls.Wait()
			for _, hasty := range crowd {
				polls.Go(func() { _ = pollAs(t, hasty, MinPollTimeout) })
			}
		}
		defer polls.Wait()
		synctest.Wait()
		if err := pollAs(t, p.NewClient(), 250*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

func TestEverNewHastyClientsLeaveAVoterItsReserve(t *testing.T) {
	amongPuppets(t, 100, func(t *testing.T, p *puppets) {
		const timeout = 300 * time.Millisecond
		voter := p.NewClient()
		if err := pollAs(t, voter, timeout); err != nil {
			t.Fatal(err)
		}
		var polls sync.WaitGroup
		defer polls.Wait()
		heldBack := 0
		for beat := range 100 {
			for range 160 {
				polls.Go(func() { _ = pollAs(t, p.NewClient(), MinPollTimeout) })
			}
			if synctest.Wait(); beat%10 == 5 {
				if err := pollAs(t, p.NewClient(), MinPollTimeout); errors.Is(err, ErrTooManyPolls) {
					heldBack++ // now and then all that was given up has just lapsed
				}
				polls.Go(func() {
					if err := pollAs(t, voter, timeout); err != nil {
						t.Errorf("the voter's poll at beat %d: %v", beat, err)
					}
				})
				synctest.Wait()
			}
			time.Sleep(10 * time.Millisecond)
		}
		if heldBack < 5 {
			t.Errorf("the crowd was held back at %d of the voter's 10 polls", heldBack)
		}
	})
}

func TestEverNewHastyClientsOfOneProcessLeaveAnotherItsPolls(t *testing.T) {
	const timeout = 300 * time.Millisecond
	// Each returns the next poll of a process.
	for name, sound := range map[string]func(*testing.T, *puppets) func() error{
		"newcomers": func(t *testing.T, p *puppets) func() error {
			return func() error { return pollIn(newProcess(t), p.NewClient(), timeout) }
		},
		"new schedules": func(t *testing.T, p *puppets) func() error {
			return func() (refusal error) {
				for event, err := range p.NewClient().Polls(newProcess(t), PollSchedule{PollRequest: PollRequest{Request: Request{Count: 20}, Timeout: timeout}}) {
					refusal = errors.Join(err, event.Refusal)
					break
				}
				return refusal
			}
		},
		"a voter that gets no replies": func(t *testing.T, p *puppets) func() error {
			ctx, voter := newProcess(t), p.NewClient()
			return func() error { return pollIn(ctx, voter, MinPollTimeout) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			amongPuppets(t, 100, func(t *testing.T, p *puppets) {
				var polls sync.WaitGroup
				defer polls.Wait()
				hasty, next := newProcess(t), sound(t, p)
				for beat := range 100 {
					for range 160 {
						polls.Go(func() { _ = pollIn(hasty, p.NewClient(), MinPollTimeout) })
					}
					if synctest.Wait(); beat%10 == 5 {
						polls.Go(func() {
							if err := next(); err != nil {
								t.Errorf("at beat %d: %v", beat, err)
							}
						})
						synctest.Wait()
					}
					time.Sleep(10 * time.Millisecond)
				}
			})
		})
	}
}
