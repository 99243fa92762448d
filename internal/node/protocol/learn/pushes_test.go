package learn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// hears reports whether a push has its caller remembered. The memory is left as it was.
func (r *rig) hears(caller prefix.Host) bool {
	r.Pushed(caller, wire.Announce)
	heard := r.known([]prefix.Host{caller}) == 1
	r.memory.Forget(r.x.Rules.Of(caller), caller, false)
	return heard
}

// floodStep pushes 5,000 times a second from ever new addresses in the first prefixes, and counts those that are heard.
func (r *rig) floodStep(prefixes int, random *rand.Rand) (heard int) {
	r.pass(step)
	for range int(5000 * step.Seconds()) {
		fake := host(random.IntN(prefixes), random.IntN(256))
		if fake.Lo += random.Uint64N(250); r.hears(fake) {
			heard++
		}
	}
	return heard
}

func TestAStartHearsFewPushesFromAnyNumberOfAddresses(t *testing.T) {
	const span = 40 * time.Second
	for _, prefixes := range []int{1, 30, 1200} {
		r, random, heard := newRig(t), rand.New(rand.NewPCG(uint64(prefixes), 1)), 0
		for range span / step {
			heard += r.floodStep(prefixes, random)
		}
		if most := prefixes*int(span/pushPeriod+1) + repeatBurst + int(repeatRate*span.Seconds()); heard > most {
			t.Errorf("it hears %d pushes from %d prefixes, want at most %d", heard, prefixes, most)
		}
	}
}

func TestAFloodLeavesAStartItsWaysIn(t *testing.T) {
	const hostile, honest = 1200, 400
	r, random, heard := newRig(t), rand.New(rand.NewPCG(2, 1)), 0
	for _, caller := range hosts(hostile, honest, 0) {
		if r.floodStep(hostile, random); r.hears(caller) {
			heard++
		}
	}
	if heard < honest*92/100 {
		t.Errorf("it hears %d of %d other prefixes", heard, honest)
	}
}

func TestAStartHearsAllOfACrowdThatDoesNotFlood(t *testing.T) {
	r := newRig(t)
	for subnet := range 250 {
		if subnet >= 50 {
			r.pass(step)
		}
		if !r.hears(host(7, subnet)) {
			t.Fatalf("it does not hear host %d", subnet)
		}
	}
}

func TestANeighbourOfFloodingFakesIsHeard(t *testing.T) {
	r, random, neighbour := newRig(t), rand.New(rand.NewPCG(3, 1)), host(0, 9)
	r.floodStep(1, random)
	if r.Announced(exchange.Contact{Host: neighbour}, wire.Announce); r.known([]prefix.Host{neighbour}) != 1 {
		t.Error("a node that starts does not hear its pull")
	}
	r.memory.Forget(r.x.Rules.Of(neighbour), neighbour, false)
	r.needs.Met = true
	if r.floodStep(1, random); !r.hears(neighbour) {
		t.Error("a node with a proof does not hear its push")
	}
}

func TestAKeeperHearsEveryNewPrefixOfItsSectorUnderAnyFlood(t *testing.T) {
	const hostile = 10_000
	r, random := newRigAt(t, host(0, 0)), rand.New(rand.NewPCG(4, 1))
	r.needs.Prefixes = 10_000
	for range pushPeriod / step {
		r.floodStep(hostile, random)
	}
	mates := slices.DeleteFunc(hosts(hostile, 4000, 0), func(h prefix.Host) bool { return !r.inOwnSector(h) })
	for _, mate := range mates {
		if !r.hears(mate) {
			t.Errorf("it does not hear %v", mate)
		}
	}
	if len(mates) < 50 {
		t.Errorf("its sector has only %d newcomers", len(mates))
	}
}
