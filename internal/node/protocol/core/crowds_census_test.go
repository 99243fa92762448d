package core_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/report/census"
)

var departureSeeds = flag.Uint64("departures", 1, "how many seeds the census is tried on for each crowd that leaves")

var departures = map[string]core.Departure{
	"a second wave":     {Size: 10_000},
	"a small crowd":     {Size: 10_000, Clouds: 20, Crowd: 800},
	"liars":             {Size: 1000, Clouds: 10, Crowd: 500, Liars: true},
	"a silent provider": {Size: 1000, Clouds: 10, Crowd: 2000, Silent: true},
	"all capped":        {Size: 1000, Clouds: 50, Crowd: 3000, Slowly: true},
}

// eachCensus gives a node's census every 5 s of a departure.
func eachCensus(t *testing.T, d core.Departure, seed uint64, judge func(r *census.Report, truth int)) {
	t.Helper()
	var recorder *census.Recorder
	observe := func(rules prefix.Rules) core.Observer {
		recorder = census.New(rules, nil, keyed.New(rand.New(rand.NewPCG(seed, 1))))
		return recorder
	}
	d.Run(t, seed, observe, func(c *core.Core, now core.Instant, truth int) {
		if recorder.Watch(now, c.Status); truth > 0 && now%(5*time.Second) == 0 {
			prefixes, held := c.Prefixes()
			r := recorder.Snapshot(now, &census.Subject{Tries: c.Tries(), Status: c.Status(now), Prefixes: prefixes, Held: held, Providers: c.Providers()}).Report()
			judge(&r, truth)
		}
	})
}

func TestACrowdThatLeavesLowersNoRightFloorAndLeavesTheTruthInTheInterval(t *testing.T) {
	t.Parallel()
	for name, d := range departures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counts, misses := 0, 0
			for seed := range *departureSeeds {
				eachCensus(t, d, seed, func(r *census.Report, truth int) {
					if counts++; r.LivePrefixes+r.LiveError < truth {
						misses++
					}
					if step, err := r.Step(r.LivePrefixes); r.SuggestedMinPrefixes < r.MinPrefixes || err == nil && step.Floor < r.MinPrefixes {
						t.Fatalf("seed %d: it counts %d ± %d of %d, suggests %d, and the timer %+v", seed, r.LivePrefixes, r.LiveError, truth, r.SuggestedMinPrefixes, step)
					}
				})
			}
			// A 95% interval may end under the truth once in 40 counts.
			if misses > counts/40 {
				t.Errorf("%d of %d intervals end under the truth", misses, counts)
			}
		})
	}
}

// The 95% interval of a large network's first firm count is 4%, and these are many counts.
func TestAHaltedNodeAdvisesARightFloorOrNoneWheneverACrowdLeaves(t *testing.T) {
	t.Parallel()
	for name, d := range departures {
		for _, d.After = range []time.Duration{-6 * time.Minute, 0, 30 * time.Second} {
			d := d
			d.Lost = d.Size * 44 / 100
			t.Run(fmt.Sprint(name, d.After), func(t *testing.T) {
				t.Parallel()
				for seed := range *departureSeeds {
					var last *census.Report
					eachCensus(t, d, seed, func(r *census.Report, truth int) {
						if last = r; 100*r.SuggestedMinPrefixes < 95*core.RightFloor(truth) {
							t.Fatalf("seed %d: it counts %d ± %d of %d, and suggests %d", seed, r.LivePrefixes, r.LiveError, truth, r.SuggestedMinPrefixes)
						}
					})
					if !strings.Contains(last.Advice, "only if that shows a loss") || 10*last.SuggestedMinPrefixes > 9*last.LivePrefixes {
						t.Errorf("seed %d: in the end: %s", seed, last.Advice)
					}
				}
			})
		}
	}
}
