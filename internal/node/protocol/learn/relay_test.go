package learn

import (
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestOnlyASettledNodeRelaysFindsAndOnlyAQuarter(t *testing.T) {
	for _, c := range []struct {
		settled     bool
		least, most int
	}{{false, 0, 0}, {true, 15, 45}} {
		r := newRig(t)
		if c.settled {
			r.settle()
		}
		// Of these hosts, the first 400 are in known prefixes.
		r.prove(hosts(0, 400, 1))
		for _, h := range hosts(0, 400+120, 0) {
			r.ping(h, exchange.Once, func(*exchange.Contact) {})
		}
		r.pass(step)
		if relayed := len(r.relay.roomy.appendAll(nil, r.now)); relayed < c.least || relayed > c.most {
			t.Errorf("settled (%v), it relays %d of 120", c.settled, relayed)
		}
	}
}

func TestQuietCallerIsWantedWhereFakesHaveBeenLoud(t *testing.T) {
	const quiet = 250
	wanted := func(loudSubnets int) (count int) {
		r := newRig(t)
		r.prove([]prefix.Host{host(7, 0), host(7, 1), host(7, 2), host(7, 3)})
		for subnet := range loudSubnets {
			for address := range uint64(8) {
				fake := host(7, subnet)
				fake.Lo += address
				r.Announced(exchange.Contact{Host: fake}, 0)
			}
		}
		caller := host(7, quiet)
		for range 100 {
			if r.Wants(caller, 0) {
				count++
			}
		}
		r.Announced(exchange.Contact{Host: caller}, 0)
		r.memory.Forget(r.x.Rules.Of(caller), caller, false)
		r.prove([]prefix.Host{host(7, 4)})
		if r.Wants(caller, 0) {
			t.Error("it is still wanted once it has been heard")
		}
		return count
	}
	if few, many := wanted(20), wanted(quiet); few > 2 || many < 70 {
		t.Errorf("of 100 calls, %d are wanted beside 20 loud subnets, and %d beside %d", few, many, quiet)
	}
}

func TestMentionsAreForgottenHoweverLongANodeHasBeenAlone(t *testing.T) {
	r := newRelay(exchange.New(exchange.Config{Network: "test"}, rand.New(rand.NewPCG(1, 2)), 0))
	for days := range 28 { // over a year in all
		for range days * 24 * 3600 {
			r.passSecond(0)
		}
		r.mentioned.Add(r.clock, 1, 2)
		for range int(relayPeriod.Seconds()) + 1 {
			r.passSecond(fullMemory)
		}
		if r.mentioned.Has(r.clock, 1, 2) {
			t.Fatalf("after %d days alone, a mention outlasts its period", days)
		}
	}
}
