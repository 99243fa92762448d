package uplink

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

const settingAdvice = "set uplink"

func reload(p *harness.Puppets, uplink string) {
	apply, err := p.PrepareReload(peersample.Config{MinPrefixes: len(p.Hosts) * 4 / 5, Uplink: uplink})
	if err == nil {
		err = apply()
	}
	if err != nil {
		p.T.Fatal(err)
	}
}

// The link is far faster, so only the setting holds the node back. It is asked for 1 Mbit/s, polls, and is flooded.
func TestAllThatANodeSendsCountsAgainstItsStatedRate(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		const stated, span = 0.6e6, 20 * time.Second
		reload(p, "600 kbit/s")
		bits := 0.0
		behind(p, &modem{})
		p.Locked(func() {
			p.Uplink = func(size int) (time.Duration, bool) {
				bits += float64(8 * (size + 42))
				return 0, false
			}
		})
		p.Background(func(ctx context.Context) { pollOnSchedule(ctx, p) })
		unproven{wire.Challenge, 9, 10 * time.Millisecond, true}.start(p)
		time.Sleep(span)
		p.Locked(func() {
			if t.Logf("it sends %.0f bit/s", bits/span.Seconds()); bits > stated*span.Seconds() || bits < 0.9*stated*span.Seconds() {
				t.Errorf("want from 90%% to all of %.0f", stated)
			}
		})
		if err := p.SetUplink("fast"); !errors.Is(err, peersample.ErrInvalidRequest) {
			t.Errorf("a bad rate gives %v", err)
		}
		reload(p, "auto")
		time.Sleep(5 * time.Second)
		wantVotes(p, 5*time.Second)
	})
}

func TestALeapOfLoadStopsNoSamplesAtAStatedRate(t *testing.T) {
	for _, rate := range []float64{120, 400} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				state(p, 0.5e6)
				if refused := refusedAfterALeap(p, rate); refused > 0 {
					t.Errorf("samples are refused for %v", refused)
				}
			})
		})
	}
}

func TestAVoterOnAVeryThinLinkServesSoonAfterAnOutageAtAStatedRate(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		state(p, 128e3)
		refused := refusedAfterAnOutage(p, time.Second)
		if t.Logf("samples are refused for %v", refused); refused > 30*time.Second {
			t.Error("that is over 30 s")
		}
	})
}

// Half of the link is left for votes, so the twentieth of it that the node keeps free is a tenth of those.
func TestALinkThatIsALittleShortIsNearlyUsedUpAtAStatedRate(t *testing.T) {
	harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
		used, refusals := voteOnAShortLink(p, pollOnSchedule, true)
		if t.Logf("it gives %.0f%% of the votes that fit, and refuses %d rounds", 100*used, refusals); used < 0.85 || refusals > 0 {
			t.Error("want 85%, and none")
		}
	})
}

func TestEveryRealChallengerIsAnsweredAtAStatedRate(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		state(p, 0.65e6)
		answers, challenges := challengeAFullLink(p, 200)
		if t.Logf("%d of %d are answered", answers, challenges); answers < challenges*99/100 {
			t.Error("that is under 99%")
		}
	})
}

func TestRealChallengersLeaveAThinLinkItsSamplesAtAStatedRate(t *testing.T) {
	for _, callers := range []int{1, 40} {
		t.Run(fmt.Sprint(callers), func(t *testing.T) {
			harness.AmongPuppets(t, 40, func(t *testing.T, p *harness.Puppets) {
				state(p, 0.4e6)
				wantSamplesAmongChallengers(p, callers)
			})
		})
	}
}

func TestAShapedLinkLosesNoVotesToPulsesAtAStatedRate(t *testing.T) {
	behindShapers(t, 1e6, time.Second, func(_ *testing.T, p *harness.Puppets, link *modem) {
		state(p, link.bitsPerSecond)
		askInPulses(p, voteBesideAFlooder(p, link), pulses{900, 50 * time.Millisecond, 4 * time.Second}, 0)
		wantVotes(p, 30*time.Second)
	})
}

// Each ping is as late as on a full link, and the pulses are far beyond their caller's quota.
func TestAStatedRateWithRoomHoldsNothingBack(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		state(p, 100e6)
		voteThrough(p, (&modem{bitsPerSecond: 100e6, queue: time.Second}).carry)
		askInPulses(p, p.Hosts[49], pulses{200, 0, 3 * time.Second}, 0)
		swingBy(p, wideSwing)
		wantNoneShed(p, 30*time.Second)
	})
}

func TestStatusSaysWhenAStatedRateIsTooHigh(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		state(p, 10e6)
		behind(p, &modem{bitsPerSecond: 0.65e6, queue: time.Second})
		time.Sleep(25 * time.Second)
		harness.WantText(t, p.Status().Advice, settingAdvice)
		state(p, 0.65e6)
		time.Sleep(time.Minute)
		if advice := p.Status().Advice; strings.Contains(advice, settingAdvice) {
			t.Errorf("at the right rate it says %q", advice)
		}
	})
}
