package peersample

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

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// waysToPoll each make so many polls, four a second, and pass on their results.
var waysToPoll = map[string]func(p *puppets, polls int, use func(PollResult, error)){
	"a new schedule for every poll": func(p *puppets, polls int, use func(PollResult, error)) {
		everyInterval(polls, func() {
			for event, err := range p.Polls(p.t.Context(), PollSchedule{PollRequest: askTwenty, Interval: time.Hour}) {
				use(event.PollResult, errors.Join(err, event.Refusal))
				break
			}
		})
	},
	"a new schedule beside one that runs on": func(p *puppets, polls int, use func(PollResult, error)) {
		p.background(func(ctx context.Context) {
			for _, err := range p.Polls(ctx, PollSchedule{PollRequest: askTwenty}) {
				if err != nil && !errors.Is(err, ErrClosed) && ctx.Err() == nil {
					p.t.Error(err)
				}
			}
		})
		everyInterval(polls, func() {
			// The last one's context has ended, but its reader has not yet noticed.
			ctx, cancel := context.WithCancel(p.t.Context())
			defer cancel()
			event, err := pullPolls(p.t, p.Polls(ctx, PollSchedule{PollRequest: askTwenty, Interval: time.Hour}))()
			use(event.PollResult, errors.Join(err, event.Refusal))
		})
	},
	"a new schedule just before the last one ends": func(p *puppets, polls int, use func(PollResult, error)) {
		const each = 4
		endLast := func() {}
		for range polls / each {
			ctx, end := context.WithCancel(p.t.Context())
			// Each poll is over before the next is due, so the schedule has made none that is not read.
			next := pullPolls(p.t, p.Polls(ctx, PollSchedule{PollRequest: PollRequest{Request: askTwenty.Request, Timeout: 200 * time.Millisecond}}))
			everyInterval(each, func() {
				event, err := next()
				endLast()
				use(event.PollResult, errors.Join(err, event.Refusal))
			})
			endLast = end
		}
		endLast()
	},
	"a new schedule while polls of the last one are open": func(p *puppets, polls int, use func(PollResult, error)) {
		const each = 2
		for range polls / each {
			began, results := time.Now(), 0
			for event, err := range p.Polls(p.t.Context(), PollSchedule{PollRequest: askTwenty, Interval: 200 * time.Millisecond}) {
				use(event.PollResult, errors.Join(err, event.Refusal))
				if results++; results == each {
					break
				}
			}
			time.Sleep(each*DefaultInterval - time.Since(began))
		}
	},
	"a new schedule every 2 rounds, before the last one's results are in": overlapping(2),
	"a new schedule every 8 rounds, before the last one's results are in": overlapping(8),
	"one of two schedules that are both replaced now and then": func(p *puppets, polls int, use func(PollResult, error)) {
		const each = 28
		inSpells := func(ctx context.Context, use func(PollResult, error)) {
			for range polls / each {
				readSchedule(ctx, p, each, use)
			}
		}
		p.background(func(ctx context.Context) {
			time.Sleep(each / 2 * DefaultInterval)
			inSpells(ctx, func(PollResult, error) {})
		})
		inSpells(p.t.Context(), use)
	},
	"a schedule whose reader stalls": func(p *puppets, polls int, use func(PollResult, error)) {
		next := pullPolls(p.t, p.Polls(p.t.Context(), PollSchedule{PollRequest: askTwenty, Interval: 50 * time.Millisecond}))
		for i := range polls {
			event, err := next()
			if use(event.PollResult, errors.Join(err, event.Refusal)); i%10 == 9 {
				time.Sleep(2 * time.Second)
			}
		}
	},
	"Poll, of which every other call is cancelled": func(p *puppets, polls int, use func(PollResult, error)) {
		everyInterval(polls, func() {
			ctx, cancel := context.WithTimeout(p.t.Context(), time.Millisecond)
			defer cancel()
			_, _ = p.Poll(ctx, askTwenty)
			use(p.Poll(p.t.Context(), askTwenty))
		})
	},
	"a schedule beside others that come and go": func(p *puppets, polls int, use func(PollResult, error)) {
		next := pullPolls(p.t, p.Polls(p.t.Context(), PollSchedule{PollRequest: PollRequest{Request: askTwenty.Request, Timeout: 100 * time.Millisecond}}))
		everyInterval(polls, func() {
			event, err := next()
			use(event.PollResult, errors.Join(err, event.Refusal))
			for range p.Polls(p.t.Context(), PollSchedule{PollRequest: PollRequest{Request: askTwenty.Request, Timeout: MinPollTimeout}}) { //nolint:errcheck // it only takes a round
				break
			}
		})
	},
	"Poll beside Sample": func(p *puppets, polls int, use func(PollResult, error)) {
		everyInterval(polls, func() {
			sample(p.t, p.Node)
			use(p.Poll(p.t.Context(), askTwenty))
		})
	},
	"Poll beside another client's Poll": func(p *puppets, polls int, use func(PollResult, error)) {
		other := p.NewClient()
		p.background(func(ctx context.Context) {
			everyInterval(polls, func() { _, _ = other.Poll(ctx, askTwenty) })
		})
		everyInterval(polls, func() { use(p.Poll(p.t.Context(), askTwenty)) })
	},
}

// overlapping starts a schedule for each so many rounds on time, and ends each once it has given as many.
func overlapping(each int) func(p *puppets, polls int, use func(PollResult, error)) {
	return func(p *puppets, polls int, use func(PollResult, error)) {
		// No query arrives, so each poll lasts until its timeout.
		p.locked(func() {
			p.uplink = func(size int) (time.Duration, bool) { return 0, size == wire.PingSize+len(askTwenty.Query) }
		})
		var readers sync.WaitGroup
		results := make([][]PollResult, polls/each)
		for i := range results {
			readers.Go(func() {
				readSchedule(p.t.Context(), p, each, func(result PollResult, err error) {
					if results[i] = append(results[i], result); err != nil {
						p.t.Error(err)
					}
				})
			})
			time.Sleep(time.Duration(each) * DefaultInterval)
		}
		readers.Wait()
		for _, result := range slices.Concat(results...) {
			use(result, nil)
		}
	}
}

func readSchedule(ctx context.Context, p *puppets, results int, use func(PollResult, error)) {
	for event, err := range p.Polls(ctx, PollSchedule{PollRequest: askTwenty}) {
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
		time.Sleep(DefaultInterval - time.Since(began))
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
			amongPuppets(t, peers, func(t *testing.T, p *puppets) {
				met, made, seen := 0, 0, map[netip.AddrPort]bool{}
				way(p, polls, func(result PollResult, err error) {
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
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		const tooLong = 3
		asked := 0
		next := pullPolls(t, p.Polls(t.Context(), PollSchedule{PollRequest: askTwenty, Interval: 100 * time.Millisecond, NextQuery: func() []byte {
			if asked++; asked == tooLong {
				return make([]byte, MaxPollBytes+1)
			}
			return []byte(strconv.Itoa(asked))
		}}))
		for number := 1; number < 10; number++ {
			event, err := next()
			if number == tooLong && errors.Is(event.Refusal, ErrInvalidRequest) {
				continue
			}
			// A puppet replies with the query.
			if want := strconv.Itoa(number); err != nil || string(event.Query) != want || string(event.Votes[0].Reply) != want {
				t.Fatalf("poll %d gave %+v, error %v", number, event, err)
			}
		}
	})
}
