package uplink

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// passingFaults each begin one, which ends at a time or when the links and the processor are put right.
var passingFaults = []struct {
	name  string
	begin func(p *harness.Puppets, end time.Time)
}{
	{"an outage", func(p *harness.Puppets, _ time.Time) { p.Down = true }},
	{"a freeze", func(p *harness.Puppets, end time.Time) { p.Stall.Store(int64(time.Until(end))) }},
	{"a slow processor", func(p *harness.Puppets, _ time.Time) { p.PacketCost.Store(int64(3 * time.Millisecond)) }},
	{"a detour", func(p *harness.Puppets, _ time.Time) { p.Distance += 400 * time.Millisecond }},
	{"a policer", func(p *harness.Puppets, _ time.Time) { p.Uplink = policer() }},
	{"a thin link", func(p *harness.Puppets, _ time.Time) {
		p.Uplink = (&modem{bitsPerSecond: 0.2e6 + 0.6e6*p.Random.Float64(), queue: time.Second}).carry
	}},
	{"a lossy uplink", func(p *harness.Puppets, _ time.Time) {
		loss := 0.2 + p.Random.Float64()
		p.Uplink = func(int) (time.Duration, bool) { return 0, p.Random.Float64() < loss }
	}},
	{"a flood", func(p *harness.Puppets, end time.Time) {
		var ask func()
		ask = func() {
			if p.AskOnce(p.Flooder, 0); p.Now.Before(end) {
				p.After(time.Second/3000, ask)
			}
		}
		ask()
	}},
}

func TestAMinuteAfterAnyPassingFaultAVoterGetsAndGivesItsVotes(t *testing.T) {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(*harness.PuppetSeed, 3))
	oneOf := func(choices ...time.Duration) time.Duration { return choices[random.IntN(len(choices))] }
	for i := range 2 * len(passingFaults) {
		fault, lasts := passingFaults[i/2], oneOf(100*ms, 1000*ms, 4000*ms, 20_000*ms)
		// The timeout has some slack beyond the longest round trip. Each fault meets a fast voter with little, which any lasting delay costs most.
		interval, slack, distance := 50*ms, 50*ms, oneOf(0, 20*ms, 100*ms)
		if i%2 == 1 {
			interval, slack = oneOf(100*ms, 250*ms), oneOf(100*ms, 400*ms, 2500*ms)
		}
		t.Run(fmt.Sprint(fault.name, " of ", lasts, ", a poll each ", interval, ", slack ", slack, ", farther by ", distance), func(t *testing.T) {
			harness.AmongPuppets(t, 40, func(t *testing.T, p *harness.Puppets) {
				clearLink, timeout := p.Uplink, slack
				for _, host := range p.Hosts {
					timeout = max(timeout, 2*(harness.OneWayTo(host)+distance)+slack)
				}
				p.Locked(func() { p.Distance, p.Timeout, p.Flooder = distance, timeout, p.Hosts[39] })
				harness.SetReply(t, p.Node, replyOf(200), time.Hour)
				p.Ask(39, 20/interval.Seconds())
				got := keepPolling(p, interval, timeout)
				time.Sleep(5 * time.Second)
				p.Locked(func() { fault.begin(p, p.Now.Add(lasts)) })
				time.Sleep(lasts)
				p.Locked(func() { p.Down, p.Distance, p.Uplink = false, distance, clearLink })
				p.PacketCost.Store(0)
				time.Sleep(time.Minute)
				got()
				wantVotes(p, 10*time.Second)
				if share := got(); share < 0.99 {
					t.Errorf("it gets %.1f%%, on seed %d: %+v", 100*share, *harness.PuppetSeed, p.Status().Polling)
				}
			})
		})
	}
}

// keepPolling returns a function that tells what share of the votes the node has got since its last call. A skipped poll has none.
func keepPolling(p *harness.Puppets, interval, timeout time.Duration) (got func() float64) {
	var votes, polls atomic.Uint64
	schedule := peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: interval, NextQuery: p.BetweenSteps}
	schedule.Timeout = timeout
	p.Background(func(ctx context.Context) {
		var last uint64
		for event, err := range p.Polls(ctx, schedule) {
			if err != nil {
				return // the test has ended
			}
			votes.Add(uint64(harness.CountVotes(event.PollResult)))
			polls.Add(event.Number - last)
			last = event.Number
		}
	})
	return func() float64 { return float64(votes.Swap(0)) / 20 / float64(max(polls.Swap(0), 1)) }
}
