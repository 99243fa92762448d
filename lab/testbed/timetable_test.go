package testbed

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Every host writes to every other in every tick, and their bursts are in any phase.
func TestRelayedLettersKeepTheWaitInFewDatagrams(t *testing.T) {
	const ticks = 140
	for _, hosts := range []int{16, 14} { // a short last row sends letters by the other corner
		for gather := 2 * gatherUnit; gather <= maxGather; gather += gatherUnit {
			var now time.Duration
			sites, random := newSitesWith(t, hosts, &now, gather, true), rand.New(rand.NewPCG(1, uint64(gather)))
			for _, s := range sites {
				s.uplink.tick = random.IntN(100)
			}
			var letters, sum, longest int
			for tick := range ticks {
				for _, i := range random.Perm(hosts) {
					s := sites[i]
					for _, to := range sites {
						if to.Index != i {
							s.nodes[0].write(to.nodes[0].station.Addr, []byte{byte(tick)})
						}
					}
					s.uplink.step(now)
					s.nodes[0].tap.fromUplink.drain(func(l letter) {
						wait := tick - int(l[envelopeSize])
						letters, sum, longest = letters+1, sum+wait, max(longest, wait)
					})
				}
			}
			// Each also lay in its node's mailbox, for up to a tick.
			u, allowed := sites[0].uplink, int(gather/uplinkTick)+1
			mean, each := float64(sum)/float64(letters), float64(u.datagrams.Load())/float64(len(u.neighbours))
			t.Logf("%d hosts, %v: waits of %.1f ticks, %d at most; %.1f datagrams to a neighbour", hosts, gather, mean, longest, each)
			if longest > allowed || letters < (ticks-allowed)*hosts*(hosts-1) {
				t.Errorf("%d hosts, %v: %d letters came, after up to %d ticks", hosts, gather, letters, longest)
			}
			if hosts == 16 && gather == maxGather && each > 1.25*ticks/float64(u.period) {
				t.Errorf("%v: %.0f datagrams to a neighbour in %d periods", gather, each, ticks/u.period)
			}
		}
	}
}
