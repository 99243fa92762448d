package snowman

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
)

// network runs validators on a virtual clock, and fails its test if two finalise differently.
type network struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	blocks map[block.ID]*block.Block
	final  map[uint64]block.ID
}

func newNetwork(t *testing.T, seed uint64) *network {
	return &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), blocks: map[block.ID]*block.Block{}, final: map[uint64]block.ID{}}
}

func (n *network) clock() time.Time { return time.Unix(0, 0).Add(n.now) }

type node struct {
	*State
	joiner *Joiner
	// chain has the IDs from Genesis to the tip. It is replaced, never changed, so votes can share it.
	chain []block.ID
	// newest is when the last final block was made.
	newest time.Time
	coming map[block.ID]time.Duration
}

func (n *network) newNode() *node {
	s := New(branch())
	return &node{State: s, joiner: &Joiner{New: true}, chain: []block.ID{block.Genesis}, coming: map[block.ID]time.Duration{}}
}

// restart keeps what the store does.
func (v *node) restart() { v.joiner = &Joiner{New: v.joiner.New} }

func peerOf(number int) *peersample.Peer {
	ip := netip.AddrFrom4([4]byte{byte(number >> 8), byte(number), 0, 0})
	key, _ := peersample.NewServiceKey(ip.AsSlice()) // it is short enough
	return &peersample.Peer{Addr: netip.AddrPortFrom(ip, 1), ServiceKey: key, Prefix: peersample.Prefix{Range: netip.PrefixFrom(ip, 16)}}
}

func (v *node) voteFor(asker *node, as *peersample.Peer) Vote {
	from, end := int(asker.Final()), len(v.chain)
	return Vote{Branch{asker.Final(), v.chain[min(from, end):min(from+1+MaxPending, end)]}, v.Final(), as, false}
}

func (v *node) offer(b *block.Block) bool {
	if !v.Offer(b) {
		return false
	}
	v.chain = append(v.chain[:b.Height:b.Height], b.ID)
	return true
}

func (n *network) propose(v *node) {
	if !v.joiner.Joined() {
		return
	}
	height, parent := v.Tip()
	b := &block.Block{Parent: parent, Height: height + 1, Made: n.clock()}
	binary.BigEndian.PutUint64(b.ID[:], n.random.Uint64())
	n.blocks[b.ID] = b
	v.offer(b)
}

// record counts a poll. Each block takes as long to come as delay says, if its holder sends it at all.
func (n *network) record(v *node, votes []Vote, required int, delay func(holder Vote) time.Duration) {
	before := v.Final()
	for _, want := range v.joiner.Record(v.State, votes, required, n.clock()) {
		id := want.IDs[0]
		if _, ok := v.coming[id]; !ok {
			v.coming[id] = n.now + delay(want.Holders[n.random.IntN(len(want.Holders))])
		}
		if b := n.blocks[id]; b != nil && v.coming[id] <= n.now {
			if v.offer(b) {
				v.joiner.Took(b, n.clock())
			}
			delete(v.coming, id)
		}
	}
	for height := before + 1; height <= v.Final(); height++ {
		b := n.blocks[v.chain[height]]
		if other, ok := n.final[height]; ok && other != b.ID {
			n.t.Fatalf("after %v two blocks are final at height %d", n.now, height)
		}
		n.final[height], v.newest = b.ID, b.Made
	}
}

func atOnce(Vote) time.Duration { return 0 }

// run has each node poll others at random until done, and fails if that takes longer than limit.
// A nil node is a liar. The nodes together make a block at every fourth poll.
func (n *network) run(nodes []*node, lie func(asker *node) Vote, delay func(asker int, holder Vote) time.Duration, limit time.Duration, done func(*node) bool) {
	n.t.Helper()
	for end := n.now + limit; ; n.now += peersample.DefaultInterval {
		waiting := 0
		for i, v := range nodes {
			if v == nil {
				continue
			}
			var votes []Vote
			for asked := map[int]bool{i: true}; len(votes) < PollSize; {
				other := n.random.IntN(len(nodes))
				switch {
				case asked[other]:
				case nodes[other] == nil:
					votes = append(votes, lie(v))
					votes[len(votes)-1].Peer = peerOf(other)
				default:
					votes = append(votes, nodes[other].voteFor(v, peerOf(other)))
				}
				asked[other] = true
			}
			n.record(v, votes, len(nodes)*4/5, func(holder Vote) time.Duration { return delay(i, holder) })
			if n.random.IntN(4*len(nodes)) == 0 {
				n.propose(v)
			}
			if !done(v) {
				waiting++
			}
		}
		if waiting == 0 {
			return
		}
		if n.now > end {
			n.t.Fatalf("%d nodes are not done after %v", waiting, limit)
		}
	}
}

func near(int, Vote) time.Duration { return 0 }

func (n *network) newNodes(count int) (nodes []*node) {
	for range count {
		nodes = append(nodes, n.newNode())
	}
	return nodes
}

func (n *network) hasNewBlock() func(*node) bool {
	since := n.clock()
	return func(v *node) bool { return v.newest.After(since) }
}

// expectWait runs all for a time, in which those who wait must finalise nothing, and must then say why.
func (n *network) expectWait(waiting, all []*node, lie func(*node) Vote, span time.Duration, doubt Doubt) {
	n.t.Helper()
	before, end := map[*node]uint64{}, n.now+span
	for _, v := range waiting {
		before[v] = v.Final()
	}
	n.run(all, lie, near, 2*span, func(*node) bool { return n.now >= end })
	said := 0
	for _, v := range waiting {
		if v.Final() != before[v] || v.joiner.Joined() {
			n.t.Fatalf("a joiner has gone on from height %d, and is at %d", before[v], v.Final())
		}
		if v.joiner.Doubt() == doubt {
			said++
		}
	}
	if said < len(waiting)/2 {
		n.t.Errorf("only %d of %d joiners say %q", said, len(waiting), doubt)
	}
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute under the race detector, and has only one goroutine")
	}
}

func TestACrowdOfJoinersKeepsTheFoundersChain(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const founders = 22
	for seed, c := range []struct {
		joiners, liars int
		distance       time.Duration
	}{
		{44, 0, time.Second}, {98, 0, time.Second}, {60, 0, 25 * time.Second}, {98, 3, time.Second}, {250, 0, time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, uint64(seed))
			nodes := n.newNodes(founders)
			n.run(nodes, nil, near, time.Minute, func(v *node) bool { return v.Final() >= 2 })
			// The liars are near the joiners, and call a chain of their own final.
			forger := n.newNode()
			forger.joiner.joined = true
			for range 10 {
				n.propose(forger)
				forger.finaliseNext()
			}
			nodes = append(append(nodes, n.newNodes(c.joiners)...), make([]*node, c.liars)...)
			if c.joiners > 8*founders { // so few could all be liars
				n.expectWait(nodes[founders:], nodes, nil, 30*time.Second, Unproven)
				for _, v := range nodes[founders:] {
					v.joiner.Trust.Key = peerOf(0).ServiceKey
				}
			}
			lie := func(asker *node) Vote { return forger.voteFor(asker, nil) }
			n.run(nodes, lie, farFrom(founders, c.distance), time.Minute+20*c.distance, n.hasNewBlock())
		})
	}
}

func TestLiarsWhoSendNoBlockDelayARestartOfAllByUnderAMinute(t *testing.T) {
	for _, final := range []uint64{0, 1000} {
		n := newNetwork(t, final)
		nodes := n.newNodes(27)
		n.run(nodes, nil, near, time.Minute, n.hasNewBlock())
		for _, v := range nodes {
			v.restart()
		}
		lie := func(asker *node) Vote {
			vote := asker.voteFor(asker, nil)
			vote.IDs, vote.Final = append(slices.Clone(vote.IDs), block.ID{31: byte(n.random.Uint32())}), final
			return vote
		}
		n.run(append(nodes, make([]*node, 3)...), lie, near, 45*time.Second, n.hasNewBlock())
	}
}

// waitFor returns how many polls a joiner with an empty disk and -launch waits for a block that so many votes
// of each call final, and that never comes.
func waitFor(claims int) (polls int) {
	s := New(branch())
	j := &Joiner{New: true, Launch: true}
	poll := votes(PollSize)
	for i := range claims {
		poll[i].Branch, poll[i].Final = branch(a), 1
	}
	for ; !j.Joined() && polls < 2*emptyPolls; polls++ {
		j.Record(s, poll, required, time.Unix(0, 0))
	}
	return polls
}

func TestAJoinerWaitsForEverOnlyForMoreFoundersThanLiarsCouldBe(t *testing.T) {
	if none, few, many := waitFor(0), waitFor(1), waitFor(4); none != Streak || few != emptyPolls || many != 2*emptyPolls {
		t.Errorf("it has waited %d polls for nobody, %d for a twentieth and %d for a fifth", none, few, many)
	}
}

func TestACrowdWaitsForFoundersWhoAreAway(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed, joiners := range []int{105, 130} {
		n := newNetwork(t, uint64(seed))
		founders := n.newNodes(22)
		n.run(founders, nil, near, time.Minute, func(v *node) bool { return v.Final() >= 2 })
		crowd, back := n.newNodes(joiners), n.now+time.Minute
		n.run(crowd, nil, near, 2*time.Minute, func(*node) bool { return n.now >= back })
		n.run(append(founders, crowd...), nil, near, 2*time.Minute, n.hasNewBlock())
	}
}

func TestACrowdLaunchesAChainOnItsOperatorsWord(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 1)
	nodes := n.newNodes(110)
	for _, v := range nodes[:95] {
		v.joiner.Launch = true
	}
	n.run(nodes, nil, near, 2*time.Minute, n.hasNewBlock())
}

// With 21 prefixes each poll asks all the others, so it is the same poll for ever.
func TestATieAmongTheFewestValidatorsEnds(t *testing.T) {
	silent := func(*node) Vote { return Vote{} }
	twoFaced := func(asker *node) Vote { return asker.voteFor(asker, nil) }
	for seed, c := range []struct {
		liars, sides int
		lie          func(*node) Vote
	}{{1, 2, silent}, {1, 2, twoFaced}, {2, 2, silent}, {2, 2, twoFaced}, {1, 4, silent}, {1, 4, twoFaced}} {
		n := newNetwork(t, uint64(seed))
		nodes := n.newNodes(PollSize + 1 - c.liars)
		for i, v := range nodes {
			b := &block.Block{ID: block.ID{byte(i % c.sides << 6), 1}, Parent: block.Genesis, Height: 1}
			n.blocks[b.ID] = b
			v.offer(b)
		}
		n.run(append(nodes, make([]*node, c.liars)...), c.lie, near, 30*time.Second, func(v *node) bool { return v.Final() > 0 })
	}
}
