package uplink

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// The load takes nine tenths of 1.2 Mbit/s. In about one run of twelve, a trial long after the upload tips that link over for a few seconds.
func TestALinkThatCarriesTheLoadRecoversFromCongestion(t *testing.T) {
	for _, c := range []struct {
		megabits float64
		upload   time.Duration
		runs     int
	}{{2, 3 * time.Second, 1}, {1.2, 3 * time.Second, 5}, {1.2, 12 * time.Second, 5}, {1.2, time.Minute, 5}} {
		t.Run(fmt.Sprint(c.megabits, " Mbit, ", c.upload), func(t *testing.T) {
			most := limits{runs: c.runs, mean: 30, worst: math.Inf(1)} // secondsToRecover bounds each run
			wantAtMost(t, "seconds until it votes and serves for good", most, 300, func(p *harness.Puppets) float64 {
				link := &modem{bitsPerSecond: c.megabits * 1e6, queue: time.Second}
				behind(p, link)
				time.Sleep(10 * time.Second)
				for range c.upload / time.Millisecond {
					p.Locked(func() { link.carry(1000) })
					time.Sleep(time.Millisecond)
				}
				return secondsToRecover(p)
			})
		})
	}
}

// secondsToRecover returns the last second of a minute in which the node lacks votes or refuses.
// In the second half it may lack votes for five seconds, and may not refuse.
func secondsToRecover(p *harness.Puppets) (last float64) {
	relapses := 0
	for second := 1.0; second <= 60; second++ {
		votes, asked := p.VotesIn(time.Second)
		serving := p.Status().Serving
		if votes >= 0.8*asked && serving {
			continue
		}
		if last = second; second > 30 {
			if relapses++; relapses > 5 || !serving {
				p.T.Errorf("after %v s it gives %.0f%% of its votes, and serving is %v", second, 100*votes/asked, serving)
			}
		}
	}
	return last
}

func TestOnALinkThatIsTooThinRepliesGiveWayToTheSampler(t *testing.T) {
	for link, least := range map[modem]float64{
		{bitsPerSecond: 0.92e6, queue: time.Second}:            0.7,
		{bitsPerSecond: 0.65e6, queue: 4 * time.Second}:        0.7,
		{bitsPerSecond: 0.65e6, queue: time.Second}:            0.8,
		{bitsPerSecond: 0.65e6, queue: 100 * time.Millisecond}: 0.75,
		{bitsPerSecond: 0.25e6, queue: 300 * time.Millisecond}: 0.55,
		{bitsPerSecond: 0.2e6, queue: time.Second}:             0.45,
		{bitsPerSecond: 0.3e6, queue: 100 * time.Millisecond}:  0.3,
	} {
		t.Run(fmt.Sprint(link.bitsPerSecond, " bit, ", link.queue), func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				behind(p, &link)
				time.Sleep(30 * time.Second)
				refusals := countRefusals(p, 2*time.Minute)
				const samplersBits, replysBits = 60e3, 8 * (97 + 200 + 42)
				votes, _ := p.VotesIn(2 * time.Minute)
				share := votes * replysBits / (link.bitsPerSecond - samplersBits)
				if t.Logf("%.0f%% of what the link can carry comes in time, and %d rounds are refused", 100*share, refusals.Load()); share < least || refusals.Load() > 0 {
					t.Errorf("want %.0f%%, and none", 100*least)
				}
				harness.WantText(t, p.Status().Advice, "The uplink is full")
			})
		})
	}
}

// The link has 70% of what a voter needs, whose own polls and draws come in bursts that fill most of the queue.
func TestALinkThatIsALittleShortIsNearlyUsedUp(t *testing.T) {
	for name, poll := range map[string]func(context.Context, *harness.Puppets){
		"a schedule": pollOnSchedule,
		"calls": func(ctx context.Context, p *harness.Puppets) {
			var polls sync.WaitGroup
			for time.Sleep(7 * time.Nanosecond); ctx.Err() == nil; time.Sleep(peersample.DefaultInterval + time.Microsecond) {
				polls.Go(func() { _, _ = p.Poll(ctx, harness.AskTwenty) })
			}
			polls.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
				used, refusals := voteOnAShortLink(p, poll, false)
				if t.Logf("it gives %.0f%% of the votes that fit, and refuses %d rounds", 100*used, refusals); used < 0.85 || refusals > 0 {
					t.Error("want 85%, and none")
				}
			})
		})
	}
}

// voteOnAShortLink returns the share that the node gives of the votes that fit, and how many rounds it refuses.
func voteOnAShortLink(p *harness.Puppets, poll func(context.Context, *harness.Puppets), stated bool) (used float64, refused int64) {
	const span, replysBits = time.Minute, 8 * (97 + 200 + 42)
	bits, challenges := 0.0, 0
	p.Locked(func() {
		p.Uplink = func(size int) (time.Duration, bool) {
			if size == wire.ChallengeSize {
				// Draws beyond the least rate yield to votes, so they are no part of what the voter needs.
				if challenges++; challenges > peersample.DefaultDrawsPerSecond*int(span/time.Second) {
					return 0, false
				}
			}
			bits += float64(8 * (size + 42))
			return 0, false
		}
	})
	harness.SetReply(p.T, p.Node, replyOf(200), time.Hour)
	p.Background(func(ctx context.Context) { poll(ctx, p) })
	p.Ask(24, 80)
	_, asked := p.VotesIn(span)
	link := &modem{queue: 300 * time.Millisecond}
	p.Locked(func() { link.bitsPerSecond, p.Uplink = 0.7*bits/span.Seconds(), link.carry })
	if stated {
		state(p, link.bitsPerSecond)
	}
	fits := 1 - link.bitsPerSecond*3/7/(asked*replysBits)
	refusals := countRefusals(p, 20*time.Second+2*span)
	time.Sleep(20 * time.Second)
	used = p.ShareIn(2*span) / fits
	return used, refusals.Load()
}

func TestALinkThatIsOnlySlowKeepsItsReplies(t *testing.T) {
	for _, roundTrip := range []time.Duration{320 * time.Millisecond, 600 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				voteFrom(p, roundTrip)
				wantVotes(p, 2*time.Minute)
			})
		})
	}
}

func TestALinkThatBecomesSlowSoonHasItsRepliesBack(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		voteFrom(p, 0)
		p.Locked(func() { p.Distance, p.Timeout = 500*time.Millisecond, peersample.MaxPollTimeout })
		time.Sleep(15 * time.Second)
		before := p.Status().Counters.Polling.Replies
		wantVotes(p, 2*time.Minute)
		if each := float64(p.Status().Counters.Polling.Replies-before) / float64(p.Asked); each > 1.1 {
			t.Errorf("it sends %.2f replies for each query", each)
		}
	})
}

func TestALinkHasAllItsVotesBackWithinTenSecondsOfAnOutage(t *testing.T) {
	type outage struct {
		lasts, roundTrip time.Duration
		// oneWay lets the queries in.
		oneWay bool
	}
	for _, o := range []outage{
		{2 * time.Second, 0, false}, {2 * time.Second, 320 * time.Millisecond, false}, {12 * time.Second, 0, false},
		{2 * time.Second, 0, true}, {3 * time.Second, 320 * time.Millisecond, true}, {12 * time.Second, 0, true}, {12 * time.Second, 600 * time.Millisecond, true},
	} {
		t.Run(fmt.Sprint(o), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				lost := false
				p.Locked(func() { p.Uplink = func(int) (time.Duration, bool) { return 0, lost } })
				voteFrom(p, o.roundTrip)
				// The second comes while the node may still be getting over the first.
				for _, rest := range []time.Duration{2 * time.Second, 10 * time.Second} {
					p.Locked(func() { lost, p.Down = true, !o.oneWay })
					time.Sleep(o.lasts)
					p.Locked(func() { lost, p.Down = false, false })
					time.Sleep(rest)
				}
				wantVotes(p, 5*time.Second)
				if shed := p.Status().Counters.Polling.ShedQueries; shed > 0 && !o.oneWay {
					t.Errorf("it has shed %d queries", shed)
				}
			})
		})
	}
}

func TestALinkThatFewCallersUseHeavilyIsSoonTheirsAgainAfterAnOutage(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		lost := false
		p.Locked(func() { p.Uplink = func(int) (time.Duration, bool) { return 0, lost } })
		harness.SetReply(t, p.Node, replyOf(0), time.Hour)
		p.Ask(9, 333)
		time.Sleep(10 * time.Second)
		p.Locked(func() { lost = true })
		time.Sleep(8 * time.Second)
		p.Locked(func() { lost = false })
		time.Sleep(10 * time.Second)
		wantVotes(p, 10*time.Second)
	})
}

func TestALinkThatHasBeenDownStillMakesUpForLostReplies(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way: ", oneWay), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				lostTenths := 0
				p.Locked(func() { p.Uplink = func(int) (time.Duration, bool) { return 0, p.Random.IntN(10) < lostTenths } })
				voteFrom(p, 0)
				for range 2 {
					p.Locked(func() { lostTenths, p.Down = 10, !oneWay })
					time.Sleep(3 * time.Second)
					p.Locked(func() { lostTenths, p.Down = 0, false })
					time.Sleep(10 * time.Second)
				}
				p.Locked(func() { p.Timeout, lostTenths = time.Second, 1 })
				wantVotes(p, time.Minute)
			})
		})
	}
}

// An eighth of the peers keep what they have for the node, and send it all at once: as attackers may, and as paused peers do.
func TestALinkIsNotFullBecauseSomePeersAnswerInBunches(t *testing.T) {
	for _, beat := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 4300 * time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint(beat), func(t *testing.T) {
			harness.AmongPuppets(t, 48, func(t *testing.T, p *harness.Puppets) {
				voteFrom(p, 0)
				p.Locked(func() {
					p.Lag = func(at prefix.Host) time.Duration {
						if at.Lo>>16%8 != 1 {
							return 0
						}
						return p.Now.Truncate(beat).Add(beat).Sub(p.Now)
					}
				})
				wantVotes(p, 3*time.Minute)
				if shed := p.Status().Counters.Polling.ShedQueries; shed > 0 {
					t.Errorf("it has shed %d queries", shed)
				}
			})
		})
	}
}

// A tenth of the packets are lost each way, an eighth of the peers are silent, and the delay varies.
func TestALinkThatIsOnlyPoorHoldsNothingBack(t *testing.T) {
	harness.AmongPuppets(t, 48, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() {
			p.Uplink = func(int) (time.Duration, bool) {
				return time.Duration(p.Random.IntN(100)) * time.Millisecond, p.Random.IntN(100) < 19
			}
		})
		voteFrom(p, 0)
		p.Locked(func() {
			p.Lag = func(at prefix.Host) time.Duration { return time.Duration(at.Lo>>16%8/7) * time.Hour }
		})
		p.ShareIn(5 * time.Minute)
		share := 1 - float64(p.Status().Counters.Polling.ShedQueries)/float64(p.Asked)
		if t.Logf("it answers %.1f%%", 100*share); share < 0.99 {
			t.Error("that is under 99%")
		}
	})
}

// A reading is then quick or slow by the luck of the draw.
func TestALinkIsNotFullBecauseMostPeersAreFarAndSomeNear(t *testing.T) {
	for _, nearTenths := range []uint64{2, 3, 4, 5} {
		t.Run(fmt.Sprint(nearTenths), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				p.Locked(func() {
					p.Lag = func(at prefix.Host) time.Duration {
						if at.Lo>>16%10 < nearTenths {
							return 0
						}
						return 450 * time.Millisecond
					}
				})
				voteFrom(p, 0)
				wantVotes(p, 3*time.Minute)
			})
		})
	}
}

func TestALinkIsNotForOneAddressToTake(t *testing.T) {
	for _, c := range []struct {
		queue time.Duration
		rate  float64
	}{{650 * time.Millisecond, 400}, {100 * time.Millisecond, 900}, {time.Second, 2000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				flooder := voteBesideAFlooder(p, &modem{bitsPerSecond: 1e6, queue: c.queue})
				time.Sleep(5 * time.Second)
				p.AskFrom([]prefix.Host{flooder}, c.rate)
				time.Sleep(10 * time.Second)
				refusals := countRefusals(p, time.Minute)
				share := p.ShareIn(time.Minute)
				if t.Logf("the others get %.1f%% of its votes, and %d rounds are refused", 100*share, refusals.Load()); share < 0.9 || refusals.Load() > 0 {
					t.Error("want 90%, and none")
				}
			})
		})
	}
}

func TestAStallIsNotTakenForAFullLink(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		harness.SetReply(t, p.Node, replyOf(0), time.Hour)
		p.Ask(300, 80)
		for stall := time.Second; stall < 5*time.Second; stall += 300 * time.Millisecond {
			p.Stall.Store(int64(stall))
			time.Sleep(stall + 5*time.Second)
			if s := p.Status(); s.Counters.Polling.ShedQueries > 0 || s.Polling.Bottleneck != "" {
				t.Fatalf("after a stall of %v: %+v", stall, s.Polling)
			}
		}
	})
}

// Each time that the node stops spacing its packets, the policer drops a burst of draws.
func TestAPolicerIsNotTakenForAFullLink(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { p.Uplink = policer() })
		harness.SetReply(t, p.Node, replyOf(0), time.Hour)
		p.Ask(300, 80)
		p.Background(func(ctx context.Context) { p.Challenge(ctx, 30) })
		time.Sleep(6 * time.Minute)
		if counters := p.Status().Counters.Polling; counters.ShedQueries > 0 {
			t.Errorf("%+v", counters)
		}
	})
}

// A queue that is counted in bytes, and is too full for a large reply, mostly has room for a ping.
func TestALinkThatOverflowsOnlyWithRepliesIsFoundFull(t *testing.T) {
	for _, queue := range []time.Duration{800 * time.Millisecond, 1100 * time.Millisecond, 2 * time.Second} {
		for _, fullAtFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(queue, " full at first: ", fullAtFirst), func(t *testing.T) {
				harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
					link := &modem{bitsPerSecond: 0.6e6, queue: queue}
					p.Locked(func() {
						if fullAtFirst {
							link.free = time.Now().Add(queue)
						}
						p.Uplink = func(size int) (time.Duration, bool) {
							if wait, lost := link.carry(size); !lost || size > 500 {
								return wait, lost
							}
							return queue, p.Random.IntN(8) == 0
						}
					})
					harness.SetReply(t, p.Node, replyOf(1000), time.Hour)
					p.Ask(50, 100)
					time.Sleep(30 * time.Second)
					const fits = 0.6
					if used := p.ShareIn(2*time.Minute) / fits; used < 0.7 {
						t.Errorf("%.0f%% of the votes that fit come in time", 100*used)
					}
				})
			})
		}
	}
}

// In a small network whose nodes draw much, late answers have every peer challenge several times as often.
func TestALinkIsFoundFullThoughRepeatedChallengesFillItToo(t *testing.T) {
	const usual = 45
	for _, whileLate := range []int{usual, 6 * usual} {
		t.Run(fmt.Sprint(whileLate, " challenges a second"), func(t *testing.T) {
			harness.AmongPuppets(t, 40, func(t *testing.T, p *harness.Puppets) {
				link := modem{bitsPerSecond: 0.6e6, queue: time.Second, free: time.Now().Add(time.Second)}
				p.Locked(func() { p.Uplink = func(size int) (time.Duration, bool) { return link.carryAt(p.Now, size) } })
				harness.SetReply(t, p.Node, replyOf(1000), time.Hour)
				p.Background(func(ctx context.Context) { pollOnSchedule(ctx, p) })
				p.Background(func(ctx context.Context) {
					for ctx.Err() == nil {
						rate := usual
						p.Locked(func() {
							if time.Until(link.free) > link.queue/2 {
								rate = whileLate
							}
						})
						second, cancel := context.WithTimeout(ctx, time.Second)
						p.Challenge(second, rate)
						cancel()
					}
				})
				p.Ask(40, 80)
				time.Sleep(20 * time.Second)
				share := p.ShareIn(time.Minute)
				if t.Logf("%.0f%% of its votes come in time, where half would fit", 100*share); share < 0.35 {
					t.Error("want 35%")
				}
			})
		})
	}
}
