package uplink

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/harness"
)

// Trials can't time a link that reorders packets before its queue. So those here have their rate stated.

func TestALinkWithAQueueForEachFlowCarriesWhatFitsAtAStatedRate(t *testing.T) {
	for _, regrouped := range []float64{0.7, 1} {
		t.Run(fmt.Sprint(regrouped), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				link := &modem{bitsPerSecond: 0.65e6, queue: 1500 * time.Millisecond}
				p.Locked(func() { p.Regrouped = regrouped })
				state(p, link.bitsPerSecond)
				behind(p, link)
				time.Sleep(30 * time.Second)
				const fits, span = 0.65, 70 * time.Second
				refusals := countRefusals(p, span)
				used := p.ShareIn(span) / fits
				if t.Logf("%.0f%% of the votes that fit come in time, and %d rounds are refused", 100*used, refusals.Load()); used < 0.85 || refusals.Load() > 0 {
					t.Error("want 85%, and none")
				}
				p.Locked(func() { link.bitsPerSecond = 5e6 })
				state(p, link.bitsPerSecond)
				time.Sleep(time.Second)
				wantVotes(p, 10*time.Second)
			})
		})
	}
}

// Another program's queue fills for a second, and then drains as steadily as the node's own would in a pause.
func TestALinkWithRoomIsNotFullBecauseItsDelayFallsSteadily(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ low, high, fall time.Duration }{
		{700 * ms, 1400 * ms, 3000 * ms}, {0, 2000 * ms, 9000 * ms}, {600 * ms, 2000 * ms, 4000 * ms}, {600 * ms, 1200 * ms, 1000 * ms},
	} {
		t.Run(fmt.Sprint(c.low, " to ", c.high, " in ", c.fall), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				voteFrom(p, 0)
				began := time.Now()
				var move func()
				move = func() {
					at := p.Now.Sub(began) % (time.Second + c.fall)
					height := min(at.Seconds(), (time.Second+c.fall-at).Seconds()/c.fall.Seconds())
					p.Distance = (c.low + time.Duration(height*float64(c.high-c.low))) / 2
					p.After(10*ms, move)
				}
				p.Locked(func() { p.Timeout = 5 * time.Second })
				p.Locked(move)
				share := p.ShareIn(90 * time.Second)
				if t.Logf("it gives %.1f%% of its votes", 100*share); share < 0.97 {
					t.Error("that is under 97%")
				}
			})
		})
	}
}

func TestALinkWithRoomGivesItsVotesSoonAfterItsDelayHasSwung(t *testing.T) {
	wantVotesAfterSwings(t, 0, 10*time.Second)
}

// The trial that should lift a false limit may meet what is left of the swing.
func TestALinkWithRoomGivesItsVotesSoonAfterASwingHasFaded(t *testing.T) {
	wantVotesAfterSwings(t, 10*time.Second, 20*time.Second)
}

// wantVotesAfterSwings has the round trip swing widely for 20 s, a little for fade, and then rest before the votes are counted.
func wantVotesAfterSwings(t *testing.T, fade, rest time.Duration) {
	const ms = time.Millisecond
	for period := 1500 * ms; period < 1900*ms; period += 100 * ms {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			harness.AmongPuppets(t, 40, func(t *testing.T, p *harness.Puppets) {
				harness.SetReply(t, p.Node, replyOf(600), time.Hour)
				p.Ask(len(p.Hosts), 80)
				for spell := range 3 {
					began := time.Now()
					var move func()
					move = func() {
						at := p.Now.Sub(began)
						middle, swing := 975.0, 225.0
						if at >= 20*time.Second {
							middle, swing = 100, 100
						}
						if p.Distance = 0; at < 20*time.Second+fade {
							p.Distance = time.Duration(middle+swing*math.Sin(2*math.Pi*at.Seconds()/period.Seconds())) * ms / 2
							p.After(10*ms, move)
						}
					}
					p.Locked(move)
					time.Sleep(20*time.Second + fade + rest)
					if share := p.ShareIn(15 * time.Second); share < 0.99 {
						t.Fatalf("it gives %.0f%% after spell %d", 100*share, spell)
					}
				}
			})
		})
	}
}

// thinAndReordering has a busy voter's link shrink. Its queue drops pings as readily as replies, and callers challenge more often while it is long.
func thinAndReordering(p *harness.Puppets, bitsPerSecond float64, queue time.Duration, asked float64) {
	link := &modem{bitsPerSecond: bitsPerSecond, queue: time.Hour}
	var challenge func()
	challenge = func() {
		gap := time.Second / 40
		if link.free.Sub(p.Now) > queue/2 {
			gap /= 3
		}
		p.ChallengeOnce(p.Hosts[p.Random.IntN(len(p.Hosts))], func() {})
		p.After(time.Duration(p.Random.ExpFloat64()*float64(gap)), challenge)
	}
	harness.SetReply(p.T, p.Node, replyOf(900), time.Hour)
	p.Background(func(ctx context.Context) { pollOnSchedule(ctx, p) })
	p.Locked(challenge)
	p.Ask(len(p.Hosts), asked)
	time.Sleep(8 * time.Second)
	p.Locked(func() {
		p.Detour = 70 * time.Millisecond
		p.Uplink = func(size int) (time.Duration, bool) {
			if link.free.Sub(p.Now) > queue {
				return 0, true
			}
			return link.carryAt(p.Now, size)
		}
	})
}

// A seventh to a third of the votes fit, which is about 28 a second.
func TestAVoterOnAThinLinkThatReordersVotesUnaided(t *testing.T) {
	const bitsPerSecond, enough = 0.45e6, 20
	for _, queue := range []time.Duration{time.Second, 2 * time.Second} {
		for _, asked := range []float64{85, 110, 140, 190} {
			t.Run(fmt.Sprint(queue, ", ", asked), func(t *testing.T) {
				harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
					thinAndReordering(p, bitsPerSecond, queue, asked)
					time.Sleep(30 * time.Second)
					votes, _ := p.VotesIn(30 * time.Second)
					if t.Logf("it gives %.0f votes a second", votes); votes < enough {
						t.Errorf("want %d", enough)
					}
				})
			})
		}
	}
}

func TestAThinLinkThatReordersCarriesVotesFromTheStartAtAStatedRate(t *testing.T) {
	harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
		state(p, 0.45e6)
		thinAndReordering(p, 0.45e6, 2*time.Second, 190)
		votes, _ := p.VotesIn(10 * time.Second)
		if t.Logf("it gives %.0f votes a second", votes); votes < 20 {
			t.Error("want 20")
		}
	})
}
