package node

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

const oldestResult = peersample.DefaultPollTimeout + time.Second

// stamp is a query that says when its poll began, and age reads it from a puppet's reply.
func stamp() []byte { return strconv.AppendInt(nil, time.Now().UnixNano(), 10) }

func age(t *testing.T, stamped []byte) time.Duration {
	nanos, err := strconv.ParseInt(string(stamped), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	return time.Since(time.Unix(0, nanos))
}

func TestEveryPollWhoseVotesASlowReaderSawHasAnOutcome(t *testing.T) {
	for _, ms := range []int{2, 25, 60, 400, 2500} {
		work := time.Duration(ms) * time.Millisecond
		t.Run(work.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				singles, results, ended := map[uint64]int{}, 0, 0
				for event, err := range p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, EachVote: true, NextQuery: stamp}) {
					switch {
					case err != nil:
						t.Fatal(err)
					case event.Arrived != nil:
						if singles[event.Number]++; age(t, event.Arrived.Reply) > oldestResult {
							t.Fatalf("a vote of poll %d is too old", event.Number)
						}
					default:
						if event.Refusal == nil {
							results++
							if age(t, event.Query) > oldestResult || work < 30*time.Millisecond && singles[event.Number] != 20 {
								t.Fatalf("result %d is %v old, and follows %d votes", event.Number, age(t, event.Query), singles[event.Number])
							}
						} else if !errors.Is(event.Refusal, peersample.ErrExpired) {
							t.Fatal(event.Refusal)
						}
						ended++
						delete(singles, event.Number)
					}
					for number := range singles {
						if event.Arrived == nil && number < event.Number || len(singles) > 4 {
							t.Fatalf("poll %d has had votes and no outcome", number)
						}
					}
					if ended == 40 {
						break
					}
					time.Sleep(work)
				}
				if work < 500*time.Millisecond && results < ended {
					t.Errorf("only %d of %d polls gave a result", results, ended)
				}
			})
		})
	}
}

func TestASlowNextQueryLeadsToNoOldVotes(t *testing.T) {
	for _, c := range []struct {
		every int
		takes time.Duration
	}{{10, 6 * time.Second}, {3, 1600 * time.Millisecond}, {1, 300 * time.Millisecond}, {1, time.Second}, {1, 3 * time.Second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				calls, results := 0, 0
				for event, err := range p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, NextQuery: func() []byte {
					if calls++; calls > 200 {
						t.Fatalf("%d polls gave %d results", calls, results)
					} else if calls%c.every == 0 {
						time.Sleep(c.takes)
					}
					return stamp()
				}}) {
					if err != nil || event.Refusal != nil || age(t, event.Query) > oldestResult {
						t.Fatalf("result %d: errors %v and %v, or %v old", event.Number, err, event.Refusal, age(t, event.Query))
					}
					if results++; results == 40 {
						break
					}
				}
			})
		})
	}
}

func TestAPollGivesAllItsVotesOrNoneAfterAPause(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		for pause := 300 * time.Millisecond; pause < 5*time.Second; pause += 300 * time.Millisecond {
			// The loop stands still as it reads, and another caller moves the node's time on.
			time.AfterFunc(110*time.Millisecond, func() { p.Stall.Store(int64(pause)) })
			time.AfterFunc(100*time.Millisecond+pause, func() { p.Status() })
			began := time.Now()
			result, err := p.Poll(t.Context(), harness.AskTwenty)
			if late := time.Since(began) > oldestResult; late != errors.Is(err, peersample.ErrExpired) || !late && err != nil {
				t.Fatalf("after a pause of %v: %v", pause, err)
			}
			for _, vote := range result.Votes {
				if vote.Err != nil {
					t.Fatalf("after a pause of %v a vote is missing: %v", pause, vote.Err)
				}
			}
			time.Sleep(5 * time.Second)
		}
	})
}
