package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// pullsIn counts the pulls of the next while.
func (r *rig) pullsIn(duration time.Duration) int {
	before := len(r.pulled)
	r.pass(duration)
	return len(r.pulled) - before
}

func TestCrawlOfAStartingNetworkKeepsAPaceThatFollowsItsSize(t *testing.T) {
	for _, prefixes := range []int{3000, 12_000} {
		r := newRig(t)
		r.flags, r.needs.Prefixes = wire.CatchingUp, float64(prefixes)
		r.amid(prefixes, 0)
		r.pass(2 * time.Second)
		want := leastLanes * wire.Sectors(prefixes)
		if pulls := r.pullsIn(4 * time.Second); pulls < want-1 || pulls > want*3/2 {
			t.Errorf("among %d prefixes it pulls %d times in 4 s, want about %d", prefixes, pulls, want)
		}
	}
}

func TestCrawlOfARunningNetworkIsQuickAndThenEnds(t *testing.T) {
	r := newRig(t)
	r.needs.Prefixes = 9600
	r.amid(12_000, 0)
	r.pass(4 * time.Second)
	if r.memory.Len() < 11_640 || r.Awaited().Lists {
		t.Errorf("it knows %d prefixes, and awaits %+v", r.memory.Len(), r.Awaited())
	}
	r.needs.Met, r.needs.Serving = true, true
	r.pass(growthTime + time.Second)
	if pulls := r.pullsIn(time.Minute); pulls > 0 || r.Learning() {
		t.Errorf("it pulls %d more; learning: %v", pulls, r.Learning())
	}
}

// A launch of 6,000 prefixes gains 120 a second, and churn brings 3.
func TestAFirstViewWaitsWhileTheNetworkGrowsAndNoLongerThanAReadingMayTake(t *testing.T) {
	for each, waits := range map[int]bool{3: false, 120: true} {
		k := newKeepers(t, keptNetwork-30*each)
		k.flags = wire.CatchingUp
		waited := 0
		for second := range int(longestReading / time.Second) {
			k.started += each
			if k.pass(time.Second); second >= 20 && k.Awaited().Lists {
				waited++
			}
		}
		if waited > 5 != waits {
			t.Errorf("with %d more a second, it waits in %d of its last 10 s", each, waited)
		}
		if k.pass(time.Second); k.Awaited().Lists {
			t.Errorf("with %d more a second, it still waits", each)
		}
	}
}

func TestChurnMakesANodeThatServesReadNoSector(t *testing.T) {
	k := newKeepers(t, keptNetwork)
	k.pullsUntilKnown(99, 5*time.Second)
	k.settle()
	before := len(k.pulled)
	for range 600 {
		k.takeList(hosts(k.started, 3, 0))
		k.started += 3
		k.pass(time.Second)
	}
	// Its seed is due every 5 to 10 minutes.
	pulled, isKeeper := k.pulled[before:], func(h prefix.Host) bool { return h != host(0, 0) }
	if len(pulled) > 2 || slices.ContainsFunc(pulled, isKeeper) || k.memory.Len() < k.started*99/100 {
		t.Errorf("it pulls %v in 10 minutes, and knows %d prefixes", pulled, k.memory.Len())
	}
}

func TestStuckNodeFollowsItsCallersAtThePaceOfALaunchAndThenRests(t *testing.T) {
	r := newRig(t)
	r.needs.Prefixes = 9600
	r.pass(10 * time.Second)
	for _, caller := range hosts(0, 100, 0) {
		r.Announced(exchange.Contact{Host: caller}, 0)
	}
	if pulls := r.pullsIn(10 * time.Second); pulls < 10 || pulls > int(r.lanes())+10 {
		t.Errorf("it pulls %d times in 10 s", pulls)
	}
	if pulls := r.pullsIn(time.Minute); pulls > maxLeads {
		t.Errorf("it then pulls %d times in a minute", pulls)
	}
}

// Hostile seeds all name the same hosts, at once, and before the honest one does.
func TestAttackersDoNotKeepTheCrawlToThemselves(t *testing.T) {
	r, seeds := newRig(t), hosts(0, 10, 0)
	hostile, honest := hosts(100, 360, 0), hosts(1000, 200, 0)
	r.flags = wire.CatchingUp
	r.list = func(from prefix.Host) []prefix.Host {
		if from == seeds[len(seeds)-1] {
			return honest
		}
		return hostile
	}
	r.SetSeeds(seeds)
	r.pass(10 * time.Second)
	if !slices.ContainsFunc(r.pulled, func(h prefix.Host) bool { return slices.Contains(honest, h) }) {
		t.Errorf("none of its %d pulls went to an honest host", len(r.pulled))
	}
}

func TestNodeThatIsLongCutOffSaysThatItIsLearningUntilItServes(t *testing.T) {
	for cut, want := range map[time.Duration]bool{staleTime / 2: false, 2 * staleTime: true} {
		r := newRig(t)
		r.settle()
		r.needs.Met, r.needs.Serving = false, false
		r.pass(cut)
		if r.Learning() != want {
			t.Errorf("after %v learning is %v", cut, r.Learning())
		}
		r.needs.Met, r.needs.Serving = true, true
		if r.pass(time.Second); r.Learning() {
			t.Errorf("after %v it goes on learning without news", cut)
		}
	}
}

func TestOnlyALongCutStartsACrawl(t *testing.T) {
	for cut, crawls := range map[time.Duration]bool{staleTime / 2: false, 2 * staleTime: true} {
		r := newRig(t)
		r.needs.Prefixes = 9600
		r.settle()
		r.needs.Met, r.needs.Serving = false, false
		r.pass(cut)
		r.amid(12_000, 0)
		if pulls := r.pullsIn(10 * time.Second); pulls < 3 || pulls > 12 != crawls {
			t.Errorf("after a cut of %v it pulls %d times in 10 s", cut, pulls)
		}
	}
}

func TestNewHostsAreNewsOnlyToAnOutdatedMemory(t *testing.T) {
	for answering, renewed := range map[float64]bool{0.3: true, 0.95: false} {
		r := newRig(t)
		r.needs.Prefixes, r.needs.Answering = 4000, answering
		r.prove(hosts(0, 5000, 1))
		r.pass(startTime)
		r.amid(5000, 0)
		r.pass(10 * time.Second)
		if known := r.known(hosts(0, 5000, 0)); known > 4500 != renewed {
			t.Errorf("when %v of its memory answers it learns %d hosts", answering, known)
		}
	}
}

func TestPaceFollowsTheMemoryWhenTheFloorIsFarTooLow(t *testing.T) {
	r := newRig(t)
	r.flags, r.needs.Prefixes = wire.CatchingUp, 8
	r.amid(12_000, 0)
	r.pass(15 * time.Second)
	if r.memory.Len() < 8000 {
		t.Errorf("it knows %d prefixes", r.memory.Len())
	}
}
