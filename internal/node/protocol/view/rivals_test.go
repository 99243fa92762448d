package view

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// In a memory of largeMemory prefixes every rank may enter a contest.
	largeMemory = 10_000
	// With so many tenures, luck moves a share of their contests by 2.5 points at most.
	tenures = 400
)

// arena holds the contests of one seat. Its prefix has a place for a host in each of its first subnets.
type arena struct {
	memory *memory.Memory
	gate   *reach.Gate
	// invited is where the latest packet went.
	invited prefix.Host
}

func (a *arena) Send(_, to prefix.Host, _ []byte) { a.invited = to }

// inSeat returns a host of the seat's prefix.
func inSeat(subnet, address int) prefix.Host { return peer(1, subnet<<8|address).Host }

func newArena(t *testing.T) *arena {
	t.Helper()
	a := &arena{memory: newPool(rand.New(rand.NewPCG(1, 2))), gate: openGate()}
	for group := 2; group <= largeMemory; group++ {
		a.memory.Hear(peer(group, 0).Prefix, peer(group, 0).Host)
	}
	for subnet := range memory.Places {
		a.memory.Hear(peer(1, 0).Prefix, inSeat(subnet, 0))
	}
	return a
}

// openGate returns the gate of a node that serves.
func openGate() *reach.Gate {
	g := reach.NewGate(0, reach.NewSize(reach.Floors{All: 8}, 0, reach.Usual{}, 0))
	for range 100 {
		g.Meter.Answered(g.Meter.Try(0, largeMemory))
	}
	g.Advance(time.Second, largeMemory, false, reach.Stock{})
	return g
}

// winners returns who won each contest of a tenure, when the callers call in this order before each.
func (a *arena) winners(tenure uint64, callers []prefix.Host, loud bool) (won [contests]prefix.Host) {
	random := rand.New(rand.NewPCG(tenure, 3))
	v := New(exchange.New(exchange.Config{}, random, 0), a.memory, a.gate, 20, Hooks{Flags: func() wire.Flags { return 0 }})
	v.x.Begin(0, a)
	holder := peer(1, 0)
	v.hold(0, holder)
	v.slots[0].ranking = NewRanking(keyed.New(random))
	v.awaitContest(0)
	for contest := range won {
		for _, caller := range callers {
			v.OfferCaller(holder.Prefix, caller, loud)
		}
		a.invited = holder.Host
		v.attend(0)
		won[contest] = a.invited
	}
	return won
}

// wantShares checks how often, in each of a tenure's contests, a subnet wins.
func (a *arena) wantShares(t *testing.T, callers []prefix.Host, loud bool, subnet int, want [contests]float64) {
	t.Helper()
	var shares [contests]float64
	for tenure := range uint64(tenures) {
		for contest, winner := range a.winners(tenure, callers, loud) {
			if winner.Subnet() == inSeat(subnet, 0).Subnet() {
				shares[contest] += 1.0 / tenures
			}
		}
	}
	for contest := range shares {
		if math.Abs(shares[contest]-want[contest]) > 0.07 {
			t.Fatalf("the subnet wins %.2f of the contests, want %.2f", shares, want)
		}
	}
}

// crowdedSubnet has 150 of the mixedCallers. The other 50 have a subnet each.
const crowdedSubnet = 100

func mixedCallers() (callers []prefix.Host) {
	for address := range 150 {
		callers = append(callers, inSeat(crowdedSubnet, address))
	}
	for subnet := range 50 {
		callers = append(callers, inSeat(crowdedSubnet+1+subnet, 0))
	}
	return callers
}

func TestContestsGoByHostThenBySubnetThenByHost(t *testing.T) {
	newArena(t).wantShares(t, mixedCallers(), false, crowdedSubnet, [...]float64{0.75, 1.0 / (51 + memory.Places), 0.75})
}

func TestCallingFirstLastOrOftenWinsNoContest(t *testing.T) {
	a, callers := newArena(t), mixedCallers()
	pushy := slices.Concat(callers, slices.Repeat(callers[:10], 20))
	slices.Reverse(pushy)
	for tenure := range uint64(20) {
		if plain, pushed := a.winners(tenure, callers, false), a.winners(tenure, pushy, false); plain != pushed {
			t.Fatalf("the winners are %v, and %v when some call more", plain, pushed)
		}
	}
}

func TestEachContestRanksAfresh(t *testing.T) {
	a, twice := newArena(t), 0
	for tenure := range uint64(tenures) {
		if won := a.winners(tenure, mixedCallers(), false); won[0] == won[2] {
			twice++
		}
	}
	// One tenure in 200 is due.
	if twice > tenures/40 {
		t.Errorf("one host won the first and the last contest in %d tenures", twice)
	}
}

func TestCallersSubnetMustOutrankThoseThatAreRemembered(t *testing.T) {
	caller := []prefix.Host{inSeat(crowdedSubnet, 0)}
	newArena(t).wantShares(t, caller, false, crowdedSubnet, [...]float64{1, 1.0 / (1 + memory.Places), 1})
}

func TestLoudSubnetEntersOnlyContestsByHost(t *testing.T) {
	caller := []prefix.Host{inSeat(crowdedSubnet, 0)}
	newArena(t).wantShares(t, caller, true, crowdedSubnet, [...]float64{1, 0, 1})
}

func TestNodeThatRefusesHoldsNoContest(t *testing.T) {
	a := newArena(t)
	a.gate.Restart(time.Minute)
	a.wantShares(t, mixedCallers(), false, crowdedSubnet, [contests]float64{})
}

func TestAListEntersAHostAtOneSeatAndACallAtAll(t *testing.T) {
	const seats = 30
	a, holder, outsider := newArena(t), peer(1, 0), inSeat(crowdedSubnet, 0)
	v := New(exchange.New(exchange.Config{}, rand.New(rand.NewPCG(1, 3)), 0), a.memory, a.gate, 20, Hooks{})
	for i := range seats {
		v.hold(i, holder)
		v.awaitContest(i)
	}
	entries := func() (count int) {
		for i := range seats {
			if v.slots[i].rival == outsider {
				count++
			}
		}
		return count
	}
	if v.OfferListed(holder.Prefix, outsider, Listed); entries() != 1 {
		t.Errorf("a list enters it in %d contests", entries())
	}
	if v.OfferCaller(holder.Prefix, outsider, false); entries() != seats {
		t.Errorf("its call enters it in %d contests", entries())
	}
}

func TestMarkedHostEntersOnlyByHostAndTheRestOfItsListOnlyBySubnet(t *testing.T) {
	a, holder, marked := newArena(t), peer(1, 0), inSeat(crowdedSubnet+60, 0)
	for tenure := range uint64(20) {
		random := rand.New(rand.NewPCG(tenure, 3))
		v := New(exchange.New(exchange.Config{}, random, 0), a.memory, a.gate, 20, Hooks{})
		v.hold(0, holder)
		s := v.slots[0]
		s.ranking = NewRanking(keyed.New(random))
		v.awaitContest(0)
		for held := range uint8(contests) {
			s.contest = contest{held: held}
			for n, listed := range mixedCallers() {
				if v.OfferListed(holder.Prefix, listed, Unmarked); n == 100 {
					v.OfferListed(holder.Prefix, marked, Marked)
				}
			}
			if s.rival.IsZero() || (s.rival == marked) != s.contestOrder().Even {
				t.Fatalf("%v leads contest %d", s.rival, held)
			}
		}
	}
}
