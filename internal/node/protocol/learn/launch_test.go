package learn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// liars are the first tenth of a rig's prefixes.
const liars = keptNetwork / 10

func isLiar(h prefix.Host) bool { return h.Lo < host(liars, 0).Lo }

// amidLiars has the liars be seven seeds of eight. They say lie in their replies to pings, name only
// just enough of their sectors for the floor, and lead to each other. Honest keepers say truth.
func (k *keepers) amidLiars(lie wire.Flags, truth func() wire.Flags) {
	k.says = func(h prefix.Host) wire.Flags {
		if isLiar(h) {
			return lie
		}
		return truth()
	}
	k.list = func(from prefix.Host) []prefix.Host {
		sector := k.sectorWith(from)
		if !isLiar(from) {
			return k.withSpares(sector)
		}
		return append(sector[:min(len(sector), wire.SectorShare+5)], k.pick(hosts(0, liars, 0), 50)...)
	}
	k.SetSeeds(append(hosts(0, 7, 0), host(liars, 0)))
}

func (k *keepers) honestPulls() int { return len(slices.DeleteFunc(slices.Clone(k.pulled), isLiar)) }

// Each honest list earns both ends a hundred packets of the flood. Reading until the growth ended took over seven a sector.
func TestALaunchTakesFewListsAndStillKnowsTheWholeNetwork(t *testing.T) {
	const starts = 6
	for _, lie := range []wire.Flags{0, wire.Growing, wire.Growing | wire.Small} {
		lists, hidden := 0, 0
		for seed := range uint64(starts) {
			k := newKeepers(t, 2*liars)
			*k.x.Random = *rand.New(rand.NewPCG(seed, uint64(lie)))
			began, growsFor := k.now, time.Duration(15+k.x.Random.IntN(13))*time.Second
			k.amidLiars(lie, func() wire.Flags {
				switch {
				case k.started < keptSectors*wire.SectorShare:
					return wire.Growing | wire.Small
				case k.now < began+growsFor+stillTime:
					return wire.Growing
				}
				return 0
			})
			for k.pass(step); k.Awaited().Lists; k.pass(step) {
				// Crowded prefixes come early, so the growth slows.
				left := max(1-float64(k.now-began)/float64(growsFor), 0)
				k.started = keptNetwork - int((keptNetwork-2*liars)*(0.4*left+0.6*left*left*left))
			}
			if took := k.now - began; took < growsFor || took > growsFor+3*stillTime {
				t.Errorf("liars say %#x, seed %d: the network grows for %v, and a first view waits for %v", lie, seed, growsFor, took)
			}
			k.pass(2 * time.Second)
			lists, hidden = lists+k.honestPulls(), hidden+keptNetwork-k.known(hosts(0, keptNetwork, 0))
		}
		each, share := float64(lists)/starts/keptSectors, float64(hidden)/starts/keptNetwork
		if t.Logf("liars say %#x: %.1f honest lists a sector, and %.2f%% hidden", lie, each, 100*share); each > 4 || share > 0.01 {
			t.Fail()
		}
	}
}

func TestLiarsWhoSayThatTheirSectorsGrowHoldUpNoJoin(t *testing.T) {
	const starts = 8
	wait := func(lie wire.Flags) (sum time.Duration) {
		for seed := range uint64(starts) {
			k := newKeepers(t, keptNetwork)
			*k.x.Random = *rand.New(rand.NewPCG(seed, 3))
			k.amidLiars(lie, func() wire.Flags { return 0 })
			for k.pass(step); k.Awaited().Lists; k.pass(step) {
				sum += step
			}
			if k.launch.on {
				t.Errorf("liars say %#x, seed %d: the node takes that for a launch", lie, seed)
			}
		}
		return sum / starts
	}
	usual := wait(0)
	for _, lie := range []wire.Flags{wire.Growing, wire.Growing | wire.Small} {
		if took := wait(lie); took > usual+time.Second {
			t.Errorf("when liars say %#x it waits for %v, and otherwise for %v", lie, took, usual)
		}
	}
}

func TestANodeWaitsForKeepersOnlyAsLongAsItsMinuteAllows(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.says = func(prefix.Host) wire.Flags { return wire.Growing }
	if k.pass(longestReading - time.Second); !k.Awaited().Lists || len(k.pulled) > 3*keptSectors {
		t.Errorf("it has pulled %d times, and awaits %+v", len(k.pulled), k.Awaited())
	}
	if pulls := k.pullsIn(lastReading / 2); pulls < keptSectors || k.Awaited().Lists {
		t.Errorf("it then pulls %d times, and awaits %+v", pulls, k.Awaited())
	}
}

func TestAKeeperSaysHowFarItsSectorHasComeUntilItServes(t *testing.T) {
	k := newKeepers(t, keptNetwork/2)
	check := func(when string, want wire.Flags) {
		t.Helper()
		if got := k.SectorFlags(); got != want {
			t.Errorf("%s it says %#x, want %#x", when, got, want)
		}
	}
	grow := func(to int) {
		k.started = to
		k.takeList(k.ownSector())
		k.pass(time.Second)
	}
	k.pass(10 * time.Second)
	check("in half of a network", wire.Growing|wire.Small)
	grow(keptNetwork * 9 / 10)
	check("just above the floor", wire.Growing)
	k.pass(stillTime)
	check("when that lasts", 0)
	grow(keptNetwork*9/10 + keptNetwork/200)
	check("after churn", 0)
	grow(keptNetwork)
	check("after more growth", wire.Growing)
	k.needs.Met, k.needs.Serving = true, true
	k.pass(step)
	check("once it serves", 0)
}

func TestAKeeperAsksForPushesOnlyFromPrefixesThatItsSectorLacks(t *testing.T) {
	k := newKeepers(t, keptNetwork/2)
	k.pass(10 * time.Second)
	kept := k.ownSector()
	k.started = keptNetwork
	lacking, others := k.ownSector()[len(kept):], slices.DeleteFunc(hosts(0, keptNetwork, 0), k.inOwnSector)
	wanted := func(callers []prefix.Host) int {
		return len(slices.DeleteFunc(slices.Clone(callers), func(h prefix.Host) bool { return k.PingFlags(h)&wire.Wanted == 0 }))
	}
	if asked := wanted(lacking); asked < len(lacking)/4 || wanted(kept) > 0 || wanted(others) > 0 {
		t.Errorf("it asks %d of %d new prefixes, %d that it has, and %d of other sectors", asked, len(lacking), wanted(kept), wanted(others))
	}
	if k.settle(); wanted(hosts(keptNetwork, 2000, 0)) > 0 {
		t.Error("a node that has settled still asks")
	}
}

func TestOnAFullHostALaunchIsReadInTheOrderOfTheStarts(t *testing.T) {
	const stillAfter = 10 * time.Second
	for late, want := range map[time.Duration]time.Duration{0: stillAfter, time.Second: longestReading} {
		k := newKeepers(t, keptNetwork*9/10)
		began := k.now
		k.says = func(prefix.Host) wire.Flags {
			if k.now < began+stillAfter {
				return wire.Growing
			}
			k.started = keptNetwork
			return 0
		}
		k.flags = wire.CatchingUp
		for k.pass(step); k.Awaited().Lists; k.pass(step) {
			k.x.SetLate(late)
		}
		if took, known := k.now-began, k.known(hosts(0, keptNetwork, 0)); took < want || took >= want+lastReading || known < keptNetwork*97/100 {
			t.Errorf("with steps %v late it waits for %v, and then knows %d prefixes", late, took, known)
		}
	}
}

// Liars never say that it is too soon, so each new draw of a keeper would be another chance for them.
func TestAKeeperWhoseSectorGrowsIsWaitedForAndNotReplaced(t *testing.T) {
	const starts = 6
	hidden := 0
	for seed := range uint64(starts) {
		k := newKeepers(t, keptNetwork*85/100)
		*k.x.Random = *rand.New(rand.NewPCG(seed, 4))
		stillAt := k.now + longestReading - 2*time.Second
		k.amidLiars(0, func() wire.Flags {
			if k.now < stillAt {
				return wire.Growing
			}
			k.started = keptNetwork
			return 0
		})
		for k.pass(step); k.Awaited().Lists; {
			k.pass(step)
		}
		k.pass(2 * time.Second)
		hidden += keptNetwork - k.known(hosts(0, keptNetwork, 0))
	}
	if share := float64(hidden) / starts / keptNetwork; share > 0.015 {
		t.Errorf("liars hide %.1f%% of the network", 100*share)
	}
}

// No honest node keeps a sector there, so only liars would be waited for.
func TestANetworkWithoutSectorsWaitsForNoKeeper(t *testing.T) {
	wait := func(lie wire.Flags) (took time.Duration) {
		r := newRig(t)
		r.needs.Prefixes, r.says = 400, func(prefix.Host) wire.Flags { return lie }
		r.amid(500, 0)
		for r.pass(step); r.Awaited().Lists; r.pass(step) {
			took += step
		}
		return took
	}
	for _, lie := range []wire.Flags{wire.Growing, wire.Growing | wire.Small} {
		if took, usual := wait(lie), wait(0); took != usual {
			t.Errorf("when peers say %#x it waits for %v, and otherwise for %v", lie, took, usual)
		}
	}
}

// Among few sectors, both keepers of one are liars in one join of twenty, and that sector is too much to do without.
func TestLiarsHoldUpNoJoinAmongFewSectors(t *testing.T) {
	for _, prefixes := range []int{1200, 2400} {
		held := 0
		for seed := range uint64(150) {
			r := newRig(t)
			*r.x.Random = *rand.New(rand.NewPCG(seed, uint64(prefixes)))
			r.needs.Prefixes = 0.8 * float64(prefixes)
			r.says = func(h prefix.Host) wire.Flags {
				if h.Lo < host(prefixes/10, 0).Lo {
					return wire.Growing
				}
				return 0
			}
			r.amid(prefixes, 0)
			r.list = func(from prefix.Host) []prefix.Host {
				all := hosts(0, prefixes, 0)
				spare := slices.Clone(r.pick(all, 40))
				return append(spare, slices.DeleteFunc(all, func(h prefix.Host) bool { return r.sectorOf(h) != r.sectorOf(from) })...)
			}
			if r.pass(12 * time.Second); r.Awaited().Lists {
				held++
			}
		}
		if held > 0 {
			t.Errorf("among %d prefixes, %d joins still wait after 12 s", prefixes, held)
		}
	}
}
