package view

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// filled returns a usual view whose slots are shared by so many prefixes.
func filled(groups int) *View {
	random := rand.New(rand.NewPCG(1, 2))
	v := New(exchange.New(exchange.Config{}, random, 0), newPool(random), openGate(), 20, Hooks{})
	for i := range v.slots {
		v.hold(i, peer(1+i%groups, 0))
	}
	return v
}

func (v *View) hold(i int, p *Peer) {
	v.slots[i].ends = time.Hour
	v.put(i, &exchange.Reply{Peer: *p, Contact: exchange.Contact{Host: p.Host}})
}

// The client's count of samples wraps on the way.
func TestEverySlotIsDealtEquallyOften(t *testing.T) {
	v, client, counts := filled(usualSlots), &Client{dealt: math.MaxUint32 - 500}, map[prefix.Host]int{}
	for range 4 * usualSlots / 20 {
		peers, _ := v.Deal(0, client, 20, 8, nil)
		for _, p := range peers {
			counts[p.Host]++
		}
	}
	for i := range usualSlots {
		if n := counts[peer(1+i, 0).Host]; n < 3 || n > 5 {
			t.Fatalf("slot %d was dealt %d times, want about 4", i, n)
		}
	}
}

func TestTooFewOrStalePeersAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		view *View
		now  time.Duration
		want int
	}{"seven": {filled(7), 0, 7}, "stale": {filled(160), MaxAge, 0}} {
		if peers, distinct := c.view.Deal(c.now, nil, 1, 8, nil); peers != nil || distinct != c.want || c.view.Distinct(c.now, 8) != c.want {
			t.Errorf("%s: %d peers dealt, %d distinct", name, len(peers), distinct)
		}
	}
}

func TestDealingAllocatesNothing(t *testing.T) {
	v, buf := filled(usualSlots), make([]*Peer, 0, 20)
	if allocations := testing.AllocsPerRun(100, func() { v.Deal(0, nil, 20, 8, buf) }); allocations > 0 {
		t.Errorf("%v allocations a round", allocations)
	}
}

func BenchmarkDeal(b *testing.B) {
	v, buf := filled(usualSlots), make([]*Peer, 0, 20)
	for b.Loop() {
		v.Deal(0, nil, 20, 8, buf)
	}
}

// The largest view has more slots than the usual one, and here each prefix holds two.
func TestTheLargestViewIsDealtInTurn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	v, client := New(exchange.New(exchange.Config{}, random, 0), newPool(random), openGate(), 80, Hooks{}), new(Client)
	for i := range v.slots {
		v.hold(i, peer(1+i/2, 0))
	}
	if _, distinct := v.Deal(0, client, 1000, 8, nil); distinct != mostSlots/2 || v.Distinct(0, 1000) != distinct {
		t.Fatalf("%d distinct prefixes dealt and %d counted, want %d", distinct, v.Distinct(0, 1000), mostSlots/2)
	}
	line := slices.Collect(v.lineUp(0, client))
	if len(line) != mostSlots || !slices.IsSortedFunc(line, func(a, b uint16) int { return int(int32(client.turns[a].due - client.turns[b].due)) }) {
		t.Errorf("%d slots lined up, or not by their turns", len(line))
	}
}

// Nine honest hosts answer in two prefixes each, or all have one key. The attacker has a key for each address.
func TestKeysMoveNoShare(t *testing.T) {
	for name, keyOf := range map[string]func(group int) byte{
		"dual stack": func(group int) byte { return byte(group / 2) },
		"clones":     func(int) byte { return 0 },
	} {
		v, hostile, all := filled(20), 0, 0
		for i := range v.slots {
			if group := i % 20; group < 18 {
				v.slots[i].holder.Key = sign.Key{0: 0xff, 1: keyOf(group)}
			}
		}
		for range 200 {
			peers, _ := v.Deal(0, nil, 20, 8, nil)
			for _, p := range peers {
				all++
				if p.Key[0] != 0xff {
					hostile++
				}
			}
		}
		if all != 4000 || hostile != 400 {
			t.Errorf("%s: %d of %d samples are hostile, want a tenth of 4000", name, hostile, all)
		}
	}
}

// Thirty prefixes have five seats on standby, thirty have five active ones, and thirty have one active and three on standby.
func TestPickingPrefixesFavoursNoMixOfFlags(t *testing.T) {
	v, counts := filled(1), [3]float64{}
	for i := range v.slots {
		group, nth := i%90, i/90
		if v.hold(i, peer(1+group, 0)); group < 30 || group >= 60 && nth > 0 {
			v.slots[i].flags = wire.Standby
		}
	}
	const picks = 30_000
	for range picks {
		var r round
		v.pickPrefixes(0, &Client{turns: make([]turn, usualSlots)}, &r, 1)
		counts[r.picked[0]%90/30]++
	}
	for class, want := range []float64{150, 150, 120} {
		if got := counts[class] / picks * usualSlots; math.Abs(got-want) > 5 {
			t.Errorf("class %d has the chance of %.0f seats, want %.0f", class, got, want)
		}
	}
}

// The slots of a young view are filled in a row.
func TestRandomHolderOfAPartlyFilledViewIsAnyOfThem(t *testing.T) {
	const held, picks = 10, 2000
	v, counts := filled(usualSlots), map[prefix.Host]int{}
	for i := held; i < usualSlots; i++ {
		v.vacate(i, 0)
	}
	for range picks {
		contact, _ := v.RandomHolder()
		counts[contact.Host]++
	}
	for i := range held {
		if n := counts[peer(1+i, 0).Host]; n < picks/held*3/4 {
			t.Errorf("holder %d was picked %d times of %d", i, n, picks)
		}
	}
}
