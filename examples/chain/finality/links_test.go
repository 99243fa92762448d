package finality

import (
	"testing"
	"time"
)

func TestTheChainAdvancesThoughNoBlockReachesItsSignersQuickly(t *testing.T) {
	simulation(t)
	for seed := range 6 * *seeds {
		n := newNetwork(t, seed, 18, 18, 0, silent)
		slowness := (4 + n.random.IntN(36)) * second
		for _, h := range n.hosts[:3+n.random.IntN(15)] {
			h.slowness, h.idle = slowness, true
		}
		if took := n.recover(5 * time.Minute); took > 5*time.Minute || n.forked {
			t.Errorf("seed %d: forked is %t, and a block was final after %v", seed, n.forked, took)
		}
	}
}

func TestFiveSignersHandOverThoughOneTakesNoCallsForBlocks(t *testing.T) {
	simulation(t)
	for seed := range *seeds {
		for closed := range honestSigners {
			for _, neighbours := range []int{0, 1, 4} {
				n := newNetwork(t, seed, 16, 16, 2, silent)
				n.warm()
				n.hosts[closed].closed = true
				for _, h := range n.hosts[16-neighbours:] {
					h.closed = true
				}
				n.check(func(n *network) { n.handOver(n.hosts[:honestSigners]) }, seed)
			}
		}
	}
}

func TestFiveSignersHandOverThoughSeveralShareAFirewall(t *testing.T) {
	simulation(t)
	for seed := range 20 * *seeds {
		n := newNetwork(t, seed, 16, 16, 2, silent)
		n.warm()
		for _, h := range n.some(2+int(seed%3), n.hosts[:honestSigners]) {
			h.closed = true
		}
		n.check(func(n *network) { n.handOver(n.hosts[:honestSigners]) }, seed)
	}
}

func TestLiarsCannotHaveTwoSignersBindThemselvesToABlockBehindTheirFirewall(t *testing.T) {
	simulation(t)
	for seed := range 4 * *seeds {
		n := newNetwork(t, seed, 16, 16, 2, scattering)
		n.hosts[0].closed, n.hosts[1].closed = true, true
		n.check(func(n *network) { n.run(2 * minute) }, seed)
	}
}

func TestValidatorsThatCanFetchNothingDoNotHoldUpTheSigners(t *testing.T) {
	simulation(t)
	for seed := range 6 * *seeds {
		hosts := 16 + int(seed%6)*4
		n := newNetwork(t, seed, hosts, hosts, 0, silent)
		for _, h := range n.hosts[7:] {
			h.closed, h.slowness = true, 3600*second
			_, err := h.Propose(n.clock(), nil)
			must(t, err)
		}
		if n.recover(3 * time.Minute); len(n.final) < 3 || n.forked {
			t.Errorf("seed %d: forked is %t, and %d blocks are final", seed, n.forked, len(n.final))
		}
	}
}
