package core

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// route puts the victim behind a router that keeps each flow for a time, and drops new ones while it has so many.
func (o *outage) route(entries int, timeout time.Duration) {
	flows := map[prefix.Host]Instant{}
	var to prefix.Host
	sent, each := o.sent, o.each
	o.sent = func(d datagram) { sent(d); to = d.to }
	o.passes = func() bool {
		if _, open := flows[to]; !open && len(flows) >= entries {
			return false
		}
		flows[to] = o.now
		return true
	}
	o.each = func() {
		maps.DeleteFunc(flows, func(_ prefix.Host, last Instant) bool { return o.now-last > timeout })
		each()
	}
}

// The table has room for the usual draws, and for no more.
func TestSmallRouterRefusesOnlyWhileTheFloorIsNotMet(t *testing.T) {
	t.Parallel()
	stops := allowMisses(t, 3)
	for seed := range uint64(18) {
		o := newOutage(t, 12_000, seed)
		o.settle(Config{})
		o.route(1800, 30*time.Second)
		o.silent = true
		o.during(3*time.Minute).wantServed(t, 100, 100)
		o.silent = false
		o.lose(15)
		// It has forgotten some of the silent, and so is near enough to its floor to fall short by chance.
		got := o.during(3 * time.Minute)
		stops.want(got.isFilled(1), "siege %d stops", o.salt)
		got.wantServed(t, 66, 100)
		o.silent = true
		o.during(time.Minute)
		o.silent = false
		o.during(time.Minute)
		o.during(3*time.Minute).wantServed(t, 100, 100)
	}
}

// Attackers are silent for a part of every 3 minutes, which takes the node under its floor.
// The limits are the means of release 0.6.0, which never drew by need. That of the link is higher, since it had only 49.
func TestNodeBehindASmallRouterOrAThinLinkServesNoLessForDrawingByNeed(t *testing.T) {
	t.Parallel()
	router := func(entries int, timeout time.Duration) func(*outage) {
		return func(o *outage) { o.route(entries, timeout) }
	}
	for name, c := range map[string]struct {
		limit       func(*outage)
		prefixes    int
		loss        float64
		silence     time.Duration
		nodes       uint64
		leastServed float64
	}{
		"a usual router":      {router(4096, 2*time.Minute), 12_000, 14, 45 * time.Second, 24, 79},
		"near the floor":      {router(4096, 2*time.Minute), 12_000, 17, 45 * time.Second, 48, 75},
		"a long silence":      {router(4096, 2*time.Minute), 12_000, 14, 90 * time.Second, 6, 53},
		"hardly any room":     {router(1100, 30*time.Second), 12_000, 14, 45 * time.Second, 6, 54},
		"45 packets a second": {func(o *outage) { o.police(45) }, 3000, 15, 45 * time.Second, 6, 62},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Behind a usual router, luck moves a node's share by 5 points.
			var sum odds
			for seed := range c.nodes {
				o := newOutage(t, c.prefixes, seed+*sweepSeed)
				o.settle(Config{})
				c.limit(o)
				o.lose(c.loss)
				o.during(165 * time.Second)
				for range 3 {
					o.silent = true
					sum = sum.plus(o.during(c.silence), 1)
					o.silent = false
					sum = sum.plus(o.during(3*time.Minute-c.silence), 1)
				}
			}
			served := 100 * sum.all / sum.asked
			if t.Logf("%.1f%% are served", served); c.loss > 15 {
				// The mean there is 74.5, and that of these nodes may be three standard errors less.
				knownbug.Shows(t, "router-outlasts-loss", served < c.leastServed, "%.1f%% are served", served)
				c.leastServed = 72
			}
			sum.wantServed(t, c.leastServed, 100)
		})
	}
}

// choke presses the victim behind a router, until that is full and it refuses. One node in 70 takes over 4 s more to see why.
func (o *outage) choke(slow *luck) {
	o.t.Helper()
	o.route(4096, 2*time.Minute)
	o.during(2 * time.Minute)
	o.lose(24)
	o.passUntil(false, 90*time.Second)
	o.during(4 * time.Second)
	slow.want(o.victim.gate.Choked(), "siege %d has not noticed its router in 4 s", o.salt)
	for end := o.now + notice; !o.victim.gate.Choked(); o.during(Step) {
		if o.now >= end {
			o.t.Fatal("it has not noticed its router")
		}
	}
}

func TestNodeThatHasChokedDealsNoDrawTwice(t *testing.T) {
	t.Parallel()
	const nodes = 4
	slow := allowMisses(t, 1)
	var withFlow, beyondChance float64
	for seed := range uint64(nodes) {
		o := newOutage(t, 12_000, *sweepSeed+seed)
		o.settle(Config{})
		seats := map[seatID]bool{}
		o.ask = func() {
			for _, peer := range o.victim.sample() {
				seats[seatID{peer.Host, peer.Challenged}] = true
			}
		}
		o.choke(slow)
		flows, dealt := maps.Clone(o.flows), map[prefix.Host]bool{}
		for seat := range seats {
			dealt[seat.host] = true
		}
		clear(seats)
		o.lose(0)
		o.passUntil(true, 30*time.Second)
		o.during(10 * time.Second)
		var known, again float64
		for seat := range seats {
			if _, asked := flows[seat.host]; asked {
				known += 1 / float64(len(seats))
			}
			if dealt[seat.host] {
				again += 1 / float64(len(seats))
			}
		}
		withFlow, beyondChance = withFlow+known/nodes, beyondChance+(again-float64(len(dealt))/12_000)/nodes
	}
	if t.Logf("%.2f of the seats had a flow, and %.3f more had been dealt than chance gives", withFlow, beyondChance); withFlow < 0.8 || beyondChance > 0.06 {
		t.Fail()
	}
}

// The router is replaced, or whoever dropped the new flows has stopped. The loss goes on, or comes back.
func TestNodeThatHasChokedServesWithinAMinuteOnceItHasRoom(t *testing.T) {
	t.Parallel()
	late, slow := allowMisses(t, 2), allowMisses(t, 2)
	for seed, calm := range slices.Repeat([]time.Duration{0, 0, 0, time.Minute, 10 * time.Minute}, 3) {
		o := newOutage(t, 12_000, *sweepSeed+uint64(seed))
		o.settle(Config{})
		each := o.each
		o.choke(slow)
		o.passes, o.each = nil, each
		o.lose(0)
		o.during(calm)
		o.lose(23)
		for end := o.now + 4*time.Minute; o.now < end; o.during(Step) {
			if !o.serving() {
				// The hold and the start under the floor take 50 s, so an unlucky proof ends after the minute. Rarely it is held twice.
				took := o.passUntil(true, 2*time.Minute)
				late.want(took <= time.Minute, "siege %d takes %v", o.salt, took)
			}
		}
		o.lose(0)
		o.during(2 * time.Minute)
		o.lose(24)
		o.during(2*time.Minute).wantServed(t, 100, 100)
	}
}

func TestFullRouterCanOutlastALossByOverAMinute(t *testing.T) {
	t.Parallel()
	late := false
	for seed := uint64(0); seed < 60 && !late; seed++ {
		o := newOutage(t, 12_000, seed)
		o.settle(Config{})
		o.route(6000, 3*time.Minute)
		o.during(3 * time.Minute)
		o.lose(23)
		o.during(110 * time.Second)
		o.lose(0)
		o.during(time.Minute)
		after := o.during(time.Minute)
		late = after.all < after.asked
	}
	knownbug.Shows(t, "router-outlasts-loss", late, "it refuses over a minute after the loss has ended: %v", late)
}

func TestSecondsOfDroppedNewFlowsCostUnderAMinute(t *testing.T) {
	t.Parallel()
	// One node in 50 takes them for a full router, and stops once more.
	stops := allowMisses(t, 3)
	for seed := range uint64(24) {
		o := newOutage(t, 12_000, *sweepSeed+seed)
		o.settle(Config{})
		o.lose(22)
		o.during(time.Minute)
		sent, known, isKnown := o.sent, maps.Clone(o.flows), false
		o.sent = func(d datagram) { _, isKnown = known[d.to] }
		o.passes = func() bool { return isKnown }
		o.during(time.Duration(4+seed%6) * time.Second)
		o.sent, o.passes = sent, nil
		o.during(time.Minute)
		if got := o.during(2 * time.Minute); !stops.want(got.all == got.asked, "siege %d stops", o.salt) {
			o.lose(0)
			o.passUntil(true, time.Minute)
		}
	}
	knownbug.Shows(t, "router-outlasts-loss", len(stops.missed) > 0, "%d stop after the minute", len(stops.missed))
}

func TestShortPausesAreNotTakenForAFullRouter(t *testing.T) {
	t.Parallel()
	for gap := 10 * Step; gap <= 20*Step; gap += Step {
		o := newOutage(t, 2000, *sweepSeed+uint64(gap/Step))
		o.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return Step * time.Duration(o.random.IntN(4)) }
		o.settle(Config{})
		for range 6 {
			// What arrives meanwhile waits in the socket.
			for range 10 {
				o.now += Step
				o.held[o.now+Step] = append(o.held[o.now], o.held[o.now+Step]...)
			}
			if o.during(gap); o.victim.status().Choked {
				t.Fatalf("pauses that are %v apart hold it to its floor", gap)
			}
		}
	}
}

func TestNothingElseIsTakenForAFullRouter(t *testing.T) {
	t.Parallel()
	faults := map[string]func(o *outage, seed int){
		"a deeper loss": func(o *outage, seed int) {
			o.lose(float64(40 + 5*seed))
			o.during(20 * time.Second)
		},
		"a dead link": func(o *outage, seed int) {
			o.passes = func() bool { return false }
			o.during(time.Duration(2+seed) * time.Second)
		},
		"a lossy link": func(o *outage, seed int) {
			o.passes = func() bool { return o.random.IntN(2) == 0 }
			o.during(time.Duration(2+2*seed) * time.Second)
		},
		"peers that are leaving": func(o *outage, _ int) {
			o.honest = func(i int, _, reply *wire.Packet) time.Duration {
				if i%2 == 0 {
					reply.Flags |= wire.NotServing
				}
				return 0
			}
		},
		"attackers who answer only as witnesses": func(o *outage, _ int) {
			lie, answered := o.tactic, map[prefix.Host]Instant{}
			o.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
				if o.now%(20*time.Second) >= 6*time.Second {
					answered[fake] = o.now
				}
				if o.now-answered[fake] > 20*time.Second {
					return never
				}
				return lie(fake, request, reply)
			}
			o.during(2 * time.Minute)
		},
	}
	for lag := 2 * Step; lag <= 5*Step; lag += Step {
		faults[fmt.Sprint("a lag of ", lag)] = func(o *outage, _ int) { o.lag = lag }
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 4 {
				o := newOutage(t, 3000, uint64(seed)+*sweepSeed)
				o.crowd()
				o.settle(Config{})
				o.lose(24)
				o.during(30 * time.Second)
				fault(o, seed)
				o.passes = nil
				if o.during(time.Minute); o.victim.gate.Choked() {
					t.Errorf("siege %d is still held to its floor", seed)
				}
			}
		})
	}
}
