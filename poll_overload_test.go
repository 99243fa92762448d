package peersample

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestASlowApplicationStillAnswersAsManyAsItCan(t *testing.T) {
	for _, c := range []struct {
		rate, overload   float64
		callers, workers int
	}{{80, 1.5, 300, 1}, {80, 10, 300, 1}, {333, 1.5, 300, 1}, {333, 10, 300, 1}, {333, 1.5, 9, 1}, {333, 10, 9, 1}, {333, 1.5, 9, 8}, {2000, 10, 300, 8}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			amongPuppets(t, 300, func(t *testing.T, p *puppets) {
				capacity := c.rate / c.overload
				for range c.workers {
					p.background(func(ctx context.Context) {
						_ = AnswerQueries(ctx, p, func(Query) ([]byte, bool) {
							time.Sleep(time.Duration(float64(c.workers) / capacity * float64(time.Second)))
							return nil, true
						})
					})
				}
				p.ask(c.callers, c.rate)
				time.Sleep(5 * time.Second)
				share := p.votesIn(20*time.Second) / capacity
				if t.Logf("%.0f%% of what it can answer comes in time", 100*share); share < 0.8 {
					t.Error("that is under 80%")
				}
				wantText(t, p.Status().Advice, "The application answers fewer queries than come")
			})
		})
	}
}

func TestAnApplicationThatKeepsUpLosesNoQuery(t *testing.T) {
	amongPuppets(t, 300, func(t *testing.T, p *puppets) {
		var answered atomic.Int64
		p.background(func(ctx context.Context) {
			_ = AnswerQueries(ctx, p, func(Query) ([]byte, bool) {
				time.Sleep(time.Millisecond)
				if answered.Add(1)%1000 == 0 {
					time.Sleep(120 * time.Millisecond)
				}
				return nil, true
			})
		})
		p.ask(300, 333)
		time.Sleep(20 * time.Second)
		if s := p.Status(); s.Counters.Polling.ShedQueries > 0 || s.Polling.Bottleneck != "" || answered.Load() < 6000 {
			t.Errorf("it has answered %d: %+v", answered.Load(), s.Counters.Polling)
		}
	})
}

func TestAReplyThatIsTooLongCostsOnlyItsOwnQuery(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, time.Millisecond)
		answerer, size := v.nodes[9], MaxPollBytes+2
		go func() {
			_ = AnswerQueries(t.Context(), answerer, func(Query) ([]byte, bool) {
				size--
				return make([]byte, size), true
			})
		}()
		time.Sleep(time.Second)
		first, second := voteOf(t, v.nodes[0].Node, answerer.addr), voteOf(t, v.nodes[0].Node, answerer.addr)
		if !errors.Is(first.Err, ErrDeclined) || len(second.Reply) != MaxPollBytes {
			t.Errorf("first %v, and then %d bytes and %v", first.Err, len(second.Reply), second.Err)
		}
	})
}

func TestCallersBeyondTheOpenPollsAreRefusedAndTheOthersGetEveryVote(t *testing.T) {
	amongPuppets(t, 300, func(t *testing.T, p *puppets) {
		const room = 8192 / 20
		var whole, refused atomic.Int64
		var callers sync.WaitGroup
		for range 10 * room {
			callers.Go(func() {
				result, err := p.Poll(t.Context(), askTwenty)
				if errors.Is(err, ErrTooManyPolls) {
					refused.Add(1)
				} else if err == nil && len(result.Votes) == countVotes(result) {
					whole.Add(1)
				}
			})
		}
		callers.Wait()
		if whole.Load() != room || refused.Load() != 9*room || p.Status().Polling.Bottleneck != BottleneckOpenPolls {
			t.Errorf("%d got every vote, and %d were refused: %+v", whole.Load(), refused.Load(), p.Status().Polling)
		}
	})
}

func countVotes(result PollResult) (votes int) {
	for _, vote := range result.Votes {
		if vote.Err == nil {
			votes++
		}
	}
	return votes
}

func TestAScheduleThatIsNotReadKeepsNoPlaces(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		large := PollRequest{Request: Request{Count: MaxCount}}
		if _, err := pullPolls(t, p.Polls(t.Context(), PollSchedule{PollRequest: large, Interval: MinInterval}))(); err != nil {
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
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(10)
		replyWithAddresses(t, nodes)
		pause := func() { nodes[0].wallOffset.Add(int64(30 * time.Second)) }
		time.AfterFunc(time.Millisecond, pause)
		if _, err := nodes[0].Poll(t.Context(), askTwenty); !errors.Is(err, ErrExpired) {
			t.Errorf("Poll gave %v", err)
		}
		time.AfterFunc(time.Millisecond, pause)
		event, err := pullPolls(t, nodes[0].Polls(t.Context(), PollSchedule{PollRequest: askTwenty, EachVote: true}))()
		if err != nil || !errors.Is(event.Refusal, ErrExpired) || event.Arrived != nil {
			t.Errorf("Polls gave %+v, error %v", event, err)
		}
	})
}

// modem is an uplink with a queue.
type modem struct {
	bitsPerSecond float64
	queue         time.Duration
	// free is when the queue will be empty.
	free time.Time
}

func (m *modem) carry(size int) (wait time.Duration, lost bool) {
	const headers = 42
	wait = max(0, time.Until(m.free)) + time.Duration(float64(8*(size+headers))/m.bitsPerSecond*float64(time.Second))
	if wait > m.queue {
		return 0, true
	}
	m.free = time.Now().Add(wait)
	return wait, false
}

// behind puts the node behind a modem, where it answers 333 queries a second with about 1 Mbit/s.
func (p *puppets) behind(m *modem) {
	p.locked(func() { p.uplink = m.carry })
	setReply(p.t, p.Node, string(make([]byte, 200)), time.Hour)
	p.ask(len(p.hosts), 333)
}

func TestALinkThatCarriesTheLoadRecoversFromCongestion(t *testing.T) {
	for megabits, uploads := range map[float64][]time.Duration{2: {3 * time.Second}, 1.2: {3 * time.Second, 12 * time.Second, time.Minute}} {
		for _, upload := range uploads {
			t.Run(fmt.Sprint(megabits, " Mbit, ", upload), func(t *testing.T) {
				amongPuppets(t, 300, func(t *testing.T, p *puppets) {
					link := &modem{bitsPerSecond: megabits * 1e6, queue: time.Second}
					p.behind(link)
					time.Sleep(10 * time.Second)
					for range upload / time.Millisecond {
						p.locked(func() { link.carry(1000) })
						time.Sleep(time.Millisecond)
					}
					recovery := time.Duration(0)
					for second := time.Second; second <= time.Minute; second += time.Second {
						if p.votesIn(time.Second) < 0.8*333 || !p.Status().Serving {
							recovery = second
						}
					}
					if t.Logf("it votes and serves again after %v", recovery); recovery > 30*time.Second {
						t.Error("that is over 30 s")
					}
				})
			})
		}
	}
}

func TestOnALinkThatIsTooThinRepliesGiveWayToTheSampler(t *testing.T) {
	// On the thinnest link each burst of the sampler's takes a fifth of a second, and makes replies late.
	// The shortest queue does not hold such a burst, so nearly all replies must give way.
	for link, least := range map[modem]float64{
		{bitsPerSecond: 0.65e6, queue: time.Second}:            0.6,
		{bitsPerSecond: 0.65e6, queue: 100 * time.Millisecond}: 0.6,
		{bitsPerSecond: 0.2e6, queue: time.Second}:             0.15,
		{bitsPerSecond: 0.3e6, queue: 100 * time.Millisecond}:  0.03,
	} {
		t.Run(fmt.Sprint(link.bitsPerSecond, " bit, ", link.queue), func(t *testing.T) {
			amongPuppets(t, 300, func(t *testing.T, p *puppets) {
				p.behind(&link)
				time.Sleep(30 * time.Second)
				var refusals atomic.Int64
				p.background(func(context.Context) {
					during(2*time.Minute, func() {
						if _, err := p.Sample(20); err != nil {
							refusals.Add(1)
						}
					})
				})
				const samplersBits, replysBits = 60e3, 8 * (97 + 200 + 42)
				share := p.votesIn(2*time.Minute) * replysBits / (link.bitsPerSecond - samplersBits)
				if t.Logf("%.0f%% of what the link can carry comes in time, and %d rounds are refused", 100*share, refusals.Load()); share < least || refusals.Load() > 0 {
					t.Errorf("want %.0f%%, and none", 100*least)
				}
				wantText(t, p.Status().Advice, "The uplink is full")
			})
		})
	}
}

func TestALinkThatIsOnlySlowKeepsItsReplies(t *testing.T) {
	amongPuppets(t, 300, func(t *testing.T, p *puppets) {
		p.locked(func() { p.uplink = func(int) (time.Duration, bool) { return time.Second, false } })
		setReply(t, p.Node, "", time.Hour)
		p.ask(300, 80)
		time.Sleep(8 * time.Minute)
		share := float64(p.Status().Counters.Polling.Replies) / (80 * 8 * 60)
		if t.Logf("it has answered %.0f%% of the queries", 100*share); share < 0.9 {
			t.Error("that is under 90%")
		}
	})
}

func TestAStallIsNotTakenForAFullLink(t *testing.T) {
	amongPuppets(t, 300, func(t *testing.T, p *puppets) {
		setReply(t, p.Node, "", time.Hour)
		p.ask(300, 80)
		for stall := time.Second; stall < 5*time.Second; stall += 300 * time.Millisecond {
			p.stall.Store(int64(stall))
			time.Sleep(stall + 5*time.Second)
			if s := p.Status(); s.Counters.Polling.ShedQueries > 0 || s.Polling.Bottleneck != "" {
				t.Fatalf("after a stall of %v: %+v", stall, s.Polling)
			}
		}
	})
}

// Each time that the node stops spacing its packets, the policer drops a burst of draws.
func TestAPolicerIsNotTakenForAFullLink(t *testing.T) {
	amongPuppets(t, 300, func(t *testing.T, p *puppets) {
		bucket, epoch := limit.NewBucket(0, 1000, 20), time.Now()
		p.locked(func() {
			p.uplink = func(int) (time.Duration, bool) { return 0, !bucket.Take(time.Since(epoch)) }
		})
		setReply(t, p.Node, "", time.Hour)
		p.ask(300, 80)
		p.background(func(ctx context.Context) { p.challenge(ctx, 30) })
		time.Sleep(6 * time.Minute)
		if counters := p.Status().Counters.Polling; counters.ShedQueries > 0 {
			t.Errorf("%+v", counters)
		}
	})
}

func TestABriefStallOfTheNodeCostsAScheduleNoPoll(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		next := pullPolls(t, p.Polls(t.Context(), PollSchedule{PollRequest: askTwenty}))
		for number := uint64(1); number < 40; number++ {
			if number%10 == 0 {
				p.stall.Store(int64(700 * time.Millisecond))
			}
			if event, err := next(); err != nil || event.Number != number || event.Refusal != nil {
				t.Fatalf("result %d is number %d, refusal %v, error %v", number, event.Number, event.Refusal, err)
			}
		}
	})
}

// The node's share of a core is enough for 2,000 replies a second, and 4,000 addresses of one prefix ask for more.
func TestAFloodCostsANodeThatIsShortOfCPUNeitherItsPaceNorItsVotes(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		setReply(t, p.Node, "yes", time.Hour)
		flooders := make([]prefix.Host, 4000)
		p.locked(func() {
			for i := range flooders {
				flooders[i] = prefix.V4(40<<24|uint32(i+1), 7946)
				p.signers[flooders[i]] = p.signers[p.hosts[0]]
			}
		})
		p.askFrom(flooders, 3000)
		time.Sleep(3 * time.Second) // most have a cookie by then
		p.packetCost.Store(int64(500 * time.Microsecond))

		began, missing := time.Now(), 0
		next := pullPolls(t, p.Polls(t.Context(), PollSchedule{PollRequest: askTwenty}))
		for number := range 30 {
			event, err := next()
			late := time.Since(began) - time.Duration(number)*DefaultInterval - DefaultPollTimeout
			if err != nil || event.Refusal != nil || late > DefaultInterval {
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
