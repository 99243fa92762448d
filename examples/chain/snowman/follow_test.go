package snowman

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The crowd meets its floor by itself. Liars offer it a block, which they call final or pending.
func TestACrowdWithPartOfTheChainAddsNothingWhileTheFoundersAreAway(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed, c := range []struct {
		joiners, liars int
		final          bool
		doubt          Doubt
	}{{30, 0, false, ChainAway}, {60, 0, false, ChainAway}, {45, 5, false, ChainAway}, {45, 5, true, Unproven}} {
		n := newNetwork(t, uint64(seed))
		founders, crowd := n.newNodes(22), n.newNodes(c.joiners)
		n.run(founders, nil, near, time.Minute, func(v *node) bool { return v.Final() >= 6 })
		part := founders[0].chain[:4]
		forger := n.newNode()
		for _, v := range append(crowd[:len(crowd):len(crowd)], forger) {
			v.chain, v.State = part, New(Branch{3, part[3:]})
		}
		forger.joiner.joined = true
		if n.propose(forger); c.final {
			forger.finaliseNext()
		}
		lie := func(asker *node) Vote { return forger.voteFor(asker, nil) }
		liars := make([]*node, c.liars)
		n.expectWait(crowd, slices.Concat(crowd, liars), lie, time.Minute, c.doubt)
		n.run(slices.Concat(crowd, liars, founders), lie, near, time.Minute, n.hasNewBlock())
	}
}

func TestACrowdFinalisesNoPendingBlockThatTheFoundersLeftItWith(t *testing.T) {
	n := newNetwork(t, 1)
	crowd := n.newNodes(30)
	n.blocks[a.ID], n.blocks[a2.ID] = a, a2
	for _, v := range crowd {
		v.offer(a)
		v.finaliseNext()
		v.offer(a2)
	}
	n.expectWait(crowd, crowd, nil, 30*time.Second, ChainAway)
}

func TestANewValidatorNeverGivesUpOnFoundersWhoSendNothing(t *testing.T) {
	for _, claims := range []int{1, 2} {
		s, j, poll := New(branch()), &Joiner{New: true}, votes(PollSize)
		for i := range claims {
			poll[i].Branch, poll[i].Final = branch(a), 1
		}
		for range 2 * emptyPolls {
			j.Record(s, poll, required, time.Unix(0, 0))
		}
		if j.Joined() || j.Doubt() == "" {
			t.Errorf("with %d founders it has joined, or the doubt is %q", claims, j.Doubt())
		}
	}
}

func seedsAt(numbers ...int) (seeds [][]netip.Addr) {
	for _, number := range numbers {
		seeds = append(seeds, []netip.Addr{{}, peerOf(number).Addr.Addr()})
	}
	return seeds
}

func TestOnlyASmallNetworkThatIsAllThereLaunchesWithoutTheWord(t *testing.T) {
	for name, c := range map[string]struct {
		required, voters int
		network          Network
		launches         bool
	}{
		"all vote":                          {18, 21, Network{22, seedsAt(0, 1, 2)}, true},
		"a seed is away":                    {18, 21, Network{22, append(seedsAt(0, 200), nil)}, true},
		"half of the seeds are away":        {18, 21, Network{22, seedsAt(0, 1, 200, 201)}, false},
		"a seed has no address":             {18, 21, Network{22, [][]netip.Addr{{{}}}}, false},
		"daemons, and the founders' floor":  {18, 47, Network{69, seedsAt(0)}, false},
		"daemons, and a floor a little low": {55, 47, Network{69, seedsAt(0)}, false},
		"a large crowd under a low floor":   {18, 130, Network{131, seedsAt(0)}, false},
	} {
		j := &Joiner{New: true, Network: c.network}
		if j.pollAmong(1, New(branch()), c.required, group{prefixes: c.voters}); j.Joined() != c.launches || (j.Doubt() == ChainAway) == c.launches {
			t.Errorf("%s: joined is %t, and the doubt is %q", name, j.Joined(), j.Doubt())
		}
	}
}

func TestASmallCrowdWhoseSeedsAreMostlyNewLaunchesWhileTheFoundersAreAway(t *testing.T) {
	j := &Joiner{New: true, Network: Network{22, seedsAt(0, 1, 200)}}
	j.pollAmong(1, New(branch()), 18, group{prefixes: 21})
	knownbug.Shows(t, "joiners-few-founders", j.Joined(), "22 joiners that are most of their seeds begin a chain, as 22 founders must")
}

func TestFewFoundersLeadACrowdThatTrustsOneOfThem(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 1)
	founders, crowd := n.newNodes(22), n.newNodes(110)
	n.run(founders, nil, near, time.Minute, func(v *node) bool { return v.Final() >= 2 })
	all := slices.Concat(founders[:12], crowd)
	n.expectWait(crowd, all, nil, 30*time.Second, Unproven)
	for _, v := range crowd {
		v.joiner = &Joiner{New: true, Trust: Trust{Key: peerOf(3).ServiceKey}}
	}
	n.run(all, nil, near, time.Minute, n.hasNewBlock())
}

func TestANewValidatorJoinsAChainThatStandsStillOnlyOnTheVotesOfThoseWhoHaveJoined(t *testing.T) {
	for name, c := range map[string]struct {
		joined []Vote
		joins  bool
	}{
		"all have joined":      {votes(PollSize, a), true},
		"more than liars have": {votes(4, a), true},
		"as many as liars":     {votes(2, a), false},
		"nobody has":           {nil, false},
		"they hold more":       {votes(PollSize, a, a2), false},
		"they hold another":    {votes(PollSize, b), false},
	} {
		s, j, all := New(Branch{1, branch(a).IDs[1:]}), &Joiner{New: true}, group{23, a, 1, 0}
		j.pollAmong(1, s, 20, all)
		j.Compare(s, c.joined)
		if j.pollAmong(2, s, 20, all); j.Joined() != c.joins || j.New == c.joins {
			t.Errorf("%s: joined is %t, and new is %t", name, j.Joined(), j.New)
		}
	}
}
