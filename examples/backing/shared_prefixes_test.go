package backing

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

// network has so many hosts in each prefix, except that attackers have a tenth of them, and ever new hosts.
type network struct {
	prefixes, hosts int
	random          *rand.Rand
	roll            Roll
	// replaced says how often each host of each prefix has been killed for another.
	replaced map[[2]int]int
}

// backs returns after how many polls a choice has enough, if only some hosts are in reach, or zero for never.
// Those in reach all back it, as do the attackers if they are helpful.
func (n *network) backs(inReach func(prefix, host int) bool, helpful bool, polls int) (enough int) {
	var c Count
	for poll := range polls {
		var all, backers []peersample.Peer
		for len(all) < 5 { // 20 draws a second
			prefix, host := n.random.IntN(n.prefixes), n.random.IntN(n.hosts)
			attacker := prefix < n.prefixes/10
			switch {
			case attacker && !helpful:
				host = n.random.IntN(1 << 16)
			case !attacker && !inReach(prefix, host):
				continue
			}
			host += n.hosts * n.replaced[[2]int{prefix, host}]
			p := peer(prefix, 0)
			p.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(prefix >> 8), byte(prefix), byte(host >> 8), byte(host)}), 1)
			if all = append(all, p); helpful || !attacker {
				backers = append(backers, p)
			}
		}
		n.roll.Add(all, n.required())
		if c.Add(backers); enough == 0 && c.Enough(&n.roll, n.required()) {
			enough = 1 + poll
		}
	}
	return enough
}

func (n *network) required() int { return n.prefixes * 4 / 5 }

func everyone(int, int) bool { return true }

func newNetwork(prefixes, hosts int) *network {
	n := &network{prefixes: prefixes, hosts: hosts, random: rand.New(rand.NewPCG(1, 0))}
	n.backs(everyone, true, 2*callPolls)
	return n
}

func TestHalfOfEachPrefixNeverHasEnough(t *testing.T) {
	for _, size := range [][2]int{{24, 2}, {24, 20}, {110, 4}, {400, 2}} {
		for name, side := range map[string]func(prefix, host int) bool{
			"of all prefixes":      func(_, host int) bool { return host%2 == 0 },
			"of all that it holds": func(prefix, host int) bool { return prefix%10 == 3 || prefix%10 != 4 && host%2 == 0 },
		} {
			n := newNetwork(size[0], size[1])
			if polls := n.backs(side, true, 4*callPolls); polls > 0 {
				t.Errorf("%v: half %s has enough after %d polls", size, name, polls)
			}
			if n.backs(everyone, true, callPolls) == 0 {
				t.Errorf("%v: after the heal all have not enough", size)
			}
		}
	}
}

func TestAttackersWithEverNewHostsNeitherHaltAChoiceNorEmptyTheRoll(t *testing.T) {
	for _, size := range [][2]int{{24, 1}, {24, 2}, {110, 4}, {200, 50}, {5000, 10}} {
		n := newNetwork(size[0], size[1])
		polls := n.backs(everyone, false, callPolls)
		if t.Logf("%v: enough after %d s", size, polls/4); polls == 0 || n.roll.size > MaxRoll {
			t.Errorf("%v: enough after %d polls, with %d on the roll", size, polls, n.roll.size)
		}
	}
	n, half := newNetwork(24, 2), func(_, host int) bool { return host == 0 }
	n.backs(half, false, 10*callPolls)
	if n.backs(half, true, callPolls) > 0 {
		t.Error("attackers have pushed the other half off the roll")
	}
}

// To those who stay, hosts that crash a few at a time look just like the stages of a split.
func TestHostsThatGoAFewAtATimeAreMissedHoweverSlowlyTheyGo(t *testing.T) {
	n := newNetwork(30, 10)
	for left := 9; left > 3; left-- {
		if enough := n.backs(func(_, host int) bool { return host < left }, true, 2*maxMissed*callPolls) > 0; enough != (left > 6) {
			t.Fatalf("%d of 10 hosts in each prefix have enough: %t", left, enough)
		}
	}
}

func firstHost(_, host int) bool { return host == 0 }

func TestNoMomentOfASplitOrOfItsHealStrikesTheOtherHalfOff(t *testing.T) {
	for into := range 40 {
		n := newNetwork(25, 2)
		n.backs(everyone, true, into)
		for flap := range 3 {
			if n.backs(firstHost, true, 2*callPolls) > 0 {
				t.Fatalf("%d polls into a call, half has enough after %d short heals", into, flap)
			}
			n.backs(everyone, true, into)
		}
	}
}

// firstStage leaves a half about half of the other half.
func firstStage(prefix, host int) bool { return host == 0 || prefix%3 != 0 && prefix < 24 }

// halfAfterStage says whether a half has enough, after a first stage of so many calls.
func halfAfterStage(calls int) bool {
	n := newNetwork(30, 2)
	n.backs(firstStage, true, calls*callPolls)
	return n.backs(firstHost, true, 4*callPolls) > 0
}

func TestASplitThatComesInStagesLeavesHalfWithTooLittle(t *testing.T) {
	for _, calls := range []int{1, 2, maxMissed, 2 * maxMissed, 60} {
		if halfAfterStage(calls) {
			t.Errorf("after a first stage of %d calls, half has enough", calls)
		}
	}
}

// The stage has left some hosts one call short of going, and the heal brings the others back first.
func TestAHealGivesEveryHostTimeToBeHeard(t *testing.T) {
	n := newNetwork(30, 2)
	n.backs(firstStage, true, (maxMissed-1)*callPolls)
	n.backs(firstHost, true, 2*callPolls)
	if n.backs(firstStage, true, callPolls/2-1); n.roll.size != 60 {
		t.Errorf("in the first minute of the heal, %d of 60 hosts are on the roll", n.roll.size)
	}
}

func TestAChurnOfThreePercentAMinuteHaltsNoChoice(t *testing.T) {
	for _, size := range [][2]int{{24, 1}, {24, 4}, {110, 4}} {
		n := newNetwork(size[0], size[1])
		n.replaced = map[[2]int]int{}
		for minute := 0; minute < 60; minute += 2 {
			for range (n.prefixes*n.hosts*6 + 50) / 100 {
				n.replaced[[2]int{n.random.IntN(n.prefixes), n.random.IntN(n.hosts)}]++
			}
			if n.backs(everyone, true, callPolls) == 0 {
				t.Fatalf("%v: after %d minutes the living are not enough", size, minute)
			}
		}
	}
}

// In a first stage each half takes newcomers for the heirs of those that it misses.
func TestHalfHasEnoughIfTheNetworkGrowsInAFirstStage(t *testing.T) {
	n := newNetwork(30, 2)
	n.hosts = 3
	n.backs(func(prefix, host int) bool { return firstStage(prefix, host) != (host == 2) }, true, 2*maxMissed*callPolls)
	polls := n.backs(func(prefix, host int) bool { return host == 0 || host == 2 && !firstStage(prefix, 1) }, true, callPolls)
	knownbug.Shows(t, "split-in-stages", polls > 0, "a half has struck off enough of the other half to finalise alone")
}

func TestHalfOfEachPrefixHasEnoughForOneWhoNeverHeardTheRest(t *testing.T) {
	n := &network{prefixes: 24, hosts: 2, random: rand.New(rand.NewPCG(1, 0))}
	polls := n.backs(func(_, host int) bool { return host == 0 }, true, callPolls)
	knownbug.Shows(t, "split-through-prefixes", polls > 0, "a program that starts in a split takes its half for the whole")
}

// Each ten minutes a host of another prefix crashes.
func TestCrashesHaltAChoiceIfNoNewcomersComeToTheirPrefixes(t *testing.T) {
	n, halted := newNetwork(24, 2), false
	for gone := 3; gone < 23 && !halted; gone++ {
		halted = n.backs(func(prefix, host int) bool { return host == 0 || prefix > gone }, true, 5*callPolls) == 0
	}
	knownbug.Shows(t, "split-in-stages", halted, "those who crashed hours ago are still missed")
}
