package server

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/test/bubble"
)

// The node leaves every peer 3.5 s. So a round that is yielded within 2 s of its draw lasts 1.5 s, and one that is due within 3 s lasts 500 ms more.
func TestNoStallShortensARoundThatComesOnTime(t *testing.T) {
	for seed := range uint64(12) {
		bubble.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			random, halted := rand.New(rand.NewPCG(seed, 86)), make(chan struct{}, 1)
			upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
			r := newRig(t, wrapping(func(u user) user { return halting{u, halted} }))
			request := peersample.StreamRequest{
				Request:  twenty,
				Interval: []time.Duration{100 * time.Millisecond, peersample.DefaultInterval, time.Second}[seed%3],
				Ahead:    []time.Duration{0, upTo(peersample.MaxAhead)}[seed/3%2],
			}
			stalls, onTime, stallAt := 0, 0, time.Now().Add(20*time.Second)
			for event, err := range r.client.Stream(t.Context(), request) {
				check(t, err)
				if held := time.Since(event.DrawnAt); event.Refusal == nil && time.Until(event.DueAt) >= request.Ahead {
					if onTime++; held > 2*time.Second || event.DueAt.Sub(event.DrawnAt) > peersample.MaxAhead {
						t.Fatalf("after %d stalls, round %d came %v after its draw, and %v ahead", stalls, event.Number, held, request.Ahead)
					}
				}
				if time.Now().Before(stallAt) {
					continue
				}
				if stalls++; stalls > 8 {
					break
				}
				if stallAt = time.Now().Add(55 * time.Second); stalls%2 == 0 {
					time.Sleep(request.Ahead + upTo(1500*time.Millisecond))
				} else {
					halted <- struct{}{}
					time.AfterFunc(upTo(5*time.Second), func() { <-halted })
				}
			}
			if due := int(8 * 55 * time.Second / request.Interval); onTime < due*9/10 {
				t.Errorf("only %d of %d rounds came on time", onTime, due)
			}
		})
	}
}

func TestAtAnyIntervalNoRoundComesLongAfterTheNodeHasBegunToRefuse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 88))
	for _, ms := range []int{250, 500, 700, 750, 900, 1000, 1100, 1900, 2000, 2500, 30_000} {
		for run := range 12 {
			trip, refusesIn := time.Duration(run%2)*150*time.Millisecond, time.Minute-time.Duration(random.Int64N(int64(3*time.Second)))
			bubble.Run(t, fmt.Sprintf("%d ms, %v away, after %v", ms, trip, refusesIn), func(t *testing.T) {
				r := newRig(t)
				address, _ := r.farAway(t, "unix", trip)
				time.AfterFunc(refusesIn, func() { r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff}) })
				refusesAt := time.Now().Add(refusesIn)
				for event, err := range newClient(t, address).Rounds(t.Context(), twenty, time.Duration(ms)*time.Millisecond) {
					if check(t, err); event.Refusal != nil {
						return
					}
					if late := time.Since(refusesAt); late > 750*time.Millisecond+trip {
						t.Fatalf("round %d came %v after it", event.Number, late)
					}
				}
			})
		}
	}
}

func TestAtAnyIntervalWhenDueYieldsNoRoundLongAfterTheNodeHasBegunToRefuse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 92))
	for _, ms := range []int{800, 1100, 2500, 5000, 30_000} {
		for run := range 12 {
			trip, refusesIn := time.Duration(run%2)*150*time.Millisecond, time.Minute+time.Duration(random.Int64N(int64(3*time.Second)))
			request := peersample.StreamRequest{Request: twenty, Interval: time.Duration(ms) * time.Millisecond, Ahead: time.Duration(500+random.IntN(2500)) * time.Millisecond}
			bubble.Run(t, fmt.Sprintf("%d ms, %v ahead, %v away, after %v", ms, request.Ahead, trip, refusesIn), func(t *testing.T) {
				r := newRig(t)
				address, _ := r.farAway(t, "unix", trip)
				time.AfterFunc(refusesIn, func() { r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff}) })
				refusesAt := time.Now().Add(refusesIn)
				for event, err := range peersample.WhenDue(t.Context(), newClient(t, address), request, nil) {
					check(t, err)
					late := time.Since(refusesAt)
					if event.Refusal != nil && late >= 0 {
						return
					}
					if event.Refusal != nil || late > 750*time.Millisecond+trip {
						t.Fatalf("event %d came %v after it: %v", event.Number, late, event.Refusal)
					}
				}
			})
		}
	}
}

// tunnel carries connections to the rig until hangUp is called. What is sent in its last moments is lost.
func (r *rig) tunnel(t *testing.T, trip time.Duration) (address string, hangUp func()) {
	far, _ := r.farAway(t, "unix", trip)
	listener, err := bubble.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	var open sync.Map
	hangUp = func() {
		for conn := range open.Range {
			conn.(net.Conn).Close()
		}
	}
	t.Cleanup(func() { listener.Close(); hangUp() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := bubble.Dial("unix", far[len("unix:"):]); err == nil {
				open.Store(in, nil)
				open.Store(out, nil)
				go func() { _, _ = io.Copy(in, out) }()
				go func() { _, _ = io.Copy(out, in); out.Close() }()
			}
		}
	}()
	return "tcp:" + listener.Addr().String(), hangUp
}

func countUntilError[Event any](events iter.Seq2[Event, error], used func(Event) bool) (count int) {
	for event, err := range events {
		if err == nil && used(event) {
			count++
		}
	}
	return count
}

func TestNoRoundThatABrokenConnectionLosesCountsAsRest(t *testing.T) {
	isRound := func(e peersample.Event) bool { return e.Refusal == nil }
	for seed := range uint64(24) {
		bubble.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 87))
			r, told := newHeedingRig(t)
			address, hangUp := r.tunnel(t, []time.Duration{0, 600 * time.Millisecond}[seed/3%2])
			c, interval := newClient(t, address), []time.Duration{50 * time.Millisecond, peersample.DefaultInterval, time.Second}[random.IntN(3)]
			request := peersample.StreamRequest{Request: twenty, Interval: interval, Ahead: time.Duration(random.IntN(4)) * time.Second}
			time.AfterFunc(20*time.Second+time.Duration(random.Int64N(int64(time.Second))), hangUp)
			var used int
			switch seed % 3 {
			case 0:
				used = countUntilError(c.Stream(t.Context(), request), isRound)
			case 1:
				used = countUntilError(peersample.WhenDue(t.Context(), c, request, nil), isRound)
			default:
				schedule := peersample.PollSchedule{PollRequest: asking(20, ""), Interval: interval}
				used = countUntilError(c.Polls(t.Context(), schedule), func(e peersample.PollEvent) bool { return e.Votes != nil })
			}
			if got := told.counted(t); got > used || got < used-int(4*time.Second/interval)-2 {
				t.Errorf("at intervals of %v, %d rounds count, and %d were used", interval, got, used)
			}
		})
	}
}

func TestTheNeighboursOfARefusalAreDatedByTheClientsClock(t *testing.T) {
	for name, refusal := range map[string]error{"the node's": &peersample.Refusal{Reason: peersample.ErrCutOff}, "the client's": nil} {
		for _, skew := range []time.Duration{-time.Hour, time.Hour} {
			bubble.Run(t, fmt.Sprint(name, skew), func(t *testing.T) {
				r := newRig(t)
				r.client.WallClock = func() time.Time { return time.Now().Add(skew) }
				round, err := r.fake.draw(twenty)
				check(t, err)
				r.fake.hoods <- peersample.Neighbourhood{Peers: round.Peers, Refusal: refusal}
				want := r.client.WallClock().Add(30 * time.Second)
				for hood, err := range r.client.Neighbours(t.Context(), peersample.NeighboursRequest{Count: 4}) {
					if check(t, err); !hood.Peers[0].ExpiresAt.Equal(want) {
						t.Errorf("with the refusal %v, an expiry is off by %v", hood.Refusal, hood.Peers[0].ExpiresAt.Sub(want))
					}
					if hood.Refusal != nil {
						return
					}
				}
			})
		}
	}
}

func TestACallThatIsSentAgainReportsTheReplyThatWasLost(t *testing.T) {
	for name, call := range map[string]func(context.Context, *client.Client) error{
		"Sample": func(ctx context.Context, c *client.Client) error { _, err := c.SampleContext(ctx, twenty); return err },
		"Poll":   func(ctx context.Context, c *client.Client) error { _, err := c.Poll(ctx, asking(20, "")); return err },
	} {
		bubble.Run(t, name, func(t *testing.T) {
			const trip = 100 * time.Millisecond
			r, told := newHeedingRig(t)
			address, hangUp := r.tunnel(t, trip)
			c := newClient(t, address)
			check(t, call(t.Context(), c))
			time.AfterFunc(trip*3/4, hangUp)
			check(t, call(t.Context(), c))
			if drawn, missed := r.fake.drawn(), told.missed.Load(); drawn != 3 || missed != 1 {
				t.Errorf("of %d rounds two were used, and the node has heard of %d misses", drawn, missed)
			}
		})
	}
}

// slewed is a user whose clock loses a twelfth. Its polls keep their true pace, and take half a second.
type slewed struct{ user }

func slowly(span time.Duration) time.Duration { return span / 12 * 11 }

func (s slewed) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		began := time.Now()
		for number := uint64(1); ; number++ {
			elapsed := max(time.Duration(number-1)*schedule.Interval-schedule.Behind, 0)
			if sleep(ctx, time.Until(began.Add(elapsed+time.Second/2))); ctx.Err() != nil {
				yield(peersample.PollEvent{}, ctx.Err())
				return
			}
			result, err := s.Poll(ctx, schedule.PollRequest)
			if !yield(peersample.PollEvent{Number: number, Elapsed: slowly(elapsed), PollResult: result}, err) {
				return
			}
		}
	}
}

func TestAClientLosesNoPollWhileOnlyItsDaemonsClockIsSlewed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, wrapping(func(u user) user { return slewed{u} }), func(s *service) {
			s.now = func() time.Duration { return slowly(clock.Now()) }
		})
		const due = 360
		results, end := 0, time.Now().Add(due*peersample.DefaultInterval)
		for event, err := range r.client.Polls(t.Context(), peersample.PollSchedule{PollRequest: asking(20, "")}) {
			if check(t, err); event.Refusal == nil {
				results++
			}
			if time.Now().After(end) {
				break
			}
		}
		if results < due*98/100 || results > due*102/100 {
			t.Errorf("%d of %d results came", results, due)
		}
	})
}
