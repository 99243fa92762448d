package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/missed"
	"github.com/tessellate/peersample/test/harness"
)

// script is a stream with an event each second, due 3 s later. Its letters are: r for
// a round, x for one that expires before it is due, n for a refusal and e for an error.
type script string

func (s script) Stream(ctx context.Context, _ peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for i, kind := range s {
			event := peersample.Event{Number: uint64(i + 1), Round: peersample.Round{DueAt: time.Now().Add(3 * time.Second)}}
			switch kind {
			case 'r':
				event.Peers = []peersample.Peer{{ExpiresAt: time.Now().Add(time.Minute)}}
			case 'x':
				event.Peers = []peersample.Peer{{ExpiresAt: time.Now().Add(time.Minute)}, {ExpiresAt: time.Now().Add(time.Second)}}
			case 'n':
				event.Refusal = peersample.ErrCutOff
			case 'e':
				yield(peersample.Event{}, errors.New("lost"))
				return
			}
			if !yield(event, nil) {
				return
			}
			time.Sleep(time.Second - time.Millisecond)
		}
		<-ctx.Done()
		yield(peersample.Event{}, ctx.Err())
	}
}

func TestRoundsAreHeldUntilDue(t *testing.T) {
	for _, c := range []struct {
		name   string
		script script
		// busy is how long the reader takes over each event.
		busy  time.Duration
		early int
		want  string
	}{
		{"each comes when due", "rrr", 0, 3, "1@3s 2@4s 3@5s"},
		{"a refusal drops those held", "rrnr", 0, 3, "refusal@2s 4@6s"},
		{"even while the reader is busy", "nrrnr", 3600 * time.Millisecond, 3, "refusal@0s refusal@4s 5@7s"},
		{"one is overtaken by a round that has yet to come", "rr", 2200 * time.Millisecond, 2, "1@3s"},
		{"an error drops them", "rre", 0, 2, "lost@2s"},
		{"an expired one is dropped", "rxr", 0, 3, "1@3s 3@5s"},
		{"a late reader gets the newest", "rrrrr", 2200 * time.Millisecond, 5, "1@3s 3@5s 5@7s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var got []string
			began, early := time.Now(), 0
			for event, err := range peersample.WhenDue(ctx, c.script, peersample.StreamRequest{Interval: time.Second}, func(round peersample.Round) {
				if early++; time.Until(round.DueAt) != 3*time.Second {
					t.Errorf("%s: a round was shown %v ahead", c.name, time.Until(round.DueAt))
				}
			}) {
				var what any = event.Number
				switch {
				case errors.Is(err, context.DeadlineExceeded):
					continue
				case err != nil:
					what = err
				case event.Refusal != nil:
					what = "refusal"
				}
				got = append(got, fmt.Sprint(what, "@", time.Since(began).Round(time.Second)))
				time.Sleep(c.busy)
			}
			if text := strings.Join(got, " "); text != c.want || early != c.early {
				t.Errorf("%s: got %q, and %d early; want %q, and %d", c.name, text, early, c.want, c.early)
			}
		})
	}
}

// steady is a stream of rounds of 20. It refuses once, unless refusal is zero.
type steady struct{ refusal uint64 }

func (s steady) Stream(ctx context.Context, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for number := uint64(1); ctx.Err() == nil; number++ {
			event := peersample.Event{Number: number, Round: peersample.Round{DueAt: time.Now().Add(request.Ahead), Distinct: 1, Peers: []peersample.Peer{{ExpiresAt: time.Now().Add(time.Minute)}}}}
			if number == s.refusal {
				event.Peers, event.Refusal = nil, peersample.ErrCutOff
			}
			if !yield(event, nil) {
				return
			}
			time.Sleep(cmp.Or(request.Interval, peersample.DefaultInterval))
		}
		yield(peersample.Event{}, ctx.Err())
	}
}

func TestWhatAStallOrARefusalCostsAReaderOfWhenDue(t *testing.T) {
	for name, c := range map[string]struct {
		source steady
		count  int
		// stall follows round 10.
		stall time.Duration
		lost  uint64
	}{
		"a short stall costs only the missed": {steady{}, 20, 1100 * time.Millisecond, 3},
		"so does a longer one":                {steady{}, 20, 1600 * time.Millisecond, 5},
		"also of larger rounds":               {steady{}, 40, 1600 * time.Millisecond, 5},
		"a refusal costs only those held":     {steady{refusal: 30}, 20, 0, 12},
	} {
		synctest.Test(t, func(t *testing.T) {
			const last = 200
			got := uint64(0)
			for event, err := range peersample.WhenDue(t.Context(), c.source, peersample.StreamRequest{Request: peersample.Request{Count: c.count}, Ahead: peersample.MaxAhead - time.Millisecond}, nil) {
				if err != nil {
					t.Fatal(err)
				}
				if event.Number > last {
					break
				}
				if event.Refusal == nil {
					got++
				}
				if event.Number == 10 {
					time.Sleep(c.stall)
				}
			}
			if last-got != c.lost {
				t.Errorf("%s: it lost %d rounds, want %d", name, last-got, c.lost)
			}
		})
	}
}

func TestReaderOfWhenDueThatKeepsUpOnAverageLosesOnlyTheRoundsThatItMisses(t *testing.T) {
	const stall, missed, stalls = 1100 * time.Millisecond, 3, 30
	for _, c := range []struct {
		every int
		busy  time.Duration
	}{{8, 0}, {20, 200 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			got := 0
			for event, err := range peersample.WhenDue(t.Context(), steady{}, peersample.StreamRequest{Request: peersample.Request{Count: 20}, Ahead: 1499 * time.Millisecond}, nil) {
				if err != nil {
					t.Fatal(err)
				}
				if got++; got > c.every*stalls {
					if lost := int(event.Number) - got; lost != missed*stalls {
						t.Errorf("%+v: it lost %d rounds, want %d", c, lost, missed*stalls)
					}
					break
				}
				if got%c.every == 0 {
					time.Sleep(stall)
				} else {
					time.Sleep(c.busy)
				}
			}
		})
	}
}

func TestStreamOfALoopThatHangsIsNotRead(t *testing.T) {
	for _, hang := range []time.Duration{fresh.HungAfter + time.Second, time.Minute} {
		t.Run(hang.String(), func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				var drawn atomic.Int64
				var back time.Time
				for event, err := range peersample.WhenDue(t.Context(), m.Cluster(10)[1], peersample.StreamRequest{Request: peersample.Request{Count: 20}, Ahead: peersample.MaxAhead}, func(peersample.Round) { drawn.Add(1) }) {
					if err != nil || event.Refusal != nil {
						t.Fatal(err, event.Refusal)
					}
					if !back.IsZero() {
						if event.Expired(time.Now()) || time.Since(back) > peersample.MaxAhead+peersample.DefaultInterval {
							t.Errorf("after a hang of %v, it got %+v after %v", hang, event, time.Since(back))
						}
						break
					}
					time.Sleep(hang)
					if most := int64((peersample.MaxAhead+fresh.HungAfter)/peersample.DefaultInterval) + 3; drawn.Load() > most {
						t.Errorf("%d rounds were drawn for it, want at most %d", drawn.Load(), most)
					}
					back = time.Now()
				}
			})
		})
	}
}

// The bubble fails if the goroutine that reads the stream outlives the loop.
func TestLeavingTheLoopEndsTheStream(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		for event, err := range peersample.WhenDue(context.Background(), m.Cluster(10)[1], twentyAhead, nil) {
			if err != nil || len(event.Peers) != 20 || !event.DueAt.Equal(time.Now()) {
				t.Errorf("%+v, error %v", event, err)
			}
			break
		}
	})
}

func TestAFastReaderCatchesUpAfterABriefStallAndASlowOneFallsNoFurtherBehind(t *testing.T) {
	for _, interval := range []time.Duration{peersample.MinInterval, 25 * time.Millisecond, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const stallsAt, slowFrom, last = 10, 400, 800
			request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: interval, Ahead: peersample.MaxAhead}
			got := uint64(0)
			for event, err := range peersample.WhenDue(t.Context(), steady{}, request, nil) {
				if late := time.Since(event.DueAt); err != nil || late < 0 || late >= peersample.DefaultInterval {
					t.Fatalf("every %v: round %d came %v late: %v", interval, event.Number, late, err)
				}
				switch got++; {
				case got == last:
					return
				case got > slowFrom:
					time.Sleep(2 * interval)
				case event.Number != got || event.TooSoon > 0:
					t.Fatalf("every %v: round %d came in place of %d, with %d too soon", interval, event.Number, got, event.TooSoon)
				case got == stallsAt:
					time.Sleep(250 * time.Millisecond)
				}
			}
		})
	}
}

// auditor is a steady source that keeps, for each round, what its reader had said of the earlier ones when it was drawn.
type auditor struct {
	mu      sync.Mutex
	dropped int
	// allowed has for each round how many of the earlier ones may go unused. A round's place in it is its Reach.
	allowed []int
	open    int
}

func (a *auditor) Stream(ctx context.Context, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for event, err := range (steady{}).Stream(ctx, request) {
			a.mu.Lock()
			a.dropped, a.open = a.dropped+missed.Of(ctx).Take(), request.Open
			event.Reach, a.allowed = float64(len(a.allowed)), append(a.allowed, a.dropped+request.Open)
			a.mu.Unlock()
			if !yield(event, err) {
				return
			}
		}
	}
}

// A round may count as rest only once the loop has had it.
func TestWhenDueMarksEveryRoundThatHasCountedOnOneWhichWasDropped(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			const slowFrom, slowUntil, last = 20 * time.Second, 80 * time.Second, 160 * time.Second
			random, source, began, used := rand.New(rand.NewPCG(seed, 0)), new(auditor), time.Now(), 0
			request := peersample.StreamRequest{Request: peersample.Request{Count: 1}}
			request.Interval, request.Ahead = time.Duration(50+random.IntN(500))*time.Millisecond, time.Duration(random.IntN(3000))*time.Millisecond
			for event, err := range peersample.WhenDue(t.Context(), source, request, nil) {
				source.mu.Lock()
				at, allowed, open := time.Since(began), source.allowed[int(event.Reach)], source.open
				source.mu.Unlock()
				if unused := int(event.Reach) - used; err != nil || unused > allowed && event.TooSoon == 0 {
					t.Fatalf("seed %d: at %v a round that allows for %d unused ones comes after %d: %v", seed, at, allowed, unused, err)
				}
				if event.TooSoon > 0 && (at < slowFrom || at > slowFrom+20*time.Second) || open > 0 && (at < slowFrom || at > last) {
					t.Fatalf("seed %d: at %v a round has %d too soon, and %d are open", seed, at, event.TooSoon, open)
				}
				if used++; at > last {
					break
				}
				if at > slowFrom && at < slowUntil && used%4 == 0 {
					time.Sleep(2*request.Interval + time.Duration(250+random.IntN(2000))*time.Millisecond)
				}
			}
		})
	}
}

// stepped is a node whose rounds all become too old to hand over at a step of the date, if they were drawn before it.
type stepped struct {
	*peersample.Node
	step time.Time
}

func (s stepped) Stream(ctx context.Context, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for event, err := range s.Node.Stream(ctx, request) {
			if err == nil && event.DrawnAt.Before(s.step) {
				event.Peers[0].ExpiresAt = s.step.Add(fresh.Margin)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestHeldRoundsThatAStepOfTheDateExpiresAreDrawnAgain(t *testing.T) {
	harness.AmongPuppets(t, 600, func(t *testing.T, p *harness.Puppets) {
		request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Ahead: peersample.MaxAhead}
		first, count := time.Now().Add(request.Ahead), uint64(0)
		for event, err := range peersample.WhenDue(t.Context(), stepped{p.Node, first.Add(5100 * time.Millisecond)}, request, nil) {
			due := first.Add(time.Duration(event.Number-1) * peersample.DefaultInterval)
			if err != nil || event.Refusal != nil || event.Expired(time.Now()) || time.Since(due).Abs() > time.Millisecond {
				t.Fatalf("round %d comes %v late, expired or with %v, %v", event.Number, time.Since(due), err, event.Refusal)
			}
			if count++; event.Number >= 60 {
				break
			}
		}
		if count < 60 {
			t.Errorf("%d of 60 rounds came", count)
		}
	})
}

// A small step may have been a freeze, so it is added to the peers' ages.
func TestASmallStepOfTheDateExpiresNoRoundBeforeItIsDue(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(12)[0]
		m.Crowd(12, 40)
		time.Sleep(30 * time.Second)
		for event, err := range n.Stream(t.Context(), peersample.StreamRequest{Request: peersample.Request{Count: 20}, Ahead: peersample.MaxAhead}) {
			if err != nil || event.Refusal != nil || event.Expired(event.DueAt) {
				t.Fatalf("round %d has expired when it is due, or has %v, %v", event.Number, err, event.Refusal)
			}
			if event.Number%16 == 1 {
				n.WallOffset.Add(int64(time.Second))
			}
			if event.Number >= 120 {
				break
			}
		}
	})
}
