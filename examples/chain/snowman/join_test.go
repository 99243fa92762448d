package snowman

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

// farFrom delays the blocks that the first so many nodes send to the others.
func farFrom(first int, distance time.Duration) func(int, Vote) time.Duration {
	return func(asker int, holder Vote) time.Duration {
		if asker >= first && holder.Peer.Prefix.Range.Addr().Less(peerOf(first).Prefix.Range.Addr()) {
			return distance
		}
		return 0
	}
}

func TestJoinersThatStartedLongBeforeTheyGotThroughKeepTheChain(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const founders = 22
	for seed, c := range []struct {
		joiners int
		// early is when they start, and fast how wrong the clock of each tenth block's maker is.
		early bool
		fast  time.Duration
	}{{66, true, 0}, {98, false, 20 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, uint64(seed))
			nodes, joiners := n.newNodes(founders), n.newNodes(c.joiners)
			n.run(nodes, nil, near, 2*time.Minute, func(v *node) bool { return v.Final() >= 30 })
			if !c.early {
				joiners = n.newNodes(c.joiners)
			}
			for _, b := range n.blocks {
				if b.Height%10 == 1 {
					b.Made = b.Made.Add(c.fast)
				}
			}
			n.run(append(nodes, joiners...), nil, farFrom(founders, time.Second), 3*time.Minute, func(v *node) bool { return v.Final() >= 40 })
		})
	}
}

func TestACrowdThatComesBackGivesUpBlocksThatTheRestNeverSaw(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const rest = 22
	for seed, c := range []struct {
		lost, stale int
		restarted   bool
		// down are of the rest, and liars call the crowd's blocks final.
		down, liars int
	}{{82, 82, true, 0, 0}, {82, 64, true, 0, 0}, {82, 82, false, 0, 0}, {110, 110, true, 2, 0}, {97, 97, true, 0, 13}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, uint64(seed))
			nodes := n.newNodes(rest + c.lost)
			for _, v := range nodes {
				v.joiner.Launch = true
			}
			n.run(nodes, nil, near, time.Minute, func(v *node) bool { return v.Final() >= 2 })
			// All stand on the last final block, and the lost ones have two more.
			history := slices.MaxFunc(nodes, func(a, b *node) int { return int(a.Final()) - int(b.Final()) })
			chain := history.chain[:history.Final()+1]
			for _, v := range nodes {
				v.chain, v.State, v.joiner.joined = chain, New(Branch{uint64(len(chain) - 1), chain[len(chain)-1:]}), true
			}
			for range 2 {
				n.propose(nodes[rest])
				for _, v := range nodes[rest+1 : rest+c.stale] {
					v.offer(n.blocks[nodes[rest].chain[len(v.chain)]])
				}
			}
			n.run(nodes[:rest], nil, near, time.Minute, func(v *node) bool { return int(v.Final()) >= len(chain)+5 })
			if c.restarted {
				for _, v := range nodes[rest:] {
					v.restart()
				}
			} else { // they were cut off or frozen, and a lowered floor takes the rest a while
				n.now += absence
				for _, v := range nodes[:rest] {
					v.joiner.last = n.clock()
				}
			}
			stale := nodes[rest].chain
			lie := func(asker *node) Vote {
				vote := (&node{State: asker.State, chain: stale}).voteFor(asker, nil)
				vote.Final = uint64(len(stale) - 1)
				return vote
			}
			n.run(append(nodes[c.down:], make([]*node, c.liars)...), lie, near, time.Minute, n.hasNewBlock())
		})
	}
}

// withheld calls a block above the asker's tip final, which nobody has.
func withheld(asker *node) Vote {
	vote := asker.voteFor(asker, nil)
	vote.IDs, vote.Final = append(slices.Clone(vote.IDs), block.ID{31: 1}), 1000
	return vote
}

// One node has finalised the block, and is down. The others hold it, and have restarted.
func TestLiarsWhoCallARivalFinalOnlyDelayAJoinersBlock(t *testing.T) {
	n := newNetwork(t, 1)
	nodes := n.newNodes(27)
	n.blocks[a.ID], n.blocks[b.ID], n.final[1] = a, b, a.ID
	for _, v := range nodes {
		v.offer(a)
		v.joiner.New = false
	}
	lie := func(asker *node) Vote {
		if asker.Final() == 0 {
			return Vote{Branch: branch(b), Final: 1}
		}
		return withheld(asker)
	}
	n.run(append(nodes, make([]*node, 3)...), lie, near, 35*time.Second, n.hasNewBlock())
}

func TestLiarsWhoSendNoBlockKeepNobodyFromJoiningALiveChain(t *testing.T) {
	n := newNetwork(t, 1)
	nodes := n.newNodes(24)
	n.run(nodes, nil, near, time.Minute, n.hasNewBlock())
	nodes = append(append(nodes, n.newNodes(12)...), make([]*node, 3)...)
	n.run(nodes, withheld, near, time.Minute, func(v *node) bool { return v.joiner.Joined() })
}

// A sixth is more than liars get, but among many joiners chance gives some a smaller share.
func TestChanceMakesNoJoinerTakeASixthForLiars(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	for name, held := range map[string][]*block.Block{"with a block of its own": {a}, "at an old tip": nil} {
		for range 40 {
			s := New(branch(held...))
			j := new(Joiner)
			for range longPolls + Streak {
				poll := votes(PollSize, held...)
				for i := range poll {
					if random.IntN(6) == 0 {
						poll[i].Branch, poll[i].Final = branch(b), 1
					}
				}
				j.Record(s, poll, required, time.Unix(0, 0))
			}
			if j.Joined() || s.Final() > 0 {
				t.Errorf("a joiner %s has gone on", name)
			}
		}
	}
}
