package peersample

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"
)

func TestTwoCallersThatTakeTurnsAtOneClientEachHaveIndependentRounds(t *testing.T) {
	const peers, window, rounds = 1000, 20, 800
	for _, apart := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(fmt.Sprint(apart), func(t *testing.T) {
			amongPuppets(t, peers, func(t *testing.T, p *puppets) {
				met, lastMet := 0, [2]map[netip.AddrPort]int{{}, {}}
				for made := 1; made <= rounds; made++ {
					for caller, wait := range []time.Duration{apart, DefaultInterval - apart} {
						round, err := p.Sample(20)
						if err != nil {
							t.Fatal(err)
						}
						for _, peer := range round {
							lastMet[caller][peer.Addr] = made
						}
						for _, last := range lastMet[caller] {
							if made >= window && made-last < window {
								met++
							}
						}
						time.Sleep(wait)
					}
				}
				share := float64(met) / 2 / (rounds - window + 1) / (peers * (1 - math.Pow(1-20.0/peers, window)))
				if t.Logf("each meets %.3f", share); math.Abs(share-1) > 0.02 {
					t.Error("that is over 2% from independent rounds")
				}
			})
		})
	}
}
