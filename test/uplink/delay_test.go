package uplink

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// swing makes the round trip longer for a part of each period.
type swing struct{ added, slow, period time.Duration }

func (s swing) String() string { return fmt.Sprint(s.added, " for ", s.slow, " of ", s.period) }

// swingBy lasts until the test ends. Callers wait for far longer than any reply takes.
func swingBy(p *harness.Puppets, s swing) {
	var rise func()
	rise = func() {
		p.Distance = s.added / 2
		p.After(s.slow, func() { p.Distance = 0 })
		p.After(s.period, rise)
	}
	p.Locked(func() {
		p.Timeout = peersample.MaxPollTimeout
		rise()
	})
}

func TestALinkWhoseDelayVariesKeepsItsReplies(t *testing.T) {
	const ms = time.Millisecond
	for _, s := range []swing{
		{260 * ms, 4000 * ms, 8000 * ms}, {300 * ms, 5000 * ms, 20000 * ms}, {300 * ms, 2000 * ms, 3000 * ms},
		{400 * ms, 300 * ms, 700 * ms}, {500 * ms, 9000 * ms, 10000 * ms}, {600 * ms, 2000 * ms, 3000 * ms},
		{1000 * ms, 700 * ms, 1100 * ms}, {1000 * ms, 4000 * ms, 8000 * ms}, {1000 * ms, 40000 * ms, 50000 * ms},
	} {
		t.Run(s.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				voteFrom(p, 0)
				swingBy(p, s)
				wantVotes(p, 75*time.Second)
			})
		})
	}
}

var wideSwing = swing{600 * time.Millisecond, 2 * time.Second, 3 * time.Second}

// A tenth of the round trips are lost. An eighth of the peers answer the sampler only while the link is quick.
func TestALinkWhoseDelayVariesIsNotFullBecauseSomePingsAreLost(t *testing.T) {
	harness.AmongPuppets(t, 48, func(t *testing.T, p *harness.Puppets) {
		voteFrom(p, 0)
		p.Locked(func() {
			p.Uplink = func(int) (time.Duration, bool) { return 0, p.Random.IntN(10) == 0 }
			p.Lag = func(at prefix.Host) time.Duration {
				if at.Lo>>16%8 == 1 && p.Distance > 0 {
					return time.Hour
				}
				return 0
			}
		})
		swingBy(p, wideSwing)
		time.Sleep(3 * time.Minute)
		if shed := p.Status().Counters.Polling.ShedQueries; shed > 0 {
			t.Errorf("it has shed %d queries", shed)
		}
	})
}

// swingThroughFault has the node vote over a link that swings, and is as bad as a modem for a time.
func swingThroughFault(p *harness.Puppets, s swing, link modem, lasts time.Duration) {
	voteFrom(p, 0)
	swingBy(p, s)
	sound := p.Uplink
	p.Locked(func() { p.Uplink = link.carry })
	time.Sleep(lasts)
	p.Locked(func() { p.Uplink = sound })
}

var congested = modem{bitsPerSecond: 0.1e6, queue: 500 * time.Millisecond}

func TestALinkWhoseDelayVariesHasItsRepliesBackAfterAFault(t *testing.T) {
	for name, c := range map[string]struct {
		link            modem
		lasts, recovery time.Duration
	}{
		"a short outage": {modem{bitsPerSecond: 1}, 3 * time.Second, 10 * time.Second},
		"a long outage":  {modem{bitsPerSecond: 1}, 12 * time.Second, 10 * time.Second},
		"congestion":     {congested, 8 * time.Second, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				swingThroughFault(p, wideSwing, c.link, c.lasts)
				time.Sleep(c.recovery)
				wantVotes(p, 20*time.Second)
			})
		})
	}
}

func TestALinkWhoseDelayVariesGetsOverCongestion(t *testing.T) {
	const ms = time.Millisecond
	for s, recovery := range map[swing]time.Duration{
		{1000 * ms, 4000 * ms, 8000 * ms}: 10 * time.Second, {500 * ms, 9000 * ms, 10000 * ms}: 20 * time.Second,
		{600 * ms, 1000 * ms, 3000 * ms}: 20 * time.Second,
		{300 * ms, 2000 * ms, 3000 * ms}: 20 * time.Second, {400 * ms, 300 * ms, 700 * ms}: 20 * time.Second,
	} {
		t.Run(s.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				swingThroughFault(p, s, congested, 20*time.Second)
				time.Sleep(recovery)
				wantVotes(p, 20*time.Second)
				wantVotes(p, time.Minute)
			})
		})
	}
}

func TestALinkWhoseDelayVariesGetsOverLongCongestion(t *testing.T) {
	for s, shortest := range map[swing]time.Duration{
		{600 * time.Millisecond, time.Second, 3 * time.Second}: time.Minute, {time.Second, 4 * time.Second, 8 * time.Second}: 20 * time.Second,
	} {
		t.Run(s.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				voteFrom(p, 0)
				swingBy(p, s)
				sound, share, lasts := p.Uplink, 1.0, shortest
				for ; lasts < 2*time.Minute && share >= 0.99; lasts += time.Second {
					link := congested
					p.Locked(func() { p.Uplink = link.carry })
					time.Sleep(lasts)
					p.Locked(func() { p.Uplink = sound })
					time.Sleep(10 * time.Second)
					share = p.ShareIn(20 * time.Second)
				}
				if share < 0.99 {
					t.Errorf("it gives %.0f%% of its votes from 10 s after %v", 100*share, lasts-time.Second)
				}
			})
		})
	}
}

func TestALinkThatIsSlowAndLossyHoldsNothingBack(t *testing.T) {
	for _, roundTrip := range []time.Duration{680 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				lose(p, 0.05)
				voteFrom(p, roundTrip)
				time.Sleep(80*time.Second + 6*time.Minute)
				if shed := p.Status().Counters.Polling.ShedQueries; shed > 0 {
					t.Errorf("it has shed %d queries", shed)
				}
			})
		})
	}
}

// Most peers are too far for the default timeout, and the six that ask are not. Only what the link loses should be missing.
func TestAFarAndLossyLinkWithRoomPausesNoVotes(t *testing.T) {
	harness.AmongPuppets(t, 26, func(t *testing.T, p *harness.Puppets) {
		const near, loss, spells = 6, 0.4, 8
		harness.SetReply(t, p.Node, replyOf(200), time.Hour)
		p.Ask(near, 80)
		time.Sleep(8 * time.Second)
		given := 0.0
		for range spells {
			lose(p, loss)
			p.Locked(func() {
				p.Distance = 200 * time.Millisecond
				p.PingLag = func(at prefix.Host) time.Duration {
					if slices.Contains(p.Hosts[:near], at) {
						return 0
					}
					return 220 * time.Millisecond
				}
			})
			given += p.ShareIn(40*time.Second) / (1 - loss) / spells
			lose(p, 0)
			p.Locked(func() { p.Distance, p.PingLag = 0, nil })
			time.Sleep(30 * time.Second)
		}
		if t.Logf("it gives %.0f%% of the votes that the link lets through", 100*given); given < 0.75 {
			t.Error("that is under 75%")
		}
	})
}
