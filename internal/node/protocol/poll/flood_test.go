package poll

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The network has 11,000 prefixes, of which a tenth are the attackers'.
const (
	livePrefixes    = 11_000
	hostilePrefixes = livePrefixes / 10
	// meanRate and loneRate are the queries that the mean node gets each second, and one alone in its prefix.
	meanRate, loneRate = 80, 333
	// crowdShare is that of a prefix with 2,500 of 50,000 nodes.
	crowdShare = 0.05
	floodTime  = 3 * limit.QuotaPeriod
)

// inPrefix returns one of so many addresses of the i-th /16.
func inPrefix(random *rand.Rand, i, addresses int) prefix.Host {
	h := public(i)
	h.Lo += uint64(random.IntN(addresses))
	return h
}

// floods say from where each query comes. Hostile prefixes are numbered first.
var floods = map[string]func(*rand.Rand) prefix.Host{
	"one address":            func(r *rand.Rand) prefix.Host { return inPrefix(r, 0, 1) },
	"an address a prefix":    func(r *rand.Rand) prefix.Host { return inPrefix(r, r.IntN(hostilePrefixes), 1) },
	"five addresses each":    func(r *rand.Rand) prefix.Host { return inPrefix(r, r.IntN(hostilePrefixes), 5) },
	"all of every prefix":    func(r *rand.Rand) prefix.Host { return inPrefix(r, r.IntN(hostilePrefixes), 65_000) },
	"all of a few prefixes":  func(r *rand.Rand) prefix.Host { return inPrefix(r, r.IntN(5), 65_000) },
	"one IPv6 /64":           func(r *rand.Rand) prefix.Host { return prefix.Host{Hi: 0x2a01 << 48, Lo: r.Uint64(), Port: 1} },
	"all of an IPv6 network": inIPv6Network,
}

// inIPv6Network returns an address in any /64 of one /32.
func inIPv6Network(random *rand.Rand) prefix.Host {
	return prefix.Host{Hi: 0x2a01<<48 | random.Uint64()>>32, Lo: 1, Port: 1}
}

// floodResult has the shares of queries that got a reply at the first try.
type floodResult struct {
	// A neighbour is an honest caller in the attackers' busiest prefix.
	honest, crowd, neighbour, hostile float64
	shed                              uint64
}

// flood sends a node a hundred times its honest queries, all with valid cookies, for a time.
func flood(n *node, honestRate int, span time.Duration, source func(*rand.Rand) prefix.Host) floodResult {
	w := n.world
	w.carry = func(datagram) {}
	var asked, served [4]float64
	ask := func(kind int, from prefix.Host) {
		before := n.Counters.Replies
		n.receive(n.queryFrom(from))
		asked[kind]++
		served[kind] += float64(n.Counters.Replies - before)
	}
	const honest, crowd, neighbour, hostile = 0, 1, 2, 3
	for end := w.now + span; w.now < end; {
		w.now += time.Duration(w.random.ExpFloat64() * float64(time.Second) / float64(101*honestRate))
		switch dice := 101 * w.random.Float64(); {
		case dice >= 1:
			ask(hostile, source(w.random))
		case dice < crowdShare:
			ask(crowd, inPrefix(w.random, hostilePrefixes, 2500))
		case dice < 2*crowdShare && source(w.random).Is4():
			ask(neighbour, inPrefix(w.random, 0, 2500))
		case dice < 2*crowdShare:
			ask(neighbour, inIPv6Network(w.random))
		default:
			ask(honest, inPrefix(w.random, hostilePrefixes+1+w.random.IntN(livePrefixes-hostilePrefixes-1), 4))
		}
	}
	return floodResult{served[honest] / asked[honest], served[crowd] / asked[crowd], served[neighbour] / asked[neighbour], served[hostile] / asked[hostile], n.Counters.ShedQueries}
}

func TestAHundredfoldFloodCostsHonestCallersUnderAHundredth(t *testing.T) {
	for name, source := range floods {
		for _, rate := range []int{meanRate, loneRate} {
			got := flood(newWorld(t).start(public(livePrefixes)), rate, floodTime, source)
			t.Logf("%-22s at %3d a second: served %.2f%% of honest callers, %.1f%% of a crowd, %.1f%% of neighbours, %.1f%% of the flood",
				name, rate, 100*got.honest, 100*got.crowd, 100*got.neighbour, 100*got.hostile)
			if got.honest < 0.99 || got.crowd < 0.99 || got.neighbour < 0.99 {
				t.Errorf("%s at %d a second: %+v", name, rate, got)
			}
		}
	}
}

func TestAFloodIsShedAndCounted(t *testing.T) {
	// The flood has three times what the budget can serve.
	const rate = 3 * loneRate
	for name, most := range map[string]float64{
		"one address":           openRate,
		"one IPv6 /64":          openRate,
		"all of a few prefixes": openRate + budgetRate,
		"all of every prefix":   openRate + budgetRate,
	} {
		got := flood(newWorld(t).start(public(livePrefixes)), rate, floodTime, floods[name])
		// The buckets start full, which adds a second's worth.
		if served := got.hostile * 100 * rate; served > 1.1*most || got.shed < 100*rate*uint64(floodTime.Seconds())/2 {
			t.Errorf("%s: %.0f a second were served, and %d shed", name, served, got.shed)
		}
		if got.honest < 0.99 {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

// The crowd asks 85 times a second, as at 20 rounds, and the flood five times what the budget can serve.
func TestAFewPrefixesCannotTakeTheBudgetFromACrowd(t *testing.T) {
	got := flood(newWorld(t).start(public(livePrefixes)), 5*loneRate, floodTime, floods["all of a few prefixes"])
	if t.Logf("%+v", got); got.honest < 0.99 || got.crowd < 0.99 {
		t.Error("want 99%")
	}
}

// Only sure queries are answered when time is short, so their cost is what a flood can force on a node.
func TestAFloodOfSharesGetsHalfAsManySureQueriesAndCostsNoHonestOne(t *testing.T) {
	const rate = 100 * loneRate
	sureOf := func(kind wire.Kind) (hostile float64) {
		w := newWorld(t)
		q, rules := newQuota(w.now, keyed.New(w.random)), prefix.Rules{}
		for i := range rate * int(floodTime/time.Second) {
			w.now += time.Second / rate
			if from := floods["all of every prefix"](w.random); q.judge(w.now, from, rules.Of(from), kind, true, false) == sure {
				hostile++
			}
			if i%100 != 0 {
				continue
			}
			if from := public(hostilePrefixes + w.random.IntN(livePrefixes-hostilePrefixes)); q.judge(w.now, from, rules.Of(from), wire.ShareQuery, true, false) != sure {
				t.Fatalf("an honest share from %v is not sure", from)
			}
		}
		return hostile
	}
	if shares, tickets := sureOf(wire.ShareQuery), sureOf(wire.TicketQuery); shares > 0.52*tickets {
		t.Errorf("%.0f shares were sure, and %.0f tickets", shares, tickets)
	}
}

func TestOneIPv6SiteDrawsNoMoreRepliesThanAnIPv4One(t *testing.T) {
	const most = openRate + 256*leastQuota/4
	for name, source := range map[string]func(*rand.Rand) prefix.Host{
		"a /24": func(r *rand.Rand) prefix.Host { return inPrefix(r, 0, 255) },
		"a /48": func(r *rand.Rand) prefix.Host { return prefix.Host{Hi: 0x2a01<<48 | r.Uint64()>>48, Lo: 1, Port: 1} },
	} {
		got := flood(newWorld(t).start(public(livePrefixes)), loneRate, floodTime, source)
		if served := got.hostile * 100 * loneRate; served > 1.1*most || got.honest < 0.99 || name == "a /48" && got.neighbour < 0.99 {
			t.Errorf("%s: %.0f a second were served: %+v", name, served, got)
		}
	}
}

func TestAFloodFromAFewPrefixesDoesNotBuryTheApplication(t *testing.T) {
	// Each second the application answers 2,500 queries, of 32,500 hostile and 312 honest ones.
	const step, hostileEachStep, stepsEachHonest = 400 * time.Microsecond, 13, 8
	for _, name := range []string{"one address", "all of a few prefixes", "all of an IPv6 network"} {
		w := newWorld(t)
		n := w.start(public(livePrefixes))
		w.carry = func(datagram) {}
		askedAt, inTime := map[prefix.Host]time.Duration{}, 0
		for i := range int((floodTime + testTimeout) / step) {
			w.now += step
			n.application.batch = 1
			for _, query := range n.Take(w.now) {
				if at, honest := askedAt[query.From]; honest && w.now-at < testTimeout/2 {
					inTime++
				}
			}
			for range hostileEachStep {
				n.receive(n.queryFrom(floods[name](w.random)))
			}
			if i%stepsEachHonest == 0 && time.Duration(i)*step < floodTime {
				honest := public(hostilePrefixes + len(askedAt))
				askedAt[honest] = w.now
				n.receive(n.queryFrom(honest))
			}
		}
		t.Logf("%s: %d of %d honest queries were taken in time", name, inTime, len(askedAt))
		if inTime < len(askedAt)*99/100 {
			t.Errorf("%s: too few", name)
		}
	}
}

func TestAFloodLeavesMemoryFlat(t *testing.T) {
	n := newWorld(t).start(public(livePrefixes))
	heapAfter := func(span time.Duration) uint64 {
		for end := n.world.now + span; n.world.now < end; {
			n.Take(n.world.now) // an application that is far too slow
			flood(n, loneRate, time.Second, floods["all of every prefix"])
		}
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		return memory.HeapAlloc
	}
	early, late := heapAfter(time.Second), heapAfter(floodTime)
	if late > early+100<<10 {
		t.Errorf("the heap has grown from %d to %d bytes", early, late)
	}
	n.world.now += 2 * limit.QuotaPeriod
	n.receive(n.queryFrom(public(1)))
	if !reflect.ValueOf(n.quota.counts).FieldByName("counts").IsNil() {
		t.Error("the counts outlast the flood")
	}
}

func TestForgedSourcesUseUpNobodysQuota(t *testing.T) {
	w := newWorld(t)
	n, victim, sent := w.start(public(0)), public(1), w.capture()
	forged := datagram{victim, n.host, testWire.AppendPoll(nil, &wire.PollPacket{Kind: wire.TicketQuery})}
	for range 10 * openRate {
		n.receive(forged)
	}
	*sent = nil
	n.receive(n.queryFrom(victim))
	if len(*sent) != 1 || n.Counters.Replies != 1 || n.Counters.UnprovenQueries != 10*openRate {
		t.Errorf("%+v", n.Counters)
	}
}
