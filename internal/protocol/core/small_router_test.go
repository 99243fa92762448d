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

func TestAVoterWhoseUsualTrafficFillsItsRouterGoesOnStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		o := newVoterAtHome(t, seed)
		o.route(4096, 2*time.Minute)
		if o.during(3 * time.Minute); o.victim.status().Standing.Standby {
			t.Fatal("it is on standby with no cause")
		}
		o.takeEntries(20)
		if o.during(2 * time.Minute); !o.victim.status().Standing.SmallRouter || o.victim.self.AnswerFlags()&wire.Standby == 0 {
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
