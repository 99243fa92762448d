package view

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// smallNetwork is a view of a few prefixes, in which every draw is seated at once.
type smallNetwork struct {
	*View
	prefixes, hostsEach, owed int
}

func newSmallNetwork(prefixes, hostsEach int) *smallNetwork {
	random := rand.New(rand.NewPCG(1, 2))
	v := New(exchange.New(exchange.Config{}, random, 0), newPool(random), reach.NewGate(0, reach.Size{}), 20, Hooks{})
	n := &smallNetwork{View: v, prefixes: prefixes, hostsEach: hostsEach}
	n.draw(standingSlots)
	return n
}

// draw lets the time of so many standing draws pass, and seats as many as the view asks for meanwhile.
func (n *smallNetwork) draw(standing int) {
	for range standing {
		now := n.x.Now() + time.Second/standingDraws
		n.x.Begin(now, nil)
		n.catchUp(now)
		for n.owed += n.DrawsPerSecond(); n.owed >= standingDraws; n.owed -= standingDraws {
			if !slices.Contains(n.until, vacant) {
				n.addSlot(new(slot))
			}
			i, p := slices.Index(n.until, vacant), peer(1+n.x.Random.IntN(n.prefixes), n.x.Random.IntN(n.hostsEach))
			p.Challenged, n.slots[i].ends = now, now+tenure
			n.put(i, &exchange.Reply{Peer: *p})
		}
	}
	n.weighDemand()
}

const run = 20

// sharedByLag returns how many hosts two rounds so far apart share, as a multiple of chance, if so
// many seats are drawn between two rounds. The client takes rounds of the other sizes there too.
func (n *smallNetwork) sharedByLag(size, drawsBetween int, others ...int) (shared [run]float64) {
	// Rounds seldom share one of many hosts, so it takes more of them to keep luck well under two points.
	rounds := max(10_000, 30*n.prefixes*n.hostsEach)
	client, met := new(Client), map[prefix.Host][]int{}
	for round := range rounds {
		n.draw(drawsBetween)
		for _, other := range others {
			n.Deal(n.x.Now(), client, other, other, nil)
		}
		peers := n.Deal(n.x.Now(), client, size, size, nil).Peers
		for _, p := range peers {
			earlier := met[p.Host]
			for k := len(earlier) - 1; k >= 0 && round-earlier[k] < run; k-- {
				shared[round-earlier[k]] += float64(n.prefixes*n.hostsEach) / float64(rounds*size*size)
			}
			met[p.Host] = append(earlier, round)
		}
	}
	return shared
}

// sharedOverChance returns how many more hosts the pairs among 20 such rounds share than independent ones would.
func (n *smallNetwork) sharedOverChance(size, drawsBetween int, others ...int) float64 {
	sum := 0.0
	for lag, shared := range n.sharedByLag(size, drawsBetween, others...) {
		sum += shared * float64(run-lag)
	}
	return sum/(run*(run-1)/2) - 1
}

func TestNeighbouringRoundsOfASmallNetworkShareAsManyPrefixesAsIndependentOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("a view has one thread, so the race detector would only slow its simulations")
	}
	for _, prefixes := range []int{28, 32, 45, 60, 120} {
		shared := newSmallNetwork(prefixes, 1).sharedByLag(20, 5)
		if excess := (shared[1]+shared[2]+shared[3])/3 - 1; math.Abs(excess) > 0.02 {
			t.Errorf("among %d prefixes, rounds up to three apart share %+.1f%% against chance", prefixes, 100*excess)
		}
	}
}

// The client takes a single sample, or a few, between its rounds of 20.
func TestRoundsOfMixedSizesShareAsManyNodesAsIndependentOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("a view has one thread, so the race detector would only slow its simulations")
	}
	for _, c := range []struct{ prefixes, hostsEach, other int }{{24, 4, 1}, {36, 4, 1}, {30, 2, 4}, {60, 4, 1}, {120, 4, 1}, {400, 4, 1}, {24, 20, 1}, {30, 20, 1}, {60, 20, 1}} {
		if excess := newSmallNetwork(c.prefixes, c.hostsEach).sharedOverChance(20, 6, c.other); math.Abs(excess) > 0.02 {
			t.Errorf("%v: the pairs among 20 rounds share %+.1f%% against chance", c, 100*excess)
		}
	}
}

func TestLostTurnsBringNoSeatBackWithinTwentyRounds(t *testing.T) {
	for _, prefixes := range []int{120, 400, 3000} {
		n, client, last := newSmallNetwork(prefixes, 1), new(Client), map[[2]int]int{}
		for round := range 500 {
			n.draw(5)
			peers := n.Deal(n.x.Now(), client, 20, 20, nil).Peers
			for i := range n.slots {
				if !slices.Contains(peers, &n.slots[i].holder) {
					continue
				}
				seat := [2]int{i, int(n.numbers[i])}
				if before, met := last[seat]; met && round-before < run {
					t.Fatalf("among %d prefixes a seat comes in rounds %d and %d", prefixes, before, round)
				}
				last[seat] = round
			}
		}
	}
}

func TestRoundsOfASmallNetworkShareAsManyNodesAsIndependentOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("a view has one thread, so the race detector would only slow its simulations")
	}
	for _, c := range []struct{ prefixes, hostsEach, size, drawsBetween int }{
		{60, 1, 20, 5}, {60, 4, 20, 5}, {120, 4, 20, 5}, {36, 3, 20, 5}, {30, 20, 20, 5}, {300, 8, 20, 5},
		// These clients take less than 80 samples a second.
		{60, 4, 20, 20}, {120, 4, 20, 80}, {60, 4, 5, 5},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if excess := newSmallNetwork(c.prefixes, c.hostsEach).sharedOverChance(c.size, c.drawsBetween); math.Abs(excess) > 0.02 {
				t.Errorf("the pairs among 20 rounds share %+.1f%% against chance", 100*excess)
			}
		})
	}
}

// Three prefixes have 30 seats each, and the rest about 12.
func TestFirstRoundOfAnotherSizeGoesByTheSeatsAlone(t *testing.T) {
	const clients, size = 400, 2
	n, crowded := newSmallNetwork(30, 1), 0
	for i := range standingSlots {
		if n.hold(i, peer(4+i%27, 0)); i%14 < 3 {
			n.hold(i, peer(1+i%14, 0))
		}
	}
	for range clients {
		client := new(Client)
		for range 18 {
			n.Deal(n.x.Now(), client, 20, 20, nil)
		}
		peers := n.Deal(n.x.Now(), client, size, size, nil).Peers
		for _, p := range peers {
			if p.Host.Lo <= peer(3, 0).Host.Lo {
				crowded++
			}
		}
	}
	// Luck moves that share by 1.5 points.
	if got, due := float64(crowded)/(clients*size), 90.0/standingSlots; math.Abs(got-due) > 0.05 {
		t.Errorf("they get %.1f%%, for %.1f%% of the seats", 100*got, 100*due)
	}
}
