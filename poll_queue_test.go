package peersample

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// voteThrough has the node answer 80 queries a second with 200 bytes, over an uplink.
func (p *puppets) voteThrough(uplink func(size int) (wait time.Duration, lost bool)) {
	p.voteFrom(0)
	setReply(p.t, p.Node, string(make([]byte, 200)), time.Hour)
	p.locked(func() { p.uplink = uplink })
}

// The replies take under a quarter of the link, but a trial's burst is longer than its queue.
func TestALinkWithRoomIsNotFullBecauseItsQueueIsShort(t *testing.T) {
	for _, queue := range []time.Duration{30 * time.Millisecond, 40 * time.Millisecond} {
		for _, loss := range []float64{0, 0.1} {
			t.Run(fmt.Sprint(queue, ", loss ", loss), func(t *testing.T) {
				amongPuppets(t, 50, func(t *testing.T, p *puppets) {
					link := &modem{bitsPerSecond: 1e6, queue: queue}
					p.voteThrough(func(size int) (time.Duration, bool) {
						wait, lost := link.carry(size)
						return wait, lost || p.random.Float64() < loss
					})
					p.swingBy(wideSwing)
					p.wantNoneShed(2 * time.Minute)
				})
			})
		}
	}
}

// Such a queue drops replies with or without trials. These callers make up for that as the node's own polls do.
func TestALinkWithRoomAndAShortQueueGivesItsVotes(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.locked(func() { p.lastRepeat = MaxPollTimeout / 2 })
		p.voteThrough((&modem{bitsPerSecond: 1e6, queue: 30 * time.Millisecond}).carry)
		p.swingBy(wideSwing)
		p.wantVotes(2 * time.Minute)
	})
}

func TestALinkWithRoomIsNotFullBecauseAPolicerDropsATrialsBurst(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.voteThrough(policer())
		p.swingBy(wideSwing)
		p.wantNoneShed(3 * time.Minute)
	})
}

// The node needs about seven tenths of the link.
func TestALinkThatIsMostlyUsedIsTakenForFullWhenItsDelayRises(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.voteThrough((&modem{bitsPerSecond: 0.4e6, queue: 100 * time.Millisecond}).carry)
		p.swingBy(swing{300 * time.Millisecond, 6 * time.Second, 12 * time.Second})
		share := p.shareIn(2 * time.Minute)
		knownbug.Shows(t, "busy-link-taken-for-full", share < 0.95, "it gives %.0f%% of its votes", 100*share)
	})
}

func TestALinkWithAShortQueueIsTakenForFullIfItsDelayJumpsAllTheTime(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.voteThrough((&modem{bitsPerSecond: 1e6, queue: 30 * time.Millisecond}).carry)
		p.swingBy(swing{400 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond})
		shed := uint64(0)
		for end := time.Now().Add(time.Hour); shed == 0 && time.Now().Before(end); time.Sleep(time.Second) {
			shed = p.Status().Counters.Polling.ShedQueries
		}
		knownbug.Shows(t, "jumps-mislead-trials", shed > 0, "it has shed %d queries", shed)
	})
}

// The link has room for 48 replies a second.
func TestALinkWithADeepQueueCarriesWhatFits(t *testing.T) {
	for _, c := range []struct {
		queue time.Duration
		rate  float64
	}{{4 * time.Second, 400}, {10 * time.Second, 120}, {20 * time.Second, 200}} {
		t.Run(fmt.Sprint(c.queue, ", ", c.rate), func(t *testing.T) {
			amongPuppets(t, 50, func(t *testing.T, p *puppets) {
				p.locked(func() { p.uplink = (&modem{bitsPerSecond: 0.5e6, queue: c.queue}).carry })
				setReply(t, p.Node, string(make([]byte, 1000)), time.Hour)
				p.ask(50, c.rate)
				used := func(span time.Duration) float64 { return p.shareIn(span) * c.rate / 48 }
				time.Sleep(30 * time.Second)
				if early := used(time.Minute); early < 0.5 {
					t.Errorf("%.0f%% of the votes that fit come in time from 30 s on", 100*early)
				}
				refusals := p.countRefusals(time.Minute)
				if later := used(time.Minute); later < 0.7 || refusals.Load() > 0 {
					t.Errorf("later %.0f%% do, and %d rounds are refused", 100*later, refusals.Load())
				}
			})
		})
	}
}

// A busy voter's own packets take so much of the link that its full queue drains little during a trial. It needs 1 Mbit/s.
func TestALinkIsFoundFullUnlessPacketsAreReorderedBeforeItsQueue(t *testing.T) {
	for _, detour := range []time.Duration{0, 140 * time.Millisecond} {
		for _, link := range []modem{{bitsPerSecond: 0.6e6, queue: 1100 * time.Millisecond}, {bitsPerSecond: 0.45e6, queue: 2 * time.Second}} {
			t.Run(fmt.Sprint(detour, ", ", link.bitsPerSecond, " bit"), func(t *testing.T) {
				amongPuppets(t, 40, func(t *testing.T, p *puppets) {
					const reply, rate, ownBits = 1000, 80, 200e3
					p.locked(func() {
						p.detour, link.free = detour, time.Now().Add(link.queue)
						p.uplink = func(size int) (time.Duration, bool) { return link.carryAt(p.now, size) }
					})
					setReply(t, p.Node, string(make([]byte, reply)), time.Hour)
					p.background(p.pollOnSchedule)
					p.background(func(ctx context.Context) { p.challenge(ctx, 30) })
					p.ask(40, rate)
					time.Sleep(20 * time.Second)
					fits := (link.bitsPerSecond - ownBits) / (8 * (97 + reply + 42) * rate)
					used := p.shareIn(time.Minute) / fits
					const format = "%.0f%% of the votes that fit come in time"
					if detour > 0 {
						knownbug.Shows(t, "reordering-hides-a-full-link", used < 0.7, format, 100*used)
					} else if used < 0.7 {
						t.Errorf(format, 100*used)
					}
				})
			})
		}
	}
}
