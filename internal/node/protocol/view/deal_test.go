package view

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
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

// known returns a client that is past its first round.
func known() *Client { return &Client{alone: Kin{known: true}} }

// The user's count of samples wraps on the way.
func TestEverySlotIsDealtEquallyOften(t *testing.T) {
	v, client, counts := filled(standingSlots), known(), map[prefix.Host]int{}
	u := v.userOf(0, client)
	u.dealt, u.sure = math.MaxUint32-500, math.MaxUint32-500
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
	for _, client := range []*Client{nil, new(Client)} {
		v, buf := filled(standingSlots), make([]*Peer, 0, 20)
		rounds := func() {
			for range 100 {
				v.Deal(0, client, 20, 8, buf)
			}
		}
		if allocations := testing.AllocsPerRun(5, rounds); allocations > 0 {
			t.Errorf("%v allocations in 100 rounds", allocations)
		}
	}
}

func BenchmarkDeal(b *testing.B) {
	v, client, buf := filled(standingSlots), new(Client), make([]*Peer, 0, 20)
	for b.Loop() {
		v.Deal(0, client, 20, 8, buf)
	}
}

// Three prefixes in four are one cloud's.
func TestRoundHoldsNoMoreOfAnASThanItsLimit(t *testing.T) {
	var r round
	m := memory.New(memory.Capacity, rand.New(rand.NewPCG(1, 2)))
	m.UseMap(func(netip.Addr) uint32 { return 1 }, 3)
	r.begin(20)
	r.portions.begin(m, lots{})
	for group := 1; r.lacks() > 0; group++ {
		p := peer(group, 0)
		p.AS = uint32(min(group%4, 1))
		r.add(p)
	}
	if others := slices.DeleteFunc(r.peers, func(p *Peer) bool { return p.AS == 1 }); len(others) != 17 {
		t.Errorf("the cloud has %d of 20", 20-len(others))
	}
}

func TestUsersAreBoundedAndForgotten(t *testing.T) {
	v := filled(standingSlots)
	for range 2 * mostUsers {
		if dealt := v.Deal(0, known(), 20, 8, nil); dealt.Distinct != 20 {
			t.Fatalf("a round has %d prefixes", dealt.Distinct)
		}
	}
	if v.weighDemand(); len(v.users) > mostUsers+1 || v.DrawsPerSecond() != MostDraws {
		t.Errorf("it has %d users, and draws %d a second", len(v.users), v.DrawsPerSecond())
	}
	for _, now := range []time.Duration{peakTime, 2 * peakTime} {
		v.x.Begin(now, nil)
		v.catchUp(now)
		v.weighDemand()
	}
	if len(v.users) > 0 || v.DrawsPerSecond() != standingDraws {
		t.Errorf("a minute later it has %d users, and draws %d a second", len(v.users), v.DrawsPerSecond())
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

// Each prefix holds two seats.
func TestTheLargestViewGivesTheLargestRound(t *testing.T) {
	v := filled(1)
	for i := range mostSlots {
		if isExtra(i) {
			v.addSlot(new(slot))
		}
		v.hold(i, peer(1+i/2, 0))
	}
	if dealt, counted := v.Deal(0, new(Client), 1000, 8, nil), v.Distinct(0, mostSlots); dealt.Distinct != 1000 || dealt.TooSoon > 0 || counted != mostSlots/2 {
		t.Errorf("%d distinct prefixes dealt, %d too soon, and %d counted", dealt.Distinct, dealt.TooSoon, counted)
	}
}

// Thirty prefixes have five seats on standby, thirty have five active ones, and thirty have one active and three on standby.
func TestPicksFavourNoMixOfFlags(t *testing.T) {
	for _, size := range []int{1, 20} {
		v, client, counts := filled(1), new(Client), [3]float64{}
		for i := range standingSlots {
			group, nth := i%90, i/90
			if v.hold(i, peer(1+group, group/30)); group < 30 || group >= 60 && nth > 0 {
				v.slots[i].flags = wire.Standby
			}
		}
		const samples = 60_000
		for range samples / size {
			for _, p := range v.Deal(0, client, size, 8, nil).Peers {
				counts[uint8(p.Host.Lo-peer(1, 0).Host.Lo)]++
			}
		}
		for class, want := range []float64{150, 150, 120} {
			if got := counts[class] / samples * standingSlots; math.Abs(got-want) > 5 {
				t.Errorf("in rounds of %d, class %d has the chance of %.0f seats, want %.0f", size, class, got, want)
			}
		}
	}
}

// The user takes 80 samples a second from 100 draws, so it never needs a seat again.
func TestHandOfAUserWithSeatsToSpareIsBounded(t *testing.T) {
	v, client := filled(standingSlots), known()
	for v.leastDraws = 100; len(v.slots) < v.leastDraws*tenureSeconds; {
		v.addSlot(new(slot))
	}
	for i := range 20 * len(v.slots) {
		if v.hold(i%len(v.slots), peer(1+i%standingSlots, 0)); i > standingSlots && i%25 == 0 {
			v.Deal(0, client, 20, 8, nil)
		}
	}
	if rested := len(client.user.rested); rested == 0 || rested > len(v.slots) {
		t.Errorf("its hand has %d rested seats, in a view of %d", rested, len(v.slots))
	}
}

// A late seat can become a user's after its last round, and so outlast MaxAge of its silence.
func TestCallerThatReturnsIsDealtNoSeatThatHasEnded(t *testing.T) {
	const late = 2 * time.Second
	v, client := filled(standingSlots), known()
	for range standingSlots / 20 {
		v.Deal(0, client, 20, 8, nil)
	}
	slow := peer(1, 0)
	slow.Challenged = late
	v.hold(0, slow)
	v.backdate(0)
	now := MaxAge + late
	for _, at := range []time.Duration{now - late/2, now} {
		v.x.Begin(at, nil)
		v.catchUp(at)
		v.weighDemand()
	}
	for i := 1; i <= 30; i++ {
		fresh := peer(1+i, 0)
		fresh.Challenged = now
		v.hold(i, fresh)
	}
	for range 3 {
		for _, p := range v.Deal(now, client, 20, 8, nil).Peers {
			if p.Until <= now {
				t.Fatalf("at %v it deals a peer whose seat ended at %v", now, p.Until)
			}
		}
	}
}
