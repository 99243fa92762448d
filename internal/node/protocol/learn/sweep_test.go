package learn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	keptNetwork = 6000
	keptSectors = 20
)

// keepers is a rig among peers that each name their sector, and some other hosts.
type keepers struct {
	*rig
	// started is how many of the prefixes run.
	started int
	random  *rand.Rand
}

func newKeepers(t *testing.T, started int) *keepers {
	k := &keepers{rig: newRigAt(t, host(firstGhost-2, 0)), started: started, random: rand.New(rand.NewPCG(5, 6))}
	k.needs.Prefixes = keptSectors * wire.SectorShare
	k.list = func(from prefix.Host) []prefix.Host { return k.withSpares(k.sectorWith(from)) }
	k.SetSeeds([]prefix.Host{host(0, 0)})
	return k
}

// sectorWith returns the running hosts of a host's sector.
func (k *keepers) sectorWith(member prefix.Host) []prefix.Host {
	rules := &k.x.Rules
	sector := wire.SectorOf(rules, member, keptSectors)
	return slices.DeleteFunc(hosts(0, k.started, 0), func(h prefix.Host) bool { return wire.SectorOf(rules, h, keptSectors) != sector })
}

func (k *keepers) withSpares(list []prefix.Host) []prefix.Host {
	for range 40 {
		list = append(list, host(k.random.IntN(k.started), 0))
	}
	return list
}

func (k *keepers) ownSector() []prefix.Host { return k.sectorWith(k.self.Address()) }

// pullsUntilKnown returns how many pulls it takes to know so many percent of the network.
func (k *keepers) pullsUntilKnown(percent int, limit time.Duration) int {
	k.t.Helper()
	before, all := len(k.pulled), hosts(0, k.started, 0)
	for end := k.now + limit; k.known(all) < k.started*percent/100; k.pass(step) {
		if k.now >= end {
			k.t.Fatalf("after %v and %d pulls it knows %d prefixes", limit, len(k.pulled)-before, k.known(all))
		}
	}
	return len(k.pulled) - before
}

func TestNewcomerReadsEachSectorAboutTwiceInEachLane(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.pullsUntilKnown(99, 2*time.Second)
	if k.pass(time.Second); k.Awaited().Lists || len(k.pulled) > 5*keptSectors {
		t.Errorf("it pulls %d times, and awaits %+v", len(k.pulled), k.Awaited())
	}
	if pulls := k.pullsIn(4 * time.Second); pulls > 10 {
		t.Errorf("it then pulls %d times in 4 s", pulls)
	}
}

// The first keepers name a dead host in a tenth of the prefixes, so the memory seems whole.
func TestAFirstViewWaitsForKeepersThatAttackersHaveNotChosen(t *testing.T) {
	k, hostile := newKeepers(t, keptNetwork), hosts(0, keptNetwork/10, 0)
	k.list = func(from prefix.Host) []prefix.Host {
		sector := k.sectorWith(from)
		if !slices.Contains(hostile, from) {
			return k.withSpares(sector)
		}
		for i := len(sector) * 9 / 10; i < len(sector); i++ {
			sector[i].Lo += 1 << 8
		}
		return append(sector, k.pick(hostile, 50)...)
	}
	for k.pass(step); k.Awaited().Lists; {
		k.pass(step)
	}
	if k.pass(step); k.known(hosts(0, keptNetwork, 0)) < keptNetwork*97/100 {
		t.Errorf("it knows %d live hosts", k.known(hosts(0, keptNetwork, 0)))
	}
}

func TestAttackersWhoCrowdASectorHideItFromANewcomerForUnderAMinute(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	honest, rules := k.sectorWith(host(0, 0)), &k.x.Rules
	fakes := slices.DeleteFunc(hosts(keptNetwork, firstGhost-keptNetwork-2, 0), func(h prefix.Host) bool {
		return wire.SectorOf(rules, h, keptSectors) != wire.SectorOf(rules, honest[0], keptSectors)
	})[:len(honest)]
	truth := k.list
	k.list = func(from prefix.Host) []prefix.Host {
		if slices.Contains(fakes, from) {
			return k.withSpares(slices.Clone(fakes))
		}
		return truth(from)
	}
	k.SetSeeds(fakes[:1])
	k.pullsUntilKnown(90, 5*time.Second)
	for began := k.now; k.known(honest) < len(honest)*9/10; k.pass(time.Second) {
		if k.now-began >= time.Minute {
			t.Fatalf("it knows %d of the sector's %d honest prefixes", k.known(honest), len(honest))
		}
	}
}

// Nodes of earlier releases ignore the request for a sector, and name random hosts.
func TestNewcomerLearnsAsFastAmongPeersThatKeepNoSector(t *testing.T) {
	for _, keepersInTen := range []uint64{0, 1, 5, 9} {
		k := newKeepers(t, keptNetwork)
		k.list = func(from prefix.Host) (list []prefix.Host) {
			if from.Lo>>16%10 < keepersInTen {
				return k.withSpares(k.sectorWith(from))
			}
			for len(list) < wire.MaxPacked {
				list = k.withSpares(list)
			}
			return list
		}
		if pulls := k.pullsUntilKnown(95, 7*time.Second); pulls > 4*keptSectors+keptSectors/4 {
			t.Errorf("when %d in ten keep a sector it pulls %d times", keepersInTen, pulls)
		}
	}
}

func TestNodeSweepsOnlyOnceALaunchIsLargeEnough(t *testing.T) {
	k := newKeepers(t, keptNetwork/3)
	k.flags = wire.CatchingUp
	if pulls := k.pullsIn(15 * time.Second); pulls > 25 || k.known(k.ownSector()) != len(k.ownSector()) {
		t.Errorf("in a third of a network it pulls %d times, and knows %d of its sector", pulls, k.known(k.ownSector()))
	}
	k.started = keptNetwork
	if pulls := k.pullsUntilKnown(99, 7*time.Second); pulls > 2*keptSectors {
		t.Errorf("it then pulls %d times", pulls)
	}
}

func TestNodeDoesNotWaitForEverForALaunchToGrow(t *testing.T) {
	for started, limit := range map[int]time.Duration{keptNetwork * 3 / 4: 4 * time.Second, keptNetwork * 2 / 3: longestLaunch} {
		k := newKeepers(t, started)
		k.flags = wire.CatchingUp
		k.needs.Prefixes = keptSectors * wire.SectorShare
		k.pass(limit + 4*time.Second)
		if k.launch.waits {
			t.Errorf("among %d prefixes it still waits", started)
		}
	}
}

// Liars would name dead hosts last, so that a newcomer takes those for the keepers.
func TestDeadHostsAtTheEndOfListsHoldNoSectorUp(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	ghosts := hosts(firstGhost, 4000, 0)
	k.list = func(from prefix.Host) []prefix.Host {
		return append(k.withSpares(k.sectorWith(from)), k.pick(ghosts, 15)...)
	}
	k.pullsUntilKnown(95, 5*time.Second)
}

func TestSweepOfALaunchIsSpreadOverSeconds(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.flags = wire.CatchingUp
	for range 5 {
		if pulls := k.pullsIn(2 * time.Second); pulls > keptSectors*5/4 {
			t.Errorf("it pulls %d times in 2 s", pulls)
		}
	}
	k.pullsUntilKnown(99, 0)
}

func TestHostileKeeperCannotPassOffAPartOfItsSector(t *testing.T) {
	for name, lie := range map[string]func(sector []prefix.Host) []prefix.Host{
		"two thirds": func(sector []prefix.Host) []prefix.Host { return sector[:200] },
		"padded with spare hosts": func(sector []prefix.Host) []prefix.Host {
			for i := range sector[100:] {
				sector[100+i] = sector[i%100]
				sector[100+i].Lo += uint64(1 + i/100)
			}
			return sector
		},
	} {
		t.Run(name, func(t *testing.T) {
			k, lied := newKeepers(t, keptNetwork), map[prefix.Host]bool{}
			k.list = func(from prefix.Host) []prefix.Host {
				sector := k.sectorWith(from)
				if first := sector[0]; !lied[first] {
					sector, lied[first] = lie(sector), true
				}
				return k.withSpares(sector)
			}
			k.pullsUntilKnown(99, 8*time.Second)
		})
	}
}

// Sectors are public, so attackers can put all their prefixes in a few, and pass those off as the whole sectors.
func TestAttackersWhoCrowdIntoSectorsOnlyDelayThem(t *testing.T) {
	const crowded = 2
	k := newKeepers(t, keptNetwork)
	sectorOf := func(h prefix.Host) int { return wire.SectorOf(&k.x.Rules, h, keptSectors) }
	var fakes [crowded][]prefix.Host
	for _, h := range hosts(keptNetwork, keptNetwork, 0) {
		if sector := sectorOf(h); sector < crowded {
			fakes[sector] = append(fakes[sector], h)
		}
	}
	lies := 0
	k.list = func(from prefix.Host) []prefix.Host {
		// They also write the first lists of those sectors.
		if sector := sectorOf(from); sector < crowded && (slices.Contains(fakes[sector], from) || k.known(fakes[sector]) == 0) {
			lies++
			return k.withSpares(slices.Clone(fakes[sector]))
		}
		return k.withSpares(k.sectorWith(from))
	}
	k.pullsUntilKnown(90, 5*time.Second)
	if k.pullsUntilKnown(99, time.Minute); lies < crowded {
		t.Errorf("they told %d lies", lies)
	}
}

func TestPretendedSectorsDoNotSlowACrawlUnderAFloorThatIsFarTooLow(t *testing.T) {
	r := newRig(t)
	r.needs.Prefixes = leastSectors * wire.SectorShare
	r.amid(12_000, 0)
	if r.pass(10 * time.Second); r.memory.Len() < 10_000 {
		t.Errorf("it knows %d prefixes", r.memory.Len())
	}
}

// IPv6 hosts, or odd ports, leave room for only a part of a sector.
func TestSectorThatDoesNotFitAListIsReadUntilItIsDry(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.list = func(from prefix.Host) []prefix.Host {
		return append(k.withSpares(nil)[:leastSpare], k.pick(k.sectorWith(from), 250)...)
	}
	k.pullsUntilKnown(97, 10*time.Second)
}

func TestKeeperNamesOnlyThoseOfItsSectorThatHaveAnswered(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	sector := k.ownSector()
	dead := sector[len(sector)-10:]
	k.answers = func(h prefix.Host) bool { return isLive(h) && !slices.Contains(dead, h) }
	k.pass(10 * time.Second)
	named := k.names(host(1, 0), wire.Crawl|wire.Sector)
	for _, h := range sector {
		if slices.Contains(named, h) == slices.Contains(dead, h) {
			t.Fatalf("%v is named: %v", h, slices.Contains(named, h))
		}
	}
	if k.known(dead) > 0 || len(named) < len(sector)+leastSpare {
		t.Errorf("it knows %d dead hosts, and names %d hosts", k.known(dead), len(named))
	}
	// A node of an earlier release would follow such a list's hosts round and round one sector.
	if ordinary := k.names(host(2, 0), wire.Crawl); len(slices.DeleteFunc(ordinary, k.inOwnSector)) < len(ordinary)/2 {
		t.Error("it names its sector to a caller that has not asked for that")
	}
}

func TestKeeperRenewsItsSectorWithAFewPingsASecond(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.pass(10 * time.Second)
	k.settle()
	sector := k.ownSector()
	gone := sector[:100]
	k.answers = func(h prefix.Host) bool { return isLive(h) && !slices.Contains(gone, h) }
	k.pinged = nil
	for range int(keptTime/time.Second) + 1 {
		// Challenges show that others can reach it.
		k.self.NoteChallenge(k.self.Address())
		k.pass(time.Second)
	}
	named := k.names(host(1, 0), wire.Crawl|wire.Sector)
	if kept := slices.DeleteFunc(sector, func(h prefix.Host) bool { return !slices.Contains(named, h) }); len(kept) != len(sector)-100 {
		t.Errorf("it names %d of %d hosts, of which 100 are gone", len(kept), len(sector))
	}
	if rate := float64(len(k.pinged)) / keptTime.Seconds(); rate > 4 {
		t.Errorf("it sends %.1f pings a second", rate)
	}
}

func TestServingKeeperConfirmsOnlyHostsOfPrefixesThatItLacks(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.pass(10 * time.Second)
	k.settle()
	k.self.NoteChallenge(k.self.Address())
	k.pass(time.Second)
	lacking, held := k.keeper.kept[0].host, k.keeper.kept[1].host
	k.keeper.kept, k.pinged = k.keeper.kept[1:], nil
	lacking.Lo++
	held.Lo++
	if k.admit([]prefix.Host{lacking, held}); !slices.Equal(k.pinged, []prefix.Host{lacking}) {
		t.Errorf("it pings %v, and should ping only %v", k.pinged, lacking)
	}
}

func TestNodeThatNobodyCanReachKeepsNoSector(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.pass(10 * time.Second)
	k.settle()
	k.pinged = nil
	if k.pass(time.Minute); len(k.pinged) > 10 {
		t.Errorf("it sends %d pings in a minute", len(k.pinged))
	}
}

// Under a floor that is far too low, what a keeper met first is mostly attackers, and the same at every keeper.
func TestKeeperOfASectorThatOverflowsGivesAnOrdinaryList(t *testing.T) {
	r := newRigAt(t, host(firstGhost-2, 0))
	r.needs.Prefixes = leastSectors * wire.SectorShare
	r.amid(6000, 0)
	r.pass(10 * time.Second)
	if kind := r.kindFor(host(1, 0), wire.Crawl|wire.Sector); len(r.keeper.kept) != keptRoom || kind != crawlList {
		t.Errorf("it keeps %d hosts, and gives a list of kind %d", len(r.keeper.kept), kind)
	}
}

// Attackers with a tenth of the prefixes fill a few sectors, so most keepers that are drawn there are theirs. They answer first.
func TestAttackersWhoCrowdIntoSectorsHideLittleFromAFirstView(t *testing.T) {
	const honest, starts = keptNetwork * 9 / 10, 20
	for _, crowded := range []int{2, 3, 4} {
		hidden := 0.0
		for seed := range uint64(starts) {
			k := newKeepers(t, honest)
			*k.x.Random = *rand.New(rand.NewPCG(seed, 7))
			fakes := slices.DeleteFunc(hosts(keptNetwork, firstGhost-keptNetwork-2, 0), func(h prefix.Host) bool {
				return wire.SectorOf(&k.x.Rules, h, keptSectors) >= crowded
			})[:keptNetwork-honest]
			k.list = func(from prefix.Host) []prefix.Host {
				if !slices.Contains(fakes, from) {
					return k.withSpares(k.sectorWith(from))
				}
				own := slices.DeleteFunc(slices.Clone(fakes), func(h prefix.Host) bool { return k.sectorOf(h) != k.sectorOf(from) })
				return append(own, k.sectorWith(from)[:max(wire.SectorShare+10-len(own), 0)]...)
			}
			k.SetSeeds(append(slices.Clone(k.pick(fakes, 7)), host(0, 0)))
			for k.pass(step); k.Awaited().Lists; {
				k.pass(step)
			}
			hidden += float64(honest-k.known(hosts(0, honest, 0))) / keptNetwork / starts
		}
		if t.Logf("in %d sectors they hide %.1f%%", crowded, 100*hidden); hidden > 0.025 {
			t.Fail()
		}
	}
}
