package uplink

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// behindShapers runs a test on links that let a short burst through at once, however thin they are.
func behindShapers(t *testing.T, bitsPerSecond float64, mostSaved time.Duration, test func(*testing.T, *harness.Puppets, *modem)) {
	for _, saved := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, mostSaved} {
		for _, queue := range []time.Duration{200 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(saved, " saved, queue ", queue), func(t *testing.T) {
				harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
					test(t, p, &modem{bitsPerSecond: bitsPerSecond, queue: queue, saved: saved})
				})
			})
		}
	}
}

func TestAShapedLinkCarriesWhatFits(t *testing.T) {
	behindShapers(t, 0.65e6, time.Second, func(t *testing.T, p *harness.Puppets, link *modem) {
		behind(p, link)
		time.Sleep(30 * time.Second)
		const fits = 0.65
		refusals := countRefusals(p, 2*time.Minute)
		used := p.ShareIn(2*time.Minute) / fits
		if t.Logf("%.0f%% of the votes that fit come in time, and %d rounds are refused", 100*used, refusals.Load()); used < 0.75 || refusals.Load() > 0 {
			t.Error("want 75%, and none")
		}
	})
}

func TestAShapedLinkIsNotForOneAddressToTake(t *testing.T) {
	for name, flood := range map[string]func(*harness.Puppets, prefix.Host){
		"steadily": func(p *harness.Puppets, from prefix.Host) { p.AskFrom([]prefix.Host{from}, 900) },
		"in pulses": func(p *harness.Puppets, from prefix.Host) {
			askInPulses(p, from, pulses{900, 50 * time.Millisecond, 4 * time.Second}, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			behindShapers(t, 1e6, 300*time.Millisecond, func(t *testing.T, p *harness.Puppets, link *modem) {
				flood(p, voteBesideAFlooder(p, link))
				time.Sleep(15 * time.Second)
				share := p.ShareIn(2 * time.Minute)
				if t.Logf("the others get %.1f%% of its votes", 100*share); share < 0.9 {
					t.Error("that is under 90%")
				}
			})
		})
	}
}

func TestAShapedLinkLosesVotesToPulsesOnlyIfItSavesUpLong(t *testing.T) {
	if testing.Short() {
		t.Skip("all cases would be skipped")
	}
	var loses atomic.Bool
	t.Cleanup(func() {
		knownbug.Shows(t, "pulses-fill-uplink", loses.Load(), "a shaper whose savings are long for its queue loses over 1%% of the votes")
	})
	for _, saved := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, queue := range []time.Duration{200 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(saved, " saved, queue ", queue), func(t *testing.T) {
				harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
					flooder := voteBesideAFlooder(p, &modem{bitsPerSecond: 1e6, queue: queue, saved: saved})
					askInPulses(p, flooder, pulses{900, 50 * time.Millisecond, 4 * time.Second}, 0)
					if time.Sleep(15 * time.Second); 3*saved < queue {
						wantVotes(p, 2*time.Minute)
						return
					}
					share := p.ShareIn(2 * time.Minute)
					if t.Logf("the others get %.1f%% of its votes", 100*share); share < 0.9 {
						t.Error("that is under 90%")
					}
					if share < 0.99 {
						loses.Store(true)
					}
				})
			})
		}
	}
}
