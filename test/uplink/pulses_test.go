package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// pulses are so many queries in each period, spread over its first part.
type pulses struct {
	size           int
	spread, period time.Duration
}

func (s pulses) String() string { return fmt.Sprint(s.size, " in ", s.spread, " of ", s.period) }

// askInPulses lasts until the test ends. Each query is sent at the times of tries, until it is answered.
func askInPulses(p *harness.Puppets, from prefix.Host, s pulses, tries ...time.Duration) {
	var pulse func()
	pulse = func() {
		for i := range s.size {
			p.After(s.spread*time.Duration(i)/time.Duration(s.size), func() { p.AskOnce(from, tries...) })
		}
		p.After(s.period, pulse)
	}
	p.Locked(pulse)
}

// askUnprovenInPulses sends so many queries without a cookie in each period, until the test ends.
func askUnprovenInPulses(p *harness.Puppets, from prefix.Host, size int, period time.Duration) {
	var pulse func()
	pulse = func() {
		for range size {
			p.AskUnproven(from)
		}
		p.After(period, pulse)
	}
	p.Locked(pulse)
}

// At 1 Mbit/s the link has room for 370 replies a second, so for all that are asked for on average.
func TestALinkIsNotForOneAddressToTakeInPulses(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		pulses
		megabits float64
		queue    time.Duration
	}{
		{pulses{300, 30 * ms, 2000 * ms}, 1, 1000 * ms},
		{pulses{500, 50 * ms, 2000 * ms}, 1, 650 * ms},
		{pulses{500, 50 * ms, 2000 * ms}, 1, 1000 * ms},
		{pulses{1000, 100 * ms, 4000 * ms}, 1, 2000 * ms},
		{pulses{1000, 1000 * ms, 5000 * ms}, 1, 2000 * ms},
		{pulses{1000, 100 * ms, 9000 * ms}, 1, 4000 * ms},
		{pulses{1000, 50 * ms, 1500 * ms}, 3, 1000 * ms},
	} {
		t.Run(fmt.Sprint(c.pulses, ", ", c.megabits, " Mbit, queue ", c.queue), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				flooder := voteBesideAFlooder(p, &modem{bitsPerSecond: c.megabits * 1e6, queue: c.queue})
				wantVotes(p, 5*time.Second)
				askInPulses(p, flooder, c.pulses, 0)
				// One pulse makes a reading high, and two time the link.
				time.Sleep(max(10*time.Second, 3*c.period))
				share := p.ShareIn(time.Minute)
				if t.Logf("the others get %.1f%% of its votes", 100*share); share < 0.9 {
					t.Error("that is under 90%")
				}
			})
		})
	}
}

func TestALinkIsNotForOneAddressToTakeInSmallAndLargePulses(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		flooder := voteBesideAFlooder(p, &modem{bitsPerSecond: 1e6, queue: 2 * time.Second})
		askInPulses(p, flooder, pulses{30, 0, 250 * time.Millisecond}, 0)
		time.Sleep(400 * time.Millisecond)
		askInPulses(p, flooder, pulses{900, 100 * time.Millisecond, 4500 * time.Millisecond}, 0)
		time.Sleep(15 * time.Second)
		share := p.ShareIn(5 * time.Minute)
		if t.Logf("the others get %.1f%% of its votes", 100*share); share < 0.97 {
			t.Error("that is under 97%")
		}
	})
}

func TestALinkThatGainsRoomSoonCarriesOneCallersPulses(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		link := &modem{bitsPerSecond: 1e6, queue: time.Second}
		askInPulses(p, voteBesideAFlooder(p, link), pulses{500, 50 * time.Millisecond, 2 * time.Second}, 0)
		time.Sleep(30 * time.Second)
		p.Locked(func() { link.bitsPerSecond, p.Flooder = 100e6, prefix.Host{} })
		time.Sleep(20 * time.Second)
		wantVotes(p, 20*time.Second)
	})
}

// In a small network each poll asks every voter, so an honest caller can look like that address.
func TestALinkWithRoomCarriesOneCallersPulses(t *testing.T) {
	const ms = time.Millisecond
	for _, s := range []pulses{{200, 0, 3000 * ms}, {400, 30 * ms, 1700 * ms}, {500, 1000 * ms, 1000 * ms}} {
		for _, swing := range []swing{{0, time.Hour, time.Hour}, {300 * ms, 5000 * ms, 20000 * ms}} {
			t.Run(fmt.Sprint(s, ", later by ", swing), func(t *testing.T) {
				harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
					p.Locked(func() { p.Uplink = (&modem{bitsPerSecond: 100e6, queue: time.Second}).carry })
					harness.SetReply(t, p.Node, replyOf(200), time.Hour)
					p.Ask(49, 20)
					askInPulses(p, p.Hosts[49], s, 0, 300*ms, peersample.MaxPollTimeout/2)
					time.Sleep(10 * time.Second)
					swingBy(p, swing)
					wantVotes(p, 45*time.Second)
				})
			})
		}
	}
}

// The modem drops most of the node's answers to those, so they must not count as queued.
func TestALinkIsNotForOneAddressToTakeWithQueriesThatLackCookies(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		flooder := voteBesideAFlooder(p, &modem{bitsPerSecond: 1e6, queue: 300 * time.Millisecond})
		askInPulses(p, flooder, pulses{900, 10 * time.Millisecond, time.Second}, 0)
		askUnprovenInPulses(p, flooder, 3000, 4*time.Second)
		time.Sleep(15 * time.Second)
		share := p.ShareIn(time.Minute)
		if t.Logf("the others get %.1f%% of its votes", 100*share); share < 0.9 {
			t.Error("that is under 90%")
		}
	})
}

func TestSteadyQueriesThatLackCookiesLeaveAThinLinkItsVotes(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		flooder := voteBesideAFlooder(p, &modem{bitsPerSecond: 1e6, queue: time.Second})
		wantVotes(p, 5*time.Second)
		askUnprovenInPulses(p, flooder, 20, 10*time.Millisecond)
		time.Sleep(10 * time.Second)
		wantVotes(p, 10*time.Second)
	})
}

// The Retries alone are more than the old limit, and no trial can time a link without replies.
func TestALinkThatGainsRoomIsUsedThoughQueriesLackCookies(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		link := &modem{bitsPerSecond: 0.65e6, queue: time.Second}
		behind(p, link)
		time.Sleep(20 * time.Second)
		p.Locked(func() { link.bitsPerSecond = 1e9 })
		askUnprovenInPulses(p, prefix.V4(99<<24|1, 1), 20, 10*time.Millisecond)
		time.Sleep(30 * time.Second)
		wantVotes(p, 10*time.Second)
	})
}
