package overload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/process"
	"github.com/tessellate/peersample/test/harness"
)

func pollIn(ctx context.Context, c *peersample.Client, timeout time.Duration) error {
	_, err := c.Poll(ctx, peersample.PollRequest{Request: peersample.Request{Count: 20}, Timeout: timeout})
	return err
}

func pollAs(t *testing.T, c *peersample.Client, timeout time.Duration) error {
	return pollIn(t.Context(), c, timeout)
}

func newProcess(t *testing.T) context.Context {
	return process.WithName(t.Context(), rand.Text())
}

func TestManyHastyClientsLeaveANewOneItsShare(t *testing.T) {
	harness.AmongPuppets(t, 100, func(t *testing.T, p *harness.Puppets) {
		var polls sync.WaitGroup
		startHasty := func() {
			for range 16 {
				hasty := p.NewClient()
				for range 10 {
					polls.Go(func() { _ = pollAs(t, hasty, peersample.MinPollTimeout) })
				}
			}
		}
		startHasty() // these are given up, and leave no room
		polls.Wait()
		startHasty() // these take their shares
		defer polls.Wait()
		synctest.Wait()
		if err := pollAs(t, p.NewClient(), 250*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

func TestCrowdOfKnownHastyClientsLeavesANewOneItsShare(t *testing.T) {
	harness.AmongPuppets(t, 100, func(t *testing.T, p *harness.Puppets) {
		var polls sync.WaitGroup
		var crowd [250]*peersample.Client
		for i := range crowd {
			crowd[i] = p.NewClient()
		}
		for range 2 {
			polls.Wait()
			for _, hasty := range crowd {
				polls.Go(func() { _ = pollAs(t, hasty, peersample.MinPollTimeout) })
			}
		}
		defer polls.Wait()
		synctest.Wait()
		if err := pollAs(t, p.NewClient(), 250*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

func TestEverNewHastyClientsLeaveAVoterItsShare(t *testing.T) {
	harness.AmongPuppets(t, 100, func(t *testing.T, p *harness.Puppets) {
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
				polls.Go(func() { _ = pollAs(t, p.NewClient(), peersample.MinPollTimeout) })
			}
			if synctest.Wait(); beat%10 == 5 {
				if err := pollAs(t, p.NewClient(), peersample.MinPollTimeout); errors.Is(err, peersample.ErrTooManyPolls) {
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
	for name, sound := range map[string]func(*testing.T, *harness.Puppets) func() error{
		"newcomers": func(t *testing.T, p *harness.Puppets) func() error {
			return func() error { return pollIn(newProcess(t), p.NewClient(), timeout) }
		},
		"new schedules": func(t *testing.T, p *harness.Puppets) func() error {
			return func() (refusal error) {
				for event, err := range p.NewClient().Polls(newProcess(t), peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 20}, Timeout: timeout}}) {
					refusal = errors.Join(err, event.Refusal)
					break
				}
				return refusal
			}
		},
		"a voter that gets no replies": func(t *testing.T, p *harness.Puppets) func() error {
			ctx, voter := newProcess(t), p.NewClient()
			return func() error { return pollIn(ctx, voter, peersample.MinPollTimeout) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.AmongPuppets(t, 100, func(t *testing.T, p *harness.Puppets) {
				var polls sync.WaitGroup
				defer polls.Wait()
				hasty, next := newProcess(t), sound(t, p)
				for beat := range 100 {
					for range 160 {
						polls.Go(func() { _ = pollIn(hasty, p.NewClient(), peersample.MinPollTimeout) })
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

func TestShortPollsOfOneClientLeaveRoomForAnother(t *testing.T) {
	for name, c := range map[string]struct {
		// Each 10 ms the hasty client starts so many polls, and waits so long for them.
		polls             int
		timeout, patience time.Duration
		othersTimeout     time.Duration
	}{
		"they time out":      {120, peersample.MinPollTimeout, time.Second, 300 * time.Millisecond},
		"they are cancelled": {30, peersample.DefaultPollTimeout, time.Millisecond, peersample.DefaultPollTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			harness.AmongPuppets(t, 100, func(t *testing.T, p *harness.Puppets) {
				ask := func(ctx context.Context, c *peersample.Client, timeout time.Duration) error {
					_, err := c.Poll(ctx, peersample.PollRequest{Request: peersample.Request{Count: 20}, Timeout: timeout})
					return err
				}
				hasty, other := p.NewClient(), p.NewClient()
				var refused atomic.Int64
				var others sync.WaitGroup
				for beat := range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), c.patience)
					var polls sync.WaitGroup
					for range c.polls {
						polls.Go(func() {
							if errors.Is(ask(ctx, hasty, c.timeout), peersample.ErrTooManyPolls) {
								refused.Add(1)
							}
						})
					}
					polls.Wait()
					cancel()
					if beat%10 == 0 {
						others.Go(func() {
							if err := ask(t.Context(), other, c.othersTimeout); err != nil {
								t.Errorf("the other client's poll at beat %d: %v", beat, err)
							}
						})
					}
					time.Sleep(10 * time.Millisecond)
				}
				others.Wait()
				if refused.Load() == 0 {
					t.Error("nothing holds the hasty client back")
				}
			})
		})
	}
}

// hastyCrowd is so many processes. Each starts a poll of count at each gap, through a new client, and gives it up at once.
type hastyCrowd struct {
	processes, count int
	gap              time.Duration
}

// run polls until ctx ends.
func (c hastyCrowd) run(ctx context.Context, p *harness.Puppets) {
	var polls sync.WaitGroup
	defer polls.Wait()
	processes := make([]context.Context, c.processes)
	for i := range processes {
		processes[i] = newProcess(p.T)
	}
	for i := 0; ctx.Err() == nil; i++ {
		polls.Go(func() {
			request := peersample.PollRequest{Request: peersample.Request{Count: c.count}, Timeout: peersample.MinPollTimeout}
			_, _ = p.NewClient().Poll(processes[i%c.processes], request)
		})
		time.Sleep(c.gap / time.Duration(c.processes))
	}
}

func TestManyHastyProcessesLeaveRoomForAVoterWhoseLastPollHadNoReplies(t *testing.T) {
	const ms, span = time.Millisecond, 3 * time.Second
	for _, crowd := range []hastyCrowd{{40, 20, 2500 * time.Microsecond}, {10, 20, 10 * ms}, {80, 20, 100 * ms}, {20, 1000, 100 * ms}} {
		t.Run(fmt.Sprintf("%d that ask %d every %v", crowd.processes, crowd.count, crowd.gap), func(t *testing.T) {
			harness.AmongPuppets(t, 100, func(t *testing.T, p *harness.Puppets) {
				ctx, voter := newProcess(t), p.NewClient()
				_ = pollIn(ctx, voter, peersample.MinPollTimeout) // it gets no reply, now or later
				p.Background(func(ctx context.Context) { crowd.run(ctx, p) })
				time.Sleep(time.Second + time.Nanosecond) // at first the crowd's processes are newcomers
				for range span / peersample.DefaultInterval {
					began := time.Now()
					synctest.Wait()
					if errors.Is(pollIn(ctx, voter, peersample.MinPollTimeout), peersample.ErrTooManyPolls) {
						t.Error("the voter is refused")
					}
					time.Sleep(peersample.DefaultInterval - time.Since(began))
				}
			})
		})
	}
}

func TestAClientsSchedulesShareItsPollsEvenly(t *testing.T) {
	for _, interval := range []time.Duration{peersample.DefaultInterval, 50 * time.Millisecond, 110 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				p.PacketCost.Store(int64(time.Millisecond))
				var polls [2]atomic.Int64
				for i, interval := range []time.Duration{peersample.DefaultInterval, interval} {
					schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 200}}, Interval: interval}
					p.Background(func(ctx context.Context) {
						for event, err := range p.Polls(ctx, schedule) {
							if err == nil && event.Refusal == nil {
								polls[i].Add(1)
							}
						}
					})
					time.Sleep(70 * time.Millisecond)
				}
				time.Sleep(10 * time.Second)
				polls[0].Store(0)
				polls[1].Store(0)
				time.Sleep(40 * time.Second)
				if a, b := polls[0].Load(), polls[1].Load(); min(a, b) <= max(a, b)*2/3 || a > 120 {
					t.Errorf("they got %d and %d polls", a, b)
				}
			})
		})
	}
}

func TestEverNewNamelessSchedulesHaveOneShare(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		p.PacketCost.Store(int64(time.Millisecond))
		var polls [2]atomic.Int64
		for i, c := range []*peersample.Client{p.NewClient(), p.NewAnonymousClient()} {
			schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 200}}, Interval: 110 * time.Millisecond}
			p.Background(func(ctx context.Context) {
				for ctx.Err() == nil {
					for event, err := range c.Polls(ctx, schedule) {
						if err != nil {
							return
						}
						if event.Refusal == nil {
							if polls[i].Add(1); i == 1 {
								break
							}
						}
					}
				}
			})
			time.Sleep(70 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		if steady, nameless := polls[0].Load(), polls[1].Load(); steady <= nameless*2/3 {
			t.Errorf("they got %d polls, and a steady schedule %d", nameless, steady)
		}
	})
}
