package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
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
		want := 4 * prefixes / prefixesPerPull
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
	if r.memory.Len() < 11_000 || !r.Learning() {
		t.Errorf("it knows %d prefixes; learning: %v", r.memory.Len(), r.Learning())
	}
	r.needs.Met, r.needs.Serving = true, true
	r.pass(dryTime + time.Second)
	if pulls := r.pullsIn(time.Minute); pulls > 0 || r.Learning() {
		t.Errorf("it pulls %d more; learning: %v", pulls, r.Learning())
	}
}

// Few of a list's hosts are new while a network starts, and the node needs them all.
func TestTrickleOfNewsKeepsThePaceOnlyUntilTheNodeServesWithRoomToSpare(t *testing.T) {
	for _, c := range []struct {
		serving, keepsPace bool
		known              int
	}{{false, true, 11_500}, {true, true, 8000}, {true, false, 11_500}} {
		r, next, serving := newRig(t), c.known, c.serving
		r.needs.Prefixes, r.needs.Met, r.needs.Serving = 9600, true, serving
		r.prove(hosts(0, c.known, 0))
		r.SetSeeds([]prefix.Host{host(0, 0)})
		r.list = func(prefix.Host) []prefix.Host {
			next += 20
			return append(hosts(0, 300, 0), hosts(next, 20, 0)...)
		}
		r.pass(4 * time.Second)
		if pulls := r.pullsIn(3 * time.Second); pulls > 30 != c.keepsPace || r.Learning() {
			t.Errorf("%+v: it pulls %d times in 3 s; learning: %v", c, pulls, r.Learning())
		}
	}
}

func TestStuckNodeFollowsItsCallersSlowly(t *testing.T) {
	r := newRig(t)
	r.needs.Prefixes = 9600
	r.pass(10 * time.Second)
	for _, caller := range hosts(0, 100, 0) {
		r.Announced(exchange.Contact{Host: caller}, 0)
	}
	if pulls := r.pullsIn(10 * time.Second); pulls < 10 || pulls > 30 {
		t.Errorf("it pulls %d times in 10 s", pulls)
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

func TestNodeThatWasLongCutOffLooksForNewsBeforeItServes(t *testing.T) {
	for cut, want := range map[time.Duration]bool{staleTime / 2: false, 2 * staleTime: true} {
		r := newRig(t)
		r.settle()
		r.needs.Met, r.needs.Serving = false, false
		r.pass(cut)
		// The gate asks before the learner hears of the proof.
		before := r.Learning()
		r.needs.Met = true
		r.pass(time.Second)
		if before != want || r.Learning() != want {
			t.Errorf("after %v learning is %v, and then %v", cut, before, r.Learning())
		}
		r.pass(dryTime)
		if r.Learning() {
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
		r.amid(5000, 0)
		r.pass(10 * time.Second)
		if known := r.known(hosts(0, 5000, 0)); known > 4500 != renewed {
			t.Errorf("when %v of its memory answers it learns %d hosts", answering, known)
		}
	}
}

func TestLeadsOfTheListThatBroughtMostArePulledFirst(t *testing.T) {
	r, rich := newRig(t), hosts(0, 300, 0)
	r.hearAReply()
	for _, news := range [][]prefix.Host{rich, hosts(1000, 40, 0)} {
		r.takeList(news)
	}
	r.pass(5 * time.Second)
	if len(r.pulled) < 3 || slices.ContainsFunc(r.pulled, func(h prefix.Host) bool { return !slices.Contains(rich, h) }) {
		t.Errorf("it pulls %v", r.pulled)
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

// asksForLongList reports whether the learner's next pull would.
func (r *rig) asksForLongList() bool {
	r.flying = nil
	r.pull(exchange.Contact{Host: host(0, 0)}, exchange.Twice, func(SeedState) {})
	var p wire.Packet
	return testWire.Parse(r.flying[0].packet, &p) == nil && p.Flags&wire.Crawl != 0
}

func TestNodeThatServesAsksForLongListsUntilTheyHaveLongBeenBarren(t *testing.T) {
	r := newRig(t)
	r.settle()
	asks := []bool{r.asksForLongList()}
	r.pass(step)
	r.takeList(hosts(100, 20, 0))
	for _, wait := range []time.Duration{time.Second, 8 * time.Second, 3 * time.Second} {
		r.pass(wait)
		asks = append(asks, r.asksForLongList())
	}
	if !slices.Equal(asks, []bool{false, true, true, false}) {
		t.Errorf("before the news, and 1, 9 and 12 s after: %v", asks)
	}
}
