package independence

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// waysToPoll each make so many polls, four a second, and pass on their results.
var waysToPoll = map[string]func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)){
	"a new schedule for every poll": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		everyInterval(polls, func() {
			for event, err := range p.Polls(p.T.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: time.Hour}) {
				use(event.PollResult, errors.Join(err, event.Refusal))
				break
			}
		})
	},
	"a new schedule beside one that runs on": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		p.Background(func(ctx context.Context) {
			for _, err := range p.Polls(ctx, peersample.PollSchedule{PollRequest: harness.AskTwenty}) {
				if err != nil && !errors.Is(err, peersample.ErrClosed) && ctx.Err() == nil {
					p.T.Error(err)
				}
			}
		})
		everyInterval(polls, func() {
			// The last one's context has ended, but its reader has not yet noticed.
			ctx, cancel := context.WithCancel(p.T.Context())
			defer cancel()
			event, err := harness.PullPolls(p.T, p.Polls(ctx, peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: time.Hour}))()
			use(event.PollResult, errors.Join(err, event.Refusal))
		})
	},
	"a new schedule just before the last one ends": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		const each = 4
		endLast := func() {}
		for range polls / each {
			ctx, end := context.WithCancel(p.T.Context())
			// Each poll is over before the next is due, so the schedule has made none that is not read.
			next := harness.PullPolls(p.T, p.Polls(ctx, peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: harness.AskTwenty.Request, Timeout: 200 * time.Millisecond}}))
			everyInterval(each, func() {
				event, err := next()
				endLast()
				use(event.PollResult, errors.Join(err, event.Refusal))
			})
			endLast = end
		}
		endLast()
	},
	"a new schedule while polls of the last one are open": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		const each = 2
		for range polls / each {
			began, results := time.Now(), 0
			for event, err := range p.Polls(p.T.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: 200 * time.Millisecond}) {
				use(event.PollResult, errors.Join(err, event.Refusal))
				if results++; results == each {
					break
				}
			}
			time.Sleep(each*peersample.DefaultInterval - time.Since(began))
		}
	},
	"a new schedule every 2 rounds, before the last one's results are in": overlapping(2),
	"a new schedule every 8 rounds, before the last one's results are in": overlapping(8),
	"one of two schedules that are both replaced now and then": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		const each = 28
		inSpells := func(ctx context.Context, use func(peersample.PollResult, error)) {
			for range polls / each {
				readSchedule(ctx, p, each, use)
			}
		}
		p.Background(func(ctx context.Context) {
			time.Sleep(each / 2 * peersample.DefaultInterval)
			inSpells(ctx, func(peersample.PollResult, error) {})
		})
		inSpells(p.T.Context(), use)
	},
	"a schedule whose reader stalls": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		next := harness.PullPolls(p.T, p.Polls(p.T.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: 50 * time.Millisecond}))
		for i := range polls {
			event, err := next()
			if use(event.PollResult, errors.Join(err, event.Refusal)); i%10 == 9 {
				time.Sleep(2 * time.Second)
			}
		}
	},
	"Poll, of which every other call is cancelled": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		everyInterval(polls, func() {
			ctx, cancel := context.WithTimeout(p.T.Context(), time.Millisecond)
			defer cancel()
			_, _ = p.Poll(ctx, harness.AskTwenty)
			use(p.Poll(p.T.Context(), harness.AskTwenty))
		})
	},
	"a schedule beside others that come and go": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		next := harness.PullPolls(p.T, p.Polls(p.T.Context(), peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: harness.AskTwenty.Request, Timeout: 100 * time.Millisecond}}))
		everyInterval(polls, func() {
			event, err := next()
			use(event.PollResult, errors.Join(err, event.Refusal))
			for range p.Polls(p.T.Context(), peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: harness.AskTwenty.Request, Timeout: peersample.MinPollTimeout}}) { //nolint:errcheck // it only takes a round
				break
			}
		})
	},
	"Poll beside Sample": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		everyInterval(polls, func() {
			harness.Sample(p.T, p.Node)
			use(p.Poll(p.T.Context(), harness.AskTwenty))
		})
	},
	"Poll beside another client's Poll": func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		other := p.NewClient()
		p.Background(func(ctx context.Context) {
			everyInterval(polls, func() { _, _ = other.Poll(ctx, harness.AskTwenty) })
		})
		everyInterval(polls, func() { use(p.Poll(p.T.Context(), harness.AskTwenty)) })
	},
}

// overlapping starts a schedule for each so many rounds on time, and ends each once it has given as many.
func overlapping(each int) func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
	return func(p *harness.Puppets, polls int, use func(peersample.PollResult, error)) {
		// No query arrives, so each poll lasts until its timeout.
		p.Locked(func() {
			p.Uplink = func(size int) (time.Duration, bool) { return 0, size == wire.PingSize+len(harness.AskTwenty.Query) }
		})
		var readers sync.WaitGroup
		results := make([][]peersample.PollResult, polls/each)
		for i := range results {
			readers.Go(func() {
				readSchedule(p.T.Context(), p, each, func(result peersample.PollResult, err error) {
					if results[i] = append(results[i], result); err != nil {
						p.T.Error(err)
					}
				})
			})
			time.Sleep(time.Duration(each) * peersample.DefaultInterval)
		}
		readers.Wait()
		for _, result := range slices.Concat(results...) {
			use(result, nil)
		}
	}
}

func readSchedule(ctx context.Context, p *harness.Puppets, results int, use func(peersample.PollResult, error)) {
	for event, err := range p.Polls(ctx, peersample.PollSchedule{PollRequest: harness.AskTwenty}) {
		use(event.PollResult, errors.Join(err, event.Refusal))
		if results--; results == 0 {
			return
		}
	}
}

// everyInterval does not wait after a call that takes longer.
func everyInterval(times int, call func()) {
	for range times {
		began := time.Now()
		call()
		time.Sleep(peersample.DefaultInterval - time.Since(began))
	}
}

func TestEveryWayOfPollingMeetsAsManyPeersAsIndependentRoundsDo(t *testing.T) {
	const peers, window = 1000, 20
	want := peers * (1 - math.Pow(1-20.0/peers, window))
	for name, way := range waysToPoll {
		// Goroutines that wake at one instant race, so no seed repeats a run. The mean of 1,400 polls strays
		// by about 0.8 peers, a sixth of the way to the limit. That of overlapping schedules strays more, and is nearer to it.
		polls := 1400
		if strings.Contains(name, "every 2 rounds") {
			polls *= 10
		} else if strings.Contains(name, "every 8 rounds") {
			polls *= 3
		}
		t.Run(name, func(t *testing.T) {
			harness.AmongPuppets(t, peers, func(t *testing.T, p *harness.Puppets) {
				met, made, seen := 0, 0, map[netip.AddrPort]bool{}
				way(p, polls, func(result peersample.PollResult, err error) {
					if err != nil {
						t.Fatal(err)
					}
					for _, vote := range result.Votes {
						seen[vote.Peer.Addr] = true
					}
					if made++; made%window == 0 {
						met += len(seen)
						clear(seen)
					}
				})
				got := float64(met) / float64(polls/window)
				if t.Logf("%d rounds meet %.1f peers, and independent ones %.1f", window, got, want); math.Abs(got/want-1) > 0.02 {
					t.Error("that is over 2% apart")
				}
			})
		})
	}
}

func TestAScheduleAsksForEachPollsQuery(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		const tooLong = 3
		asked := 0
		next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: 100 * time.Millisecond, NextQuery: func() []byte {
			if asked++; asked == tooLong {
				return make([]byte, peersample.MaxPollBytes+1)
			}
			return []byte(strconv.Itoa(asked))
		}}))
		for number := 1; number < 10; number++ {
			event, err := next()
			if number == tooLong && errors.Is(event.Refusal, peersample.ErrInvalidRequest) {
				continue
			}
			// A puppet replies with the query.
			if want := strconv.Itoa(number); err != nil || string(event.Query) != want || string(event.Votes[0].Reply) != want {
				t.Fatalf("poll %d gave %+v, error %v", number, event, err)
			}
		}
	})
}
