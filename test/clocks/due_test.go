package clocks

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/test/harness"
)

// The reader comes 0.4 to 0.9 s late for every other round, which is before the next is due.
func TestWhenDueLeavesALateReaderTheMarginAndDropsOnlyWhatLacksIt(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: time.Second, Ahead: peersample.MaxAhead}
		var last uint64
		for event, err := range peersample.WhenDue(t.Context(), p, request, nil) {
			harness.WantNoError(t, err)
			if event.Expired(time.Now().Add(fresh.Margin)) || event.Number > last+2 || event.DueAt.Sub(event.DrawnAt) != request.Ahead {
				t.Fatalf("after round %d came %d, which was drawn %v ahead, or has too little left", last, event.Number, event.DueAt.Sub(event.DrawnAt))
			}
			if last = event.Number; last > 300 {
				return
			}
			if last%2 == 0 {
				time.Sleep(1400*time.Millisecond + time.Duration(last%50)*10*time.Millisecond)
			}
		}
	})
}

// The date is set back by an hour. Then the machine is frozen for a minute, and the date is set on by that.
func TestADateThatWasSetBackHidesNoFreezeFromWhenDue(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		setOff := func(by time.Duration) { p.Date.Store(new(func() time.Time { return time.Now().Add(by) })) }
		began := time.Now()
		time.AfterFunc(5100*time.Millisecond, func() { setOff(-time.Hour) })
		time.AfterFunc(5600*time.Millisecond, func() { setOff(time.Minute - time.Hour) })
		request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Ahead: peersample.MaxAhead}
		for event, err := range peersample.WhenDue(t.Context(), p.Node, request, nil) {
			if harness.WantNoError(t, err); event.Refusal != nil || time.Since(began) < 5600*time.Millisecond {
				continue
			}
			if event.Elapsed < 5600*time.Millisecond {
				t.Errorf("round %d is from before the freeze", event.Number)
			}
			return
		}
	})
}

// A refusal comes only in place of a round, so at a long interval WhenDue must ask for it.
func TestWhenDueYieldsNoHeldRoundAfterItsNodeHasBegunToRefuse(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		time.AfterFunc(time.Millisecond, func() { _ = p.SetMinPrefixes(peersample.Floors{All: 2000}) }) // the status shows whether it has worked
		request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: 5 * time.Second, Ahead: peersample.MaxAhead}
		for event, err := range peersample.WhenDue(t.Context(), p.Node, request, nil) {
			harness.WantNoError(t, err)
			if status := p.Status(); status.Serving || event.Refusal == nil || event.Number != 1 || len(event.Peers) > 0 {
				t.Errorf("it yields %+v, and the node says %v", event, status.Refusal)
			}
			return
		}
	})
}

// The machine is frozen for an hour while a round is held, and the date is set on by that. Then it is set back by a day.
func TestADateThatIsSetBackAfterAFreezeRevivesNoRoundOfWhenDue(t *testing.T) {
	const frozen = 21 * time.Second
	for _, after := range []time.Duration{600 * time.Millisecond, 5 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
				setOff := func(by time.Duration) { p.Date.Store(new(func() time.Time { return time.Now().Add(by) })) }
				began := time.Now()
				time.AfterFunc(frozen, func() { setOff(time.Hour) })
				time.AfterFunc(frozen+after, func() { setOff(-24 * time.Hour) })
				request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: 20 * time.Second, Ahead: peersample.MaxAhead}
				for event, err := range peersample.WhenDue(t.Context(), p.Node, request, nil) {
					if harness.WantNoError(t, err); event.Refusal != nil || time.Since(began) < frozen {
						continue
					}
					if event.Elapsed < frozen {
						t.Errorf("round %d is from before the freeze", event.Number)
					}
					return
				}
			})
		})
	}
}

// setsBack has the date set back just after one of its rounds is drawn.
type setsBack struct {
	*peersample.Node
	number uint64
	step   func()
}

func (s setsBack) Stream(ctx context.Context, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for event, err := range s.Node.Stream(ctx, request) {
			if event.Number == s.number {
				s.step()
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestADateThatIsSetBackAsARoundComesPostponesNoRoundOfWhenDue(t *testing.T) {
	for _, interval := range []time.Duration{peersample.DefaultInterval, 10 * time.Second} {
		for _, ahead := range []time.Duration{0, peersample.MaxAhead} {
			t.Run(fmt.Sprint("every ", interval, ", ", ahead, " ahead"), func(t *testing.T) {
				harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
					source := setsBack{p.Node, 3, func() { p.Date.Store(new(func() time.Time { return time.Now().Add(-6 * time.Second) })) }}
					request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: interval, Ahead: ahead}
					number, due := uint64(1), time.Now().Add(ahead)
					for event, err := range peersample.WhenDue(t.Context(), source, request, nil) {
						if err != nil || event.Refusal != nil || event.Number != number || time.Since(due).Abs() > time.Millisecond {
							t.Fatalf("round %d comes %v after round %d was due: %v, %v", event.Number, time.Since(due), number, err, event.Refusal)
						}
						if number, due = number+1, due.Add(interval); number > 6 {
							return
						}
					}
				})
			})
		}
	}
}

// slowToWake is a node whose WaitReady returns late, as when its process has stood still across a round's time.
type slowToWake struct {
	*peersample.Node
	late time.Duration
}

func (s slowToWake) WaitReady(ctx context.Context) error {
	defer time.Sleep(s.late)
	return s.Node.WaitReady(ctx)
}

func TestWhenDueHoldsARoundUntilItHasHeardWhetherItsNodeServes(t *testing.T) {
	for _, late := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond} {
		for _, refuses := range []bool{false, true} {
			t.Run(fmt.Sprint(late, refuses), func(t *testing.T) {
				harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
					if refuses {
						time.AfterFunc(time.Millisecond, func() { _ = p.SetMinPrefixes(peersample.Floors{All: 2000}) }) // the event shows whether it has worked
					}
					request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: 5 * time.Second, Ahead: peersample.MaxAhead}
					for event, err := range peersample.WhenDue(t.Context(), slowToWake{p.Node, late}, request, nil) {
						if harness.WantNoError(t, err); event.Number != 1 || (event.Refusal != nil) != refuses {
							t.Errorf("it yields round %d with %d peers, and the refusal %v", event.Number, len(event.Peers), event.Refusal)
						}
						return
					}
				})
			})
		}
	}
}

// slowToRead is a node whose first round is read only when it is due. As a daemon's client does, it asks nothing once a context has ended.
type slowToRead struct{ *peersample.Node }

func (s slowToRead) Stream(ctx context.Context, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for event, err := range s.Node.Stream(ctx, request) {
			if time.Sleep(time.Until(event.DueAt)); !yield(event, err) {
				return
			}
		}
	}
}

func (s slowToRead) WaitReady(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.Node.WaitReady(ctx)
}

func TestWhenDueAsksForARoundEvenIfItsTimeToAskHasPassed(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		time.AfterFunc(time.Millisecond, func() { _ = p.SetMinPrefixes(peersample.Floors{All: 2000}) }) // the event shows whether it has worked
		request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: 5 * time.Second, Ahead: peersample.MaxAhead}
		for event, err := range peersample.WhenDue(t.Context(), slowToRead{p.Node}, request, nil) {
			if harness.WantNoError(t, err); event.Number != 1 || event.Refusal == nil {
				t.Errorf("it yields round %d with %d peers", event.Number, len(event.Peers))
			}
			return
		}
	})
}
