package overload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

func TestASlowApplicationStillAnswersAsManyAsItCan(t *testing.T) {
	for _, c := range []struct {
		rate, overload   float64
		callers, workers int
	}{{80, 1.5, 300, 1}, {80, 10, 300, 1}, {333, 1.5, 300, 1}, {333, 10, 300, 1}, {333, 1.5, 9, 1}, {333, 10, 9, 1}, {333, 1.5, 9, 8}, {2000, 10, 300, 8}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				capacity := c.rate / c.overload
				for range c.workers {
					p.Background(func(ctx context.Context) {
						_ = peersample.AnswerQueries(ctx, p, func(peersample.Query) ([]byte, bool) {
							time.Sleep(time.Duration(float64(c.workers) / capacity * float64(time.Second)))
							return nil, true
						})
					})
				}
				p.Ask(c.callers, c.rate)
				time.Sleep(5 * time.Second)
				votes, _ := p.VotesIn(20 * time.Second)
				share := votes / capacity
				if t.Logf("%.0f%% of what it can answer comes in time", 100*share); share < 0.8 {
					t.Error("that is under 80%")
				}
				harness.WantText(t, p.Status().Advice, "The application answers fewer queries than come")
			})
		})
	}
}

func TestAnApplicationThatKeepsUpLosesNoQuery(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		var answered atomic.Int64
		p.Background(func(ctx context.Context) {
			_ = peersample.AnswerQueries(ctx, p, func(peersample.Query) ([]byte, bool) {
				time.Sleep(time.Millisecond)
				if answered.Add(1)%1000 == 0 {
					time.Sleep(120 * time.Millisecond)
				}
				return nil, true
			})
		})
		p.Ask(300, 333)
		time.Sleep(20 * time.Second)
		if s := p.Status(); s.Counters.Polling.ShedQueries > 0 || s.Polling.Bottleneck != "" || answered.Load() < 6000 {
			t.Errorf("it has answered %d: %+v", answered.Load(), s.Counters.Polling)
		}
	})
}

func TestAReplyThatIsTooLongCostsOnlyItsOwnQuery(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, time.Millisecond)
		answerer, size := v.Nodes[9], peersample.MaxPollBytes+2
		go func() {
			_ = peersample.AnswerQueries(t.Context(), answerer, func(peersample.Query) ([]byte, bool) {
				size--
				return make([]byte, size), true
			})
		}()
		time.Sleep(time.Second)
		first, second := harness.VoteOf(t, v.Nodes[0].Node, answerer.Addr), harness.VoteOf(t, v.Nodes[0].Node, answerer.Addr)
		if !errors.Is(first.Err, peersample.ErrDeclined) || len(second.Reply) != peersample.MaxPollBytes {
			t.Errorf("first %v, and then %d bytes and %v", first.Err, len(second.Reply), second.Err)
		}
	})
}

func TestCallersBeyondTheOpenPollsAreRefusedAndTheOthersGetEveryVote(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		const room = 8192 / 20
		var whole, refused atomic.Int64
		var callers sync.WaitGroup
		for range 10 * room {
			callers.Go(func() {
				result, err := p.Poll(t.Context(), harness.AskTwenty)
				if errors.Is(err, peersample.ErrTooManyPolls) {
					refused.Add(1)
				} else if err == nil && len(result.Votes) == harness.CountVotes(result) {
					whole.Add(1)
				}
			})
		}
		callers.Wait()
		if whole.Load() != room || refused.Load() != 9*room || p.Status().Polling.Bottleneck != peersample.BottleneckOpenPolls {
			t.Errorf("%d got every vote, and %d were refused: %+v", whole.Load(), refused.Load(), p.Status().Polling)
		}
	})
}

func TestAScheduleThatIsNotReadKeepsNoPlaces(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		large := peersample.PollRequest{Request: peersample.Request{Count: peersample.MaxCount}}
		if _, err := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: large, Interval: peersample.MinInterval}))(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				if _, err := p.Poll(t.Context(), large); err != nil {
					t.Error(err)
				}
			})
		}
		callers.Wait()
	})
}

func TestAPollThatWasOpenInAPauseGivesNoOldPeers(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(10)
		harness.ReplyWithAddresses(t, nodes)
		pauseSoon := func() {
			synctest.Wait() // a voter that stepped at this instant could reply before the pause
			time.AfterFunc(time.Nanosecond, func() { nodes[0].WallOffset.Add(int64(30 * time.Second)) })
		}
		pauseSoon()
		if _, err := nodes[0].Poll(t.Context(), harness.AskTwenty); !errors.Is(err, peersample.ErrExpired) {
			t.Errorf("Poll gave %v", err)
		}
		harness.WaitReady(t, nodes[0].Node, time.Minute)
		pauseSoon()
		// Once peers have shown that it was only a step, the first poll is made again. Nothing comes of the one that began at once.
		next := harness.PullPolls(t, nodes[0].Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, EachVote: true}))
		for done := false; !done; {
			event, err := next()
			if done = event.Arrived == nil; err != nil || event.Refusal != nil || event.Elapsed == 0 || done && event.Number != 1 {
				t.Fatalf("Polls gave %+v, error %v", event, err)
			}
		}
	})
}

func TestABriefStallOfTheNodeCostsAScheduleNoPoll(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty}))
		for number := uint64(1); number < 40; number++ {
			if number%10 == 0 {
				p.Stall.Store(int64(700 * time.Millisecond))
			}
			if event, err := next(); err != nil || event.Number != number || event.Refusal != nil {
				t.Fatalf("result %d is number %d, refusal %v, error %v", number, event.Number, event.Refusal, err)
			}
		}
	})
}

// The node's share of a core is enough for 2,000 replies a second, and 4,000 addresses of one prefix ask for more.
func TestAFloodCostsANodeThatIsShortOfCPUNeitherItsPaceNorItsVotes(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		harness.SetReply(t, p.Node, "yes", time.Hour)
		flooders := make([]prefix.Host, 4000)
		p.Locked(func() {
			for i := range flooders {
				flooders[i] = prefix.V4(40<<24|uint32(i+1), 7946)
				p.Signers[flooders[i]] = p.Signers[p.Hosts[0]]
			}
		})
		p.AskFrom(flooders, 3000)
		time.Sleep(3 * time.Second) // most have a cookie by then
		p.PacketCost.Store(int64(500 * time.Microsecond))

		began, missing := time.Now(), 0
		next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty}))
		for number := range 30 {
			event, err := next()
			late := time.Since(began) - time.Duration(number)*peersample.DefaultInterval - peersample.DefaultPollTimeout
			if err != nil || event.Refusal != nil || late > peersample.DefaultInterval {
				t.Fatalf("result %d came %v after its timeout, refusal %v, error %v", number+1, late, event.Refusal, err)
			}
			for _, vote := range event.Votes {
				if vote.Err != nil {
					missing++
				}
			}
		}
		if missing > 6 {
			t.Errorf("%d of 600 votes are missing", missing)
		}
	})
}

// The node's share of a core is enough for 50 polls a second.
func TestANodeThatIsShortOfCPURefusesItsExcessPollsAtOnceAndSaysWhy(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		const rate, span = 100, 20 * time.Second
		p.PacketCost.Store(int64(time.Millisecond))
		var good, refused atomic.Int64
		var callers sync.WaitGroup
		for range rate * span / time.Second {
			time.Sleep(time.Second / rate)
			callers.Go(func() {
				began := time.Now()
				result, err := p.Poll(t.Context(), harness.AskTwenty)
				switch took := time.Since(began); {
				case errors.Is(err, peersample.ErrOverloaded) && took == 0:
					refused.Add(1)
				case err == nil && harness.CountVotes(result) >= 15:
					good.Add(1)
				}
			})
		}
		callers.Wait()
		status := p.Status()
		t.Logf("%d polls were good, and %d refused", good.Load(), refused.Load())
		if good.Load() < 500 || good.Load()+refused.Load() < 1900 || status.Counters.Polling.OverloadedPolls != uint64(refused.Load()) || status.Polling.Bottleneck != peersample.BottleneckCPU {
			t.Errorf("%+v, %+v", status.Polling, status.Counters.Polling)
		}
		harness.WantText(t, status.Advice, "short of CPU")
	})
}

// Consensus clients count a refused poll as a failed one, so one refusal in 20 would leave them without any streak.
func TestAnOverloadedScheduleSkipsPollsAndBreaksNoStreak(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		p.PacketCost.Store(int64(4 * time.Millisecond))
		next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: peersample.MinInterval}))
		for range 100 {
			if event, err := next(); err != nil || event.Refusal != nil {
				t.Fatalf("poll %d: refusal %v, error %v", event.Number, event.Refusal, err)
			}
		}
		if s := p.Status(); s.Counters.Polling.OverloadedPolls < 100 || s.Polling.Bottleneck != peersample.BottleneckCPU {
			t.Errorf("%+v, %+v", s.Polling, s.Counters.Polling)
		}
	})
}

func TestAnOverloadedNodeMakesAPollASecondOfAnySize(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		p.PacketCost.Store(int64(time.Millisecond))
		large := peersample.PollRequest{Request: peersample.Request{Count: 200}}
		next, began := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: large})), time.Now()
		for range 40 {
			if event, err := next(); err != nil || event.Refusal != nil {
				t.Fatalf("poll %d: refusal %v, error %v", event.Number, event.Refusal, err)
			}
		}
		if took := time.Since(began); took > 41*time.Second || p.Status().Counters.Polling.OverloadedPolls == 0 {
			t.Errorf("40 polls take %v: %+v", took, p.Status().Counters.Polling)
		}
	})
}

// Its turn among the clients comes less often than a reply expires.
func TestAScheduleThatOverloadLeavesNoPollSaysSo(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		startRivals(p, time.Second)
		if got := outcomesOf(t, p, nil, peersample.DefaultReplyExpiry/2); got.overloaded == 0 {
			t.Errorf("no refusal gave the reason: %+v", got)
		}
	})
}

// The rivals' first polls take 3 s to send. Whether the schedule's go stale behind them depends on who wins each race.
func TestAScheduleAmongRivalsWhoComeAtOnceHasAnEventBeforeItsReplyLapses(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		startRivals(p, 0)
		outcomesOf(t, p, nil, peersample.DefaultReplyExpiry)
	})
}

// Each poll takes 3 s to send, so none can be in time.
func TestAScheduleWhosePollsAllGoStaleSaysSoBeforeItsReplyLapses(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		holdUp := func() []byte {
			p.StallBeforeWrite.Store(int64(3 * time.Second))
			return nil
		}
		if got := outcomesOf(t, p, holdUp, peersample.DefaultReplyExpiry); got.expired == 0 || got.results > 0 {
			t.Errorf("no refusal gave the reason: %+v", got)
		}
	})
}

var largePoll = peersample.PollRequest{Request: peersample.Request{Count: 200}}

// startRivals has twelve greedy clients come so far apart.
func startRivals(p *harness.Puppets, apart time.Duration) {
	p.PacketCost.Store(int64(time.Millisecond))
	for range 12 {
		time.Sleep(apart)
		p.Background(func(ctx context.Context) {
			for rival := p.NewClient(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = rival.Poll(ctx, largePoll) // most are refused
			}
		})
	}
}

type outcomes struct{ results, expired, overloaded int }

// outcomesOf counts a schedule's first 40 events, and wants one within each longest.
func outcomesOf(t *testing.T, p *harness.Puppets, nextQuery func() []byte, longest time.Duration) (got outcomes) {
	next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: largePoll, NextQuery: nextQuery}))
	for range 40 {
		began := time.Now()
		event, err := next()
		if err != nil || time.Since(began) > longest {
			t.Fatalf("poll %d came after %v, error %v", event.Number, time.Since(began), err)
		}
		switch {
		case event.Refusal == nil:
			got.results++
		case errors.Is(event.Refusal, peersample.ErrExpired):
			got.expired++
		case errors.Is(event.Refusal, peersample.ErrOverloaded):
			got.overloaded++
		}
	}
	t.Logf("%+v", got)
	return got
}

func TestOneStallOfAHealthyNodeRefusesNoPoll(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		var callers sync.WaitGroup
		for tick := range 400 {
			if tick%40 == 20 {
				p.Stall.Store(int64(400 * time.Millisecond))
			}
			callers.Go(func() {
				if _, err := p.Poll(t.Context(), harness.AskTwenty); err != nil {
					t.Errorf("poll %d: %v", tick, err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		callers.Wait()
	})
}
