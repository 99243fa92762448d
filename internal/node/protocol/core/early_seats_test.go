package core

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// tenancy is a handshake in one slot, and so one seat, however the view numbers it.
// A caller sees no slot, so two draws of one host in one step look alike to it.
type tenancy struct {
	host prefix.Host
	sent Instant
	slot *Peer
}

// The view's own property has made-up seats. These come from real draws: early and late ones, contests, and extra draws after a large round.
func TestNoSeatOfARealViewComesAgainEarlyUnsaid(t *testing.T) {
	t.Parallel()
	var clean, said int
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 71))
		s := newSiege(t, []int{100, 140, 160, 600}[seed%4], seed)
		s.loss, s.neighbours = 0.01, func(i int) int { return i % 3 }
		s.join(Config{})
		s.passUntil(true, time.Minute)
		for range 4 {
			s.restart(time.Second, 0)
			s.passUntil(true, time.Minute)
			client, number := new(Client), 0
			last := map[tenancy]int{}
			for end := s.now + 40*time.Second; s.now < end; s.step() {
				if random.IntN(400) == 0 {
					s.victim.DateStepped(s.now, 3*time.Second)
				}
				for range random.IntN(3) {
					count := 20
					if random.IntN(20) == 0 {
						count = []int{1, 5, 40, 100}[random.IntN(4)]
					}
					round, err := s.victim.Sample(s.now, Request{Count: count, Client: client}, nil)
					if err != nil {
						continue
					}
					number++
					again := 0
					for _, p := range round.Peers[:round.Distinct] {
						seat := tenancy{p.Host, p.Challenged, p}
						if before, known := last[seat]; known && number-before < 20 {
							again++
						}
						last[seat] = number
					}
					if said += again; again > round.TooSoon {
						t.Fatalf("seed %d, round %d: %d seats came again, and %d are said to", seed, number, again, round.TooSoon)
					} else if round.TooSoon == 0 {
						clean += round.Distinct
					}
				}
			}
		}
	}
	if clean < 10_000 || said < 500 {
		t.Errorf("only %d seats were called independent, and %d came early", clean, said)
	}
}
