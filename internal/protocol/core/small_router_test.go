package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// newVoterAtHome returns a victim that answers polls, and that all peers see at a router's address.
func newVoterAtHome(t *testing.T, seed uint64) *outage {
	o, outside := newOutage(t, 12_000, seed), public(lastPrefix)
	outside.Lo++
	lie := o.tactic
	o.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		reply.Host = outside
		return lie(fake, request, reply)
	}
	o.honest = func(_ int, _, reply *wire.Packet) time.Duration {
		reply.Host = outside
		return 0
	}
	o.settle(Config{})
	o.victim.self.SetAnswering(o.now + time.Hour)
	return o
}

// takeEntries has so many new callers a second take an entry in the router.
func (o *outage) takeEntries(rate int) {
	each, reply := o.each, datagram{data: testWire.AppendMarshal(nil, &wire.Packet{Kind: wire.Cookie})}
	o.each = func() {
		for range rate / int(time.Second/Step) {
			reply.to.Lo++
			o.sent(reply)
			o.passes()
		}
		each()
	}
}

// The table takes nearly 2 minutes to fill, so the time to notice that counts from the first refusal.
func TestAVoterWhoseUsualTrafficFillsItsRouterGoesOnStandby(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 1)
	for seed := range uint64(6) {
		o := newVoterAtHome(t, seed)
		o.route(4096, 2*time.Minute)
		if o.during(3 * time.Minute); o.victim.status().Standing.Standby {
			t.Fatal("it is on standby with no cause")
		}
		o.takeEntries(20)
		o.passUntil(false, 150*time.Second)
		if o.during(12 * time.Second); !late.want(o.victim.status().Standing.SmallRouter, "seed %d: it has not noticed at its first call", seed) {
			o.during(33 * time.Second)
		}
		if !o.victim.status().Standing.SmallRouter || o.victim.self.AnswerFlags()&wire.Standby == 0 {
			t.Errorf("seed %d: its peers go on polling it", seed)
		}
	}
}

func TestAVoterThatFillsItsRouterOnlyInALossStaysInTheSamples(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		o := newVoterAtHome(t, seed)
		if o.choke(); o.victim.status().Standing.Standby {
			t.Errorf("seed %d: it is on standby", seed)
		}
	}
}

// The sooner a table fills, the fewer of its flows expire, and the fewer repeats get through.
func TestAVoterNoticesItsFullRouterHoweverFastThatFills(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(6, *sweepNodes)) {
		o, callers := newVoterAtHome(t, seed), []int{20, 40, 84}[seed%3]
		o.route(4096, 2*time.Minute)
		o.takeEntries(callers)
		if o.during(150 * time.Second); !o.victim.status().Standing.SmallRouter {
			t.Errorf("seed %d: %d callers a second go on polling it", seed, callers)
		}
	}
}

func TestNoFaultOfTheNetworkPutsAVoterOnStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(12, *sweepNodes)) {
		o := newVoterAtHome(t, seed)
		o.during(time.Minute)
		switch depth := o.random.Float64(); seed % 4 {
		case 0:
			o.lose(20 + 30*depth)
		case 1:
			o.silent = true
			o.lose(10 + 10*depth)
		case 2:
			o.loss = 0.3 + 0.7*depth
		case 3:
			o.lag = Step * time.Duration(4+20*depth)
		}
		o.during(time.Duration(2+o.random.IntN(60)) * time.Second)
		o.silent, o.blocked, o.loss, o.lag = false, 0, 0, 0
		if o.during(time.Minute); o.victim.status().Standing.Standby {
			t.Errorf("seed %d: it is on standby", seed)
		}
	}
}
