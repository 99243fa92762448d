package view

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

// busy is a view whose seats turn over.
type busy struct {
	*View
	now    time.Duration
	random *rand.Rand
	slotOf map[*Peer]int
	next   int
}

func newBusy(seed uint64, seats int) *busy {
	b := &busy{View: filled(3000), random: rand.New(rand.NewPCG(seed, 87)), slotOf: map[*Peer]int{}}
	for len(b.slots) < seats {
		b.addSlot(new(slot))
	}
	for i, s := range b.slots {
		b.slotOf[&s.holder] = i
	}
	b.pass(0, seats)
	return b
}

func (b *busy) pass(span time.Duration, draws int) {
	b.now += span
	for range draws {
		p := peer(1+b.random.IntN(3000), 0)
		p.Challenged, b.next = b.now, (b.next+1)%len(b.slots)
		b.hold(b.next, p)
	}
	b.x.Begin(b.now, nil)
	b.catchUp(b.now)
	b.weighDemand()
}

func liveMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

func TestCallersMemoryIsBoundedAndComesBack(t *testing.T) {
	b, clients, buf := newBusy(1, mostSeats), make([]Client, 2500), make([]*Peer, 0, 1000)
	base := liveMiB()
	check := func(when string, most float64) {
		if kept := liveMiB() - base; kept > most {
			t.Errorf("%s, callers hold %.1f MiB", when, kept)
		}
	}
	for i := range clients {
		b.Deal(b.now, &clients[i], 1000, 8, buf)
	}
	check("after a round each", 2.5)
	for range 6 {
		b.pass(time.Second, MostDraws)
		for i := range clients[:500] {
			b.Deal(b.now, &clients[i], 1000, 8, buf)
		}
	}
	check("after many rounds", 19)
	b.pass(MaxAge+time.Second, 0)
	check("once all have gone", 0.5)
	runtime.KeepAlive(b)
	runtime.KeepAlive(clients)
}

// Hogs take the largest rounds now and then, and so lose their records and regain them. Usual callers come and stay.
func TestTheBudgetCostsOnlyTheLargestCallersAndHidesNoRepeat(t *testing.T) {
	for seed := range uint64(2) {
		b, buf := newBusy(seed, mostSeats), make([]*Peer, 0, 1000)
		hogs, usual := make([]shown, 200), make([]shown, 30)
		evicted, regained := map[*shown]bool{}, 0
		deal := func(caller *shown, count int) {
			if caller.client == nil {
				caller.client = new(Client)
			}
			dealt := b.Deal(b.now, caller.client, count, 8, buf)
			round, again := make(map[uint32]bool, count), 0
			for _, p := range dealt.Peers[:dealt.Distinct] {
				number := b.numbers[b.slotOf[p]]
				if round[number] = true; count == usualRound && caller.lately(number) {
					again++
				}
			}
			if caller.rounds = append(caller.rounds, round); again > dealt.TooSoon {
				t.Fatalf("seed %d, at %v: %d seats came again, and %d are said to", seed, b.now, again, dealt.TooSoon)
			}
			if caller.client.user != nil && evicted[caller] {
				regained++
			}
			evicted[caller] = caller.client.kin().evictedUntil > 0 && caller.client.user == nil
		}
		for step := range 80 {
			b.pass(time.Second/2, MostDraws/2)
			for i := range hogs {
				if step < 4 || b.random.IntN(40) == 0 {
					deal(&hogs[i], 1000)
				} else if b.random.IntN(4) == 0 {
					deal(&hogs[i], usualRound)
				}
			}
			for i := range usual[:min(step, len(usual))] {
				if deal(&usual[i], usualRound); evicted[&usual[i]] {
					t.Fatalf("seed %d, at %v: a usual caller has lost its record", seed, b.now)
				}
			}
		}
		if regained == 0 {
			t.Errorf("seed %d: no caller has lost its record and regained it", seed)
		}
	}
}

func TestTheBudgetHasRoomForAllUsualCallers(t *testing.T) {
	b, clients, buf := newBusy(1, standingSlots), make([]Client, 50), make([]*Peer, 0, usualRound)
	for range 600 {
		b.pass(time.Second/4, standingDraws/4)
		for i := range clients {
			b.Deal(b.now, &clients[i], usualRound, 8, buf)
		}
		if each := b.recorded / len(clients); each*mostUsers > recordBytes {
			t.Fatalf("at %v they take %d bytes each", b.now, each)
		}
	}
}
