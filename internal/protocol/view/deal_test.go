package view

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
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
	v.endSeat(i)
	v.slots[i].ends = time.Hour
	v.put(i, &exchange.Reply{Peer: *p, Contact: exchange.Contact{Host: p.Host}})
}

func TestEverySlotIsDealtEquallyOften(t *testing.T) {
	v, client, counts := filled(standingSlots), new(Client), map[prefix.Host]int{}
	for range 4 * standingSlots / 20 {
		peers := v.Deal(0, client, 20, 8, nil).Peers
		for _, p := range peers {
			counts[p.Host]++
		}
	}
	for i := range standingSlots {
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
		if d := c.view.Deal(c.now, nil, 1, 8, nil); d.Peers != nil || d.Distinct != c.want || c.view.Distinct(c.now, 8) != c.want {
			t.Errorf("%s: %d peers dealt, %d distinct", name, len(d.Peers), d.Distinct)
		}
	}
}

func TestDealingAllocatesNothing(t *testing.T) {
	v, buf := filled(standingSlots), make([]*Peer, 0, 20)
	if allocations := testing.AllocsPerRun(100, func() { v.Deal(0, nil, 20, 8, buf) }); allocations > 0 {
		t.Errorf("%v allocations a round", allocations)
	}
}

func BenchmarkDeal(b *testing.B) {
	v, buf := filled(standingSlots), make([]*Peer, 0, 20)
	for b.Loop() {
		v.Deal(0, nil, 20, 8, buf)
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
			peers := v.Deal(0, nil, 20, 8, nil).Peers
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

// The slots of a young view are filled in a row.
func TestRandomHolderOfAPartlyFilledViewIsAnyOfThem(t *testing.T) {
	const held, picks = 10, 2000
	v, counts := filled(standingSlots), map[prefix.Host]int{}
	for i := held; i < standingSlots; i++ {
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
