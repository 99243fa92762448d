package view

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// shown is what one caller has had: the seats of each round that it has used.
type shown struct {
	client *Client
	rounds []map[uint32]bool
	// open are the later ones, which it may yet drop.
	open []map[uint32]bool
}

// lately takes the worst case, in which it drops all the open rounds but one that has the seat.
func (s *shown) lately(number uint32) bool {
	for _, round := range slices.Concat(s.rounds[max(len(s.rounds)-restRounds, 0):], s.open) {
		if round[number] {
			return true
		}
	}
	return false
}

// Named, new and nameless callers change their sizes and paces, hold rounds, miss them and pause, while seats come and go, also in outages and under the floor.
func TestEverySeatThatComesAgainEarlyIsCountedTooSoon(t *testing.T) {
	var clean, early int
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 63))
		of := func(choices ...int) int { return choices[random.IntN(len(choices))] }
		prefixes := of(12, 21, 24, 60, 150, 3000)
		v, given, now := filled(prefixes), map[uint32]bool{}, time.Duration(0)
		for range of(0, 400, 2500) {
			v.addSlot(new(slot))
		}
		slotOf := map[*Peer]int{}
		for i, s := range v.slots {
			slotOf[&s.holder] = i
		}
		kin := new(Kin)
		callers := []*shown{{}, {client: new(Client)}, {client: &Client{Kin: kin}}, {client: &Client{Kin: kin}}}
		size, draws, active := 20, 20, callers
		for step := range 1000 {
			switch random.IntN(150) {
			case 0, 1, 2:
				size, draws, active = of(1, 7, 20, 20, 20, 25, 40), of(0, 5, 20, 80), callers[random.IntN(len(callers)):]
			case 3:
				for _, i := range random.Perm(len(v.slots))[100:] {
					v.endSeat(i)
				}
			case 4:
				*callers[1+random.IntN(3)] = shown{client: &Client{Kin: []*Kin{nil, kin}[random.IntN(2)]}}
			case 5:
				now += tenure
			}
			now += 50 * time.Millisecond
			for range draws {
				p := peer(1+random.IntN(prefixes), 0)
				p.Challenged = now
				v.hold(random.IntN(len(v.slots)), p)
			}
			v.x.Begin(now, nil)
			v.catchUp(now)
			v.weighDemand()
			v.need.pressed = seed%2 == 1 && step%300 < 200

			caller, count := active[random.IntN(len(active))], size
			if random.IntN(40) == 0 {
				count = of(1, 100, 400)
			}
			nameless := caller.client == nil || !caller.client.kin().known
			if caller.client != nil {
				caller.client.Open = len(caller.open)
			}
			dealt := v.Deal(now, caller.client, count, 8, nil)
			if dealt.Peers == nil {
				continue
			}
			round, again := map[uint32]bool{}, 0
			for _, p := range dealt.Peers[:dealt.Distinct] {
				number := v.numbers[slotOf[p]]
				if nameless && given[number] || caller.lately(number) {
					again++
				}
				round[number], given[number] = true, given[number] || nameless
			}
			if early += again; again > dealt.TooSoon {
				t.Fatalf("seed %d, step %d: %d seats of %d came again, and %d are said to", seed, step, again, count, dealt.TooSoon)
			} else if dealt.TooSoon == 0 {
				clean++
			}
			for caller.open = append(caller.open, round); len(caller.open) > random.IntN(1+int(seed%3)*5); caller.open = caller.open[1:] {
				if random.IntN(10) == 0 {
					v.Discount(caller.client, dealt.Distinct)
				} else {
					caller.rounds = append(caller.rounds, caller.open[0])
				}
			}
		}
	}
	if clean < 5000 || early < 5000 {
		t.Errorf("only %d rounds were called independent, and %d seats came early", clean, early)
	}
}
