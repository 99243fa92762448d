package uplink

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// modem is an uplink with a queue.
type modem struct {
	bitsPerSecond float64
	queue         time.Duration
	// saved is how much of an idle time a shaper makes up for, by letting packets through at once.
	saved time.Duration
	// free is when the queue will be empty.
	free time.Time
}

func (m *modem) carry(size int) (wait time.Duration, lost bool) { return m.carryAt(time.Now(), size) }

func (m *modem) carryAt(now time.Time, size int) (wait time.Duration, lost bool) {
	const headers = 42
	wait = max(-m.saved, m.free.Sub(now)) + time.Duration(float64(8*(size+headers))/m.bitsPerSecond*float64(time.Second))
	if wait > m.queue {
		return 0, true
	}
	m.free = now.Add(wait)
	return max(wait, 0), false
}

// state tells the node the rate of its link, as an operator would.
func state(p *harness.Puppets, bitsPerSecond float64) {
	if err := p.SetUplink(fmt.Sprintf("%.0f bit/s", bitsPerSecond)); err != nil {
		p.T.Fatal(err)
	}
}

// behind puts the node behind a modem, where it answers 333 queries a second with about 1 Mbit/s.
func behind(p *harness.Puppets, m *modem) {
	p.Locked(func() { p.Uplink = m.carry })
	harness.SetReply(p.T, p.Node, replyOf(200), time.Hour)
	p.Ask(len(p.Hosts), 333)
}

// voteFrom has the node answer 80 queries a second over a link with room, which adds a round trip to all. Callers allow for that.
func voteFrom(p *harness.Puppets, roundTrip time.Duration) {
	p.Locked(func() { p.Distance, p.Timeout = roundTrip/2, peersample.DefaultPollTimeout+2*roundTrip })
	harness.SetReply(p.T, p.Node, replyOf(0), 10*time.Hour)
	p.Ask(len(p.Hosts), 80)
	time.Sleep(10 * time.Second)
}

// voteBesideAFlooder has the node answer 80 queries a second with 200 bytes. It returns the one puppet that asks none of them.
func voteBesideAFlooder(p *harness.Puppets, link *modem) (flooder prefix.Host) {
	last := len(p.Hosts) - 1
	p.Locked(func() { p.Uplink, p.Flooder = link.carry, p.Hosts[last] })
	harness.SetReply(p.T, p.Node, replyOf(200), time.Hour)
	p.Ask(last, 80)
	return p.Hosts[last]
}

func pollOnSchedule(ctx context.Context, p *harness.Puppets) {
	for _, err := range p.Polls(ctx, peersample.PollSchedule{PollRequest: harness.AskTwenty, NextQuery: p.BetweenSteps}) {
		if err != nil {
			return // the test has ended
		}
	}
}

// wantVotes wants the node to give 99% of its votes for a time.
func wantVotes(p *harness.Puppets, span time.Duration) {
	p.T.Helper()
	share := p.ShareIn(span)
	if p.T.Logf("it gives %.1f%%", 100*share); share < 0.99 {
		p.T.Errorf("that is under 99%%, on seed %d: %+v", *harness.PuppetSeed, p.Status().Polling)
	}
}

// countRefusals asks for rounds in the background for a time.
func countRefusals(p *harness.Puppets, span time.Duration) *atomic.Int64 {
	var refusals atomic.Int64
	p.Background(func(context.Context) {
		harness.During(span, func() {
			if _, err := p.Sample(20); err != nil {
				refusals.Add(1)
			}
		})
	})
	return &refusals
}

// replyOf returns a reply whose packet has 97 bytes and so many more, or else the longest. The tests' links are sized for that.
func replyOf(size int) string {
	const sealing = 35
	return string(make([]byte, min(97+size-sealing, peersample.MaxPollBytes)))
}
