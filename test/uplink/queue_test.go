package uplink

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// voteThrough has the node answer 80 queries a second with 200 bytes, over an uplink.
func voteThrough(p *harness.Puppets, uplink func(size int) (wait time.Duration, lost bool)) {
	voteFrom(p, 0)
	harness.SetReply(p.T, p.Node, replyOf(200), 2*time.Hour)
	p.Locked(func() { p.Uplink = uplink })
}

// The replies take under a quarter of the link, but a trial's burst is longer than its queue.
func TestALinkWithRoomIsNotFullBecauseItsQueueIsShort(t *testing.T) {
	for _, queue := range []time.Duration{30 * time.Millisecond, 40 * time.Millisecond} {
		for _, loss := range []float64{0, 0.1} {
			t.Run(fmt.Sprint(queue, ", loss ", loss), func(t *testing.T) {
				harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
					link := &modem{bitsPerSecond: 1e6, queue: queue}
					voteThrough(p, func(size int) (time.Duration, bool) {
						wait, lost := link.carry(size)
						return wait, lost || p.Random.Float64() < loss
					})
					swingBy(p, wideSwing)
					wantNoneShed(p, 2*time.Minute)
				})
			})
		}
	}
}

// Such a queue drops replies with or without trials. These callers make up for that as the node's own polls do.
func TestALinkWithRoomAndAShortQueueGivesItsVotes(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { p.LastRepeat = peersample.MaxPollTimeout / 2 })
		voteThrough(p, (&modem{bitsPerSecond: 1e6, queue: 30 * time.Millisecond}).carry)
		swingBy(p, wideSwing)
		wantVotes(p, 2*time.Minute)
	})
}

func TestALinkWithRoomIsNotFullBecauseAPolicerDropsATrialsBurst(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		voteThrough(p, policer())
		swingBy(p, wideSwing)
		wantNoneShed(p, 3*time.Minute)
	})
}

// The node needs about seven tenths of the link.
func TestALinkThatIsMostlyUsedKeepsItsVotesWhenItsDelayRises(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		voteThrough(p, (&modem{bitsPerSecond: 0.4e6, queue: 100 * time.Millisecond}).carry)
		swingBy(p, swing{300 * time.Millisecond, 6 * time.Second, 12 * time.Second})
		share := p.ShareIn(2 * time.Minute)
		if t.Logf("it gives %.1f%% of its votes", 100*share); share < 0.95 {
			t.Error("that is under 95%")
		}
	})
}

func TestALinkWithAShortQueueIsNotFullBecauseItsDelayJumpsAllTheTime(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		voteThrough(p, (&modem{bitsPerSecond: 1e6, queue: 30 * time.Millisecond}).carry)
		swingBy(p, swing{400 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond})
		wantNoneShed(p, time.Hour)
	})
}

// The link has room for 48 replies a second.
func TestALinkWithADeepQueueCarriesWhatFits(t *testing.T) {
	for _, c := range []struct {
		queue time.Duration
		rate  float64
	}{{4 * time.Second, 400}, {10 * time.Second, 120}, {20 * time.Second, 200}} {
		t.Run(fmt.Sprint(c.queue, ", ", c.rate), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				p.Locked(func() { p.Uplink = (&modem{bitsPerSecond: 0.5e6, queue: c.queue}).carry })
				harness.SetReply(t, p.Node, replyOf(1000), time.Hour)
				p.Ask(50, c.rate)
				used := func(span time.Duration) float64 { return p.ShareIn(span) * c.rate / 48 }
				time.Sleep(30 * time.Second)
				if early := used(time.Minute); early < 0.5 {
					t.Errorf("%.0f%% of the votes that fit come in time from 30 s on", 100*early)
				}
				refusals := countRefusals(p, time.Minute)
				if later := used(time.Minute); later < 0.7 || refusals.Load() > 0 {
					t.Errorf("later %.0f%% do, and %d rounds are refused", 100*later, refusals.Load())
				}
			})
		})
	}
}

// A busy voter's own packets take so much of the link that its full queue drains little during a trial. It needs 1 Mbit/s.
// With a detour, which reorders its packets, it must be told the rate.
func TestABusyVotersThinLinkCarriesWhatFits(t *testing.T) {
	for _, detour := range []time.Duration{0, 140 * time.Millisecond} {
		for _, link := range []modem{{bitsPerSecond: 0.6e6, queue: 1100 * time.Millisecond}, {bitsPerSecond: 0.45e6, queue: 2 * time.Second}} {
			t.Run(fmt.Sprint(detour, ", ", link.bitsPerSecond, " bit"), func(t *testing.T) {
				harness.AmongPuppets(t, 40, func(t *testing.T, p *harness.Puppets) {
					const reply, rate, ownBits = 1000, 80, 200e3
					p.Locked(func() {
						p.Detour, link.free = detour, time.Now().Add(link.queue)
						p.Uplink = func(size int) (time.Duration, bool) { return link.carryAt(p.Now, size) }
					})
					if detour > 0 {
						state(p, link.bitsPerSecond)
					}
					harness.SetReply(t, p.Node, replyOf(reply), time.Hour)
					p.Background(func(ctx context.Context) { pollOnSchedule(ctx, p) })
					p.Background(func(ctx context.Context) { p.Challenge(ctx, 30) })
					p.Ask(40, rate)
					time.Sleep(20 * time.Second)
					fits := (link.bitsPerSecond - ownBits) / (8 * (97 + reply + 42) * rate)
					used := p.ShareIn(time.Minute) / fits
					if t.Logf("%.0f%% of the votes that fit come in time", 100*used); used < 0.7 {
						t.Error("that is under 70%")
					}
				})
			})
		}
	}
}
